//! The handle that applications hold.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use rightlink_access::Credentials;
use rightlink_core::admin::{AdminReply, AdminRequest, LoadedDepots, recovery};
use rightlink_core::client::{Lane, Router};
use rightlink_tree::{Fact, Fences};
use rightlink_wire::{Nonce, Op, Outcome, Page, Reading, Receipt, Route, Scan, Seen, Stamp, Write, WriteId};
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::driver::{Answer, Call, Caller, Driver, DroppedWrites};
use crate::heritage::{Heritage, Learnt};
use crate::tables::KeySpace;
use crate::under_way::{Change, HALTED};
use crate::{AdminConnection, Binding, ClusterAddress, Error, Pages, Principal, ReceiptLog, ScanRange};

/// Groups remember a write's id for ten minutes, so retrying for longer could settle nothing.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(8 * 60);

pub(crate) const STOPPED: &str = "the client is closed, or the runtime on which it was made has stopped";

#[derive(Clone, Debug)]
pub struct Options {
    /// For each call, or each page of a scan, retries and queueing included. At most eight minutes.
    pub timeout: Duration,
    /// The most calls that are in flight to one group's leader, or through proxies. Further ones wait their turn, as do
    /// fewer while that machine says that requests queue there. A call no longer counts once an attempt of it has failed.
    pub max_in_flight: usize,
    /// For a cluster with TLS. Each new connection uses the files as they are by then.
    pub tls: Option<Credentials>,
    /// `Binding::to(id)` names the cluster, if its address does not.
    pub cluster: Binding,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            timeout: Duration::from_secs(5),
            max_in_flight: Lane::default().max_in_flight as usize,
            tls: None,
            cluster: Binding::default(),
        }
    }
}

/// Where a key lives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// The facts that the search went by, from the root down to the leaf.
    pub path: Vec<Fact>,
    pub route: Route,
}

/// A client of one cluster. Clones share its connections, routes, windows and queues.
///
/// Writes that share a key are made in the order in which they began. Other calls that are under way together may take effect in
/// any order. No further attempt is made of a call whose future has been dropped. That does not undo a write: its outcome is then
/// unknown. But it cannot replace one that this client begins afterwards.
#[derive(Clone, Debug)]
pub struct Client {
    /// The driver empties it as fast as it can, and ends each call by its deadline.
    calls: mpsc::UnboundedSender<Call>,
    driver: AbortHandle,
    /// See [`Client::shut_out_dropped_writes`].
    dropped_writes: Arc<DroppedWrites>,
    lane: Lane,
    pub(crate) timeout: Duration,
    patience: Duration,
    /// See [`Client::outwaiting_writes`].
    outwaits_writes: bool,
    not_after: Option<Reading>,
    is_first_attempt: bool,
    nonce: Nonce,
    tls: Option<Credentials>,
    binding: Binding,
    pub(crate) principal: Option<Arc<dyn Principal>>,
    pub(crate) receipt_log: Option<ReceiptLog>,
    /// See [`Where::known_terms`](crate::Where::known_terms).
    pub(crate) known_terms: Arc<std::sync::atomic::AtomicU64>,
    pub(crate) reads_at: Option<crate::snapshots::ReadsAt>,
    pub(crate) leases: Arc<crate::snapshots::Leases>,
    pub(crate) learnt: Arc<Learnt>,
    pub(crate) space: KeySpace,
}

impl Client {
    /// Starts a client of the cluster at this [address](ClusterAddress), which may be whole or in parts. It learns of the
    /// other machines from replies.
    ///
    /// Fails if the address is malformed, or if it is unclear which cluster is meant. It is no error if no machine
    /// answers just now: each call keeps trying until its timeout, as it would through a restart.
    pub async fn connect(address: &[impl AsRef<str>], options: Options) -> Result<Client, Error> {
        let address = ClusterAddress::from_parts(address).map_err(Error::invalid)?;
        let client = Client::start(address.clone(), options)?;
        client.binding.compare(&address.hosts, client.timeout, client.credentials()).await?;
        Ok(client)
    }

    /// Does the part of [`Client::connect`] that needs no network. Await [`Binding::compare`] before the first call.
    pub fn start(address: ClusterAddress, options: Options) -> Result<Client, Error> {
        Client::start_with(address, options, None)
    }

    /// Does the same for a client that keeps to the cluster of another, and knows its machines and receipts.
    #[doc(hidden)]
    pub fn start_with(
        mut address: ClusterAddress,
        options: Options,
        heritage: Option<&Heritage>,
    ) -> Result<Client, Error> {
        let Options { timeout, max_in_flight, tls, cluster: mut binding } = options;
        if let Some(id) = address.id {
            address = address.with_id(binding.cluster()).map_err(Error::invalid)?;
            binding = Binding::to(id);
        }
        let seed = getrandom::u64().expect("the operating system has a source of randomness");
        let mut secret = [0; 16];
        getrandom::fill(&mut secret).expect("the operating system has a source of randomness");
        let timeout = timeout.min(MAX_TIMEOUT);
        let receipts = heritage.map_or_else(|| binding.receipts(), |heritage| heritage.receipts.detached());
        let learnt = Learnt::new(receipts.for_same_router());
        let mut router = Router::new(seed, &address.hosts)
            .with_secret(secret)
            .with_attempt_life(timeout)
            .sharing(receipts);
        if let Some(Heritage { cluster, machines, .. }) = heritage {
            cluster.iter().for_each(|&cluster| _ = binding.bind(cluster));
            machines.iter().for_each(|machine| router.introduce(machine));
            learnt.machines().clone_from(machines);
        }
        let (calls, inbox) = mpsc::unbounded_channel();
        let driver = Driver::new(router, inbox, binding.clone(), tls.clone(), learnt.clone());
        let dropped_writes = driver.dropped_writes.clone();
        let driver = tokio::spawn(driver.run()).abort_handle();
        let lane = new_lane(max_in_flight);
        Ok(Client {
            calls,
            driver,
            dropped_writes,
            lane,
            timeout,
            patience: Duration::ZERO,
            outwaits_writes: false,
            not_after: None,
            is_first_attempt: false,
            nonce: Nonce::NONE,
            tls,
            binding,
            principal: None,
            receipt_log: None,
            known_terms: Arc::default(),
            reads_at: None,
            leases: Arc::default(),
            learnt,
            space: KeySpace::Default,
        })
    }

    /// Ends the calls of this client and all its clones, and closes their connections. A write that was under way is unknown.
    pub fn close(&self) {
        self.driver.abort();
    }

    /// Keeps each write whose future has been dropped from replacing one that this client begins from now on. Dropping
    /// does this by itself, except for the writes that a client passes on for others.
    pub fn shut_out_dropped_writes(&self) {
        self.dropped_writes.report();
    }

    /// Returns what keeps this client to its cluster, for other clients to share.
    pub fn binding(&self) -> &Binding {
        &self.binding
    }

    pub fn credentials(&self) -> Option<&Credentials> {
        self.tls.as_ref()
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    /// A clone whose calls have another timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { timeout: timeout.min(MAX_TIMEOUT), ..self.clone() }
    }

    /// A clone whose calls may take up to `patience` while the cluster is slow, and only their timeout if their range is
    /// down. It exists for `rightlink import`.
    #[doc(hidden)]
    pub fn with_patience(&self, patience: Duration) -> Client {
        Client { patience: patience.min(MAX_TIMEOUT), ..self.clone() }
    }

    /// Returns a clone that, if it `outwaits_writes`, calls a write's outcome unknown only once its timeout has passed, even
    /// if it stops trying sooner. A write that is begun after that is never overtaken by the one in doubt.
    pub fn outwaiting_writes(&self, outwaits_writes: bool) -> Client {
        Client { outwaits_writes, ..self.clone() }
    }

    /// Returns a clone for passing on one attempt at a write, with what its author has said of it. The deadline is from a
    /// [`Client::reading`].
    #[doc(hidden)]
    pub fn for_attempt(&self, not_after: Option<Reading>, is_first_attempt: bool, nonce: Nonce) -> Client {
        Client { not_after, is_first_attempt, nonce, ..self.clone() }
    }

    /// A clone whose calls wait their turn only among themselves.
    pub fn with_own_limit(&self, max_in_flight: usize) -> Client {
        Client { lane: new_lane(max_in_flight), ..self.clone() }
    }

    /// A clone for a program that passes on the requests of others. No further attempt is made of a call whose
    /// principal has lost its rights. Each call holds `principal` until its last attempt has ended.
    /// It counts once more against `max_in_flight` for each kibibyte of its value or page.
    pub fn on_behalf_of(self, principal: Arc<dyn Principal>) -> Client {
        Client { principal: Some(principal), lane: Lane { counts_bytes: true, ..self.lane }, ..self }
    }

    /// The value of the latest write that was acknowledged before this call, or of a later one.
    pub async fn get(&self, key: impl Into<Bytes>) -> Result<Option<Bytes>, Error> {
        Ok(self.pass_on(Op::Get { key: key.into() }, Seen::default()).await?.value)
    }

    /// Returns once the record is on two disks. However often it is retried inside, it applies at most once.
    pub async fn put(&self, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Result<(), Error> {
        self.write(None, Write::Put { key: key.into(), value: value.into() }).await
    }

    /// Stores the record only if the key has none, and returns whether it did. It exists for `rightlink restore`.
    #[doc(hidden)]
    pub async fn put_if_absent(&self, key: Bytes, value: Bytes) -> Result<bool, Error> {
        self.try_write(None, Write::PutIfAbsent { key, value }).await
    }

    /// Stores all the rows or none, and returns whether it did. It exists for `rightlink import` and `restore`.
    #[doc(hidden)]
    pub async fn fill(&self, id: Option<WriteId>, rows: rightlink_wire::Fill) -> Result<bool, Error> {
        self.try_write(id, Write::Fill(rows)).await
    }

    async fn try_write(&self, id: Option<WriteId>, write: Write) -> Result<bool, Error> {
        match self.call(Op::Write { id, write }).await?.outcome {
            Outcome::Written => Ok(true),
            Outcome::Kept => Ok(false),
            _ => Err(mismatch(true)),
        }
    }

    /// Succeeds whether or not the key was there.
    pub async fn delete(&self, key: impl Into<Bytes>) -> Result<(), Error> {
        self.write(None, Write::Delete { key: key.into() }).await
    }

    /// Removes the keys in `[from, to)`, from left to right, in steps that each have the whole timeout.
    ///
    /// It is not atomic, but it removes each key at most once. If a step after the first fails, the error is [`Error::Unknown`], since some keys
    /// are gone, and it says how far the removal got.
    pub async fn clear(&self, from: impl Into<Bytes>, to: Option<Bytes>) -> Result<(), Error> {
        self.clear_with_progress(from, to, |_| {}).await
    }

    /// Like [`Client::clear`]. After each step but the last, `reached` is told the key before which all is gone.
    pub async fn clear_with_progress(
        &self,
        from: impl Into<Bytes>,
        to: Option<Bytes>,
        mut reached: impl FnMut(&[u8]),
    ) -> Result<(), Error> {
        let (mut from, mut begun) = (from.into(), false);
        loop {
            let write = Write::Clear { from: from.clone(), to: to.clone() };
            match self.call(Op::Write { id: None, write }).await.map(|answer| answer.outcome) {
                Ok(Outcome::Cleared { cursor: None }) => return Ok(()),
                Ok(Outcome::Cleared { cursor: Some(cursor) }) => {
                    reached(&cursor);
                    (from, begun) = (cursor, true);
                }
                Ok(_) => return Err(mismatch(true)),
                Err(error) if begun => {
                    let (reached, reason) = (self.show_bound(&from), error.reason());
                    let reason = format!("the keys before {reached} are removed, and then: {reason}");
                    return Err(Error::Unknown { reason: error.why().saying(reason) });
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// One page, which may be short or empty and still have a cursor. [`Client::scan`] follows the cursors.
    pub async fn scan_page(&self, scan: Scan) -> Result<Page, Error> {
        Ok(self.scan_page_presenting(scan, Seen::default()).await?.0)
    }

    pub(crate) async fn scan_page_presenting(
        &self,
        scan: Scan,
        seen: Seen,
    ) -> Result<(Page, Option<Receipt>), Error> {
        if scan.is_empty() {
            return Ok(Default::default());
        }
        match self.call_presenting(Op::Scan(scan), seen).await? {
            Answer { outcome: Outcome::Page(page), receipt, .. } => Ok((page, receipt)),
            _ => Err(mismatch(false)),
        }
    }

    /// The keys of `range` in order, each at most once, including every key that was acknowledged before
    /// the scan began. It is not a snapshot: writes made meanwhile may or may not show.
    pub fn scan(&self, range: ScanRange) -> Pages {
        Pages::new(self.clone(), range)
    }

    pub async fn locate(&self, key: impl Into<Bytes>) -> Result<Location, Error> {
        match self.call(Op::Locate { key: key.into() }).await? {
            Answer { outcome: Outcome::Located { path }, route: Some(route), .. } if !route.fences.is_empty() => {
                Ok(Location { path, route: *route })
            }
            // A machine leaves out the nodes that have none of the caller's keys.
            Answer { outcome: Outcome::Located { path }, route, .. }
                if route.is_some() || path.last().is_none_or(|fact| fact.level != rightlink_tree::Level::LEAF) =>
            {
                Err(Error::Invalid { reason: "the key is outside this certificate's rights, so its place is not shown".into() })
            }
            Answer { outcome: Outcome::Located { .. }, route: None, .. } => Err(Error::Invalid {
                reason: "a proxy does not say which machines hold a key, so ask a machine (`rightlink status` lists them)".into(),
            }),
            _ => Err(mismatch(false)),
        }
    }

    /// Call this just before filling `[from, to)` with some megabytes or more. If the range is still vacant, it is
    /// given to machines that have room, so that many ranges can be loaded at once and none has to move later.
    /// It changes no record, so a load can go on if it fails.
    pub async fn scatter(&self, from: &[u8], to: Option<&[u8]>) -> Result<(), Error> {
        self.call(Op::from(&AdminRequest::Scatter(self.space.in_tree(Fences::new(from, to))))).await.map(drop)
    }

    /// Says that a bulk load has ended, so that the right edges of its depots are spread over the machines before scanners use
    /// them. It takes up to two seconds and changes no record, so its failure does not spoil the load.
    pub async fn place_edges(&self, loaded: LoadedDepots) -> Result<(), Error> {
        let mut depots = loaded.into_largest();
        if depots.is_empty() {
            return Ok(());
        }
        for depot in &mut depots {
            depot.last_key = self.space.in_tree(Fences::new(&depot.last_key, None)).low;
        }
        self.call(Op::from(&AdminRequest::PlaceEdges(depots))).await.map(drop)
    }

    /// Puts an act into the audit trail that no machine could tell by itself. It exists for `rightlink restore` and `cert`.
    #[doc(hidden)]
    pub async fn announce(&self, act: rightlink_core::audit::Announcement) -> Result<(), Error> {
        let request = AdminRequest::Announce { command: crate::CommandId::random().0, act };
        self.call(Op::from(&request)).await.map(drop)
    }

    /// Has later writes of `key` take revisions above `past`, and returns its group's counter. It exists for `rightlink restore`.
    #[doc(hidden)]
    pub async fn raise_revisions(
        &self,
        key: &[u8],
        past: rightlink_tree::Revision,
    ) -> Result<rightlink_core::admin::RevisionCounter, Error> {
        let request = AdminRequest::RaiseRevisions { key: key.into(), past };
        let Outcome::Admin(reply) = self.call(Op::from(&request)).await?.outcome else {
            return Err(mismatch(false));
        };
        match rightlink_core::codec::decode(&reply) {
            Ok(AdminReply::Revisions(counter)) if counter.keys.contains(key) => Ok(counter),
            _ => Err(mismatch(false)),
        }
    }

    /// Raises the cluster's base of revisions to `past`, and towards this `time`. It exists for `rightlink restore`.
    #[doc(hidden)]
    pub async fn raise_revision_base(
        &self,
        past: rightlink_tree::Revision,
        time: rightlink_core::TimeOfDay,
    ) -> Result<(), Error> {
        self.call(Op::from(&AdminRequest::RaiseRevisionBase { past, time })).await.map(drop)
    }

    /// Makes a request of a group whose keys a recovery has rebuilt. It exists for `rightlink restore --merge`.
    #[doc(hidden)]
    pub async fn ask_group(
        &self,
        group: rightlink_tree::GroupId,
        request: recovery::GroupRequest,
    ) -> Result<recovery::RecoveryReply, Error> {
        let request = AdminRequest::Recover(recovery::RecoveryRequest::Live(group, request));
        let Outcome::Admin(reply) = self.call(Op::from(&request)).await?.outcome else {
            return Err(mismatch(false));
        };
        match rightlink_core::codec::decode(&reply) {
            Ok(AdminReply::Recovery(reply)) => Ok(reply),
            _ => Err(mismatch(false)),
        }
    }

    /// [`admin`](crate::admin()), with this client's cluster, timeout and certificate.
    pub async fn admin(&self, address: &str, request: AdminRequest) -> Result<AdminReply, Error> {
        AdminConnection::new(address, &self.binding, self.timeout, self.tls.as_ref()).call(request).await
    }

    /// A put or a delete, for a program that passes on the writes of others. With the `id` that its author
    /// gave it, the write applies at most once however many clients pass it on.
    pub async fn write(&self, id: Option<WriteId>, write: Write) -> Result<(), Error> {
        let changes_nothing = matches!(write, Write::Reserve { .. });
        match self.call(Op::Write { id, write }).await?.outcome {
            Outcome::Written => Ok(()),
            Outcome::Kept if changes_nothing => Ok(()),
            _ => Err(mismatch(true)),
        }
    }

    /// Uses up `id` in the group of `key`, and changes no record. It exists for `rightlink import`.
    #[doc(hidden)]
    pub async fn reserve(&self, id: WriteId, key: Bytes) -> Result<(), Error> {
        self.call(Op::Write { id: Some(id), write: Write::Reserve { key } }).await.map(drop)
    }

    /// A recent stamp for a write's id. Only the group of `key` need be up.
    pub async fn stamp(&self, key: impl Into<Bytes>) -> Result<Stamp, Error> {
        Ok(self.reading(key).await?.stamp)
    }

    /// Does the same, and tells whose clock gave the stamp.
    #[doc(hidden)]
    pub async fn reading(&self, key: impl Into<Bytes>) -> Result<Reading, Error> {
        let Answer { reading, .. } = self.call(Op::Locate { key: key.into() }).await?;
        let kind = Some(rightlink_wire::FailureKind::Busy);
        reading.ok_or_else(|| Error::Refused { reason: "the machine is starting".into(), kind })
    }

    pub(crate) fn call(&self, op: Op) -> impl Future<Output = Result<Answer, Error>> {
        self.call_presenting(op, Seen::default())
    }

    /// Begins the call at once. Its future then holds no copy of the operation, and so is cheap to move.
    pub(crate) fn call_presenting(
        &self,
        op: Op,
        seen: Seen,
    ) -> impl Future<Output = Result<Answer, Error>> + use<> {
        let (mut op, misuse) = match self.reads_at.as_ref() {
            None => (op, None),
            Some(at) => at
                .wrap(op, &self.space)
                .map_or_else(|misuse| (Op::Ping, Some(Box::new(misuse))), |op| (op, None)),
        };
        let deadline = Instant::now() + self.timeout;
        let writes = matches!(op, Op::Write { .. });
        let (reply, answer) = oneshot::channel();
        let is_own_write = matches!(op, Op::Write { id: None, .. }) && self.principal.is_none();
        let mut answer = Awaited { answer, if_dropped: is_own_write.then(|| self.dropped_writes.clone()) };
        let wants_failure = op.changes().is_some();
        let grace = self.patience.saturating_sub(self.timeout);
        let change = (writes && self.outwaits_writes).then(|| Change::begin((deadline + grace).into_std()));
        let is_halted = matches!(change, Some(None));
        let (principal, not_after, change) = (self.principal.clone(), self.not_after, change.flatten());
        let caller = Caller {
            reply,
            lane: self.lane,
            principal,
            seen,
            wants_failure,
            not_after,
            is_first_attempt: self.is_first_attempt,
            nonce: self.nonce,
            change,
            earlier_gaps: Duration::ZERO,
            space: self.space.clone(),
            ticket: None,
        };
        let is_sent = !is_halted
            && misuse.is_none()
            && match self.space.enter(&mut op) {
                Ok(()) => self.calls.send(Call { op, deadline, grace, caller }).is_ok(),
                Err(error) => caller.reply.send(Err(error)).is_ok(),
            };
        let table = self.space.table().map(crate::Table::id);
        let Client { outwaits_writes, timeout, .. } = *self;
        let receipt_log = self.receipt_log.clone();
        async move {
            if let Some(misuse) = misuse {
                return Err(*misuse);
            }
            if !is_sent {
                return Err(Error::unanswered(if is_halted { HALTED } else { STOPPED }));
            }
            let mut answer = answer.receive().await.unwrap_or_else(|_| Err(Error::lost(writes, STOPPED)));
            if let (Some(table), Ok(answer)) = (table, &mut answer) {
                answer.leave(table);
            }
            if outwaits_writes && matches!(answer, Err(Error::Unknown { .. })) {
                // Boxed, so that a timer does not enlarge the future of every call.
                Box::pin(tokio::time::sleep_until((Instant::now() + timeout).min(deadline + grace))).await;
            }
            if let (Some(log), Ok(Answer { receipt: Some(receipt), .. })) = (receipt_log, &answer) {
                log.note(*receipt);
            }
            answer
        }
    }
}

/// The answer to a call.
struct Awaited {
    answer: oneshot::Receiver<Result<Answer, Error>>,
    /// It is told if the caller leaves first. See [`Client::shut_out_dropped_writes`].
    if_dropped: Option<Arc<DroppedWrites>>,
}

impl Awaited {
    async fn receive(&mut self) -> Result<Result<Answer, Error>, oneshot::error::RecvError> {
        (&mut self.answer).await.inspect(|_| self.if_dropped = None)
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        if let Some(dropped_writes) = &self.if_dropped {
            // The driver must find the call abandoned by the time that it hears of this.
            self.answer.close();
            dropped_writes.report();
        }
    }
}

fn new_lane(max_in_flight: usize) -> Lane {
    static LANES: AtomicU32 = AtomicU32::new(1);
    let max_in_flight = max_in_flight.try_into().unwrap_or(u32::MAX);
    Lane { number: LANES.fetch_add(1, Ordering::Relaxed), max_in_flight, counts_bytes: false }
}

pub(crate) fn mismatch(writes: bool) -> Error {
    Error::lost(writes, "a machine's answer does not fit the request")
}
