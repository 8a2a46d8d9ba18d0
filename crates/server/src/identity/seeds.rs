//! Asking the *seeds*, which are the machines that `--join` names. A name stands for all of its IP addresses.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use rightlink_access::{Credentials, Guard};
use rightlink_protocol::ClusterId;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_wire::{Address, Hello};

use crate::ServerError;
use crate::net::call::Call;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::notice::Notice;

/// This bounds the calls of one round if the list has all the machines of a large cluster.
const MAX_ASKED: usize = 16;
/// All that a restart will wait for machines that neither answer nor refuse.
const RESTART_PATIENCE: Duration = Duration::from_millis(200);
/// Once one seed has named its cluster, how long the others have to name a different one.
const DISSENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Greets all the seeds at once, and hands each call to `converse` on a thread of its own. It does not wait for them.
fn call_all(
    seeds: &[Address],
    tls: Option<&Credentials>,
    converse: impl Fn(SocketAddr, Call) -> Option<()> + Clone + Send + 'static,
) {
    // Without a thread, a seed is as good as down.
    fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) {
        let _ = thread::Builder::new().name("ask-seed".to_owned()).spawn(work);
    }
    for seed in seeds {
        let (seed, tls, converse) = (seed.clone(), tls.cloned(), converse.clone());
        spawn(move || {
            for socket in rightlink_resolver::sample(&seed).unwrap_or_default() {
                let (seed, tls, converse) = (seed.clone(), tls.clone(), converse.clone());
                spawn(move || {
                    converse(socket, Call::open_at(&seed, socket, tls.as_ref(), &Hello::new(None)).ok()?)
                });
            }
        });
    }
}

/// Reports each seed that is in a cluster. The channel closes after the last.
fn ask_clusters(seeds: &[Address], tls: Option<&Credentials>) -> Receiver<(Address, ClusterId)> {
    let (sender, answers) = mpsc::channel();
    call_all(seeds, tls, move |socket, call| sender.send((socket.to_string().into(), call.cluster?)).ok());
    answers
}

/// Returns the cluster that the seeds are in, if any is in one. Fails if they are in several.
pub fn common_cluster(
    seeds: &[Address],
    tls: Option<&Credentials>,
) -> Result<Option<ClusterId>, ServerError> {
    let answers = ask_clusters(seeds, tls);
    let Ok(first) = answers.recv() else { return Ok(None) };
    let deadline = Instant::now() + DISSENT_TIMEOUT;
    while let Ok(second) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
        if second.1 != first.1 {
            return Err(ServerError::SeedsDisagree { first, second });
        }
    }
    Ok(Some(first.1))
}

/// On a restart, fails if some of the seeds are in another cluster and none is in ours.
///
/// This only catches an operator's slip. Safety does not rest on it, since every link checks the cluster.
pub fn check(ours: ClusterId, seeds: &[Address], tls: Option<&Credentials>) -> Result<(), ServerError> {
    let answers = ask_clusters(seeds, tls);
    let deadline = Instant::now() + RESTART_PATIENCE;
    let mut verdict = Ok(());
    while let Ok((via, theirs)) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
        if theirs == ours {
            return Ok(());
        }
        verdict = Err(ServerError::OtherCluster { ours, theirs, via });
    }
    verdict
}

/// Asks a few of the seeds for their rosters, and posts each that is of this cluster.
pub fn fetch_rosters(
    mut seeds: Vec<Address>,
    ours: ClusterId,
    guard: Option<Arc<Guard>>,
    driver: Mailbox<Notice>,
) {
    seeds.truncate(MAX_ASKED);
    let tls = guard.as_deref().map(Guard::credentials).cloned();
    call_all(&seeds, tls.as_ref(), move |_, mut call| {
        call.require_machine(guard.as_deref()).ok().filter(|()| call.cluster == Some(ours))?;
        let AdminReply::Roster(roster) = call.ask(&AdminRequest::Roster).ok()? else { return None };
        driver.post(Notice::SeedRoster(roster));
        Some(())
    });
}
