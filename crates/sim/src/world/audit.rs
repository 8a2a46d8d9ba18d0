//! No act succeeds unrecorded: when a machine says that one has, its entry is on the disks.

use std::collections::BTreeMap;

use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::audit::{Act, AuditEntry};
use rightlink_protocol::recovery::RecoveryRequest;
use rightlink_protocol::{ClientId, Effect, Machine, MachineId, codec};
use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome, Request, Write};

use super::World;
use crate::{Broken, Violation};

/// The acts that a process has been asked for and has not answered. Each says whether its entry was on a disk at an instant when
/// all other nodes were missing. The act may then have begun, although another node is back before the answer.
#[derive(Default)]
pub struct AskedActs(BTreeMap<(ClientId, u64), (Act, bool)>);

impl AskedActs {
    /// Notes a request. It tells the acts for itself, and does not ask the code that it judges.
    pub fn note(&mut self, client: ClientId, request: &Request, machine: &Machine) {
        let address = |id| machine.roster().address_of(id).cloned();
        let act = match &request.op {
            Op::Write { write: Write::Clear { from, to }, .. } => {
                Some(Fences::new(from, to.as_deref())).filter(|keys| !keys.is_empty()).map(Act::Erase)
            }
            Op::Admin(request) => match codec::decode(request) {
                Ok(AdminRequest::Set(setting)) => Some(Act::Set(setting)),
                Ok(AdminRequest::Drain(id)) => address(id).map(Act::Drain),
                Ok(AdminRequest::Vouch) => address(machine.status().machine).map(Act::Vouch),
                Ok(AdminRequest::Recover(RecoveryRequest::Begin(loss))) => Some(Act::AcceptLoss(loss.groups)),
                _ => None,
            },
            _ => None,
        };
        self.0.extend(act.map(|act| ((client, request.id), (act, false))));
    }
}

impl World {
    /// Judges the replies of one poll.
    pub(super) fn check_audit(&mut self, id: MachineId, effects: &[Effect]) -> Result<(), Violation> {
        let host = self.host(id);
        if host.process.as_ref().is_none_or(|process| process.asked_acts.0.is_empty()) {
            return Ok(());
        }
        let roster = host.machine().expect("it has a process").roster();
        let present =
            roster.nodes().filter(|&(node, entry)| !entry.missing || roster.share_a_node(node, id)).count();
        let mut asked = std::mem::take(&mut host.process.as_mut().expect("it has a process").asked_acts);
        for (act, may_have_begun_alone) in asked.0.values_mut().filter(|_| present < 2) {
            *may_have_begun_alone = *may_have_begun_alone || self.demand_record(id, act, present).is_ok();
        }
        for effect in effects {
            if let Effect::Reply(client, response) = effect
                && let Some((act, may_have_begun_alone)) = asked.0.remove(&(*client, response.id))
                && !matches!(response.outcome, Outcome::Failed(_))
            {
                self.demand_record(id, &act, if may_have_begun_alone { present.min(1) } else { present })?;
            }
        }
        self.host(id).process.as_mut().expect("it has a process").asked_acts = asked;
        Ok(())
    }

    fn demand_record(&self, id: MachineId, act: &Act, present: usize) -> Result<(), Violation> {
        let machine = self.hosts[&id].machine().expect("it has just replied");
        let records_it = |entry: &&AuditEntry| match (&entry.act, act) {
            (Act::Erase(recorded) | Act::Summary { keys: Some(recorded), .. }, Act::Erase(keys)) => {
                recorded.encloses(keys)
            }
            (Act::AcceptLoss(_), Act::AcceptLoss(groups)) if groups.is_empty() => true,
            (recorded, act) => recorded == act,
        };
        let due = if matches!(act, Act::Erase(_) | Act::Set(_)) { present.min(2) } else { 1 };
        let is_on_enough_disks = |entry: &AuditEntry| {
            let bytes = codec::encode(entry);
            // A disk that was harmed may have had it.
            let has_it = |id: &&MachineId| {
                self.ever_injured.contains(id) || self.hosts[id].disk.image.has_audit_entry(&bytes)
            };
            self.hosts.keys().filter(has_it).take(due).count() == due
        };
        if machine.audit_trail().rev().filter(records_it).any(is_on_enough_disks) {
            return Ok(());
        }
        Err(Broken::Audit
            .by(format!("{id} has obeyed {act:?}, and fewer than {due} disks have an entry for it")))
    }

    /// Fails unless all the machines that run have the same trail.
    pub(super) fn check_trails(&self) -> Result<(), String> {
        let roster = self.roster();
        let mut machines = self.running().filter(|(id, _)| roster.machines.contains_key(id));
        let Some((first, model)) = machines.next() else {
            return Ok(());
        };
        match machines.find(|(_, machine)| machine.audit_trail().ne(model.audit_trail())) {
            Some((id, _)) => Err(format!("the audit trails differ on {first} and {id}")),
            None => Ok(()),
        }
    }
}
