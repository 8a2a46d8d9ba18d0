//! Keeping forks and lookups apart, in a program that forks beside its threads.
//!
//! The C library's resolver takes locks that it does not reset in a child. If a fork comes while one is held, every lookup of the
//! child's waits for ever. There is no lock here either: a lookup counts itself and then looks for a fork, and a fork does the
//! reverse, so at least one of them sees the other.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

/// A lookup that takes longer is waiting for a name server, and holds no lock meanwhile.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(1);

static FORKS: AtomicUsize = AtomicUsize::new(0);
static LOOKUPS: AtomicUsize = AtomicUsize::new(0);

/// Holds new lookups back, and waits for those that are under way.
pub fn before_fork() {
    FORKS.fetch_add(1, SeqCst);
    let began = Instant::now();
    while LOOKUPS.load(SeqCst) > 0 && began.elapsed() < PATIENCE {
        sleep(POLL);
    }
}

pub fn after_fork_in_parent() {
    // The hooks may have been registered in the middle of this fork.
    let _ = FORKS.fetch_update(SeqCst, SeqCst, |forks| forks.checked_sub(1));
}

pub fn after_fork_in_child() {
    FORKS.store(0, SeqCst);
    LOOKUPS.store(0, SeqCst);
}

/// Looks up on a new thread, and counts that until it has gone, since the C library takes a lock once more as the thread ends.
pub(crate) fn between_forks<T: Send>(look_up: impl FnOnce() -> T + Send) -> io::Result<T> {
    LOOKUPS.fetch_add(1, SeqCst);
    while FORKS.load(SeqCst) > 0 {
        LOOKUPS.fetch_sub(1, SeqCst);
        sleep(POLL);
        LOOKUPS.fetch_add(1, SeqCst);
    }
    let found = thread::scope(|scope| {
        let lookup = thread::Builder::new().name("resolve".to_owned()).spawn_scoped(scope, look_up)?;
        Ok(lookup.join().expect("a lookup does not panic"))
    });
    LOOKUPS.fetch_sub(1, SeqCst);
    found
}

#[test]
fn a_fork_waits_for_a_lookup_and_the_next_lookup_for_the_fork() {
    use std::sync::mpsc::{TryRecvError, channel};

    let ((begun, has_begun), (end, may_end)) = (channel(), channel::<()>());
    let lookups = thread::spawn(move || {
        let first = begun.clone();
        between_forks(move || (first.send(()), may_end.recv()))
            .unwrap()
            .0
            .and(between_forks(|| begun.send(())).unwrap())
    });
    has_begun.recv().unwrap();
    let began = Instant::now();
    before_fork();
    assert!(began.elapsed() >= PATIENCE);
    drop(end);
    sleep(100 * POLL);
    assert_eq!(has_begun.try_recv(), Err(TryRecvError::Empty));
    after_fork_in_parent();
    assert_eq!((has_begun.recv(), lookups.join().unwrap()), (Ok(()), Ok(())));
}
