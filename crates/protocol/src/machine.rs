//! One machine: events in, effects out.

use rightlink_wire::{Address, FailureKind, Outcome, Request, Response};
use serde::{Deserialize, Serialize};

use crate::admin::NodeReport;
use crate::roster::Roster;
use crate::storage::{DiskEvent, DiskRequest, Recovered};
use crate::{ClientId, MachineId, Start, Time};

pub struct Config {
    pub me: MachineId,
    /// Must differ from every earlier start. It also seeds all of the machine's randomness.
    pub start: Start,
    /// The roster with which the machine was admitted. A newer one on its disk takes its place.
    pub roster: Roster,
    /// The memory for leaves.
    pub cache_bytes: usize,
}

/// What one machine sends another at one time. It may be lost, repeated or overtaken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub from: MachineId,
}

#[derive(Debug)]
pub enum Effect {
    Reply(ClientId, Response),
    Send { to: MachineId, address: Address, envelope: Envelope },
    Disk(DiskRequest),
}

/// The driver calls any number of `handle_*` methods and then [`Machine::poll`]. Whatever arrived between
/// two polls shares one log batch, one round of read confirmations and one envelope to each peer.
pub struct Machine {
    effects: Vec<Effect>,
}

impl Machine {
    pub fn new(_now: Time, _config: Config, _recovered: Recovered) -> Machine {
        Machine { effects: Vec::new() }
    }

    /// Every request gets exactly one reply.
    pub fn handle_request(&mut self, _now: Time, client: ClientId, request: Request) {
        let outcome = Outcome::failed(FailureKind::Busy, "this machine has no groups");
        self.effects.push(Effect::Reply(client, Response::plain(request.id, outcome)));
    }

    pub fn handle_envelope(&mut self, _now: Time, _envelope: Envelope) {}

    /// A connection to `peer` was closed or refused, so its process is probably gone.
    pub fn handle_link_closed(&mut self, _now: Time, _peer: MachineId) {}

    pub fn handle_disk(&mut self, _now: Time, _event: DiskEvent) {}

    /// Does the work that is due, appends the effects, and returns when it next wants to be polled.
    pub fn poll(&mut self, _now: Time, effects: &mut Vec<Effect>) -> Time {
        effects.append(&mut self.effects);
        Time::NEVER
    }

    /// Hands over every group that this machine leads, and takes none again, ahead of a planned stop.
    pub fn retire(&mut self, _now: Time) {}

    pub fn leads_any_group(&self) -> bool {
        false
    }

    /// Every node of every replica as it stands, without reading the disk. A leaf that is not in memory
    /// is reported as unreadable.
    pub fn inspect(&self) -> Vec<(rightlink_tree::GroupId, crate::Index, Vec<NodeReport>)> {
        Vec::new()
    }
}
