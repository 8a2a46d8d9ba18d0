//! A core of its own for each shard that is busy and serves its own sockets.
//!
//! The kernel tends to wake a thread on its waker's core, so busy shards that talk to each other wait for one another while
//! other cores idle. A pinned shard never does, and the node's other threads are kept to the cores that no shard has.
//!
//! Nodes that share a computer claim cores by locking files. Other programs claim none, so a shard that has to wait for its
//! core gives it up. `journal/a-core-for-each-shard.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// A new thread begins on the core of the one that started it, and stays there for at most this long.
const ROUND: Duration = Duration::from_millis(50);
/// A shard's waits for its core are judged over this span, and may take this share of it.
const TRIAL: (Duration, f32) = (Duration::from_millis(500), 0.15);
/// After a shard has had to share its core, none is pinned for this long.
const PAUSE: Duration = Duration::from_secs(30);

type Cores = BTreeSet<usize>;
type ThreadId = i32;

/// Returns how many of so many cores are for shards. The rest are for the disk's threads and for handshakes.
pub fn cores_for_shards(cores: usize) -> usize {
    cores - cores / 4
}

enum Request {
    /// The thread wants a core, and is on this one.
    Pin(ThreadId, usize),
    Unpin(ThreadId),
    Stop,
}

/// The thread that sets the cores of all threads in the process. Dropping it gives them all their cores back.
pub struct Pinning {
    requests: Sender<Request>,
    thread: Option<JoinHandle<()>>,
}

/// How one shard asks for a core.
#[derive(Default)]
pub struct CoreRequests {
    requests: Option<Sender<Request>>,
    wants_core: bool,
}

impl Pinning {
    /// Returns `None` where the process has too few cores, or only a quota of their time.
    pub fn start() -> Option<Pinning> {
        let cores = system::allowed().len();
        (cores >= 3 && thread::available_parallelism().ok()?.get() == cores).then_some(())?;
        let (dir, (requests, queue)) = (rightlink_disk::mark_dir().ok()??, mpsc::channel());
        let thread =
            thread::Builder::new().name("pinning".to_owned()).spawn(move || run(dir, &queue)).ok()?;
        Some(Pinning { requests, thread: Some(thread) })
    }

    pub fn requests(&self) -> CoreRequests {
        CoreRequests { requests: Some(self.requests.clone()), wants_core: false }
    }
}

impl Drop for Pinning {
    fn drop(&mut self) {
        drop(self.requests.send(Request::Stop));
        // If it panicked, that has been reported already.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl CoreRequests {
    pub fn for_another_shard(&self) -> CoreRequests {
        CoreRequests { requests: self.requests.clone(), wants_core: false }
    }

    /// Says whether the calling thread wants a core of its own.
    pub fn set(&mut self, wants_core: bool) {
        if let Some(requests) = self.requests.as_ref().filter(|_| self.wants_core != wants_core) {
            self.wants_core = wants_core;
            let (thread, core) = system::this_thread_and_core();
            drop(requests.send(if wants_core { Request::Pin(thread, core) } else { Request::Unpin(thread) }));
        }
    }
}

/// A core that no other shard on this computer will take.
struct Claim {
    core: usize,
    _lock: File,
}

/// The claims on the cores that the process may use.
struct Claims {
    dir: PathBuf,
    allowed: Cores,
}

impl Claims {
    fn open(&self, core: usize) -> Option<File> {
        File::options().append(true).create(true).open(self.dir.join(format!("core-{core}"))).ok()
    }

    fn unclaimed(&self) -> Cores {
        let is_free = |core: &usize| self.open(*core).is_some_and(|file| file.try_lock_shared().is_ok());
        self.allowed.iter().copied().filter(is_free).collect()
    }

    /// Takes the `preferred` core or another, unless too few would be left for all other threads.
    fn take(&self, preferred: usize) -> Option<Claim> {
        let spare = (self.allowed.len() - cores_for_shards(self.allowed.len())).max(1);
        let lock =
            |core| Some(Claim { core, _lock: self.open(core).filter(|file| file.try_lock().is_ok())? });
        let mut choices = self.allowed.get(&preferred).into_iter().chain(&self.allowed).copied();
        // The rest are counted afterwards, since another node may be taking one too.
        choices.find_map(lock).filter(|_| self.unclaimed().len() >= spare)
    }
}

struct Shard {
    preferred: usize,
    claim: Option<Claim>,
    /// When its present trial began, and how long it had waited for cores by then.
    trial: (Instant, Duration),
}

impl Shard {
    /// Whether a trial has just shown that something else runs on its core.
    fn shares_core(&mut self, thread: ThreadId, now: Instant) -> bool {
        if now - self.trial.0 < TRIAL.0 {
            return false;
        }
        let (began, waited) = std::mem::replace(&mut self.trial, (now, time_waited(thread)));
        self.claim.is_some() && self.trial.1.saturating_sub(waited).div_duration_f32(now - began) > TRIAL.1
    }
}

fn run(dir: PathBuf, requests: &Receiver<Request>) {
    let (mut claims, mut shards) =
        (Claims { dir, allowed: Cores::new() }, BTreeMap::<ThreadId, Shard>::new());
    let (mut paused_until, mut has_set_cores, mut is_stopped) = (Instant::now(), false, false);
    while !is_stopped {
        let request = if shards.is_empty() {
            requests.recv().map_err(From::from)
        } else {
            requests.recv_timeout(ROUND)
        };
        let now = Instant::now();
        match request {
            Ok(Request::Pin(thread, preferred)) => {
                shards.insert(thread, Shard { preferred, claim: None, trial: (now, time_waited(thread)) });
            }
            Ok(Request::Unpin(thread)) => drop(shards.remove(&thread)),
            Ok(Request::Stop) | Err(RecvTimeoutError::Disconnected) => {
                (is_stopped, shards) = (true, BTreeMap::new())
            }
            Err(RecvTimeoutError::Timeout) => {}
        }
        if !has_set_cores {
            // An operator may have changed them since the start.
            claims.allowed = system::allowed();
        }
        if shards.iter_mut().any(|(&thread, shard)| shard.shares_core(thread, now)) {
            tracing::debug!(
                event = "cores_shared",
                "other programs use the shards' cores, so they are not pinned"
            );
            paused_until = now + PAUSE;
        }
        for (&thread, shard) in &mut shards {
            if now < paused_until {
                shard.claim = None;
            } else if shard.claim.is_none() {
                (shard.claim, shard.trial) = (claims.take(shard.preferred), (now, time_waited(thread)));
            }
        }
        let has_claims = shards.values().any(|shard| shard.claim.is_some());
        if std::mem::replace(&mut has_set_cores, has_claims) || has_claims {
            let others = Some(claims.unclaimed()).filter(|cores| has_claims && !cores.is_empty());
            for thread in threads() {
                let own =
                    shards.get(&thread).and_then(|shard| Some(Cores::from([shard.claim.as_ref()?.core])));
                system::confine(thread, own.as_ref().or(others.as_ref()).unwrap_or(&claims.allowed));
            }
        }
    }
}

fn threads() -> impl Iterator<Item = ThreadId> {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn time_waited(thread: ThreadId) -> Duration {
    let account = fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).unwrap_or_default();
    Duration::from_nanos(account.split_whitespace().nth(1).and_then(|field| field.parse().ok()).unwrap_or(0))
}

#[cfg(target_os = "linux")]
mod system {
    use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

    use super::{Cores, ThreadId};

    pub fn allowed() -> Cores {
        let set = sched_getaffinity(None).unwrap_or_default();
        (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
    }

    pub fn this_thread_and_core() -> (ThreadId, usize) {
        (gettid().as_raw_nonzero().get(), sched_getcpu())
    }

    /// The thread may have ended, or the system may forbid this. It then runs as it did.
    pub fn confine(thread: ThreadId, cores: &Cores) {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        let _ = sched_setaffinity(Pid::from_raw(thread), &set);
    }
}

/// Elsewhere no thread is pinned.
#[cfg(not(target_os = "linux"))]
mod system {
    use super::{Cores, ThreadId};

    pub fn allowed() -> Cores {
        Cores::new()
    }

    pub fn this_thread_and_core() -> (ThreadId, usize) {
        (0, 0)
    }

    pub fn confine(_: ThreadId, _: &Cores) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_take_different_cores_and_leave_a_quarter() {
        let dir = tempfile::tempdir().unwrap();
        let nodes = [(); 3].map(|()| Claims { dir: dir.path().into(), allowed: (8..16).collect() });
        let mut taken = Vec::from_iter(nodes.iter().cycle().take(9).filter_map(|node| node.take(10)));
        assert_eq!(Vec::from_iter(taken.iter().map(|claim| claim.core)), [10, 8, 9, 11, 12, 13]);
        assert_eq!(nodes[0].unclaimed(), [14, 15].into());
        taken.remove(0);
        assert_eq!(nodes[1].take(3).map(|claim| claim.core), Some(10));
    }
}
