//! When to campaign, and whose campaign to heed. Timers decide only how soon there is a leader, never who
//! may be one. They all count [running time](crate::cluster::lateness), so a machine that was held up blames nobody for it.

use std::time::Duration;

use rightlink_tree::GroupId;

use crate::base::raft::{Kind, RaftMessage};
use crate::base::time::doubled;
use crate::env::Network;
use crate::message::heartbeat::ReplicaHeartbeat;
use crate::replica::Core;
use crate::{MachineId, Time};

/// For this share of its patience after it has heard its leader, a replica ignores candidates. Otherwise a machine
/// that is cut off from the leader alone could depose it again and again.
const LOYALTY: f32 = 0.75;
/// Members campaign one after another, this far apart, so that they do not split the vote.
const STAGGER: Duration = Duration::from_millis(15);
const FIRST_RETRY: Duration = Duration::from_millis(10);
const LONGEST_PRE_VOTE: Duration = Duration::from_millis(150);
const FIRST_VOTE: Duration = Duration::from_millis(40);
const LONGEST_VOTE: Duration = Duration::from_secs(2);
/// A vote waits for the candidate's disk and then for the voters', and for the network in between. So every wait for one
/// is longer by this many times the latency of the quickest majority, up to a bound.
const LATENCIES_PER_VOTE: u32 = 3;
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(5);

pub struct Election {
    group: GroupId,
    /// The leader that it heard last, which may since have gone.
    last_leader: Option<MachineId>,
    /// How long a vote is expected to take. A new campaign before then would only cancel the one that is under way.
    allowance: Duration,
    loyal_until: Time,
    campaign_at: Time,
    pre_votes: u32,
    votes: u32,
    was_candidate: bool,
}

impl Election {
    pub fn new(group: GroupId, env: &mut Network) -> Election {
        let mut election = Election {
            group,
            last_leader: None,
            allowance: Duration::ZERO,
            loyal_until: Time::ZERO,
            campaign_at: env.running_time(),
            pre_votes: 0,
            votes: 0,
            was_candidate: false,
        };
        if env.roster.members_of(group).first() != Some(&env.me) {
            election.defer(env);
        }
        election
    }

    /// Adapts the waits for a vote to how long the quickest majority now takes to sync a record and say so.
    pub fn allow_for(&mut self, majority_latency: Duration) {
        self.allowance = (LATENCIES_PER_VOTE * majority_latency).min(LONGEST_ALLOWANCE);
    }

    /// Returns when to campaign again if the vote that has just begun, after `failures` others, elects nobody.
    fn vote_deadline(&self, failures: u32, env: &mut Network) -> Time {
        env.running_time() + jittered(doubled(FIRST_VOTE, failures, LONGEST_VOTE) + self.allowance, env)
    }

    /// Gives another replica the time to lead.
    pub fn defer(&mut self, env: &Network) {
        self.wait(env.peers.silence().max(self.allowance), None, env);
    }

    fn wait(&mut self, patience: Duration, leader: Option<MachineId>, env: &Network) {
        self.campaign_at = env.running_time() + patience + self.turn(&[leader], env);
        (self.pre_votes, self.votes) = (0, 0);
    }

    /// How long this replica lets others go first, not counting those that are out of the running.
    fn turn(&self, out: &[Option<MachineId>], env: &Network) -> Duration {
        let members =
            env.roster.members_of(self.group).iter().filter(|&&member| !out.contains(&Some(member)));
        let ahead = members.take_while(|&&member| member != env.me).count() as u32;
        STAGGER * if env.health.is_fit(env.now) { ahead } else { ahead + 8 }
    }

    fn hear_leader(&mut self, leader: MachineId, env: &Network) {
        self.last_leader = Some(leader);
        let patience = env.peers.patience_with(leader);
        self.loyal_until = env.running_time() + patience.mul_f32(LOYALTY);
        self.wait(patience, Some(leader), env);
    }

    /// The leader's connection closed, or it says that it no longer leads. There is nothing to wait for.
    pub fn lose_leader(&mut self, leader: MachineId, core: &mut Core, env: &Network) {
        core.consensus.follow(core.consensus.term(), None);
        self.loyal_until = Time::ZERO;
        self.campaign_at = env.running_time() + self.turn(&[Some(leader)], env);
    }

    pub fn handle_standing(
        &mut self,
        from: MachineId,
        standing: &ReplicaHeartbeat,
        core: &mut Core,
        env: &Network,
    ) {
        let (term, leader) = (core.consensus.term(), core.consensus.leader());
        if standing.leads && standing.term >= term {
            if (standing.term, Some(from)) != (term, leader) {
                core.consensus.follow(standing.term, Some(from));
            }
            self.hear_leader(from, env);
        } else if leader == Some(from) && standing.term >= term {
            self.lose_leader(from, core, env);
        } else if standing.term > term && core.consensus.membership().includes(from) {
            core.consensus.follow(standing.term, None);
            // The sender is probably a candidate, whose request for a vote still waits for its disk.
            self.campaign_at = self.campaign_at.max(env.running_time() + self.allowance);
        }
    }

    /// Notes what a message says about the election, and returns whether Raft should see it.
    pub fn admits(&mut self, from: MachineId, message: &RaftMessage, core: &Core, env: &mut Network) -> bool {
        match message.kind {
            Kind::Append | Kind::Heartbeat if message.term >= core.consensus.term() => {
                self.hear_leader(from, env)
            }
            Kind::TimeoutNow if env.health.stopping => return false,
            Kind::PreVote | Kind::Vote if self.is_loyal(from, core, env) => return false,
            // A candidate with an older log cannot win this vote, so this replica should stand instead.
            Kind::PreVote if message.position < core.consensus.last() && self.pre_votes == 0 => {
                self.campaign_at = self
                    .campaign_at
                    .min(env.running_time() + self.turn(&[Some(from), self.last_leader], env));
            }
            Kind::Vote | Kind::SuccessorVote if message.position >= core.consensus.last() => {
                self.loyal_until = Time::ZERO;
                // Everyone hears this at once. Without jitter they would all stand together, every time.
                self.campaign_at = self.vote_deadline(self.votes + 1, env);
            }
            _ => {}
        }
        true
    }

    fn is_loyal(&self, candidate: MachineId, core: &Core, env: &Network) -> bool {
        let follows_another = core.consensus.leader().is_some_and(|leader| leader != candidate);
        core.consensus.leads() || (follows_another && env.running_time() < self.loyal_until)
    }

    pub fn poll(&mut self, core: &mut Core, env: &mut Network) {
        let is_candidate = core.consensus.is_candidate();
        let became_candidate = is_candidate && !self.was_candidate;
        self.was_candidate = is_candidate;
        if core.consensus.leads() || !core.consensus.may_lead(env.me) || env.health.stopping {
            return;
        }
        if became_candidate {
            self.campaign_at = self.vote_deadline(self.votes, env);
            self.votes += 1;
        } else if env.running_time() >= self.campaign_at {
            core.consensus.campaign();
            self.campaign_at =
                env.running_time() + jittered(doubled(FIRST_RETRY, self.pre_votes, LONGEST_PRE_VOTE), env);
            self.pre_votes += 1;
        }
        env.wake_at(env.now + env.peers.lateness.real_span(self.campaign_at - env.running_time()));
    }
}

fn jittered(span: Duration, env: &mut Network) -> Duration {
    span + span * env.rng.u32(0..100) / 200
}
