//! A machine's list of who is inside. A handshake judges a certificate once, but a connection may last for
//! months, so each holds a [`Pass`] that can be taken away.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant, SystemTime};

use rightlink_core::admin::AdminRequest;
use rightlink_core::codec;
use rightlink_core::roster::Catalogue;
use rightlink_wire::{Op, Scope, TableId};
use rustls::pki_types::CertificateDer;

use crate::credentials::lock;
use crate::expiry::Expiry;
use crate::{AccessError, Addressing, Certificate, Credentials, Denied, Identity, Role, Session};

/// Why a request on a [provisional](Pass::is_provisional) pass is refused.
pub const UNINFORMED: &str = "this machine is starting or waiting to join a cluster, and has yet to hear which certificates are revoked";

/// For so long after a majority of the machines has confirmed its list, a machine takes commands from every admin.
const MAJORITY_LEASE: Duration = Duration::from_secs(60);

pub struct Guard {
    credentials: Credentials,
    list: Mutex<List>,
    is_open: AtomicBool,
    /// Every pass shares this.
    trust: Arc<Trust>,
}

/// How far the guard's list is one to go by.
#[derive(Default)]
struct Trust {
    for_operators: AtomicBool,
    for_remedies: AtomicBool,
    for_all: AtomicBool,
    for_roster_changes: AtomicBool,
    /// See [`Guard::note_majority`].
    majority_heard_at: Mutex<Option<(Instant, SystemTime)>>,
    /// No right depends on these. A caller's routes are [narrowed](Pass::narrow) to its tables, and left out if those are unknown.
    tables: Mutex<BTreeMap<String, TableId>>,
}

#[derive(Default)]
struct List {
    revoked: BTreeSet<String>,
    passes: Vec<Weak<Pass>>,
}

pub struct Pass {
    certificate: Certificate,
    /// It has the name and the role of the guard's own certificate.
    is_own: bool,
    chain: Vec<CertificateDer<'static>>,
    /// The last seconds of the chain's intermediates. When one has passed, the chain is verified again.
    ends: Mutex<Vec<SystemTime>>,
    /// The latest edition of the credentials under which the chain was found good.
    edition: AtomicU64,
    /// Why it is no longer good.
    void: OnceLock<Denied>,
    hang_up: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    trust: Arc<Trust>,
}

impl Guard {
    /// Until [`Guard::open`] it lets in only machines that speak the native protocol, since it must hear from them who
    /// is revoked.
    pub fn new(credentials: Credentials) -> Guard {
        let (list, is_open, trust) = Default::default();
        Guard { credentials, list, is_open, trust }
    }

    /// Call this after [`Guard::set_revoked`], once that has been given a list to go by.
    pub fn open(&self) {
        self.trust.for_roster_changes.store(true, SeqCst);
        self.open_unconfirmed();
    }

    /// The same for a list that the roster's leader has yet to confirm. No change of the roster goes by it, since none can
    /// be made without that leader, and a revoked admin's could reinstate its own name.
    pub fn open_unconfirmed(&self) {
        self.trust.for_all.store(true, SeqCst);
        self.open_to_remedies();
    }

    /// The same for a list that may be old, on a machine that was started with `--leave-cluster`. The requests of `vouch` and
    /// `fork` go by it.
    pub fn open_to_remedies(&self) {
        self.trust.for_remedies.store(true, SeqCst);
        self.open_to_operators();
    }

    /// The same for a list that may be old, on any other machine. Only the requests of `status` go by it, and the
    /// remedies of whoever has this machine's own certificate.
    pub fn open_to_operators(&self) {
        self.trust.for_operators.store(true, SeqCst);
        self.is_open.store(true, Relaxed);
    }

    /// Lets in every caller that its [credentials do not list](Credentials::revoked_names), for a machine that is in no cluster
    /// and so has nobody to hear from. Their passes are [provisional](Pass::is_provisional).
    pub fn open_without_list(&self) -> Result<(), AccessError> {
        self.set_revoked(&self.credentials.revoked_names()?);
        self.is_open.store(true, Relaxed);
        Ok(())
    }

    /// Notes when a majority of the machines last confirmed the list, by both clocks. With `None`, no command depends on that.
    pub fn note_majority(&self, heard_at: Option<(Instant, SystemTime)>) {
        *lock(&self.trust.majority_heard_at) = heard_at;
    }

    /// Keeps new callers waiting again, until [`Guard::open`].
    pub fn close(&self) {
        self.is_open.store(false, Relaxed);
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// For the other side of a session whose handshake is over. `None` if it must wait until the guard is open.
    pub fn issue_pass(&self, session: &Session) -> Result<Option<Arc<Pass>>, Denied> {
        let chain = session.connection.peer_certificates().unwrap_or_default().to_vec();
        let own = chain.first().ok_or_else(|| Denied("no certificate was shown".into()))?;
        let certificate = Certificate::parse(own).map_err(Denied)?;
        let identity = &certificate.identity;
        // The handshake counts in whole seconds.
        if certificate.expires < SystemTime::now() {
            return Err(expired(identity));
        }
        if session.has_outlived_chain(SystemTime::now())
            && !self.credentials.current().trusts(&chain, SystemTime::now())
        {
            return Err(chain_expired(identity));
        }

        let own_identity = self.credentials.certificate().identity;
        let mut list = lock(&self.list);
        if list.revoked.contains(&identity.name) {
            return Err(revoked(identity));
        }
        let may_be_peer = identity.role == Role::Machine && session.is_native();
        if session.is_answered() && !may_be_peer && !self.is_open() {
            return Ok(None);
        }
        let (edition, void, hang_up) = (session.edition.into(), OnceLock::new(), Mutex::default());
        let ends = Mutex::new(chain[1..].iter().filter_map(Expiry::of_one).map(|expiry| expiry.at).collect());
        let is_own = certificate.identity == own_identity;
        let pass = Arc::new(Pass {
            certificate,
            is_own,
            chain,
            ends,
            edition,
            void,
            hang_up,
            trust: self.trust.clone(),
        });
        list.passes.push(Arc::downgrade(&pass));
        Ok(Some(pass))
    }

    /// These names, and no others, are revoked from now on.
    pub fn set_revoked(&self, names: &BTreeSet<String>) {
        let mut list = lock(&self.list);
        if list.revoked != *names {
            list.revoked = names.clone();
            drop(list);
            let passes = self.passes().into_iter().filter(|pass| names.contains(&pass.identity().name));
            passes.for_each(|pass| pass.make_void(revoked(pass.identity())));
        }
    }

    pub fn set_tables(&self, catalogue: &Catalogue) {
        *lock(&self.trust.tables) = catalogue.iter().map(|table| (table.name.clone(), table.id)).collect();
    }

    /// Voids the passes whose certificates have expired, or whose authority is no longer trusted.
    pub fn review(&self, now: SystemTime) {
        let edition = self.credentials.current();
        for pass in self.passes() {
            let is_stale = pass.edition.swap(edition.number, Relaxed) != edition.number;
            if pass.certificate.expires < now {
                pass.make_void(expired(pass.identity()));
            } else if pass.take_ends_before(now) && !edition.trusts(&pass.chain, now) {
                pass.make_void(chain_expired(pass.identity()));
            } else if is_stale && !edition.trusts(&pass.chain, now) {
                pass.make_void(Denied(format!("the authority of {} is no longer trusted", pass.identity())));
            }
        }
    }

    fn passes(&self) -> Vec<Arc<Pass>> {
        let mut list = lock(&self.list);
        list.passes.retain(|pass| pass.strong_count() > 0);
        list.passes.iter().filter_map(Weak::upgrade).collect()
    }
}

impl Pass {
    pub fn identity(&self) -> &Identity {
        &self.certificate.identity
    }

    pub fn check(&self) -> Result<(), Denied> {
        self.void.get().cloned().map_or(Ok(()), Err)
    }

    /// Whether the guard has yet to hear who is revoked. No request may reach the store on such a pass. Ask this before
    /// [`Pass::check`], since the guard voids passes before it goes by its list.
    pub fn is_provisional(&self) -> bool {
        !self.trust.for_all.load(SeqCst)
    }

    /// Whether the guard has waited in vain for news of its list, which suggests that the machine is cut off.
    pub fn has_old_list(&self) -> bool {
        self.trust.for_operators.load(SeqCst) && self.is_provisional()
    }

    /// Whether `op` is refused because the guard's list is not sure enough for it. Only those who can end the
    /// machine's wait are served by a list that may be old.
    pub fn must_wait_with(&self, op: &Op) -> bool {
        use AdminRequest::{
            CancelDrain, Drain, DrainOnto, Forget, Found, Join, Recover, Roster, Set, Status, Vouch,
        };
        let Trust { for_operators, for_remedies, for_all, for_roster_changes, .. } = &*self.trust;
        if for_roster_changes.load(SeqCst) {
            return false;
        }
        let Op::Admin(request) = op else { return !for_all.load(SeqCst) };
        let is_operator = matches!(self.identity().role, Role::Admin | Role::Machine);
        let needed = match codec::decode(request) {
            Ok(Set(_) | Drain(_) | DrainOnto { .. } | CancelDrain(_) | Forget(_) | Join(_)) => {
                for_roster_changes
            }
            // A member only says whether it is in the cluster that was to be founded.
            Ok(Status | Roster | Found(_)) if is_operator => for_operators,
            Ok(Vouch | Recover(_)) if self.is_own => for_operators,
            Ok(Vouch | Recover(_)) if is_operator => for_remedies,
            _ => for_all,
        };
        !needed.load(SeqCst)
    }

    /// Whether `op` is an operator's command that is refused because the machine has heard no majority for a minute. The
    /// caller may have been revoked meanwhile.
    pub fn lacks_majority_for(&self, op: &Op) -> bool {
        let Op::Admin(request) = op else { return false };
        // Either clock may have stood still while the computer was suspended.
        let has_lapsed = |(instant, time): (Instant, SystemTime)| {
            instant.elapsed().max(time.elapsed().unwrap_or_default()) >= MAJORITY_LEASE
        };
        !self.is_own
            && lock(&self.trust.majority_heard_at).is_some_and(has_lapsed)
            && codec::decode(request).is_ok_and(|request: AdminRequest| request.is_command())
    }

    /// [`Identity::admit_at`], for as long as the pass is good.
    pub fn admit(&self, op: &mut Op, scope: &Scope) -> Result<(), Denied> {
        self.check()?;
        self.identity().admit_at(op, Addressing::Stored(scope))
    }

    pub(crate) fn id_of_table(&self, name: &str) -> Option<TableId> {
        lock(&self.trust.tables).get(name).copied()
    }

    /// `hang_up` ends the connection. It is called on whichever thread voids the pass, or here if one has.
    pub fn when_void(&self, hang_up: impl FnOnce() + Send + 'static) {
        let mut place = lock(&self.hang_up);
        if self.check().is_ok() { *place = Some(Box::new(hang_up)) } else { hang_up() }
    }

    /// Whether an intermediate has expired since this was last asked. Chains are verified in whole seconds.
    fn take_ends_before(&self, now: SystemTime) -> bool {
        lock(&self.ends).extract_if(.., |end| *end + Duration::from_secs(1) <= now).count() > 0
    }

    fn make_void(&self, reason: Denied) {
        tracing::debug!("closing a connection: {reason}");
        let _ = self.void.set(reason);
        if let Some(hang_up) = lock(&self.hang_up).take() {
            hang_up();
        }
    }
}

fn expired(identity: &Identity) -> Denied {
    Denied(format!("the certificate of {identity} has expired"))
}

fn chain_expired(identity: &Identity) -> Denied {
    Denied(format!("a certificate in the chain of {identity} is out of date"))
}

fn revoked(identity: &Identity) -> Denied {
    Denied(format!("{identity} is revoked"))
}
