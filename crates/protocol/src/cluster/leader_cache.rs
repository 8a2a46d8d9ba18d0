//! Who leads each group, and which groups are down.
//!
//! When a leader stops answering, the machine asks the group's members once on behalf of all the searches
//! that wait, so a failure causes no storm of retries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::GroupId;

use crate::cluster::peers::Peers;
use crate::message::Message;
use crate::message::query::LeaderStatus;
use crate::roster::Roster;
use crate::{MachineId, Time};

/// A group is down when none of its members has had hope of a leader for this long.
const DOWN_AFTER: Duration = Duration::from_millis(450);
/// Or for this long, if each has either said so or closed its connection.
const SURELY_DOWN_AFTER: Duration = Duration::from_millis(200);
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// Each group that is sought beyond so many lengthens every pause by so much. A machine then asks after about 100
/// groups a second at most. Without a bound, the questions alone keep an overloaded cluster from recovering.
const CROWD: (usize, Duration) = (12, Duration::from_millis(10));
/// A group that is down is asked after only for this long after it was last wanted. The next search must then wait for
/// one round of questions, so this is longer than a scanner takes to be refused by three machines and to come back.
const REST_AFTER: Duration = Duration::from_millis(600);
const UNWANTED_AFTER: Duration = Duration::from_secs(5);
/// A group whose members name a leader that has not answered for this long is asked through one of them.
const GO_ROUND_AFTER: Duration = Duration::from_millis(200);
/// A leader that answered this recently is trusted with a write.
const FRESH: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Leader(MachineId),
    Seeking,
    Down,
}

impl Target {
    pub fn is_known(self) -> bool {
        matches!(self, Target::Leader(_))
    }
}

#[derive(Default)]
pub struct LeaderCache {
    /// The machine taken for each group's leader, and when it last showed that it is.
    leaders: BTreeMap<GroupId, (MachineId, Option<Time>)>,
    seeking: BTreeMap<GroupId, Seeking>,
    /// What is added to every pause, since so many groups are being asked after.
    crowding: Duration,
    found_any: bool,
}

struct Seeking {
    began: Time,
    /// The members that have last said that they follow a leader.
    followers: BTreeSet<MachineId>,
    hopeful_at: Time,
    hopeless: BTreeSet<MachineId>,
    /// Named by a follower. It may be missing from an old roster.
    rumoured: Option<MachineId>,
    /// When each was asked that has not answered since. A slow one is not helped by more questions.
    owing: BTreeMap<MachineId, Time>,
    wanted_at: Time,
    /// Never, unless it was down when it was last wanted.
    rest_at: Time,
    ask_at: Time,
    pause: Duration,
    /// After a rest, its members have until then to say that it is back.
    believed_at: Time,
}

impl Seeking {
    fn is_resting(&self, now: Time) -> bool {
        now >= self.rest_at
    }
}

impl LeaderCache {
    pub fn target(&mut self, group: GroupId, now: Time, roster: &Roster, peers: &Peers) -> Target {
        let members = roster.members_of(group);
        if !self.seeking.contains_key(&group) {
            let guess = self.leaders.get(&group).map(|&(leader, _)| leader).or(members.first().copied());
            if let Some(leader) = guess.filter(|&leader| !peers.is_unresponsive(now, leader)) {
                return Target::Leader(leader);
            }
        }
        let crowding = self.crowding;
        let seeking = self.seek(group, now);
        let all_said =
            members.iter().all(|member| seeking.hopeless.contains(member) || peers.is_closed(*member));
        let limit = if all_said { SURELY_DOWN_AFTER } else { DOWN_AFTER + crowding + peers.lenience() };
        if seeking.is_resting(now) {
            seeking.believed_at = now + LONGEST_PAUSE + peers.lenience();
        }
        let is_down = now - seeking.hopeful_at >= limit;
        seeking.wanted_at = now;
        seeking.rest_at = if is_down { now + REST_AFTER + 3 * peers.lenience() } else { Time::NEVER };
        if is_down && now >= seeking.believed_at { Target::Down } else { Target::Seeking }
    }

    /// Returns a member other than `me` that follows a leader which this machine has sought in vain.
    pub fn go_between(&self, group: GroupId, me: MachineId, now: Time, peers: &Peers) -> Option<MachineId> {
        let seeking = self.seeking.get(&group).filter(|seeking| now - seeking.began >= GO_ROUND_AFTER)?;
        seeking.followers.iter().copied().find(|&member| member != me && !peers.is_unresponsive(now, member))
    }

    /// The groups that were down when they were last wanted. One that is not wanted any more may be back by now.
    pub fn down_groups(&self) -> impl Iterator<Item = GroupId> {
        self.seeking.iter().filter(|(_, seeking)| seeking.rest_at != Time::NEVER).map(|(&group, _)| group)
    }

    /// Whether some search is waiting to learn who leads the group, or has found it down.
    pub fn is_seeking(&self, group: GroupId) -> bool {
        self.seeking.contains_key(&group)
    }

    pub fn is_fresh(&self, group: GroupId, now: Time) -> bool {
        self.leaders.get(&group).and_then(|&(_, shown_at)| shown_at).is_some_and(|at| now - at < FRESH)
    }

    pub fn is_any_fresh(&self, now: Time) -> bool {
        self.leaders.keys().any(|&group| self.is_fresh(group, now))
    }

    pub fn doubt(&mut self, group: GroupId, now: Time) {
        self.seek(group, now);
    }

    fn seek(&mut self, group: GroupId, now: Time) -> &mut Seeking {
        self.leaders.remove(&group);
        self.seeking.entry(group).or_insert(Seeking {
            began: now,
            followers: BTreeSet::new(),
            hopeful_at: now,
            hopeless: BTreeSet::new(),
            rumoured: None,
            owing: BTreeMap::new(),
            wanted_at: now,
            rest_at: Time::NEVER,
            ask_at: now,
            pause: FIRST_PAUSE,
            believed_at: now,
        })
    }

    pub fn hear(
        &mut self,
        group: GroupId,
        from: MachineId,
        outlook: LeaderStatus,
        now: Time,
        roster: &Roster,
    ) {
        if outlook == LeaderStatus::Leading {
            self.leaders.insert(group, (from, Some(now)));
            self.found_any |= self.seeking.remove(&group).is_some();
            return;
        }
        let guess =
            self.leaders.get(&group).map(|&(leader, _)| leader).or(roster.members_of(group).first().copied());
        if guess != Some(from) && !self.seeking.contains_key(&group) {
            return;
        }
        let seeking = self.seek(group, now);
        seeking.owing.remove(&from);
        seeking.followers.remove(&from);
        if outlook == LeaderStatus::NoMajority {
            seeking.hopeless.insert(from);
            return;
        }
        (seeking.hopeful_at, seeking.hopeless) = (now, BTreeSet::new());
        if let LeaderStatus::Following(leader) = outlook {
            seeking.rumoured = Some(leader);
            seeking.followers.insert(from);
        }
    }

    pub fn forget_removed(&mut self, roster: &Roster) {
        self.leaders.retain(|&group, &mut (leader, _)| {
            !roster.has_removed_group(group) && !roster.has_removed_machine(leader)
        });
    }

    /// Whether a leader that was being sought has been found since the last call.
    pub fn take_found(&mut self) -> bool {
        std::mem::take(&mut self.found_any)
    }

    /// Returns when it next has to ask.
    pub fn poll(&mut self, now: Time, roster: &Roster, peers: &mut Peers) -> Time {
        self.seeking.retain(|_, seeking| now - seeking.wanted_at < UNWANTED_AFTER);
        let sought = self.seeking.values().filter(|seeking| !seeking.is_resting(now)).count();
        self.crowding = CROWD.1 * sought.saturating_sub(CROWD.0) as u32;
        let is_due = |seeking: &Seeking| now >= seeking.ask_at && !seeking.is_resting(now);
        for (&group, seeking) in self.seeking.iter_mut().filter(|(_, seeking)| is_due(seeking)) {
            let members = roster.members_of(group);
            for &member in
                members.iter().chain(seeking.rumoured.iter().filter(|leader| !members.contains(leader)))
            {
                if seeking
                    .owing
                    .get(&member)
                    .is_none_or(|&asked| now - asked >= LONGEST_PAUSE + peers.lenience())
                {
                    seeking.owing.insert(member, now);
                    peers.send(member, Message::WhoLeads(group));
                }
            }
            seeking.ask_at = now + seeking.pause + self.crowding;
            seeking.pause = (seeking.pause * 5 / 4).min(LONGEST_PAUSE);
        }
        let sought = self.seeking.values().filter(|seeking| !seeking.is_resting(now));
        sought.map(|seeking| seeking.ask_at).min().unwrap_or(Time::NEVER)
    }
}
