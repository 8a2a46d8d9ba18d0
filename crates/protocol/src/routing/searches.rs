//! Searches: carrying a request from this machine to the group that can answer it.
//!
//! The machine asks one group at a time and each answer comes back to it. So it always knows which group is
//! silent, its copies learn from every wrong turn, and it can say for certain whether a write may have been
//! applied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{Caller, FailureKind, Op, Outcome, Receipt, Seen, SessionId, Stamp, WriteId};

use super::SearchContext;
use super::crowds::Crowds;
use super::search::{Next, Search};
use crate::base::clock::Clock;
use crate::base::deadline::Deadline;
use crate::base::overload::retry_budget::RetryBudget;
use crate::base::overload::value_budget;
use crate::base::overload::value_budget::VALUE_BUDGET_BYTES;
use crate::env::Context;
use crate::message::Message;
use crate::message::query::{Answer, Ask, Found, InternalQueryId, SearchId, Ticket};
use crate::{ClientId, MachineId, PartyId, Time};

/// A search costs several times what a request does. Beyond this many of theirs, clients are told to try again, by when
/// the searches under way will have taught them the way.
const MAX_SEARCHES: usize = 4096;
/// A party gets another search only while it has fewer than this many for each that is still free. So one alone can have
/// seven eighths, and some are always left for the next.
const HELD_PER_FREE: usize = 7;
/// A machine that is short of memory has this smaller budget for the values in its searches. Values up to
/// `PETTY_VALUE_BYTES` are always taken, since all the searches that it may have could hold only as much of those.
const VALUE_BYTES_WHEN_SHORT: usize = VALUE_BUDGET_BYTES / 2;
const PETTY_VALUE_BYTES: usize = VALUE_BYTES_WHEN_SHORT / MAX_SEARCHES;
/// So many of a group's oldest searches are looked at, to find one that has no query out.
const CANDIDATES: usize = 16;
/// How often a search that waits for a leader looks whether the group has gone down.
const STALL_CHECK: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub enum Owner {
    /// A connection, the id of its request, the caller that the request names, and whether it names a group. A client that
    /// does has a route, and so knows of other machines.
    Client {
        client: ClientId,
        id: u64,
        caller: Option<Caller>,
        has_route: bool,
        wants_neighbours: bool,
    },
    InternalQuery(GroupId, InternalQueryId),
    /// A lookup of a parcel, and which of its searches this is.
    Lookup(LookupId, u16, crate::PartyId),
    /// A round that asks the groups what they have yet to index, and the group that this search asks, unless it is for the host.
    Backlog(PassId, Option<GroupId>),
    /// A pass of a round about a snapshot, and the group that this search asks.
    Round(PassId, GroupId),
    /// A search of another machine, which cannot reach the leader itself.
    Peer(MachineId, Ticket),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PassId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LookupId(pub u64);

pub struct Finished {
    pub owner: Owner,
    pub outcome: Outcome,
    /// With the leader that answered.
    pub found: Option<(Box<Found>, MachineId)>,
    pub last_group: Option<GroupId>,
    pub forwards: u32,
    pub root_restarts: u32,
    pub receipt: Option<Receipt>,
}

pub struct Searches {
    /// The machine numbers the writes of simple clients under a session of its own, which no caller can name.
    session: SessionId,
    next: SearchId,
    active: BTreeMap<SearchId, Search>,
    timers: BTreeSet<(Time, SearchId)>,
    /// Those that wait for a leader to be found, or for a finding.
    stalled: BTreeSet<SearchId>,
    /// The clients' searches, and those of each party that has any.
    crowds: Crowds,
    crowds_of: BTreeMap<PartyId, Crowds>,
    finished: Vec<Finished>,
    budget: RetryBudget,
}

impl Searches {
    pub fn new(rng: &mut fastrand::Rng) -> Searches {
        Searches {
            session: SessionId::of_machine(rng.u64(..)),
            // An answer meant for an earlier start of this machine must match no search.
            next: SearchId(rng.u64(..1 << 62)),
            active: BTreeMap::new(),
            timers: BTreeSet::new(),
            stalled: BTreeSet::new(),
            crowds: Crowds::default(),
            crowds_of: BTreeMap::new(),
            finished: Vec::new(),
            budget: RetryBudget::new(),
        }
    }

    pub fn begin(
        &mut self,
        owner: Owner,
        mut ask: Ask,
        seen: Seen,
        deadline: Deadline,
        guide: &mut SearchContext<'_>,
    ) {
        let id = self.next;
        self.next.0 += 1;
        let mut refusal = None;
        if let Ask::Op(Op::Write { id: unnamed @ None, .. }) = &mut ask {
            let settled_below = self.active.keys().next().unwrap_or(&id).0;
            let stamp = guide.env.clock.issue(guide.env.now);
            *unnamed =
                stamp.map(|stamp| WriteId { session: self.session, number: id.0, stamp, settled_below });
            refusal = stamp.is_none().then_some("this machine has heard from no other yet");
        }
        let mut search = Search::new(owner, ask, seen, deadline, guide.env);
        if !self.has_memory_for(&search, guide) {
            refusal = Some("this machine has no memory for more writes that wait for their groups");
        }
        if refusal.is_none()
            && let Owner::Client { client, .. } = owner
            && !self.make_room(client.party(), &search, guide)
        {
            refusal = Some("this machine is forwarding more requests than it can queue");
        }
        if let Some(reason) = refusal {
            return self.finished.push(Finished {
                owner,
                outcome: Outcome::failed(FailureKind::Busy, reason),
                found: None,
                last_group: None,
                forwards: 0,
                root_restarts: 0,
                receipt: None,
            });
        }
        self.budget.earn(self.active.len());
        let next = search.advance(id, guide);
        self.active.insert(id, search);
        self.proceed(id, next, guide.env);
    }

    /// Sets the time that a change has left just as its query leaves, since the clock may have jumped since the query was
    /// made. The receiver's clock has reached `theirs`. Returns whether the message may still be sent.
    pub fn redate(&self, message: &mut Message, theirs: Option<Stamp>, now: Time, clock: &Clock) -> bool {
        if message.is_dated_change()
            && let Message::Query { ticket, time_left, .. } = message
        {
            let search = self.active.get(&ticket.search);
            *time_left = search.and_then(|search| search.deadline.time_left_for(theirs?, now, clock));
            return time_left.is_some();
        }
        true
    }

    /// A write stays in its search while its leader says that its disk is behind, so a swamped disk fills searches too.
    /// So do writes that are stamped in the future, and their party must not keep a group from the others by that.
    fn has_memory_for(&self, newcomer: &Search, guide: &mut SearchContext<'_>) -> bool {
        if newcomer.value_bytes() <= PETTY_VALUE_BYTES {
            return true;
        }
        let budget =
            if guide.env.storage.cache.is_squeezed() { VALUE_BYTES_WHEN_SHORT } else { VALUE_BUDGET_BYTES };
        let (budget, group) = (guide.env.storage.cache.buffer_of(budget), newcomer.first_group(guide));
        let Owner::Client { client, .. } = newcomer.owner else { return true };
        let party = self.crowds_of.get(&client.party());
        let (of_group, total) = (self.crowds.value_bytes_of(group), self.crowds.value_bytes());
        let of_party = party.map_or(0, Crowds::value_bytes);
        let of_both = party.map_or(0, |party| party.value_bytes_of(group));
        of_group.max(of_party) < value_budget::largest_share(budget)
            && (value_budget::admits(of_group, total, budget)
                || value_budget::admits_as_modest(of_both, total, budget))
    }

    /// Returns whether there is a place for a client's search. If its party has none left, the party's searches for one
    /// group give one up, so that a group which serves nobody cannot keep searches from the others (Rule 5). If the whole
    /// machine has none left, those of any party may have to.
    fn make_room(&mut self, party: PartyId, newcomer: &Search, guide: &mut SearchContext<'_>) -> bool {
        let (own, free) = (self.crowds_of.get(&party), MAX_SEARCHES.saturating_sub(self.crowds.len()));
        if own.map_or(0, Crowds::len) / HELD_PER_FREE < free {
            return true;
        }
        let group = newcomer.first_group(guide);
        let mut pools = own.into_iter().chain((free == 0).then_some(&self.crowds));
        let Some(id) = pools.find_map(|crowds| self.choose_to_displace(crowds, group)) else { return false };
        self.proceed(id, self.active[&id].displace(), guide.env);
        true
    }

    /// Chooses an old search of the largest crowd. One that has a query out yields only to a `group` with far fewer.
    /// Otherwise, in an overload, each would be ended before its answer came.
    fn choose_to_displace(&self, crowds: &Crowds, group: Option<GroupId>) -> Option<SearchId> {
        let crowd = crowds.largest()?;
        let is_idle = |id: &&SearchId| self.stalled.contains(id) || !self.active[id].is_asking();
        let idle = crowd.iter().take(CANDIDATES).find(is_idle);
        idle.or(crowd.first().filter(|_| 2 * crowds.size_of(group) < crowd.len())).copied()
    }

    pub fn handle_answer(
        &mut self,
        from: MachineId,
        ticket: Ticket,
        answer: Answer,
        guide: &mut SearchContext<'_>,
    ) {
        let Some(search) = self.active.get_mut(&ticket.search) else { return };
        if let Some(next) = search.handle_answer(from, ticket, answer, guide) {
            self.proceed(ticket.search, next, guide.env);
        }
    }

    /// Searches that wait for an answer from `machine` need not wait any longer.
    pub fn handle_link_closed(&mut self, machine: MachineId) {
        self.stalled
            .extend(self.active.iter().filter(|(_, search)| search.waits_for(machine)).map(|(&id, _)| id));
    }

    /// Whether some search waits for a leader to be found, or for a finding.
    pub fn is_any_stalled(&self) -> bool {
        !self.stalled.is_empty()
    }

    /// Ends those of them whose clients can ask another machine. One that may be cut off would keep them for a second, and then
    /// call a healthy range unavailable (Rule 5).
    pub fn send_stalled_back(&mut self, env: &Context) {
        let has_route =
            |id: &SearchId| matches!(self.active[id].owner, Owner::Client { has_route: true, .. });
        for id in self.stalled.iter().copied().filter(has_route).collect::<Vec<_>>() {
            self.proceed(id, self.active[&id].send_back(), env);
        }
    }

    /// `news` says that a leader has been found or lost.
    pub fn poll(&mut self, news: bool, guide: &mut SearchContext<'_>) {
        let mut due = if news { std::mem::take(&mut self.stalled) } else { BTreeSet::new() };
        while let Some(&(_, id)) = self.timers.first().filter(|(wake, _)| *wake <= guide.env.now) {
            self.timers.pop_first();
            due.insert(id);
        }
        due.into_iter().for_each(|id| self.wake_up(id, guide));
        while let Some(id) = guide.survey.next_to_wake() {
            if self.stalled.contains(&id) {
                self.wake_up(id, guide);
            }
        }
        if let Some(&(wake, _)) = self.timers.first() {
            guide.env.wake_at(wake);
        }
    }

    #[cfg(test)]
    pub fn value_bytes(&self) -> usize {
        self.crowds.value_bytes()
    }

    pub fn take_finished(&mut self) -> Vec<Finished> {
        std::mem::take(&mut self.finished)
    }

    fn wake_up(&mut self, id: SearchId, guide: &mut SearchContext<'_>) {
        if let Some(next) = self.active.get_mut(&id).map(|search| search.wake_up(id, &mut self.budget, guide))
        {
            self.proceed(id, next, guide.env);
        }
    }

    fn proceed(&mut self, id: SearchId, next: Next, env: &Context) {
        let search = self.active.get_mut(&id).expect("the search is active");
        self.timers.remove(&(search.wake, id));
        self.stalled.remove(&id);
        if let Owner::Client { client, .. } = search.owner {
            let own = self.crowds_of.entry(client.party()).or_default();
            for crowds in [&mut self.crowds, &mut *own] {
                match next {
                    Next::End(..) => crowds.remove(id),
                    _ => crowds.place(id, search.last_group, search.value_bytes()),
                }
            }
            if own.len() == 0 {
                self.crowds_of.remove(&client.party());
            }
        }
        let pause = match next {
            Next::Wait(pause) => pause,
            Next::Stall => {
                self.stalled.insert(id);
                STALL_CHECK
            }
            Next::End(outcome, found) => {
                let Search { owner, last_group, forwards, root_restarts, receipt, .. } =
                    self.active.remove(&id).expect("just seen");
                return self.finished.push(Finished {
                    owner,
                    outcome,
                    found,
                    last_group,
                    forwards,
                    root_restarts,
                    receipt,
                });
            }
        };
        search.wake = env.now + pause;
        self.timers.insert((search.wake, id));
    }
}
