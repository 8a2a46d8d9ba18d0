//! Asking other machines which cluster this one belongs in.
//!
//! A machine applies to one cluster only. That is the cluster of its data, or else the one that the operator named
//! by its id, or else the one that its seeds are in. Only with none of these does it go with the first cluster that
//! calls its address, since that call may be meant for whichever machine had the address before.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Once, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use rightlink_access::{Credentials, Guard};
use rightlink_protocol::ClusterId;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_wire::Address;

use crate::ServerError;
use crate::identity::file::Owner;
use crate::net::call::Call;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::notice::Notice;

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
const MAX_CALLERS: usize = 4;
const MAX_SEEDS_ASKED: usize = 16;
/// All that a restart will wait for machines that neither answer nor refuse.
const RESTART_PATIENCE: Duration = Duration::from_millis(200);
/// Once one seed has named its cluster, how long the others have to name a different one.
const DISSENT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the driver has to note the application. It never does if it has stopped.
const NOTE_PATIENCE: Duration = Duration::from_secs(60);

/// Keeps asking to be admitted, on a thread of its own, until a [`Notice`] has the result.
pub struct Joiner {
    pub applicant: Applicant,
    /// Whose data the directory holds already.
    pub owner: Option<Owner>,
    /// The only cluster to apply to, once that is known. The waiting machine shares it, and founds no other.
    pub cluster: Arc<OnceLock<ClusterId>>,
    /// The machines that the operator named.
    pub seeds: Vec<Address>,
    pub guard: Option<Arc<Guard>>,
    pub driver: Mailbox<Notice>,
}

impl Joiner {
    /// Takes the addresses of machines that called this one as a peer, and so must know of it. That is how a
    /// machine that was started with no seeds finds its way back after losing its disk. The joiner stops
    /// when the sender is dropped.
    pub fn spawn(self) -> io::Result<SyncSender<Address>> {
        let (sender, receiver) = mpsc::sync_channel(MAX_CALLERS);
        thread::Builder::new().name("join".to_owned()).spawn(move || self.run(receiver))?;
        Ok(sender)
    }

    fn run(self, new_callers: Receiver<Address>) {
        let (mut callers, noting) = (VecDeque::new(), Once::new());
        let mut pause = FIRST_PAUSE;
        let mut last_complaint = Instant::now();
        loop {
            if self.cluster.get().is_none() {
                match common_cluster(&self.seeds, self.guard.as_deref().map(Guard::credentials)) {
                    Ok(cluster) => cluster.into_iter().for_each(|cluster| _ = self.cluster.set(cluster)),
                    Err(error) => return self.driver.post(Notice::Failed(error)),
                }
            }
            for address in callers.iter().chain(&self.seeds) {
                match self.apply_to(address, &noting) {
                    Ok(Some(notice)) => return self.driver.post(notice),
                    Err(error) if last_complaint.elapsed() > COMPLAIN_EVERY => {
                        tracing::warn!(event = "cannot_join", through = %address, %error, "cannot join, and will keep trying");
                        last_complaint = Instant::now();
                    }
                    Ok(None) | Err(_) => {}
                }
            }
            match new_callers.recv_timeout(pause) {
                Ok(caller) if !callers.contains(&caller) => {
                    callers.push_front(caller);
                    callers.truncate(MAX_CALLERS);
                }
                Ok(_) | Err(RecvTimeoutError::Timeout) => pause = LONGEST_PAUSE.min(pause * 2),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// `None` if that machine cannot settle the matter, perhaps because it is waiting too.
    fn apply_to(&self, address: &Address, noting: &Once) -> io::Result<Option<Notice>> {
        let mut call = Call::open(address, self.guard.as_deref().map(Guard::credentials))?;
        call.require_machine(self.guard.as_deref())?;
        // Asking to join changes the roster, so first make sure that the data we hold would belong there.
        if let Some(owner) = self.owner {
            let Some(theirs) = call.cluster else { return Ok(None) };
            if theirs != owner.cluster {
                let error = ServerError::OtherCluster { ours: owner.cluster, theirs, via: address.clone() };
                return Ok(self.seeds.contains(address).then_some(Notice::Failed(error)));
            }
            let AdminReply::Roster(roster) = call.ask(&AdminRequest::Roster)? else { return Ok(None) };
            if let Some(listed) = roster.address_of(owner.machine).filter(|a| **a != self.applicant.address) {
                let (owner, address) = (listed.clone(), self.applicant.address.clone());
                return Ok(Some(Notice::Failed(ServerError::OtherAddress { owner, address })));
            }
        }
        match (self.cluster.get().copied(), call.cluster) {
            (Some(_), None) => return Ok(None),
            (Some(ours), Some(theirs)) if ours != theirs => {
                return Err(io::Error::other(format!("it is in cluster {theirs}, not {ours}")));
            }
            (None, Some(theirs)) if !self.seeds.is_empty() => {
                return Err(io::Error::other(format!(
                    "it is in cluster {theirs}, which no machine of --join has named. If that is the right \
                     cluster, start this machine with --cluster-id {theirs}"
                )));
            }
            _ => {}
        }
        // A cluster also calls the machines that it has removed, to tell them so. That is no invitation.
        if !self.seeds.contains(address) {
            let AdminReply::Roster(roster) = call.ask(&AdminRequest::Roster)? else { return Ok(None) };
            if roster.machine_at(&self.applicant.address).is_none() {
                return Ok(None);
            }
        }
        // The request may take effect though its answer is lost, so no other cluster is asked from now on.
        if call.cluster.is_some_and(|theirs| *self.cluster.get_or_init(|| theirs) != theirs) {
            return Ok(None);
        }
        if call.cluster.is_some() && self.owner.is_none() {
            noting.call_once(|| {
                let (noted, wait) = mpsc::sync_channel(0);
                self.driver.post(Notice::Applying(noted));
                let _ = wait.recv_timeout(NOTE_PATIENCE);
            });
        }
        // A machine that has not heard from the roster's leader takes no application, but its roster may list this one already.
        let reply = call.ask(&AdminRequest::Join(self.applicant.clone())).or_else(|refusal| {
            let lists_me =
                |reply: &_| matches!(reply, AdminReply::Roster(roster) if self.is_old_member(roster));
            call.ask(&AdminRequest::Roster).ok().filter(lists_me).ok_or(refusal)
        });
        Ok(match reply? {
            AdminReply::Roster(roster) if roster.machine_at(&self.applicant.address).is_some() => {
                // Now, or a revoked caller's requests would queue up while the machine starts.
                self.guard.iter().for_each(|guard| guard.set_revoked(&roster.settings.revoked));
                Some(Notice::Admitted(roster))
            }
            _ => None,
        })
    }

    /// Whether the roster lists this machine, and not by an application of this start. Such an admission may be on no disk
    /// yet, so only the answer to an application may tell of it (Rule 11).
    fn is_old_member(&self, roster: &Roster) -> bool {
        let Applicant { address, start, .. } = &self.applicant;
        let is_old = |machine| roster.is_first_edition() || !roster.has_admitted(machine, *start);
        roster.machine_at(address).is_some_and(is_old)
    }
}

/// Greets all the seeds at once. Each that is in a cluster is reported, and the channel closes after the last.
fn ask_clusters(seeds: &[Address], tls: Option<&Credentials>) -> Receiver<(Address, ClusterId)> {
    let (sender, answers) = mpsc::channel();
    for seed in seeds {
        let (seed, sender, tls) = (seed.clone(), sender.clone(), tls.cloned());
        let ask = move || {
            Call::open(&seed, tls.as_ref()).ok()?.cluster.map(|cluster| sender.send((seed, cluster)).is_ok())
        };
        // Without a thread, this seed is as good as down.
        let _ = thread::Builder::new().name("check-seed".to_owned()).spawn(ask);
    }
    answers
}

/// Returns the cluster that the seeds are in, if any is in one. Fails if they are in several.
fn common_cluster(seeds: &[Address], tls: Option<&Credentials>) -> Result<Option<ClusterId>, ServerError> {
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
pub fn check_seeds(ours: ClusterId, seeds: &[Address], tls: Option<&Credentials>) -> Result<(), ServerError> {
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

/// Asks a few of the seeds for their rosters, all at once. It posts each that is of this cluster, and then who answered.
///
/// A seed that is in no cluster has not answered if anything shows that it was in this one. It has then lost the disk that
/// would know better.
pub fn fetch_rosters(
    mut seeds: Vec<Address>,
    ours: ClusterId,
    guard: Option<Arc<Guard>>,
    driver: Mailbox<Notice>,
) {
    seeds.truncate(MAX_SEEDS_ASKED);
    let fetch_all = move || {
        let fetch = |seed: &Address| {
            let mut call = Call::open(seed, guard.as_deref().map(Guard::credentials)).ok()?;
            call.require_machine(guard.as_deref()).ok()?;
            if call.cluster == Some(ours) {
                let AdminReply::Roster(roster) = call.ask(&AdminRequest::Roster).ok()? else { return None };
                driver.post(Notice::SeedRoster(roster));
            } else if call.cluster.is_none() {
                let AdminReply::Callers(signs) = call.ask(&AdminRequest::Callers).ok()? else { return None };
                if signs.iter().any(|&(_, cluster)| cluster == ours) {
                    return None;
                }
            }
            Some(seed.clone())
        };
        let heard = thread::scope(|scope| {
            // Without a thread, a seed is as good as down.
            let spawn = |seed| {
                thread::Builder::new().name("ask-seed".to_owned()).spawn_scoped(scope, move || fetch(seed))
            };
            let threads: Vec<_> = seeds.iter().flat_map(spawn).collect();
            threads.into_iter().filter_map(|thread| thread.join().ok()?).collect()
        });
        driver.post(Notice::SeedsAsked(heard));
    };
    // Without this one, every seed stays silent.
    let _ = thread::Builder::new().name("ask-seeds".to_owned()).spawn(fetch_all);
}
