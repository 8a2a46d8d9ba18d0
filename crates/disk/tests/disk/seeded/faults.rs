//! The faults that a seed injects into the file system's calls during one life of the disk.
//!
//! Each rule counts the calls of one thread. So it strikes the same call in every replay, however the threads
//! happen to be interleaved.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use fastrand::Rng;
use rightlink_disk::fs::{Call, MemoryFs};

use super::life::Notice;
use crate::rig::HEAD;

/// Which of the disk's threads makes a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// The thread that opens the disk.
    Start,
    Log,
    Store,
    Reader,
    Watermark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// The call fails with this error.
    Fail(ErrorKind),
    /// The process dies before the call.
    Die,
    /// The call waits for [`Faults::release`].
    Stall,
}

/// Lets `skip` of the matching calls pass, and then strikes `times` of them.
#[derive(Clone, Copy, Debug)]
pub struct Rule {
    pub caller: Caller,
    /// `None` matches every kind.
    pub call: Option<Call>,
    pub skip: u32,
    pub times: u32,
    pub effect: Effect,
}

impl Rule {
    /// Draws a rule that fails some calls or kills the process.
    pub fn draw(rng: &mut Rng, has_watermark: bool) -> Rule {
        use Call::*;
        let callers =
            [Caller::Start, Caller::Log, Caller::Store, Caller::Store, Caller::Reader, Caller::Watermark];
        let caller = callers[rng.usize(..5 + usize::from(has_watermark))];
        let calls: &[Call] = match caller {
            Caller::Start => &[Open, Stat, Read, Read, Write, Sync, Sync, SyncDir, Allocate, Rename, Remove],
            Caller::Log => &[Write, Sync, Sync, Allocate],
            Caller::Store => &[Open, Stat, Read, Read, Write, Sync, Sync, Allocate],
            Caller::Reader => &[Read],
            Caller::Watermark => &[Write, Sync],
        };
        let call = rng.choice(calls).copied().filter(|_| rng.u8(..4) > 0);
        let most_skipped = if call.is_some() { [4, 12, 60][rng.usize(..3)] } else { 100 };
        let (effect, times) = match rng.u8(..8) {
            0..4 => (Effect::Die, 1),
            // A write waits for room, so this error must pass.
            4 => (Effect::Fail(ErrorKind::StorageFull), 1),
            _ => (Effect::Fail(ErrorKind::Other), [1, 1, 4, 20, u32::MAX][rng.usize(..5)]),
        };
        Rule { caller, call, skip: rng.u32(..most_skipped), times, effect }
    }
}

#[derive(Default)]
struct State {
    rules: Vec<Rule>,
    failed: Vec<(Caller, Call)>,
    is_stalled: bool,
    has_died: bool,
}

/// The rules that are in force, and what they have done.
#[derive(Default)]
pub struct Faults {
    state: Mutex<State>,
    released: Condvar,
}

impl Faults {
    /// Applies the rules to `fs` until it restarts. `notices` hears of each death and stall.
    pub fn install(fs: &MemoryFs, rules: Vec<Rule>, notices: Sender<Notice>) -> Arc<Faults> {
        let faults = Arc::new(Faults::default());
        faults.state().rules = rules;
        let (hooked, hooked_fs) = (faults.clone(), fs.clone());
        fs.set_hook(move |call, path| hooked.intercept(call, path, &hooked_fs, &notices));
        faults
    }

    /// Makes the store's thread wait after so many more calls.
    pub fn stall_store(&self, skip: u32) {
        self.state().rules.push(Rule {
            caller: Caller::Store,
            call: None,
            skip,
            times: 1,
            effect: Effect::Stall,
        });
    }

    /// Ends a stall, or calls off one that has not begun.
    pub fn release(&self) {
        let mut state = self.state();
        state.rules.retain(|rule| rule.effect != Effect::Stall);
        state.is_stalled = false;
        self.released.notify_all();
    }

    /// Returns the calls that have been made to fail.
    pub fn failed(&self) -> Vec<(Caller, Call)> {
        self.state().failed.clone()
    }

    pub fn has_died(&self) -> bool {
        self.state().has_died
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn intercept(&self, call: Call, path: &Path, fs: &MemoryFs, notices: &Sender<Notice>) -> io::Result<()> {
        let caller = match std::thread::current().name() {
            Some("disk-log") => Caller::Log,
            Some("disk-store") => Caller::Store,
            Some("disk-read") => Caller::Reader,
            Some("disk-watermark") => Caller::Watermark,
            _ => Caller::Start,
        };
        let (mut state, mut effect) = (self.state(), None);
        for rule in state.rules.iter_mut().filter(|rule| rule.caller == caller) {
            // The log may wait for the store while the store repairs the log's head.
            let is_exempt = rule.effect == Effect::Stall && HEAD.iter().any(|name| path.ends_with(name));
            if is_exempt || rule.call.is_some_and(|wanted| wanted != call) {
            } else if rule.skip > 0 {
                rule.skip -= 1;
            } else if rule.times > 0 && effect.is_none() {
                rule.times -= 1;
                effect = Some(rule.effect);
            }
        }
        match effect {
            None => {}
            Some(Effect::Fail(kind)) => {
                state.failed.push((caller, call));
                return Err(io::Error::new(kind, "injected"));
            }
            Some(Effect::Die) => {
                state.has_died = true;
                fs.halt();
                let _ = notices.send(Notice::Died);
            }
            Some(Effect::Stall) => {
                state.is_stalled = true;
                let _ = notices.send(Notice::Stalled);
                drop(self.released.wait_while(state, |state| state.is_stalled));
            }
        }
        Ok(())
    }
}
