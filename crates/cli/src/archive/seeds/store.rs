//! A store in memory that serves one request at a time, in an order that a seed chooses. It delays requests, fails them, loses their
//! replies, applies them after their sender has given up, and kills their senders.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use crate::archive::Archive;
use crate::archive::store::{Clash, Store};

pub const FAULT: &str = "a fault of the store";

type Files = BTreeMap<String, Vec<u8>>;
type LateRequest = Box<dyn FnOnce(&mut Files) + Send>;

pub struct Shared {
    state: Mutex<State>,
    moved: Condvar,
}

struct State {
    rng: fastrand::Rng,
    files: Files,
    now: u64,
    /// When each command's request is served. That waits until no command is running.
    waiting: BTreeSet<(u64, usize)>,
    running: usize,
    late: Vec<(u64, LateRequest)>,
    killed: BTreeSet<usize>,
}

impl State {
    fn delay(&mut self) -> u64 {
        let longest = if self.rng.u8(..12) == 0 { 600 } else { 4 };
        self.now + self.rng.u64(1..longest)
    }
}

impl Shared {
    pub fn new(seed: u64, running: usize) -> Arc<Shared> {
        let (files, waiting, late, killed) = Default::default();
        let state =
            State { rng: fastrand::Rng::with_seed(seed), files, now: 0, waiting, running, late, killed };
        Arc::new(Shared { state: state.into(), moved: Condvar::new() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn await_turn<'a>(&self, mut state: MutexGuard<'a, State>, turn: (u64, usize)) -> MutexGuard<'a, State> {
        state.waiting.insert(turn);
        state.running -= 1;
        self.moved.notify_all();
        let must_wait = |state: &mut State| state.running > 0 || state.waiting.first() != Some(&turn);
        let mut state = self.moved.wait_while(state, must_wait).unwrap();
        state.waiting.remove(&turn);
        (state.now, state.running) = (turn.0, 1);
        state
    }

    /// Waits for a command's first turn, and returns the archive as it sees it. Without a command, requests are served at once, and never fail.
    pub fn archive(self: &Arc<Shared>, command: Option<usize>) -> Archive {
        command.into_iter().for_each(|command| drop(self.await_turn(self.state(), (0, command))));
        Archive {
            store: Arc::new(Handle { shared: self.clone(), command }),
            cipher: None,
            label: String::new(),
        }
    }

    /// Lets a command that was killed be run again.
    pub fn revive(&self, command: usize) {
        self.state().killed.remove(&command);
    }
}

/// Its command counts as running until it is dropped.
struct Handle {
    shared: Arc<Shared>,
    command: Option<usize>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.state().running -= usize::from(self.command.is_some());
        self.shared.moved.notify_all();
    }
}

impl Handle {
    fn request<T>(&self, apply: impl FnOnce(&mut Files) -> io::Result<T> + Send + 'static) -> io::Result<T> {
        let mut state = self.shared.state();
        let Some(command) = self.command else { return apply(&mut state.files) };
        let due = state.delay();
        let state = &mut *self.shared.await_turn(state, (due, command));
        state.late.extract_if(.., |(at, _)| *at <= due).for_each(|(_, apply)| apply(&mut state.files));
        match state.rng.u8(..120) {
            _ if state.killed.contains(&command) => {}
            0 => {}
            1 => _ = apply(&mut state.files),
            2 => _ = state.killed.insert(command),
            3 => {
                let due = state.delay();
                state.late.push((due, Box::new(|files| _ = apply(files))));
            }
            _ => return apply(&mut state.files),
        }
        Err(io::Error::other(FAULT))
    }
}

impl Store for Handle {
    fn show(&self, name: &str) -> String {
        name.into()
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let name = name.to_owned();
        self.request(move |files| files.get(&name).cloned().ok_or(ErrorKind::NotFound.into()))
    }

    fn write(&self, name: &str, bytes: Vec<u8>, clash: Clash) -> io::Result<()> {
        let name = name.to_owned();
        let write = move |files: &mut Files| {
            if clash == Clash::Fail && files.contains_key(&name) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            files.insert(name, bytes);
            Ok(())
        };
        // A bucket's client sends a failed write again, and may then meet its own first attempt.
        match self.request(write.clone()) {
            Err(error) if error.kind() == ErrorKind::Other && self.shared.state().rng.bool() => {
                self.request(write)
            }
            done => done,
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.request(move |files| files.remove(&name).map(drop).ok_or(ErrorKind::NotFound.into()))
    }

    /// A listing takes time, and may or may not have a file that came or went meanwhile.
    fn names(&self) -> io::Result<Vec<String>> {
        let list = || self.request(|files| Ok(BTreeSet::from_iter(files.keys().cloned())));
        let (before, after, mut state) = (list()?, list()?, self.shared.state());
        let changed = before.symmetric_difference(&after).filter(|_| state.rng.bool());
        Ok(before.intersection(&after).chain(changed).cloned().collect())
    }

    fn inner(&self, _: &str) -> Arc<dyn Store> {
        unreachable!("the backup is not shared")
    }
}
