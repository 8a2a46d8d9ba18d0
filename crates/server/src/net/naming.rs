//! Refusing the callers that name no cluster, and listing the proxies that an upgrade would shut out. It is this `party`, or else `is_behind` it.
//!
//! An address can pass to another cluster, which would answer from other records. So a caller must give the id of the cluster
//! that it means. An id that it has merely adopted from a machine's answer does not count.
//!
//! The exception is a *trial*, which has been told that its address means "the cluster on this computer", and listens on
//! loopback without TLS. Loopback alone does not show that, since a tunnel or a service mesh may end there.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rightlink_protocol::admin::{AdminRequest, NamingReply, NamingRequest, UnnamedCaller};
use rightlink_protocol::codec;
use rightlink_wire::{Failure, FailureKind, Op, Reason, words};

use crate::net::listener::Party;

/// A proxy that has been silent for longer is no longer listed.
const RECENT: Duration = Duration::from_secs(10 * 60);
const MAX_PROXIES: usize = 256;

/// What a node or a proxy knows of the callers that it may have to refuse.
#[derive(Debug)]
pub struct Naming {
    is_trial: bool,
    /// When each [old proxy](super::old_proxy) last called.
    old_proxies: Mutex<BTreeMap<String, Instant>>,
}

impl Naming {
    pub(crate) fn new(listen: SocketAddr, has_tls: bool, trial: bool) -> Arc<Naming> {
        let is_trial = trial && !has_tls && listen.ip().to_canonical().is_loopback();
        Arc::new(Naming { is_trial, old_proxies: Mutex::default() })
    }

    /// Whether callers that name no cluster are served.
    pub fn is_trial(&self) -> bool {
        self.is_trial
    }

    /// Remembers a proxy that `upgrade finalize` would shut out.
    pub(crate) fn note_old_proxy(&self, now: Instant, party: &Party, is_behind: bool) {
        let which = if is_behind {
            "with a proxy of an earlier release behind it"
        } else {
            "a proxy of an earlier release"
        };
        let (who, mut proxies) = (format!("{party} ({which})"), self.lock());
        // No proxy is dropped before the table is full, so this is logged a bounded number of times.
        if proxies.len() < MAX_PROXIES && !proxies.contains_key(&who) {
            tracing::warn!(event = "unnamed_caller", caller = ?who, "an old proxy will be refused after `upgrade finalize`");
        }
        proxies.insert(who, now);
        if proxies.len() > MAX_PROXIES {
            let idlest = proxies.iter().min_by_key(|&(_, at)| at).expect("it is full").0.clone();
            proxies.remove(&idlest);
        }
    }

    pub(crate) fn answer(&self, now: Instant, request: NamingRequest) -> NamingReply {
        match request {
            NamingRequest::ListUnnamed => {
                let proxies = self.lock();
                let all =
                    proxies.iter().map(|(who, &at)| UnnamedCaller { who: who.clone(), idle_for: now - at });
                NamingReply::Unnamed(all.filter(|proxy| proxy.idle_for < RECENT).collect())
            }
            NamingRequest::ReportUnnamed(_) => NamingReply::Reported { requires_id: true },
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Instant>> {
        self.old_proxies.lock().expect("a panic ends the process")
    }
}

/// Returns the refusal of a request on a connection whose greeting named no cluster, unless anybody may ask it.
///
/// It leaves out this cluster's id, which the caller might paste although it means another cluster.
pub fn refuse_unnamed(op: &Op) -> Option<Failure> {
    if let Op::Admin(request) = op
        && codec::decode(request).is_ok_and(|request: AdminRequest| !request.needs_cluster_id())
    {
        return None;
    }
    let remedy = "Write the cluster's address as ID@HOST:PORT,HOST:PORT, for the client and for any proxy. The id is the one \
                  that `rightlink init` printed for the cluster that you mean";
    Some(Failure::new(
        FailureKind::Denied,
        Reason::NamesNoCluster.saying(format!("{}. {remedy}", words::NAMES_NO_CLUSTER)),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_that_names_no_cluster_may_only_look_at_it() {
        let ask = |op: &Op| refuse_unnamed(op).map(|failure| failure.kind);
        assert_eq!(ask(&Op::from(&AdminRequest::Status)), None);
        assert_eq!(ask(&Op::from(&AdminRequest::Revocations { known: None })), None);
        assert_eq!(
            ask(&Op::from(&AdminRequest::Naming(NamingRequest::ListUnnamed))),
            Some(FailureKind::Denied)
        );
        assert_eq!(ask(&Op::Get { key: "key".into() }), Some(FailureKind::Denied));
    }

    #[test]
    fn only_the_latest_old_proxies_are_kept_and_only_for_a_while() {
        let (naming, began) = (Naming::new("127.0.0.1:1".parse().unwrap(), false, false), Instant::now());
        let after = |seconds: usize| began + Duration::from_secs(seconds as u64);
        for number in 1..=2 * MAX_PROXIES {
            naming.note_old_proxy(after(number), &Party::Named(number.to_string()), false);
        }
        let listed = |now| match naming.answer(now, NamingRequest::ListUnnamed) {
            NamingReply::Unnamed(proxies) => proxies,
            other => panic!("{other:?}"),
        };
        let now = after(2 * MAX_PROXIES);
        let idle: Vec<_> = listed(now).iter().map(|proxy| proxy.idle_for.as_secs() as usize).collect();
        assert_eq!((idle.len(), idle.into_iter().max()), (MAX_PROXIES, Some(MAX_PROXIES - 1)));
        assert_eq!(listed(now + RECENT), []);
    }
}
