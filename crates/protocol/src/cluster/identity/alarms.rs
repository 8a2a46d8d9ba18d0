//! The requests that this machine's leaders have refused because their clients had seen more than the group.
//!
//! A client can lie, so an alarm is only reported, and changes nothing that the machine does for any other client.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::GroupId;

use crate::Time;
use crate::admin::ReceiptAlarms;
use crate::cluster::gossip::Gossiper;
use crate::env::Env;
use crate::roster::RecoveryNumber;

/// How long an alarm is reported after the last request that raised it.
const REPORTED_FOR: Duration = Duration::from_secs(3600);

/// Each alarm, with the time at which it was last raised.
#[derive(Default)]
pub struct Alarms {
    rolled_back: BTreeMap<GroupId, Time>,
    missed_recovery: Option<(GroupId, RecoveryNumber, Time)>,
    wants_roster: bool,
}

impl Alarms {
    /// Notes that `group` lacks entries for which a client or a witness has a receipt.
    pub fn raise_rollback(&mut self, group: GroupId, now: Time) {
        self.rolled_back.insert(group, now);
    }

    /// Notes that a client has been told of a recovery that neither `group` nor this machine has heard of.
    pub fn raise_missed_recovery(&mut self, group: GroupId, recovery: RecoveryNumber, now: Time) {
        (self.missed_recovery, self.wants_roster) = (Some((group, recovery, now)), true);
    }

    /// Ends the alarms that are over, and asks one machine for its roster if a client has just named a later recovery.
    pub fn tick(env: &mut Env) {
        let (alarms, known) = (&mut env.identity.alarms, env.roster.recoveries());
        let is_recent = |raised: Time| env.now - raised < REPORTED_FOR;
        alarms.rolled_back.retain(|_, raised| is_recent(*raised));
        alarms.missed_recovery.take_if(|(_, recovery, raised)| *recovery <= known || !is_recent(*raised));
        if std::mem::take(&mut alarms.wants_roster)
            && let Some(&machine) = env.rng.choice(env.roster.machines.keys()).filter(|&&id| id != env.me)
        {
            Gossiper::tell_edition(machine, env);
        }
    }

    pub fn report(&self) -> ReceiptAlarms {
        ReceiptAlarms {
            rolled_back: self.rolled_back.keys().copied().collect(),
            missed_recovery: self.missed_recovery.map(|(group, recovery, _)| (group, recovery)),
        }
    }
}
