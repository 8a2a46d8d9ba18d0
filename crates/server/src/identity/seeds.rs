//! Asking the *seeds*, which are the machines that `--join` names. A name stands for all of its IP addresses.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rightlink_access::{Credentials, Guard};
use rightlink_protocol::admin::AdminReply;
use rightlink_protocol::{ClusterId, Machine};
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
/// How often the seeds are asked again, while the disk may be an image from before its cluster grew.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// Greets all the seeds at once, and hands each call to `converse` on a thread of its own. It does not wait for them.
///
/// Each seed with which all conversations have succeeded goes to `conclude`. One family of IP addresses is enough for that.
fn call_all(
    seeds: &[Address],
    tls: Option<&Credentials>,
    converse: impl Fn(SocketAddr, Call) -> Option<()> + Clone + Send + 'static,
    conclude: impl Fn(Address) + Clone + Send + 'static,
) {
    // Without a thread, a seed is as good as down.
    fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<JoinHandle<T>> {
        thread::Builder::new().name("ask-seed".to_owned()).spawn(work).ok()
    }
    for seed in seeds {
        let (seed, tls, converse, conclude) =
            (seed.clone(), tls.cloned(), converse.clone(), conclude.clone());
        spawn(move || {
            let call = |socket: SocketAddr| {
                let (seed, tls, converse) = (seed.clone(), tls.clone(), converse.clone());
                let open = move || Call::open_at(&seed, socket, tls.as_ref(), &Hello::new(None)).ok();
                (socket.is_ipv6(), spawn(move || converse(socket, open()?)))
            };
            let calls: Vec<_> = rightlink_resolver::sample(&seed).into_iter().flatten().map(call).collect();
            let mut families = BTreeMap::new();
            for (family, thread) in calls {
                *families.entry(family).or_insert(true) &= thread.and_then(|it| it.join().ok()?).is_some();
            }
            if families.into_values().any(|has_answered| has_answered) {
                conclude(seed);
            }
        });
    }
}

/// Reports each seed that is in a cluster. The channel closes after the last.
fn ask_clusters(seeds: &[Address], tls: Option<&Credentials>) -> Receiver<(Address, ClusterId)> {
    let (sender, answers) = mpsc::channel();
    let report =
        move |socket: SocketAddr, call: Call| sender.send((socket.to_string().into(), call.cluster?)).ok();
    call_all(seeds, tls, report, drop);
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

/// The seeds that a restarted machine's roster does not list. They are asked for theirs.
///
/// The cluster may have moved to them after a recovery, and left nobody at the old addresses to say so. Or the disk may be
/// an image from before they joined.
pub struct Unlisted {
    silent: Vec<Address>,
    answered: Vec<Address>,
    asked_at: Instant,
    has_warned: bool,
    guard: Option<Arc<Guard>>,
    driver: Mailbox<Notice>,
}

impl Unlisted {
    /// Asks them for the first time.
    pub fn new(
        seeds: &[Address],
        machine: &mut Machine,
        guard: Option<Arc<Guard>>,
        driver: Mailbox<Notice>,
    ) -> Unlisted {
        let silent =
            Vec::from_iter(seeds.iter().filter(|seed| machine.roster().machine_at(seed).is_none()).cloned());
        machine.handle_silent_seeds(!silent.is_empty());
        let seeds = Unlisted {
            silent,
            answered: Vec::new(),
            asked_at: Instant::now(),
            has_warned: false,
            guard,
            driver,
        };
        seeds.ask(machine);
        seeds
    }

    /// Notes that this seed has given its roster, or is in another cluster.
    pub fn handle_answer(&mut self, seed: &Address, machine: &mut Machine) {
        self.answered.extend(self.silent.extract_if(.., |silent| silent == seed));
        machine.handle_silent_seeds(!self.silent.is_empty());
    }

    /// Asks again if that is due, and the disk may be an image. If the machine was drained since, nobody will call it.
    pub fn poll(&mut self, now: Instant, machine: &Machine) {
        if now < self.asked_at + ASK_EVERY {
            return;
        }
        self.asked_at = now;
        if machine.stands_aside() || !machine.awaits_seeds() {
            return;
        }
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "this machine has rebooted, and its disk may be an image from before the cluster grew. It waits for these \
                 machines of --join, which would know: {}. Start them on their own disks, or restart it without naming them",
                self.silent.join(", ")
            );
        }
        self.ask(machine);
    }

    /// A seed that is in no cluster stays silent, since it may have lost the disk that would know better.
    fn ask(&self, machine: &Machine) {
        let (ours, question) = (machine.roster().cluster, machine.question_for_seeds());
        let seeds = Vec::from_iter(self.silent.iter().chain(&self.answered).take(MAX_ASKED).cloned());
        let (guard, rosters, answers) = (self.guard.clone(), self.driver.clone(), self.driver.clone());
        let fetch = move |_, mut call: Call| {
            call.require_machine(guard.as_deref()).ok()?;
            if call.cluster? == ours {
                let AdminReply::Roster(roster) = call.ask(&question).ok()? else { return None };
                rosters.post(Notice::SeedRoster(roster));
            }
            Some(())
        };
        let conclude = move |seed| answers.post(Notice::SeedAnswered(seed));
        call_all(&seeds, self.guard.as_deref().map(Guard::credentials), fetch, conclude);
    }
}
