//! The machines that have asked this one who leads a group, and are still looking.
//!
//! A machine that seeks a leader asks ever less often (see [`crate::cluster::leader_cache`]), so it would learn of an election
//! some time after the event. The winner therefore answers again, unasked, as soon as it leads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::GroupId;

use crate::env::{Env, Network};
use crate::message::Message;
use crate::message::query::LeaderStatus;
use crate::{MachineId, Time};

/// If nobody has asked about a group for this long, its inquirers have found its leader or lost interest.
const FORGET_AFTER: Duration = Duration::from_millis(200);

/// See the [module](self).
#[derive(Default)]
pub struct Inquirers {
    /// For each group, who has asked, and when the latest of them did.
    by_group: BTreeMap<GroupId, (BTreeSet<MachineId>, Time)>,
}

impl Inquirers {
    /// Answers a question about who leads `group`, and remembers it if this machine may yet be elected.
    pub fn answer(&mut self, from: MachineId, group: GroupId, outlook: LeaderStatus, env: &mut Network) {
        env.send(from, Message::LeaderStatus(group, outlook));
        if matches!(outlook, LeaderStatus::Following(_) | LeaderStatus::Electing) {
            let (machines, asked_at) = self.by_group.entry(group).or_default();
            machines.insert(from);
            *asked_at = env.now;
        }
    }

    /// Tells the inquirers of each group that this machine now leads.
    pub fn poll(&mut self, outlook: impl Fn(GroupId, &Env) -> LeaderStatus, env: &mut Env) {
        self.by_group.retain(|&group, (machines, asked_at)| {
            let leads = outlook(group, env) == LeaderStatus::Leading;
            if leads {
                machines
                    .iter()
                    .for_each(|&to| env.send(to, Message::LeaderStatus(group, LeaderStatus::Leading)));
            }
            !leads && env.now - *asked_at < FORGET_AFTER
        });
    }
}
