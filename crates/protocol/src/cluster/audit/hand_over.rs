//! A machine that has been away is not ready until another node has synced all its entries.
//!
//! The only other holder of an entry may have lost its disk meanwhile, and has then become ready [without this machine](super::catch_up).
//! It cannot know at once that this one is back, so an operator who goes by `/readyz` would replace the last copy.

use std::collections::BTreeSet;
use std::time::Duration;

use super::catch_up::near_sources;
use super::trail::BUCKETS;
use crate::audit::EntryId;
use crate::env::{Context, Env};
use crate::message::Message;
use crate::message::audit::AuditMessage;
use crate::{MachineId, Start, Time};

/// A process that has not ticked for so long was paused.
const PAUSE: Duration = Duration::from_secs(1);
/// The first heir gets so long for each step. Each further one gets twice as long, up to a bound, since all disks may be slow.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const MOST_DOUBLINGS: u32 = 5;
/// So many entries are offered at a time.
const WINDOW: usize = 64;

/// See the [module](self). A start begins with the duty.
#[derive(Default)]
pub struct HandOver {
    is_done: bool,
    /// When the last tick was, and how many of this machine's replicas had no leader then.
    last_tick: (Time, usize),
    attempts: u32,
    attempt: Option<Attempt>,
}

/// The dealings with one machine, the *heir*.
struct Attempt {
    heir: MachineId,
    /// The start of the heir that has described its trail, once one has.
    start: Option<Start>,
    /// The entries that it may lack: those that are yet to be offered, and those that it has yet to confirm.
    unsent: Vec<EntryId>,
    unconfirmed: BTreeSet<EntryId>,
    until: Time,
}

impl HandOver {
    /// Says whether this may be the only disk with some entry. So many of the machine's replicas are `leaderless` now.
    pub fn is_owed(&self, leaderless: usize, env: &Env) -> bool {
        env.audit.digest() != 0 && (!self.is_done || self.has_just_returned(leaderless, env))
    }

    fn has_just_returned(&self, leaderless: usize, env: &Context) -> bool {
        env.now - self.last_tick.0 >= PAUSE || leaderless < self.last_tick.1
    }

    /// Notes that the machine has been away. What an heir has confirmed before counts no longer.
    pub fn begin_again(&mut self) {
        *self = HandOver { last_tick: self.last_tick, ..HandOver::default() };
    }

    /// Asks an heir if that is due. It waits while the machine `is_fetching`, since until then most buckets may differ.
    pub fn tick(&mut self, leaderless: usize, is_fetching: bool, env: &mut Env) {
        if self.has_just_returned(leaderless, env) {
            self.begin_again();
        }
        self.last_tick = (env.now, leaderless);
        self.is_done |= env.audit.digest() == 0;
        if self.is_done || is_fetching || self.attempt.as_ref().is_some_and(|attempt| env.now < attempt.until)
        {
            return;
        }
        let mut heirs = near_sources(env);
        let is_silent = |heir: &MachineId| env.peers.is_unresponsive(env.now, *heir);
        if !heirs.iter().all(is_silent) {
            heirs.retain(|heir| !is_silent(heir));
        }
        let Some(place) = (self.attempts as usize).checked_rem(heirs.len()) else {
            return self.is_done = true;
        };
        self.attempts += 1;
        let (heir, until) = (heirs[place], env.now + self.patience());
        self.attempt =
            Some(Attempt { heir, start: None, unsent: Vec::new(), unconfirmed: BTreeSet::new(), until });
        // A digest that differs from its own makes it describe its buckets.
        env.net.send(heir, Message::Audit(AuditMessage::Digest(!env.audit.digest())));
    }

    fn patience(&self) -> Duration {
        FIRST_PATIENCE * (1 << (self.attempts - 1).min(MOST_DOUBLINGS))
    }

    /// Takes the digests of another machine's buckets.
    pub fn handle_buckets(&mut self, (from, start): (MachineId, Start), digests: &[u64], env: &mut Env) {
        let Some(attempt) =
            self.attempt.as_mut().filter(|attempt| attempt.heir == from && attempt.start.is_none())
        else {
            return;
        };
        let differing =
            (0..BUCKETS).filter(|&bucket| digests.get(bucket) != Some(&env.audit.digest_of(bucket)));
        // The heir confirms an entry once all its trail is synced, so one is offered even if it lacks none.
        let entries =
            differing.flat_map(|bucket| env.audit.entries_of(bucket)).chain(env.audit.entries().next());
        (attempt.start, attempt.unsent) = (Some(start), entries.map(|entry| entry.id).collect());
        self.offer_more(env);
    }

    /// Notes that a machine has synced an entry.
    pub fn handle_stored(&mut self, (from, start): (MachineId, Start), id: EntryId, env: &mut Env) {
        if let Some(attempt) = &mut self.attempt
            && (attempt.heir, attempt.start) == (from, Some(start))
            && attempt.unconfirmed.remove(&id)
        {
            self.offer_more(env);
        }
    }

    fn offer_more(&mut self, env: &mut Env) {
        let until = env.now + self.patience();
        let Some(attempt) = &mut self.attempt else { return };
        attempt.until = until;
        while attempt.unconfirmed.len() < WINDOW
            && let Some(id) = attempt.unsent.pop()
        {
            // An entry that has been folded since is given up, as it is on every machine.
            if let Some(entry) = env.audit.get(id).cloned() {
                attempt.unconfirmed.insert(id);
                env.send(attempt.heir, Message::Audit(AuditMessage::Offer(Box::new(entry))));
            }
        }
        self.is_done = self.attempt.take_if(|attempt| attempt.unconfirmed.is_empty()).is_some();
    }
}
