//! Asking many machines at once. Operators' tools go to each machine themselves, and depend on no one.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rightlink_client::{AdminConnection, Binding, CommandId, Credentials, Error, FailureKind};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{Format, Unserved};
use rightlink_wire::Address;

/// Each takes a socket.
const AT_ONCE: usize = 512;
const SEEDS_AT_ONCE: usize = 16;
const REDIAL_PAUSE: Duration = Duration::from_millis(100);

pub type Reply = Result<AdminReply, Error>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum NoRoster {
    #[error("no machine's address was given.")]
    NoAddress,
    #[error(
        "{0} is in no cluster yet. If it belongs to one, bring up the machines that it is to join. Only for a \
         new cluster, run `rightlink init`."
    )]
    NoCluster(Address),
    #[error("the cluster of {0} is too old: {1}")]
    TooOld(Address, Unserved),
    #[error(transparent)]
    Unanswered(#[from] Error),
}

/// See [`Fleet::current_roster`].
pub struct CurrentRoster {
    pub roster: Roster,
    /// Its group could have confirmed it, and has not. The group may be down, or may be making changes out of this computer's reach.
    pub is_in_doubt: bool,
}

/// The machines of one cluster. No request reaches a machine of another, whatever address it is sent to.
pub struct Fleet {
    /// The machines that the user named.
    seeds: Vec<Address>,
    /// The machines that must agree on the cluster before the first request, unless it is known.
    compared: Vec<Address>,
    binding: Binding,
    timeout: Duration,
    tls: Option<Credentials>,
    /// See [`Fleet::waiting_at_first`].
    may_wait: AtomicBool,
}

impl Fleet {
    /// Binds to the cluster that the seeds are in.
    pub fn new(seeds: Vec<Address>, timeout: Duration, tls: Option<Credentials>) -> Fleet {
        Fleet {
            compared: seeds.clone(),
            seeds,
            binding: Binding::default(),
            timeout,
            tls,
            may_wait: false.into(),
        }
    }

    /// Makes the first [`Fleet::any_roster`] wait, up to the timeout, while no seed is up. A command begins with that request.
    pub fn waiting_at_first(self) -> Fleet {
        Fleet { may_wait: true.into(), ..self }
    }

    /// Shares the cluster of other clients, or one that the user named.
    pub fn bound_by(self, binding: &Binding) -> Fleet {
        Fleet { binding: binding.clone(), ..self }
    }

    /// Reaches the same cluster through other machines.
    pub fn through(mut self, seeds: Vec<Address>) -> Fleet {
        self.compared.extend(seeds.iter().cloned());
        self.compared.sort_unstable();
        self.compared.dedup();
        Fleet { seeds, ..self }
    }

    pub fn seeds(&self) -> &[Address] {
        &self.seeds
    }

    /// Settles which cluster is meant, unless that is known. Every request but those of [`Fleet::connect`] does so.
    pub async fn bind(&self) -> Result<(), Error> {
        self.binding.compare(&self.compared, self.timeout, self.tls.as_ref()).await
    }

    pub async fn ask(&self, address: &str, request: AdminRequest) -> Reply {
        self.bind().await?;
        self.connect(address).call(request).await
    }

    /// For a change that any machine can pass on, and that does no harm if it is made twice. The first machine may be
    /// cut off from the rest, so the seeds are asked in turn for as long as the timeout allows.
    pub async fn ask_any(&self, request: AdminRequest) -> Reply {
        let (deadline, id) = (Instant::now() + self.timeout, CommandId::random());
        self.bind().await?;
        let mut failure = Error::Refused { reason: "no machine answers".into(), kind: None };
        for seed in self.seeds.iter().take_while(|_| Instant::now() < deadline) {
            let error = match self.connect(seed).call_as(id, request.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            let is_final = matches!(error, Error::Invalid { .. });
            if is_final && self.has_left(seed).await {
                continue;
            }
            // One attempt that may have taken effect leaves the whole in doubt.
            if !matches!(failure, Error::Unknown { .. }) {
                failure = error;
            }
            if is_final {
                break;
            }
        }
        Err(failure)
    }

    /// For many requests to one machine.
    pub fn connect(&self, address: &str) -> AdminConnection {
        AdminConnection::new(address, &self.binding, self.timeout, self.tls.as_ref())
    }

    /// For a request that is answered from memory. It gives up early on a frozen machine, so that the command
    /// can still end within its timeout.
    pub async fn probe(&self, address: &str, request: AdminRequest) -> Reply {
        self.bind().await?;
        self.connect_to_probe(address).call(request).await
    }

    /// A connection that gives up as early as [`Fleet::probe`] does. Some request must have been made before, which
    /// binds the fleet to its cluster.
    pub fn connect_to_probe(&self, address: &str) -> AdminConnection {
        AdminConnection::new(address, &self.binding, self.probe_timeout(), self.tls.as_ref())
            .with_time_for_name(self.probe_timeout())
    }

    fn probe_timeout(&self) -> Duration {
        self.timeout / 4
    }

    pub fn probe_all<'a>(
        &self,
        addresses: impl IntoIterator<Item = &'a Address>,
        request: &AdminRequest,
    ) -> impl Future<Output = Vec<Reply>> {
        // Owned, since the compiler cannot tell that a stream of borrowed ones may move between threads.
        let addresses: Vec<Address> = addresses.into_iter().cloned().collect();
        for_each(addresses, move |address| async move { self.probe(&address, request.clone()).await })
    }

    /// The first roster to arrive. It may be that of a machine which left long ago, so nothing should be decided by it.
    pub async fn any_roster(&self) -> Result<Roster, NoRoster> {
        let patience = if self.may_wait.swap(false, Relaxed) { self.timeout } else { Duration::ZERO };
        self.roster_from(&self.seeds, Instant::now() + patience).await
    }

    /// Returns the newest roster that the seeds or the members of the roster's group have. It waits for those that are frozen.
    pub async fn newest_roster(&self) -> Result<Roster, NoRoster> {
        let mut roster = self.any_roster().await?;
        loop {
            let members = roster.members_of(roster.home()).iter().filter_map(|&id| roster.address_of(id));
            let asked = BTreeSet::from_iter(members.chain(self.seeds.iter().take(SEEDS_AT_ONCE)));
            let Some(newer) = self.roster_newer_than(&roster, asked).await else { return Ok(roster) };
            roster = newer;
        }
    }

    /// Returns a roster that has every change from before this call, and is no older than `known`.
    ///
    /// The roster's group confirms that. If it does not, or the cluster is in an earlier format, the [newest](Fleet::newest_roster)
    /// stands in.
    pub async fn current_roster(&self, known: &Roster) -> Result<CurrentRoster, NoRoster> {
        let members = known.members_of(known.home()).iter().filter_map(|&id| known.address_of(id));
        let asked = BTreeSet::from_iter(members.chain(self.seeds.iter().take(SEEDS_AT_ONCE)).cloned());
        let asked = asked.into_iter().filter(|_| known.format() >= Format::V11);
        let confirm = |address: Address| async move {
            self.probe(&address, AdminRequest::confirmed_roster(known.home())).await
        };
        let mut replies = stream::iter(asked).map(confirm).buffer_unordered(AT_ONCE);
        while let Some(reply) = replies.next().await {
            if let Ok(AdminReply::Roster(roster)) = reply {
                return Ok(CurrentRoster { roster: *roster, is_in_doubt: false });
            }
        }
        let newest = self.newest_roster().await?;
        let roster = if newest.recency() < known.recency() { known.clone() } else { newest };
        Ok(CurrentRoster { is_in_doubt: roster.format() >= Format::V11, roster })
    }

    /// Returns the newest roster of these machines, if it is a later edition of `known`.
    pub(crate) async fn roster_newer_than(
        &self,
        known: &Roster,
        machines: BTreeSet<&Address>,
    ) -> Option<Roster> {
        let replies = self.probe_all(machines, &AdminRequest::Roster).await;
        let rosters = replies.into_iter().filter_map(|reply| match reply {
            Ok(AdminReply::Roster(roster)) if roster.cluster == known.cluster => Some(*roster),
            _ => None,
        });
        rosters.max_by_key(|roster| roster.edition).filter(|roster| roster.edition > known.edition)
    }

    /// Says whether the machine at this address has been removed from the cluster, which it may never learn itself.
    async fn has_left(&self, address: &str) -> bool {
        let Ok(AdminReply::Status(status)) = self.probe(address, AdminRequest::Status).await else {
            return false;
        };
        self.newest_roster().await.is_ok_and(|roster| roster.has_removed_machine(status.machine))
    }

    /// Waits until one of these machines is up, or else for the timeout.
    pub async fn await_any(&self, addresses: &[Address]) {
        let _ = self.roster_from(addresses, Instant::now() + self.timeout).await;
    }

    /// Returns the first roster that one of these machines gives. While all are down or starting, it asks until the deadline.
    async fn roster_from(&self, addresses: &[Address], deadline: Instant) -> Result<Roster, NoRoster> {
        self.bind().await?;
        let ask = |address: Address| async move {
            let mut connection = self.connect(&address);
            let reply = connection.call(AdminRequest::Roster).await;
            (address, connection.is_down(), reply)
        };
        loop {
            let mut replies = stream::iter(addresses.to_vec()).map(ask).buffer_unordered(SEEDS_AT_ONCE);
            let (mut failure, mut is_any_up) = (NoRoster::NoAddress, addresses.is_empty());
            while let Some((address, is_down, reply)) = replies.next().await {
                is_any_up |=
                    !is_down && !matches!(reply, Err(Error::Refused { kind: Some(FailureKind::Busy), .. }));
                failure = match reply {
                    Ok(AdminReply::Roster(roster)) if let Err(unserved) = roster.format().check_served() => {
                        NoRoster::TooOld(address, unserved)
                    }
                    Ok(AdminReply::Roster(roster)) => return Ok(*roster),
                    Ok(_) => NoRoster::NoCluster(address),
                    Err(error) => error.into(),
                };
            }
            if is_any_up || Instant::now() + REDIAL_PAUSE >= deadline {
                return Err(failure);
            }
            tokio::time::sleep(REDIAL_PAUSE).await;
        }
    }
}

/// Does the work concurrently, and returns the results in the order of the items. A slow item holds up only
/// its own place in the window.
pub async fn for_each<T, F: Future>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> F,
) -> Vec<F::Output> {
    let work = &work;
    let numbered = stream::iter(items).enumerate().map(|(i, item)| async move { (i, work(item).await) });
    let mut results: Vec<_> = numbered.buffer_unordered(AT_ONCE).collect().await;
    results.sort_by_key(|&(i, _)| i);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Whether a machine answered at all, be it only to say no.
pub fn was_answered(reply: &Reply) -> bool {
    matches!(reply, Ok(_) | Err(Error::Refused { kind: Some(_), .. }))
}
