//! This machine as an *outside witness* of other machines' groups.
//!
//! The members of a group cannot tell a power cut from a rollback of both copies of a write. So each group's leader sends
//! its latest receipt to three electors outside the group, which log it and return it to any member that restarts without
//! a mark. No write waits for them, so they may lack the last moments, and a missing receipt excuses nothing.
//! The group's half is in [`crate::replica::identity::witnesses`].

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_tree::GroupId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::base::identity::receipt::{CommitReceipt, HeldReceipts};
use crate::base::planted::planted;
use crate::env::Env;
use crate::message::Message;
use crate::message::receipts::ReceiptMessage;
use crate::persist::LogRecord;
use crate::roster::Roster;
use crate::{MachineId, Time};

const WITNESSES: usize = 3;
/// With a tick and a sync, a receipt is on disk within a second.
const LOG_EVERY: Duration = Duration::from_millis(800);
const REMIND_EVERY: Duration = Duration::from_millis(500);

/// Returns the outside witnesses of a group. They are chosen by rendezvous hashing, so a roster from an old image names
/// nearly the same ones.
pub fn witnesses_of(group: GroupId, roster: &Roster) -> Vec<MachineId> {
    let members: Vec<_> =
        roster.members_of(group).iter().filter_map(|&member| roster.first_shard_of(member)).collect();
    let electors = roster.electorate().into_iter().flat_map(|electorate| electorate.machines());
    let mut outside: Vec<_> = electors.filter(|machine| !members.contains(machine)).collect();
    if outside.len() > WITNESSES {
        let rank = |machine: &MachineId| xxh3_64_with_seed(&machine.0.to_le_bytes(), group.0.into());
        outside.select_nth_unstable_by_key(WITNESSES, rank);
        outside.truncate(WITNESSES);
    }
    outside
}

/// The receipts that this machine keeps for other groups.
#[derive(Default)]
pub struct Witness {
    held: HeldReceipts,
    /// Whether they have changed since they were last logged, and since the last checkpoint.
    is_unlogged: bool,
    is_unsaved: bool,
    may_log_at: Time,
    /// Its groups that have sent no receipt since this start. Their leaders may think that it has one which it has lost.
    unheard: Option<BTreeSet<GroupId>>,
    may_remind_at: Time,
}

impl Witness {
    /// Takes what the disk had. That may have been only in the log, which the next checkpoint replaces.
    pub fn new(held: HeldReceipts) -> Witness {
        Witness { is_unsaved: !held.is_empty(), held, ..Witness::default() }
    }

    pub fn handle(from: MachineId, group: GroupId, message: ReceiptMessage, env: &mut Env) {
        let held = env.identity.witness.held.get(&group).copied();
        if let (ReceiptMessage::Keep(_), Some(unheard)) = (message, &mut env.identity.witness.unheard) {
            unheard.remove(&group);
        }
        match message {
            ReceiptMessage::Keep(receipt) if held.is_none_or(|held| held.position < receipt.position) => {
                env.identity.witness.set(group, Some(receipt))
            }
            ReceiptMessage::Ask(start) => {
                env.send(from, Message::Receipts(group, ReceiptMessage::Held(start, held)))
            }
            ReceiptMessage::Lost(receipt) if held == Some(receipt) => env.identity.witness.set(group, None),
            _ => {}
        }
    }

    fn set(&mut self, group: GroupId, receipt: Option<CommitReceipt>) {
        self.held.remove(&group);
        self.held.extend(receipt.map(|receipt| (group, receipt)));
        (self.is_unlogged, self.is_unsaved) = (!planted!(WitnessLogsNothing), true);
    }

    pub fn tick(env: &mut Env) {
        Witness::remind(env);
        Witness::log(env);
    }

    /// Tells the unheard groups that this machine has restarted. Before its restart check, its roster may not name them all.
    fn remind(env: &mut Env) {
        let may_remind = !env.identity.roster_check.is_pending() && !planted!(WitnessRestartsInSilence);
        let witness = &mut env.identity.witness;
        if !may_remind || env.net.cx.now < witness.may_remind_at {
            return;
        }
        witness.may_remind_at = env.net.cx.now + REMIND_EVERY;
        let is_own = |&group: &GroupId| witnesses_of(group, &env.net.cx.roster).contains(&env.net.cx.me);
        let unheard = witness
            .unheard
            .get_or_insert_with(|| env.net.cx.roster.groups.keys().copied().filter(is_own).collect());
        for group in unheard.clone() {
            let held = ReceiptMessage::Held(env.start, env.identity.witness.held.get(&group).copied());
            for member in env.roster.members_of(group).to_vec() {
                env.send(member, Message::Receipts(group, held));
            }
        }
    }

    /// Logs the receipts if they have changed, without those of groups that are gone. A full log keeps its room for writes.
    fn log(env: &mut Env) {
        let (witness, log) = (&mut env.identity.witness, &mut env.storage.log);
        if witness.is_unlogged
            && env.net.cx.now >= witness.may_log_at
            && !log.room.is_low()
            && !env.net.health.disk_full
        {
            witness.held.retain(|&group, _| !env.net.cx.roster.has_removed_group(group));
            log.append(&LogRecord::Receipts(witness.held.clone()));
            (witness.is_unlogged, witness.may_log_at) = (false, env.net.cx.now + LOG_EVERY);
        }
    }

    /// Returns the receipts for a checkpoint, unless the last one has them.
    pub fn take_unsaved(&mut self) -> Option<HeldReceipts> {
        (std::mem::take(&mut self.is_unsaved) && !planted!(CheckpointLacksReceipts))
            .then(|| self.held.clone())
    }
}
