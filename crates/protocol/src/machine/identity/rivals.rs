//! Meeting a machine that has another history of the roster (Rule 9).
//!
//! If the rosters of two machines have [forked](crate::roster::Ancestry), each may hold acknowledged writes that the other
//! lacks, and only an operator can choose. So both *stand aside*: until it is restarted, such a machine takes no part and
//! refuses every request. It tells its node's other shards, and every process that calls it, to do the same. Gossip
//! connects all machines, so neither history is served until an operator has stopped all that stand aside.
//!
//! Two histories may have given one number to different machines. So every challenge comes after its sender's [`Descent`],
//! and a rival does not echo it. No process is thus taken for a twin, or heard by any replica, before the rosters are compared.
//!
//! A machine that a recovery [overlooked](crate::roster::Roster::has_overlooked_machine) always stands aside too. It may
//! belong to a whole cluster of which the recovery found only one forgotten disk.
//!
//! A disk that was copied while its machine was the whole cluster has a history of its own too (Rule 9). It knows of
//! nobody who could show that it is old, and commits by itself. It stands aside when a machine that joined later calls.

use std::time::Duration;

use rightlink_wire::{Address, FailureKind, Outcome};

use crate::base::raft::Payload;
use crate::cluster::gossip::Gossiper;
use crate::env::{Context, Network};
use crate::machine::Machine;
use crate::message::identity::Descent;
use crate::message::{Envelope, Message};
use crate::roster::Roster;
use crate::{MachineId, Start, Time};

/// Why a machine has stood aside, and what an operator can do. Its log, its refusals and `status` all say this.
pub const RIVAL_HISTORIES: &str = "Most machines were restored from images and some were not, or a loss was \
    accepted on disks from before some machines joined. So the \
    cluster has two histories, and each may hold writes that the other lacks. Once they have met, the machines \
    stop serving, and keep their data. Either history may be the older one, so empty no directory. \
    Stop all machines, and start those of the smaller side. Make them a cluster of their own by the `fork` that \
    `rightlink status` then prints, and run `rightlink backup` on it. Stop them, move their directories away, and \
    start all machines. Do what `status` says, and add the backup with `rightlink restore --merge`.";

/// The least time between two requests to compare lineages.
const COMPARE_EVERY: Duration = Duration::from_millis(50);

/// A machine's state in these meetings.
#[derive(Default)]
pub struct Rivals {
    may_compare_at: Time,
    pub stands_aside: bool,
    /// The machine that showed it another history, or told it of one. All others must then stand aside too.
    told_by: Option<MachineId>,
}

/// The answer to any request. It makes a client try another machine.
pub fn refusal_while_aside() -> Outcome {
    Outcome::failed(FailureKind::Busy, format!("this machine has stood aside. {RIVAL_HISTORIES}"))
}

/// Returns the message by which its receiver can tell whether it has another history than `roster`.
pub(crate) fn descent_of(roster: &Roster) -> Message {
    Message::Descent(Box::new(Descent {
        edition: roster.edition,
        lineage: roster.lineage().clone(),
        uptime: Duration::ZERO,
        ancestry: roster.ancestry().clone(),
    }))
}

impl Machine {
    /// Whether this machine has met a rival history, and so serves nothing until it is restarted.
    pub fn stands_aside(&self) -> bool {
        self.rivals.stands_aside
    }

    /// Returns the address of the machine from which this one learned of two histories, if the roster has it.
    pub fn told_to_stand_aside_by(&self) -> Option<&Address> {
        let (teller, roster) = (self.rivals.told_by?, &self.env.roster);
        roster.address_of(teller).or_else(|| roster.untold.get(&teller))
    }

    /// Stands aside if this machine takes itself for the whole cluster, and has never admitted `caller`. Nobody else could
    /// have, so its disk is an old copy. Returns whether the caller must be ignored.
    pub(crate) fn screens_out(&mut self, caller: MachineId) -> bool {
        if self.env.roster.machines.len() > 1 {
            return false;
        }
        // One that knows that it has lost data has committed nothing since, and catches up as any other.
        let Some(home) = self.replicas.get(self.env.roster.home()).filter(|home| !home.is_forgetful()) else {
            return false;
        };
        let (consensus, roster) = (&home.core().consensus, home.core().state.ledger.roster.as_ref());
        let is_alone =
            consensus.membership().voters == [self.env.me] && consensus.coming_memberships().next().is_none();
        let is_unknown = roster.is_some_and(|roster| {
            !roster.machines.contains_key(&caller) && !roster.has_removed_machine(caller)
        });
        if !is_alone || !is_unknown {
            return false;
        }
        // The admission may be in an entry that is not applied yet.
        let mut unapplied = consensus.entries_after(consensus.applied().index);
        self.rivals.stands_aside = unapplied
            .all(|entry| matches!(entry.payload, Payload::Commands(commands) if commands.is_empty()));
        // A proven replica is about to apply its log. One that is not needs the caller's roster, to know whom to ask.
        self.rivals.stands_aside || home.is_proven()
    }

    /// Takes from an envelope of unknown lineage only what it takes to compare rosters, and asks to compare them.
    pub(crate) fn handle_stranger(&mut self, envelope: Envelope) {
        let Envelope { from, from_start, to_start, clock, lineage_head, messages, .. } = envelope;
        for message in messages {
            match message {
                Message::Descent(descent) => self.handle_descent(from, from_start, &descent),
                Message::StandAside => self.handle_stand_aside(from, from_start, to_start),
                Message::Gossip(gossip) => gossip.keep_address(from, &mut self.env),
                // A roster may come in pieces. The envelope that they make up is judged in its turn.
                Message::Roster(_) | Message::Piece(_) | Message::Pull(_) => {
                    self.handle_message(from, clock, message)
                }
                _ => {}
            }
        }
        let env = &mut self.env;
        if env.roster.knows_run(lineage_head) {
            // The envelope brought the roster. The clock leapt with the recovery, and new writes need stamps from after that.
            env.net.cx.clock.hear(env.net.cx.now, clock);
        } else if let Some(descent) = self.descent_if_due() {
            self.env.peers.send_to_start(from, from_start, descent);
        }
    }

    /// Has a machine whose roster has forked from this one compare the two.
    pub(crate) fn compare_descent(&mut self, with: MachineId) {
        if let Some(descent) = self.descent_if_due() {
            self.env.send(with, descent);
        }
    }

    fn descent_if_due(&mut self) -> Option<Message> {
        (self.env.now >= self.rivals.may_compare_at).then(|| {
            self.rivals.may_compare_at = self.env.now + COMPARE_EVERY;
            descent_of(&self.env.roster)
        })
    }

    /// Brings the sender up to date, or if it is a rival, has both stand aside.
    pub(crate) fn handle_descent(&mut self, from: MachineId, start: Start, theirs: &Descent) {
        let is_rival = self.check_for_rival(from, start, theirs);
        let env = &mut self.env;
        if !is_rival && env.roster.edition > theirs.edition && Gossiper::may_send_roster(from, env) {
            env.net.peers.send_to_start(from, start, Message::Roster(Box::new((*env.roster).clone())));
        }
    }

    /// Has both machines stand aside if the sender is a rival, and returns whether it is.
    pub(crate) fn check_for_rival(&mut self, from: MachineId, start: Start, theirs: &Descent) -> bool {
        let roster = &self.env.roster;
        let is_rival = roster.has_forked_from(theirs.edition, &theirs.ancestry);
        if is_rival {
            self.stand_aside_with(from, start);
        }
        is_rival
    }

    /// Has the rival stand aside, and does so too. A machine that a recovery overlooked stops nobody, since an operator has
    /// chosen that recovery's history.
    fn stand_aside_with(&mut self, rival: MachineId, start: Start) {
        self.env.peers.send_to_start(rival, start, Message::StandAside);
        if !self.env.roster.has_overlooked_machine(rival) {
            self.rivals.stands_aside = true;
            self.rivals.told_by = Some(rival);
        }
    }

    /// Tells a caller to stand aside, unless it has. It does not matter when that process started: a restart may follow a
    /// crash, and is no sign that an operator has chosen its history.
    pub(crate) fn answer_while_aside(&mut self, envelope: &Envelope) {
        if self.rivals.told_by.is_none() {
            return;
        }
        for message in &envelope.messages {
            match message {
                Message::StandAside => return,
                Message::Gossip(gossip) => gossip.keep_address(envelope.from, &mut self.env),
                _ => {}
            }
        }
        self.env.peers.send_to_start(envelope.from, envelope.from_start, Message::StandAside);
    }

    /// Has the node's other shards stand aside with this one, which may never have heard them.
    pub(crate) fn stop_other_shards(&mut self) {
        if self.rivals.told_by.is_some() {
            let Network { cx: Context { me, roster, .. }, peers, .. } = &mut self.env.net;
            for shard in roster.shards_of(*me).filter(|shard| shard != me) {
                peers.send(shard, Message::StandAside);
            }
        }
    }

    /// An order that was meant for an earlier start is void, since the operator may have chosen this history since. The
    /// shards of a node start together, so theirs need name no start.
    pub(crate) fn handle_stand_aside(&mut self, from: MachineId, start: Start, to_start: Option<Start>) {
        if to_start.map_or(self.env.roster.share_a_node(from, self.env.me), |meant| meant == self.env.start) {
            self.stand_aside_with(from, start);
        }
    }
}
