//! The operator, who sits at each machine's console and so is beyond the network's reach.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore, Setting};
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_protocol::{ClientId, ClockReading, Format, MachineId, Retention, codec};
use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{FailureKind, Op, Outcome, Request, Response};

use super::agenda::Event;
use super::host::Input;
use super::{World, trace};
use crate::Violation;

pub const OPERATOR: ClientId = ClientId(u64::MAX);
const PATIENCE: Duration = Duration::from_secs(3);
const APPLY_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Operator {
    requests: u64,
    /// The requests whose answers are wanted, and those answers.
    pub(super) awaited: BTreeMap<u64, Option<Outcome>>,
    /// The machine that wants to join.
    applicant: Option<Applicant>,
    applications: Vec<u64>,
}

impl Operator {
    pub(super) fn next_id(&mut self) -> u64 {
        self.requests += 1;
        self.requests
    }
}

impl World {
    /// Makes a request and does not wait to see what comes of it.
    pub fn tell(&mut self, machine: MachineId, request: &AdminRequest) {
        trace!(self, Story, "operator to {machine}: {request:?}");
        self.send_as_operator(machine, request);
    }

    /// Runs until the machine answers. `None` if it does not, or the request fails.
    pub fn ask(
        &mut self,
        machine: MachineId,
        request: &AdminRequest,
    ) -> Result<Option<AdminReply>, Violation> {
        let id = self.send_as_operator(machine, request);
        self.operator.awaited.insert(id, None);
        self.run_until(PATIENCE, |world| world.operator.awaited[&id].is_some())?;
        Ok(self.operator.awaited.remove(&id).flatten().and_then(decode))
    }

    /// Says whether a page of any disk has these bytes, and whether a row or a log does.
    pub fn has_bytes(&self, bytes: &[u8]) -> [bool; 2] {
        [0, 1].map(|place| self.hosts.values().any(|host| host.disk.image.has_bytes(bytes)[place]))
    }

    /// Suspends a chore on every machine that is up. Zero resumes it.
    pub fn hold(&mut self, chore: Chore, span: Duration) {
        trace!(self, Story, "operator: hold {chore:?} for {span:?}");
        for machine in self.machines() {
            self.send_as_operator(machine, &AdminRequest::Hold(chore, span));
        }
    }

    /// The request that sets a retention for these depots, such as `"1-200"`, from an operator who knows the true time.
    pub fn retention(&self, span: Duration, depots: &str) -> AdminRequest {
        AdminRequest::Set(Setting::Retention(Some(self.retention_for(span, depots))))
    }

    /// Returns the setting itself, which a table can have too.
    pub fn retention_for(&self, span: Duration, depots: &str) -> Retention {
        let elapsed =
            self.running().filter_map(|(_, machine)| machine.status().clock).max().unwrap_or_default();
        let anchor = ClockReading { time_of_day: World::time_of_day(self.now), elapsed };
        let depots = depots.parse().expect("a list of depots");
        Retention::new(span, depots, anchor)
    }

    /// Returns whether the cluster has the [bank](crate::BANK), and asks for it if an upgrade has made that possible.
    pub fn open_bank(&mut self) -> bool {
        let roster = self.roster();
        let is_open = roster.tables().get(crate::BANK).is_some();
        if let Some(leader) =
            self.leader_of(roster.home()).filter(|_| !is_open && roster.format() >= Format::V10)
        {
            self.tell(leader, &AdminRequest::Set(Setting::Table("bank".into(), super::CREATE_BANK)));
        }
        is_open
    }

    /// Gives up unreadable leaves in an open handoff, as `rightlink delete --in-handoff` does, and says whether the
    /// group did so. The history then allows for the loss of exactly these keys.
    pub fn delete_in_handoff(&mut self, group: GroupId, keys: Fences) -> Result<bool, Violation> {
        let Some(leader) = self.leader_of(group) else { return Ok(false) };
        let to = keys.high.key().map(|high| &high[..]);
        self.clients.history.allow_loss(&keys.low, to, self.now.as_micros());
        Ok(self.ask(leader, &AdminRequest::EmptyLeaving { group, keys })?.is_some())
    }

    /// The newest roster that any machine has.
    pub fn roster(&self) -> &Roster {
        let admitted = self
            .hosts
            .values()
            .filter(|host| !host.is_foreign_to(self.cluster))
            .map(|host| &host.disk.image.roster);
        let rosters = admitted.chain(self.running().map(|(_, machine)| machine.roster()));
        rosters.max_by_key(|roster| roster.recency()).expect("there is a machine")
    }

    /// Of the machines that believe they lead the group, the one with the latest term.
    pub fn leader_of(&self, group: GroupId) -> Option<MachineId> {
        let claims = self.running().filter_map(|(id, machine)| {
            machine.leaderships().find(|(led, _)| *led == group).map(|(_, term)| (term, id))
        });
        claims.max().map(|(_, id)| id)
    }

    pub fn is_joining(&self) -> bool {
        self.operator.applicant.is_some()
    }

    pub(super) fn send_as_operator(&mut self, machine: MachineId, request: &AdminRequest) -> u64 {
        let (id, op) = (self.operator.next_id(), Op::from(request));
        self.deliver(machine, Input::FromOperator(Request::new(id, op)));
        id
    }

    pub(super) fn answer_operator(&mut self, Response { id, outcome, .. }: Response) {
        if let Some(awaited) = self.operator.awaited.get_mut(&id) {
            *awaited = Some(outcome);
        } else if self.operator.applications.contains(&id)
            && matches!(&outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Invalid)
        {
            trace!(self, Story, "a machine is refused admission, and stops");
            (self.operator.applicant, self.operator.applications) = Default::default();
        } else if self.operator.applications.contains(&id)
            && let Some(AdminReply::Roster(roster)) = decode(outcome)
            && let Some(applicant) = self.operator.applicant.take()
        {
            trace!(self, Story, "{} is admitted", applicant.address);
            self.operator.applications.clear();
            self.admit(&applicant, *roster);
        }
    }

    pub(super) fn begin_join(&mut self) {
        if !self.is_joining() {
            self.operator.applicant = Some(self.applicant(self.hosts.len() as u32 + 1));
            self.apply_to_join();
        }
    }

    pub(super) fn cancel_join(&mut self) {
        self.operator.applicant = None;
        self.operator.applications.clear();
    }

    pub(super) fn apply_to_join(&mut self) {
        let Some(applicant) = self.operator.applicant.clone() else { return };
        let machine = self.rng.choice(self.machines()).expect("there is a machine");
        let id = self.send_as_operator(machine, &AdminRequest::Join(applicant));
        self.operator.applications.push(id);
        self.agenda.add(self.now + APPLY_EVERY, Event::Apply);
    }
}

pub(super) fn decode(outcome: Outcome) -> Option<AdminReply> {
    let Outcome::Admin(reply) = outcome else { return None };
    Some(codec::decode(&reply).expect("a machine encoded it"))
}
