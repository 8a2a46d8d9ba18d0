//! Sharing the rounds in which every group is asked what it has yet to index.
//!
//! A round costs a message to each group, so all the lookups that arrived before it share it, as reads share a round of ReadIndex.
//! That goes for the whole cluster: a machine hands its parcels to the *host*, which is the one that leads the roster's group. The
//! host is only a meeting point. A machine that cannot reach it asks the groups itself.
//!
//! Each round also shows how far the index is behind, and so moves the [`Watermark`]. That only grows old while a group is down.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::{Outcome, Receipt, Seen};
use serde::de::DeserializeOwned;

use super::lookup::Lookup;
use super::round::{Tally, Terms, widen};
use super::watermark::{Reached, Watermark};
use super::{busy, reason_of};
use crate::base::codec;
use crate::base::planted::planted;
use crate::cluster::leader_cache::Target;
use crate::env::{Context, Network};
use crate::message::index::{Backlogs, Findings, IndexAsk, ParcelHash, Parcels, RoundAsk};
use crate::message::query::{Answer, Ask, Ticket};
use crate::ops::index::Mark;
use crate::roster::{Stage, is_roster_group};
use crate::routing::{Owner, PassId};
use crate::{ClientId, Format, MachineId, PartyId, RequestQueue, Time};

/// A machine's shared rounds begin so far apart for each group that they ask. They then take well under a core, however large the
/// cluster is. If they are slow, they begin twice their duration apart, up to the second span for each group.
const PACE_A_GROUP: (Duration, Duration) = (Duration::from_micros(50), Duration::from_micros(500));
const SHARED_AT_ONCE: usize = 2;
const PARCELS_A_ROUND: usize = 16_384;
/// Once so many lookups await rounds, a party that has an even share of them gets no more.
const MAX_LOOKUPS: usize = 8192;
const MAX_GUESTS: usize = 4096;
/// The rounds that are not shared ask at most so many groups between them.
const MAX_QUESTIONS: usize = 8192;
/// While lookups go by the watermark, it is renewed this often, or if that is less often, once in so much time for each group.
const REFRESH_EVERY: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(4));
/// The host renews it anyway, so that there is one when a group dies. Each round ends the cluster's quiescence.
const IDLE_REFRESH_EVERY: Duration = Duration::from_secs(60);
const FIRST_REFRESH_EVERY: Duration = Duration::from_secs(1);

/// Another machine that awaits a round.
pub struct Guest {
    pub machine: MachineId,
    pub ticket: Ticket,
    pub ask: RoundAsk,
}

#[derive(Default)]
pub struct Rounds {
    /// These await the next shared round.
    #[expect(clippy::vec_box, reason = "a lookup is large, and passes through several queues")]
    waiting: Vec<Box<Lookup>>,
    /// How many lookups of each party await a round, for those that have any.
    lookups_of: BTreeMap<PartyId, usize>,
    guests: VecDeque<Guest>,
    wants_refresh: bool,
    /// The host has failed, so the next round does without it.
    goes_alone: bool,
    last: PassId,
    under_way: BTreeMap<PassId, Round>,
    /// The searches of rounds that are not shared, which the machine has yet to begin.
    wanted: Vec<(Owner, Ask, Seen)>,
    /// When the last shared round began, and the last in which this machine asked the groups itself.
    began_at: Option<Time>,
    asked_at: Option<Time>,
    /// How long after that it may ask them again.
    pace: Duration,
    /// The groups that had no keys when they last answered. They are asked only if the others' do not tile the key space.
    keyless: BTreeSet<GroupId>,
    pub watermark: Watermark,
    terms: Arc<Terms>,
}

struct Round {
    #[expect(clippy::vec_box, reason = "a lookup is large, and passes through several queues")]
    lookups: Vec<Box<Lookup>>,
    guests: Vec<Guest>,
    began: Mark,
    told: Reached,
    way: Way,
    began_at: Time,
    asked: u32,
    awaited: u32,
    /// The questions for the groups that have not been asked.
    spared: Vec<IndexAsk>,
    tally: Tally,
}

enum Way {
    /// It is for one lookup. So are all before format 10, and those that ask only for the state of the index.
    Single,
    Shared,
    /// The host makes it, and has been told that this machine has these terms.
    Hosted(Arc<Terms>),
}

impl Rounds {
    fn has_room_for(&self, party: PartyId) -> bool {
        let all =
            self.waiting.len() + self.under_way.values().map(|round| round.lookups.len()).sum::<usize>();
        let own = self.lookups_of.get(&party).copied().unwrap_or(0);
        all < MAX_LOOKUPS || own * self.lookups_of.len() < MAX_LOOKUPS
    }

    pub fn want_refresh(&mut self, env: &Context) {
        self.wants_refresh |= self.is_due(refresh_period(env), env);
    }

    pub fn keep_watermark(&mut self, env: &Context) {
        let build = env.roster.parcel_index();
        let period =
            if self.watermark.of(build).is_some() { IDLE_REFRESH_EVERY } else { FIRST_REFRESH_EVERY };
        self.wants_refresh |= build.is_on() && env.format() >= Format::V10 && self.is_due(period, env);
    }

    fn is_due(&self, period: Duration, env: &Context) -> bool {
        self.began_at.is_none_or(|began_at| env.now - began_at >= period)
    }

    /// Has the lookup wait for a round that has yet to begin, or returns its refusal.
    pub fn join(&mut self, lookup: Box<Lookup>, env: &mut Network) -> Result<(), Outcome> {
        let (parcel, party) = (lookup.request.parcel.clone(), lookup.party);
        if !self.has_room_for(party) {
            return Err(RequestQueue::refusal_when_full());
        }
        if !parcel.is_empty() && env.format() >= Format::V10 {
            let begun = self.under_way.values_mut().find(|round| !matches!(round.way, Way::Single));
            match begun.filter(|_| planted!(LookupJoinsBegunRound)) {
                Some(round) => round.lookups.push(lookup),
                None => self.waiting.push(lookup),
            }
        } else if self.under_way.len() * env.roster.groups.len() < MAX_QUESTIONS {
            let asks = groups(env).map(|group| IndexAsk::Backlog(group, parcel.clone())).collect();
            self.begin(Way::Single, vec![lookup], Vec::new(), asks, env);
        } else {
            return Err(busy());
        }
        *self.lookups_of.entry(party).or_default() += 1;
        Ok(())
    }

    /// A guest that names no parcel wants only the watermark, and is given it at once if a round has just begun.
    pub fn host(&mut self, guest: Guest, env: &mut Network) {
        if guest.ask.parcels.is_empty() && !self.is_due(refresh_period(env), env) {
            let (build, terms) = (env.roster.parcel_index(), self.watermark.terms());
            let findings = Findings { build, terms: terms.digest, ..Findings::default() };
            self.answer(guest, &findings, &terms.receipts, env);
        } else if self.guests.len() < MAX_GUESTS {
            self.guests.push_back(guest);
        } else {
            env.answer_search(guest.machine, guest.ticket, Answer::Done { outcome: busy(), found: None });
        }
    }

    /// Begins the next shared round if it is due, and adds the searches of all that have begun.
    #[inline]
    pub fn poll(&mut self, searches: &mut Vec<(Owner, Ask, Seen)>, env: &mut Network) {
        if self.wants_refresh || !self.waiting.is_empty() || !self.guests.is_empty() {
            self.begin_shared(env);
        }
        searches.append(&mut self.wanted);
    }

    fn begin_shared(&mut self, env: &mut Network) {
        if self.under_way.values().filter(|round| !matches!(round.way, Way::Single)).count() >= SHARED_AT_ONCE
        {
            return;
        }
        let has_host = !self.goes_alone
            && self.guests.is_empty()
            && matches!(env.leader_of(env.roster.home()), Target::Leader(host) if host != env.me);
        let due_at = self.asked_at.map(|asked_at| asked_at + self.pace);
        if let Some(due_at) = due_at.filter(|&due_at| !has_host && env.now < due_at) {
            return env.wake_at(due_at);
        }
        let (lookups, mut guests) = (std::mem::take(&mut self.waiting), Vec::new());
        let mut hashes = Vec::from_iter(lookups.iter().map(|lookup| ParcelHash::of(&lookup.request.parcel)));
        while hashes.len() < PARCELS_A_ROUND
            && let Some(guest) = self.guests.pop_front()
        {
            hashes.extend(guest.ask.parcels.iter());
            guests.push(guest);
        }
        let parcels = Parcels::new(hashes);
        (self.wants_refresh, self.goes_alone, self.began_at) = (false, false, Some(env.now));
        if has_host {
            let ask = IndexAsk::Round(RoundAsk { parcels, known_terms: self.terms.digest });
            self.begin(Way::Hosted(self.terms.clone()), lookups, guests, vec![ask], env);
        } else {
            self.asked_at = Some(env.now);
            let asks = groups(env).map(|group| IndexAsk::Backlogs(group, parcels.clone())).collect();
            self.begin(Way::Shared, lookups, guests, asks, env);
        }
    }

    #[expect(clippy::vec_box, reason = "a lookup is large, and passes through several queues")]
    fn begin(
        &mut self,
        way: Way,
        lookups: Vec<Box<Lookup>>,
        guests: Vec<Guest>,
        asks: Vec<IndexAsk>,
        env: &Context,
    ) {
        self.last.0 += 1;
        let (began, tally) = (Mark::now(env), Tally::new(env.roster.parcel_index()));
        let has_no_keys = |ask: &IndexAsk| ask.group().is_some_and(|group| self.keyless.contains(&group));
        let may_spare = matches!(way, Way::Shared) && !asks.iter().all(has_no_keys);
        let (spared, asks) = asks.into_iter().partition(|ask| may_spare && has_no_keys(ask));
        let told = self.watermark.told();
        let mut round = Round {
            lookups,
            guests,
            told,
            began,
            began_at: env.now,
            way,
            asked: 0,
            awaited: 0,
            spared,
            tally,
        };
        round.ask(self.last, asks, &mut self.wanted);
        self.under_way.insert(self.last, round);
    }

    /// Takes the outcome of one search. If that ends its round, the lookups become `ready`.
    pub fn handle_outcome(
        &mut self,
        (id, group): (PassId, Option<GroupId>),
        outcome: Outcome,
        receipt: Option<Receipt>,
        ready: &mut VecDeque<(ClientId, Box<Lookup>)>,
        env: &mut Network,
    ) {
        let way = self.under_way.get(&id).map(|round| &round.way);
        let heard: Option<Backlogs> = match way {
            Some(Way::Single) => decode(&outcome).map(widen),
            Some(Way::Hosted(_)) => None,
            // A round ends without the groups that have no keys, so most of their answers are late.
            Some(Way::Shared) | None => group.and_then(|_| decode(&outcome)),
        };
        if let Some((heard, group)) = heard.as_ref().zip(group) {
            let has_keys = heard.backlog.coverage != 0;
            _ = if has_keys { self.keyless.remove(&group) } else { self.keyless.insert(group) };
        }
        let Some(round) = self.under_way.get_mut(&id) else { return };
        round.awaited -= 1;
        match heard {
            Some(backlogs) => round.tally.hear(backlogs, receipt),
            None => round.tally.note_silence(reason_of(&outcome)),
        }
        if round.awaited > 0 && !round.tally.is_complete() {
            return;
        }
        env.wake_at(env.now);
        if !round.tally.is_complete() && !round.spared.is_empty() {
            let spared = std::mem::take(&mut round.spared);
            return round.ask(id, spared, &mut self.wanted);
        }
        let Round { mut lookups, guests, began, told, began_at, way, asked, tally, .. } =
            self.under_way.remove(&id).expect("it was just seen");
        if let Way::Shared = way {
            self.pace = (2 * (env.now - began_at)).clamp(PACE_A_GROUP.0 * asked, PACE_A_GROUP.1 * asked);
        }
        let findings = if let Way::Hosted(_) = way { decode(&outcome) } else { Some(tally.end()) };
        let Some(mut findings) = findings else {
            (self.goes_alone, self.wants_refresh) = (true, true);
            return self.waiting.append(&mut lookups);
        };
        self.terms = match way {
            Way::Hosted(known) if known.digest == findings.terms => known,
            _ => Arc::new(Terms { digest: findings.terms, receipts: std::mem::take(&mut findings.receipts) }),
        };
        let reached = findings.lag.map(|lag| (findings.build, began.earlier_by(lag)));
        self.watermark.advance(reached.max(told), began_at, &self.terms);
        guests.into_iter().for_each(|guest| self.answer(guest, &findings, &self.terms.receipts, env));
        for mut lookup in lookups {
            lookup.take_findings(&findings, &self.terms, self.watermark.of(lookup.build));
            self.lookups_of.entry(lookup.party).and_modify(|count| *count -= 1);
            ready.push_back((lookup.asker.0, lookup));
        }
        self.lookups_of.retain(|_, count| *count > 0);
    }

    /// Gives a guest its share of the findings. Their lag counts from now, and so holds from when it asked too.
    fn answer(&self, guest: Guest, all: &Findings, receipts: &[Receipt], env: &mut Network) {
        let share = Findings {
            build: all.build,
            gap: all.gap.clone(),
            unindexed: all.unindexed.among(&guest.ask.parcels),
            unindexed_since: all.unindexed_since,
            lag: self.watermark.of(all.build).map(|watermark| watermark.age(env)),
            terms: all.terms,
            receipts: if all.terms == guest.ask.known_terms { Vec::new() } else { receipts.to_vec() },
        };
        let outcome = Outcome::Admin(codec::encode(&share).into());
        env.answer_search(guest.machine, guest.ticket, Answer::Done { outcome, found: None });
    }
}

impl Round {
    fn ask(&mut self, id: PassId, asks: Vec<IndexAsk>, wanted: &mut Vec<(Owner, Ask, Seen)>) {
        (self.asked, self.awaited) = (self.asked + asks.len() as u32, asks.len() as u32);
        wanted.extend(
            asks.into_iter().map(|ask| (Owner::Backlog(id, ask.group()), ask.into(), Seen::default())),
        );
    }
}

fn refresh_period(env: &Context) -> Duration {
    REFRESH_EVERY.0.max(REFRESH_EVERY.1 * env.roster.groups.len() as u32)
}

/// Returns the groups that may have keys.
fn groups(env: &Context) -> impl Iterator<Item = GroupId> {
    let born = env.roster.groups.iter().filter(|(_, entry)| entry.stage != Stage::Unborn);
    born.map(|(&group, _)| group).filter(|&group| !is_roster_group(group))
}

fn decode<T: DeserializeOwned + serde::Serialize>(outcome: &Outcome) -> Option<T> {
    if let Outcome::Admin(answer) = outcome { codec::decode(answer).ok() } else { None }
}
