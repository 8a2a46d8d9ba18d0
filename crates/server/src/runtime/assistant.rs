//! The thread on which a busy machine's followers apply their entries.
//!
//! The machine's own thread never waits for this one to get a core. It takes back whatever has not been begun, and applies that itself.

use std::{io, thread};

use crossbeam_channel::{Receiver, Sender, unbounded};
use rightlink_protocol::{Assistant, Backlog};

/// See the [module](self). The thread ends when this is dropped.
pub struct AssistantThread {
    loans: Sender<Backlog>,
    not_begun: Receiver<Backlog>,
    applied: Receiver<Backlog>,
    lent: usize,
}

impl AssistantThread {
    pub fn spawn() -> io::Result<AssistantThread> {
        let ((loans, not_begun), (give_back, applied)) = (unbounded::<Backlog>(), unbounded());
        let backlogs = not_begun.clone();
        thread::Builder::new().name("apply".to_owned()).spawn(move || {
            for mut backlog in backlogs {
                backlog.apply();
                drop(give_back.send(backlog));
            }
        })?;
        Ok(AssistantThread { loans, not_begun, applied, lent: 0 })
    }
}

impl Assistant for AssistantThread {
    fn lend(&mut self, backlog: Backlog) {
        self.loans.send(backlog).expect("this holds a receiver");
        self.lent += 1;
    }

    fn take_back(&mut self) -> Option<Backlog> {
        self.lent = self.lent.checked_sub(1)?;
        let at_hand = self.applied.try_recv().or_else(|_| self.not_begun.try_recv());
        Some(at_hand.or_else(|_| self.applied.recv()).expect("the thread that applies entries has panicked"))
    }
}
