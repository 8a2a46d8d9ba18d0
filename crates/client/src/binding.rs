//! Keeping to one cluster.
//!
//! An address says nothing lasting about who listens there: hosts move between clusters, and IP addresses are
//! used again. So every connection's greeting names the cluster that the client is bound to, and a machine of
//! another cluster refuses it. This module decides which cluster that is.

use std::net::TcpStream;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fmt, io};

use futures_util::{StreamExt, stream};
use rightlink_access::Credentials;
use rightlink_core::ClusterId;
use rightlink_core::client::SharedReceipts;
use rightlink_wire::{Address, Hello};
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

use crate::Error;
use crate::connection::Connection;

/// How many machines are asked for their cluster at once. Each takes a socket.
const GREETINGS_AT_ONCE: usize = 64;
/// The longest wait for a silent machine, while the silent ones could outnumber those that have answered.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// The wait once they no longer could. It is short because one frozen machine adds it to every command.
const SHORT_WAIT: Duration = Duration::from_millis(100);

/// Why a connection failed, if a machine of another cluster answered.
#[derive(Debug, thiserror::Error)]
#[error("this machine is in cluster {theirs}, not {ours}")]
pub(crate) struct OtherCluster {
    pub theirs: ClusterId,
    ours: ClusterId,
}

/// The one cluster that a client may talk to.
///
/// A client that was given no id keeps to the first cluster that it hears of, but does not name it. So it gets records only
/// from a cluster of `rightlink local up` without TLS.
///
/// Once bound it never changes. Clones share it, so several clients can be kept to the same cluster.
#[derive(Clone, Debug, Default)]
pub struct Binding {
    cluster: Arc<OnceLock<ClusterId>>,
    /// Whether someone else sets `cluster`, so that no greeting may.
    is_set_elsewhere: bool,
    /// Whether any cluster will do.
    is_open: bool,
    /// The result of [`Binding::compare`], which runs only once.
    comparison: Arc<OnceCell<Result<(), Error>>>,
    host: Option<Arc<dyn Host>>,
    /// Those of all the clients inside a host, which serve its callers as one.
    receipts: Option<Arc<SharedReceipts>>,
}

/// A machine or a proxy inside whose process a client runs.
#[doc(hidden)]
pub trait Host: fmt::Debug + Send + Sync {
    /// Returns a non-blocking connection that does not leave the process, if `address` is the host's own.
    fn connect(&self, address: &str) -> Option<io::Result<TcpStream>>;
}

impl Binding {
    /// Names the cluster.
    pub fn to(cluster: ClusterId) -> Binding {
        Binding::following(Arc::new(cluster.into()))
    }

    /// Binds to whichever cluster is put in the cell, and to none before that. It is for a client inside a
    /// machine, which may have yet to join one.
    pub fn following(cluster: Arc<OnceLock<ClusterId>>) -> Binding {
        Binding { cluster, is_set_elsewhere: true, ..Binding::default() }
    }

    /// Names no cluster, and accepts any. It is for `rightlink fork`, whose machines may be in several.
    #[doc(hidden)]
    pub fn never() -> Binding {
        Binding { is_open: true, ..Binding::default() }
    }

    /// Has every client with this binding reach `host` without the network.
    #[doc(hidden)]
    pub fn inside(self, host: Arc<dyn Host>) -> Binding {
        Binding { host: Some(host), receipts: Some(Arc::default()), ..self }
    }

    /// Returns the receipts for a new client.
    pub(crate) fn receipts(&self) -> SharedReceipts {
        self.receipts.as_deref().cloned().unwrap_or_default()
    }

    pub(crate) fn connect_within_process(&self, address: &str) -> Option<io::Result<TcpStream>> {
        self.host.as_ref()?.connect(address)
    }

    /// Returns the cluster, unless none has been given or heard of yet.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    /// Returns the greeting with which to open a connection.
    pub fn greeting(&self) -> Hello {
        let cluster = self.cluster().map(|cluster| cluster.0);
        Hello { is_adopted: cluster.is_some() && !self.is_set_elsewhere, ..Hello::new(cluster) }
    }

    /// Takes a machine's answer to the greeting, and fails if the connection must not be used.
    ///
    /// The machine has checked the cluster already, unless the greeting was sent before the client was bound.
    /// An answer that names no cluster is safe, since no cluster ever serves such a connection.
    pub fn accept(&self, answer: &Hello) -> io::Result<()> {
        if let Some(refusal) = &answer.error {
            return Err(match (answer.cluster.map(ClusterId), self.cluster()) {
                (Some(theirs), Some(ours)) if theirs != ours => {
                    io::Error::other(OtherCluster { theirs, ours })
                }
                _ => io::Error::other(refusal.clone()),
            });
        }
        let Some(theirs) = answer.cluster.map(ClusterId).filter(|_| !self.is_open) else { return Ok(()) };
        let ours = if self.is_set_elsewhere { self.cluster() } else { Some(self.bind(theirs)) };
        match ours {
            Some(ours) if ours == theirs => Ok(()),
            Some(ours) => Err(io::Error::other(OtherCluster { theirs, ours })),
            None => Err(io::Error::other(format!("this machine is in cluster {theirs}, and we are in none"))),
        }
    }

    /// Asks the machines which cluster they are in, and binds to it. Fails if they name more than one, since
    /// the choice would then be left to a race. Machines that are down, frozen or in no cluster do not count.
    ///
    /// It asks nobody if the cluster is known already. It takes at most a quarter of `timeout`.
    pub async fn compare(
        &self,
        addresses: &[Address],
        timeout: Duration,
        tls: Option<&Credentials>,
    ) -> Result<(), Error> {
        if addresses.len() < 2 { Ok(()) } else { self.identify(addresses, timeout, tls).await }
    }

    /// Does as [`Binding::compare`], and asks even a single machine.
    #[doc(hidden)]
    pub async fn identify(
        &self,
        addresses: &[Address],
        timeout: Duration,
        tls: Option<&Credentials>,
    ) -> Result<(), Error> {
        if self.is_open || self.cluster().is_some() {
            return Ok(());
        }
        let comparison = self.comparison.get_or_init(|| async {
            if let Some(cluster) = common_cluster(addresses, LONG_WAIT.min(timeout / 4), tls).await? {
                self.bind(cluster);
            }
            Ok(())
        });
        comparison.await.clone()
    }

    /// Binds to `cluster` if it is the first, and returns the cluster that is bound.
    pub(crate) fn bind(&self, cluster: ClusterId) -> ClusterId {
        *self.cluster.get_or_init(|| cluster)
    }
}

/// Returns the one cluster that the machines name within `wait`, if they name any.
async fn common_cluster(
    addresses: &[Address],
    wait: Duration,
    tls: Option<&Credentials>,
) -> Result<Option<ClusterId>, Error> {
    let mut answers = stream::iter(addresses.to_vec())
        .map(|address| cluster_at(address, tls))
        .buffer_unordered(GREETINGS_AT_ONCE);
    let (mut deadline, mut first) = (Instant::now() + wait, None);
    let (mut agreeing, mut silent) = (0, addresses.len());
    while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
        silent -= 1;
        if let Some((cluster, address)) = answer {
            let (expected, witness) = first.get_or_insert((cluster, address.clone()));
            if cluster != *expected {
                return Err(Error::Invalid {
                    reason: format!(
                        "give the addresses of one cluster, or the id of the one that is meant: {witness} \
                         ({expected}) and {address} ({cluster}) are in different clusters"
                    )
                    .into(),
                });
            }
            agreeing += 1;
        }
        if agreeing > silent {
            deadline = deadline.min(Instant::now() + SHORT_WAIT);
        }
    }
    Ok(first.map(|(cluster, _)| cluster))
}

async fn cluster_at(address: Address, tls: Option<&Credentials>) -> Option<(ClusterId, Address)> {
    let binding = Binding::default();
    Connection::open(&address, &binding, tls).await.ok()?;
    Some((binding.cluster()?, address))
}
