//! No act begins before its entry is safe.
//!
//! The machine that takes the request logs the entry and offers it to a few others. The request goes on once two disks
//! have it, whichever they are, and is refused if that takes too long. A [remedy](Act::is_remedy) makes do with one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_wire::{Author, Failure, FailureKind, Request};

use super::{new_entry, partners, store};
use crate::admin::AdminRequest;
use crate::audit::{Act, AuditEntry, EntryId, RequestKey};
use crate::base::places::Places;
use crate::base::planted::planted;
use crate::env::{Context, Env, Network};
use crate::message::Message;
use crate::message::audit::AuditMessage;
use crate::storage::LogSeq;
use crate::{ClientId, MachineId, Time};

/// Slow disks are no reason to refuse an act, but a machine that hears no majority should send its caller elsewhere.
const PATIENCE: Duration = Duration::from_secs(15);
const PATIENCE_WHEN_CUT_OFF: Duration = Duration::from_secs(1);
/// After this, a remedy makes do with one disk.
const PATIENCE_OF_A_REMEDY: Duration = Duration::from_millis(250);
/// After each such pause, an entry is offered to so many more machines. Half of the cluster may be down.
const WIDENING: (Duration, usize) = (Duration::from_millis(100), 16);
/// Beyond so many waiting requests, those that name keys are refused. Only an admin can send the others.
const MAX_HELD: usize = 8192;
/// So many of the latest entries are remembered to be safe. An older one that covers a request is offered again.
const SAFE_KEPT: usize = 1024;

/// A request that has waited, and the reason if it may not go on.
pub type Passage = (ClientId, Request, Result<(), Failure>);

/// How much a machine has to do with the others just now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Connected,
    /// None of its groups has a majority.
    CutOff,
    /// It waits for a fork, or may not send entries before an upgrade is finalized.
    Silent,
}

/// The requests that wait for their entries.
#[derive(Default)]
pub struct Gate {
    /// These get their entries at the next poll, for which the driver reads the time of day.
    arrived: Vec<(Act, Option<RequestKey>, ClientId, Request)>,
    pending: BTreeMap<EntryId, Pending>,
    held: Places<MAX_HELD>,
    safe: BTreeSet<EntryId>,
}

struct Pending {
    entry: AuditEntry,
    since: Time,
    offers: u32,
    /// The batch by which this machine's own disk has it.
    logged_in: Option<LogSeq>,
    holders: Vec<MachineId>,
    /// Each with the time at which it began to wait.
    requests: Vec<(ClientId, Request, Time)>,
}

impl Gate {
    /// Holds a request for this act until [`Gate::poll`] gives it back.
    pub fn hold(&mut self, act: Act, key: Option<RequestKey>, client: ClientId, request: Request) {
        self.arrived.push((act, key, client, request));
    }

    pub fn is_idle(&self) -> bool {
        self.arrived.is_empty() && self.pending.is_empty()
    }

    /// Returns the entry for an act: one that covers it already, or else a new one.
    fn entry_for(act: Act, author: Author, request: Option<RequestKey>, env: &mut Env) -> AuditEntry {
        let entry = new_entry(act, author, request, env);
        // Another machine may have undone these, and this one not have heard of it. Readers see all, and drop the true retries.
        if matches!(entry.act, Act::Set(_) | Act::Drain(_) | Act::CancelDrain(_)) {
            return entry;
        }
        env.audit.covering(&entry).cloned().unwrap_or(entry)
    }

    /// Makes the request wait for its entry. It is returned at once if it need not or cannot wait.
    fn begin(
        &mut self,
        entry: AuditEntry,
        client: ClientId,
        request: Request,
        env: &mut Env,
    ) -> Option<Passage> {
        if self.safe.contains(&entry.id) {
            return Some((client, request, Ok(())));
        }
        let party = Some((env.me, client.party()));
        if !self.held.has_room_for(party) && entry.act.keys().is_some() {
            let refusal =
                Failure::new(FailureKind::Overloaded, "too many acts are waiting for the audit trail");
            return Some((client, request, Err(refusal)));
        }
        let logged_in = store(&entry, env);
        if planted!(ActsBeforeItIsRecorded) {
            return Some((client, request, Ok(())));
        }
        let (id, since) = (entry.id, env.now);
        let new = Pending { entry, since, offers: 0, logged_in, holders: Vec::new(), requests: Vec::new() };
        self.pending.entry(id).or_insert(new).requests.push((client, request, env.now));
        self.held.take(party);
        None
    }

    /// Notes that a machine has synced an entry.
    pub fn handle_stored(&mut self, holder: MachineId, id: EntryId, env: &Context) {
        self.pending.entry(id).and_modify(|pending| pending.note_holder(holder, env));
    }

    /// Offers the entries, and returns the requests whose wait is over.
    pub fn poll(&mut self, reach: Reach, env: &mut Env) -> Vec<Passage> {
        let mut passages = Vec::new();
        for (act, key, client, mut request) in std::mem::take(&mut self.arrived) {
            let entry =
                Gate::entry_for(act, request.validity.author().cloned().unwrap_or_default(), key, env);
            if let Act::Hold(chore, span) = entry.act {
                // A retry ends when its entry says.
                let left = span.saturating_sub(entry.id.age_at(env.clock.read(env.now)));
                request.op = (&AdminRequest::Hold(chore, left)).into();
            }
            passages.extend(self.begin(entry, client, request, env));
        }
        let partners = if reach == Reach::Silent { Vec::new() } else { partners(env) };
        self.pending.retain(|&id, pending| {
            let Some(verdict) = pending.advance(&partners, reach, env) else { return true };
            // A machine that was alone may not be so at the act's next step.
            let is_safe = verdict.is_ok() && (pending.holders.len() > 1 || pending.entry.act.is_remedy());
            self.safe.extend(is_safe.then_some(id));
            passages.extend(pending.requests.drain(..).map(|(client, mut request, since)| {
                self.held.give_back(Some((env.me, client.party())));
                request.time_left = request.time_left.map(|left| left.saturating_sub(env.now - since));
                (client, request, verdict.clone())
            }));
            false
        });
        while self.safe.len() > SAFE_KEPT {
            self.safe.pop_first();
        }
        passages
    }
}

impl Pending {
    fn note_holder(&mut self, holder: MachineId, env: &Context) {
        if !self.holders.iter().any(|&known| env.roster.share_a_node(known, holder)) {
            self.holders.push(holder);
        }
    }

    /// Returns the verdict on the waiting requests, once there is one.
    fn advance(
        &mut self,
        partners: &[MachineId],
        reach: Reach,
        env: &mut Env,
    ) -> Option<Result<(), Failure>> {
        if self.logged_in.is_some_and(|batch| batch <= env.storage.log.synced()) {
            self.note_holder(env.me, env);
        }
        let waited = env.now - self.since;
        let is_alone = partners.is_empty()
            || env.roster.nodes().all(|(node, entry)| entry.missing || env.roster.share_a_node(node, env.me));
        let one_will_do = is_alone || (self.entry.act.is_remedy() && waited >= PATIENCE_OF_A_REMEDY);
        if self.holders.len() >= if one_will_do { 1 } else { 2 } {
            return Some(Ok(()));
        }
        let is_hopeless = reach == Reach::CutOff && !one_will_do;
        if waited >= if is_hopeless { PATIENCE_WHEN_CUT_OFF } else { PATIENCE } {
            let reason = "this machine cannot get the act into the audit trail on two disks";
            return Some(Err(Failure {
                may_be_cut_off: true,
                ..Failure::new(FailureKind::Unavailable, reason)
            }));
        }
        if waited >= WIDENING.0 * self.offers {
            self.logged_in = self.logged_in.or_else(|| store(&self.entry, env));
            self.offer(partners, env);
        }
        None
    }

    fn offer(&mut self, partners: &[MachineId], env: &mut Network) {
        let mut machines = BTreeSet::from_iter(partners.iter().copied());
        if self.offers > 0 && !partners.is_empty() {
            let all = env.cx.roster.machines.keys().copied().filter(|&machine| machine != env.cx.me);
            machines.extend(env.rng.choose_multiple(all, WIDENING.1));
        }
        for machine in machines {
            env.send(machine, Message::Audit(AuditMessage::Offer(Box::new(self.entry.clone()))));
        }
        self.offers += 1;
    }
}
