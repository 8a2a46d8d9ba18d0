//! Making sure that every key has a live owner, before a replica of a group that is gone is dropped with records in it.
//!
//! The roster says that those records were salvaged or handed over. But the group that took them may have lost its disks
//! since, and then this replica is the last copy. The machine does not know which group that is by now, so it asks them all.
//! If one has no leader, the replica waits for it, or for the recovery that will say [which keys it found no leaf
//! for](crate::roster::Roster::unfound).
//!
//! A new computer asks the groups of its node in the same way, before it is [enrolled](super::electorate).

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::GroupId;

use crate::Time;
use crate::cluster::gossip::Gossiper;
use crate::env::Network;
use crate::message::Message;
use crate::message::query::LeaderStatus;
use crate::roster::{GroupEntry, Stage, is_roster_group};

/// The pause before the groups that have named no leader are asked again.
const REPEAT: Duration = Duration::from_secs(1);
/// After this long, the answers are too old to count, and every group is asked again.
const ROUND: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct RollCall {
    round: Option<Round>,
}

struct Round {
    ends_at: Time,
    ask_at: Time,
    led: BTreeSet<GroupId>,
}

impl RollCall {
    /// Asks around for as long as it `is_wanted`. Returns whether every group that `matters` has lately shown a leader.
    pub fn tick(
        &mut self,
        is_wanted: bool,
        matters: impl Fn(&GroupEntry) -> bool,
        env: &mut Network,
    ) -> bool {
        if !is_wanted {
            self.round = None;
            return false;
        }
        self.round.take_if(|round| env.now >= round.ends_at);
        let begin = || Round { ends_at: env.now + ROUND, ask_at: env.now, led: BTreeSet::new() };
        let (round, roster) = (self.round.get_or_insert_with(begin), env.roster.clone());
        let owners = roster.groups.iter().filter(|&(&group, entry)| {
            !is_roster_group(group) && entry.stage != Stage::Unborn && matters(entry)
        });
        let silent: Vec<_> = owners.filter(|(group, _)| !round.led.contains(group)).collect();
        if env.now >= round.ask_at {
            round.ask_at = env.now + REPEAT;
            for &(&group, entry) in &silent {
                for holder in entry.holders() {
                    if roster.has_removed_machine(env.me) {
                        // The roster no longer says where to send the answer.
                        Gossiper::tell_edition(holder, env);
                    }
                    env.send(holder, Message::WhoLeads(group));
                }
            }
        }
        silent.is_empty()
    }

    pub fn hear(&mut self, group: GroupId, outlook: LeaderStatus) {
        if let Some(round) = self.round.as_mut().filter(|_| outlook == LeaderStatus::Leading) {
            round.led.insert(group);
        }
    }
}
