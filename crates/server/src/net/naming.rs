//! Refusing the callers that name no cluster.
//!
//! An address can pass to another cluster, which would answer from other records. So a caller must give the id of the cluster
//! that it means. An id that it has merely adopted from a machine's answer does not count. There are two exceptions:
//!
//! - A *trial* has been told that its address means "the cluster on this computer", and listens on loopback without TLS.
//!   Loopback alone does not show that, since a tunnel or a service mesh may end there.
//! - A cluster in format 7 serves such callers, and remembers them, so that `upgrade finalize` can say whom it would shut out.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rightlink_protocol::admin::{AdminRequest, NamingReply, NamingRequest, UnnamedCaller};
use rightlink_protocol::codec;
use rightlink_wire::{Failure, FailureKind, NAMES_NO_CLUSTER, Op};

use crate::net::listener::Party;

/// A caller that has been idle for longer is no longer listed.
const RECENT: Duration = Duration::from_secs(10 * 60);
const MAX_CALLERS: usize = 256;
const MAX_DESCRIPTION_CHARS: usize = 200;
/// A connection takes the lock on the callers at most this often.
const NOTE_EVERY: Duration = Duration::from_secs(1);

/// Decides whether a node or a proxy serves callers that name no cluster, and remembers those that it has served.
#[derive(Debug)]
pub struct Naming {
    is_trial: bool,
    knows_format: AtomicBool,
    requires_id: AtomicBool,
    /// Each caller, and when it ceases to be recent.
    callers: Mutex<BTreeMap<String, Instant>>,
    /// Callers from before this are not known.
    started: Instant,
}

impl Naming {
    pub(crate) fn new(listen: SocketAddr, has_tls: bool, trial: bool) -> Arc<Naming> {
        let is_trial = trial && !has_tls && listen.ip().to_canonical().is_loopback();
        let (knows_format, requires_id, callers) = Default::default();
        Arc::new(Naming { is_trial, knows_format, requires_id, callers, started: Instant::now() })
    }

    pub(crate) fn is_trial(&self) -> bool {
        self.is_trial
    }

    /// Says whether the cluster's format requires an id. Once it has, news from a machine that lags changes nothing.
    pub(crate) fn learn(&self, requires_id: bool) {
        if !self.requires_id().is_some_and(|known| known || !requires_id) {
            self.requires_id.fetch_or(requires_id, Ordering::SeqCst);
            self.knows_format.store(true, Ordering::SeqCst);
        }
    }

    /// Returns `None` until the cluster's format is known.
    pub(crate) fn requires_id(&self) -> Option<bool> {
        self.knows_format.load(Ordering::SeqCst).then(|| self.requires_id.load(Ordering::SeqCst))
    }

    /// Judges a request for records that names no cluster, and remembers its caller if it is served.
    pub fn admit(&self, party: &Party, protocol: &str) -> Result<(), Failure> {
        self.check()?;
        if !self.is_trial {
            self.remember(party, protocol);
        }
        Ok(())
    }

    /// Remembers a caller that `upgrade finalize` would shut out.
    pub(crate) fn remember(&self, party: &Party, how: &str) {
        self.note(
            Instant::now(),
            UnnamedCaller { who: format!("{party} ({how})"), idle_for: Duration::ZERO },
        );
    }

    fn check(&self) -> Result<(), Failure> {
        match self.requires_id() {
            _ if self.is_trial => Ok(()),
            Some(false) => Ok(()),
            Some(true) => Err(refusal()),
            None => Err(Failure::new(FailureKind::Busy, "this machine has not reached its cluster yet")),
        }
    }

    fn note(&self, now: Instant, UnnamedCaller { who, idle_for }: UnnamedCaller) {
        let (who, mut callers) = (String::from_iter(who.chars().take(MAX_DESCRIPTION_CHARS)), self.lock());
        // No caller is dropped before the table is full, so this is logged a bounded number of times.
        if callers.len() < MAX_CALLERS && !callers.contains_key(&who) {
            tracing::warn!(event = "unnamed_caller", caller = ?who, "a caller names no cluster or is an old proxy, and will be refused after `upgrade finalize`");
        }
        let recent_until = callers.entry(who).or_insert(now);
        *recent_until = (now + RECENT.saturating_sub(idle_for)).max(*recent_until);
        if callers.len() > MAX_CALLERS {
            let idlest = callers.iter().min_by_key(|&(_, until)| until).expect("it is full").0.clone();
            callers.remove(&idlest);
        }
    }

    /// Returns the callers that were served lately.
    pub(crate) fn recent(&self, now: Instant) -> Vec<UnnamedCaller> {
        let callers = self.lock();
        let recent = callers.iter().filter(|&(_, &until)| now < until);
        let idle_for = |until: Instant| RECENT.saturating_sub(until - now);
        recent.map(|(who, &until)| UnnamedCaller { who: who.clone(), idle_for: idle_for(until) }).collect()
    }

    /// Stands for the recent callers that the machine may have served before it started.
    fn forgotten(&self, now: Instant) -> Option<UnnamedCaller> {
        let (who, idle_for) = ("any that a machine forgot at its restart".into(), now - self.started);
        let serves_unnamed = !self.is_trial && self.requires_id() == Some(false);
        (serves_unnamed && idle_for < RECENT).then_some(UnnamedCaller { who, idle_for })
    }

    pub(crate) fn answer(&self, now: Instant, request: NamingRequest) -> NamingReply {
        match request {
            NamingRequest::ListUnnamed => {
                NamingReply::Unnamed(self.recent(now).into_iter().chain(self.forgotten(now)).collect())
            }
            NamingRequest::ReportUnnamed(callers) => {
                callers.into_iter().take(MAX_CALLERS).for_each(|caller| self.note(now, caller));
                NamingReply::Reported { requires_id: self.requires_id().expect("a member knows its format") }
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Instant>> {
        self.callers.lock().expect("a panic ends the process")
    }
}

/// It leaves out this cluster's id, which the caller might paste although it means another cluster.
fn refusal() -> Failure {
    let remedy = "Write the cluster's address as ID@HOST:PORT,HOST:PORT, for the client and for any proxy. The id is the one \
                  that `rightlink init` printed for the cluster that you mean";
    Failure::new(FailureKind::Denied, format!("{NAMES_NO_CLUSTER}. {remedy}"))
}

/// Judges the requests of one connection whose greeting named no cluster. The cluster's format may rise while it is open.
pub struct Unnamed {
    naming: Arc<Naming>,
    party: Party,
    note_at: Option<Instant>,
}

impl Unnamed {
    /// Returns `None` at a trial, where there is nothing to judge.
    pub fn new(naming: &Arc<Naming>, party: &Party) -> Option<Box<Unnamed>> {
        (!naming.is_trial)
            .then(|| Box::new(Unnamed { naming: naming.clone(), party: party.clone(), note_at: None }))
    }

    pub fn admit(&mut self, now: Instant, op: &Op) -> Result<(), Failure> {
        if let Op::Admin(request) = op {
            match codec::decode(request) {
                // Whoever asks this is about to finalize an upgrade, which cannot be undone if the cluster is the wrong one.
                Ok(AdminRequest::Naming(_)) => return Err(refusal()),
                // An idle proxy sends only this poll. It must be listed too, since its next client would be refused.
                Ok(AdminRequest::Revocations { .. }) => return self.judge(now, "a proxy").or(Ok(())),
                Ok(request) if !request.needs_cluster_id() => return Ok(()),
                _ => {}
            }
        }
        self.judge(now, "native protocol")
    }

    /// Does what [`Naming::admit`] does, but remembers the caller only now and then.
    fn judge(&mut self, now: Instant, how: &str) -> Result<(), Failure> {
        if self.note_at.is_some_and(|at| now < at) {
            return self.naming.check();
        }
        self.naming.admit(&self.party, how)?;
        self.note_at = Some(now + NOTE_EVERY);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn naming() -> Arc<Naming> {
        Naming::new("127.0.0.1:1".parse().unwrap(), false, false)
    }

    #[test]
    fn an_open_connection_is_served_only_while_the_cluster_is_known_to_be_in_format_7() {
        let (naming, now) = (naming(), Instant::now());
        let mut caller = Unnamed::new(&naming, &Party::Named("gate".into())).unwrap();
        let mut ask = |op: &Op| caller.admit(now, op).map_err(|failure| failure.kind);
        let get = Op::Get { key: "key".into() };
        assert_eq!(ask(&get), Err(FailureKind::Busy));
        naming.learn(false);
        assert_eq!((ask(&Op::from(&AdminRequest::Status)), naming.recent(now).len()), (Ok(()), 0));
        assert_eq!((ask(&get), naming.recent(now).len()), (Ok(()), 1));
        for requires_id in [true, false] {
            naming.learn(requires_id);
            assert_eq!(ask(&get), Err(FailureKind::Denied));
        }
    }

    #[test]
    fn an_idle_proxy_that_names_no_cluster_is_listed_and_its_polls_are_always_answered() {
        let (naming, now) = (naming(), Instant::now());
        let mut proxy = Unnamed::new(&naming, &Party::Named("standby".into())).unwrap();
        for requires_id in [false, true] {
            naming.learn(requires_id);
            assert!(proxy.admit(now, &Op::from(&AdminRequest::Revocations { known: None })).is_ok());
        }
        let listed: Vec<_> = naming.recent(now).into_iter().map(|caller| caller.who).collect();
        assert_eq!(listed, ["standby (a proxy)"]);
    }

    #[test]
    fn a_machine_in_format_7_vouches_for_its_list_only_once_it_has_run_for_ten_minutes() {
        let naming = naming();
        let listed = |after| match naming.answer(naming.started + after, NamingRequest::ListUnnamed) {
            NamingReply::Unnamed(callers) => callers.len(),
            other => panic!("{other:?}"),
        };
        naming.learn(false);
        assert_eq!([listed(RECENT / 2), listed(RECENT)], [1, 0]);
        naming.learn(true);
        assert_eq!(listed(RECENT / 2), 0);
    }

    #[test]
    fn only_the_latest_callers_are_kept_and_only_for_a_while() {
        let (naming, now) = (naming(), Instant::now());
        for number in (0..2 * MAX_CALLERS as u64).rev() {
            naming
                .note(now, UnnamedCaller { who: number.to_string(), idle_for: Duration::from_secs(number) });
        }
        let idle: Vec<_> =
            naming.recent(now).iter().map(|caller| caller.idle_for.as_secs() as usize).collect();
        assert_eq!((idle.len(), idle.into_iter().max()), (MAX_CALLERS, Some(MAX_CALLERS - 1)));
        assert_eq!(naming.recent(now + RECENT), []);
    }
}
