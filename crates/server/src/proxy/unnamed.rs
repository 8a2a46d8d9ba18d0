//! Telling the cluster which of a proxy's callers name no cluster, and learning whether they may still be served.
//!
//! This ends for good with the first answer from a cluster that is beyond format 7.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use std::{io, thread};

use rightlink_access::Guard;
use rightlink_protocol::ClusterId;
use rightlink_protocol::admin::{AdminReply, AdminRequest, NamingReply, NamingRequest};
use rightlink_wire::{Address, Hello};

use crate::net::call::Call;
use crate::net::naming::Naming;

const MACHINES_KEPT: usize = 16;
/// A release that reads no newer format than this does not know the report.
const LAST_FORMAT_WITHOUT_IDS: u32 = 7;

pub struct Reporter {
    pub naming: Arc<Naming>,
    /// The proxy's own address.
    pub address: Address,
    pub cluster: Arc<OnceLock<ClusterId>>,
    pub guard: Option<Arc<Guard>>,
}

impl Reporter {
    /// Starts a thread, and returns where to send the address of each machine that the proxy reaches. The thread ends when
    /// the sender is dropped.
    pub fn spawn(self) -> io::Result<SyncSender<Address>> {
        let (sender, reached) = mpsc::sync_channel(MACHINES_KEPT);
        if !self.naming.is_trial() {
            thread::Builder::new().name("unnamed".to_owned()).spawn(move || self.run(&reached))?;
        }
        Ok(sender)
    }

    fn run(&self, reached: &Receiver<Address>) {
        let Ok(first) = reached.recv() else { return };
        let (mut machines, mut call) = (VecDeque::from([first]), None);
        while self.naming.requires_id() != Some(true) {
            call = self.report(&machines[0], call).ok();
            if call.is_none() {
                machines.rotate_left(1);
            }
            let due = Instant::now() + NamingRequest::REPORT_EVERY;
            while let Some(wait) = due.checked_duration_since(Instant::now()) {
                match reached.recv_timeout(wait) {
                    Ok(machine) if !machines.contains(&machine) => {
                        machines.insert(1, machine);
                        machines.truncate(MACHINES_KEPT);
                    }
                    Ok(_) | Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        }
    }

    /// Reports all the recent callers, since the machine forgets them when it restarts. Returns the call for the next report.
    fn report(&self, machine: &str, open: Option<Call>) -> io::Result<Call> {
        let (guard, greeting) = (self.guard.as_deref(), Hello::new(self.cluster.get().map(|id| id.0)));
        let mut call =
            open.map_or_else(|| Call::open_with(machine, guard.map(Guard::credentials), &greeting), Ok)?;
        call.require_machine(guard)?;
        if call.format.is_some_and(|format| format.reads.newest <= LAST_FORMAT_WITHOUT_IDS) {
            self.naming.learn(false);
            return Ok(call);
        }
        let mut callers = self.naming.recent(Instant::now());
        callers
            .iter_mut()
            .for_each(|caller| caller.who += &format!(" through the proxy at {}", self.address));
        match call.ask(&AdminRequest::Naming(NamingRequest::ReportUnnamed(callers)))? {
            AdminReply::Naming(NamingReply::Reported { requires_id }) => self.naming.learn(requires_id),
            _ => return Err(io::Error::other("the answer does not fit the question")),
        }
        Ok(call)
    }
}
