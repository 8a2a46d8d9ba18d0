//! Sharing lookups among dials, and remembering their answers.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

/// An answer, or a failure, is given again for this long without another lookup.
pub const FRESH_FOR: Duration = Duration::from_millis(250);
/// Once a lookup has taken this long, dials go to the last address, if there is one.
const PATIENCE: Duration = Duration::from_millis(250);
/// Callers state names too, so their number needs a bound.
pub const MAX_NAMES: usize = 4096;

type Deliver = Box<dyn FnOnce(io::Result<SocketAddr>) + Send>;
type LookUp = dyn Fn(&str) -> io::Result<SocketAddr> + Send + Sync;

pub struct Cache {
    look_up: Box<LookUp>,
    names: Mutex<HashMap<String, Entry>>,
}

struct Entry {
    /// The last address that was found, or else why none was.
    answer: Result<SocketAddr, String>,
    state: State,
}

enum State {
    /// The last lookup ended at this time.
    Settled(Instant),
    /// A lookup is under way, and these wait for it.
    Awaited(Vec<Deliver>),
    /// A lookup is under way, and the last address is used meanwhile.
    Overdue,
}

impl Cache {
    pub fn new(look_up: impl Fn(&str) -> io::Result<SocketAddr> + Send + Sync + 'static) -> Arc<Cache> {
        Arc::new(Cache { look_up: Box::new(look_up), names: Mutex::default() })
    }

    pub fn last_known(&self, name: &str) -> Option<SocketAddr> {
        self.lock().get(name)?.answer.as_ref().ok().copied()
    }

    pub fn resolve(self: &Arc<Cache>, name: &str) -> io::Result<SocketAddr> {
        let (sender, answer) = mpsc::channel();
        self.resolve_then(name, Box::new(move |found| _ = sender.send(found)));
        answer.recv().map_err(io::Error::other)?
    }

    pub fn resolve_then(self: &Arc<Cache>, name: &str, deliver: Deliver) {
        if let Ok(socket) = name.parse() {
            return deliver(Ok(socket));
        }
        let mut names = self.lock();
        match names.get_mut(name) {
            Some(Entry { state: State::Awaited(waiting), .. }) => return waiting.push(deliver),
            Some(entry) if entry.settled_at().is_some_and(|at| at.elapsed() >= FRESH_FOR) => {
                entry.state = State::Awaited(vec![deliver]);
            }
            Some(entry) => {
                let answer = entry.answer.clone();
                drop(names);
                return deliver(answer.map_err(io::Error::other));
            }
            None => {
                make_room(&mut names);
                names.insert(
                    name.into(),
                    Entry { answer: Err(String::new()), state: State::Awaited(vec![deliver]) },
                );
            }
        }
        drop(names);
        let (cache, owned) = (self.clone(), name.to_owned());
        if let Err(error) = spawn(move || cache.settle(&owned, cache.await_lookup(&owned))) {
            self.settle(name, Err(error));
        }
    }

    /// Runs the lookup on a further thread, since nothing can interrupt the system's resolver when it is overdue.
    fn await_lookup(self: &Arc<Cache>, name: &str) -> io::Result<SocketAddr> {
        let ((sender, found), cache, owned) = (mpsc::channel(), self.clone(), name.to_owned());
        spawn(move || _ = sender.send((cache.look_up)(&owned)))?;
        found.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            if self.last_known(name).is_some() {
                self.release(name, State::Overdue, |_| {});
            }
            found.recv().map_err(io::Error::other)?
        })
    }

    fn settle(&self, name: &str, found: io::Result<SocketAddr>) {
        self.release(name, State::Settled(Instant::now()), |answer| {
            if found.is_ok() || answer.is_err() {
                *answer = found.map_err(|error| error.to_string());
            }
        });
    }

    /// Moves the name on to `state`, updates its answer, and gives that to all who wait.
    fn release(&self, name: &str, state: State, update: impl FnOnce(&mut Result<SocketAddr, String>)) {
        let mut names = self.lock();
        let entry = names.get_mut(name).expect("a name is kept while it is looked up");
        update(&mut entry.answer);
        let (before, answer) = (mem::replace(&mut entry.state, state), entry.answer.clone());
        drop(names);
        if let State::Awaited(waiting) = before {
            waiting.into_iter().for_each(|deliver| deliver(answer.clone().map_err(io::Error::other)));
        }
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, Entry>> {
        self.names.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Entry {
    fn settled_at(&self) -> Option<Instant> {
        if let State::Settled(at) = self.state { Some(at) } else { None }
    }
}

/// Forgets the name that has gone longest without a lookup, if the cache is full.
fn make_room(names: &mut HashMap<String, Entry>) {
    let settled = names.iter().filter_map(|(name, entry)| Some((entry.settled_at()?, name)));
    if names.len() >= MAX_NAMES
        && let Some(oldest) = settled.min().map(|(_, name)| name.clone())
    {
        names.remove(&oldest);
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("resolve".to_owned()).spawn(work).map(drop)
}
