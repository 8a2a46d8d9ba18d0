//! Reports of load, and offers of work.

use rightlink_tree::GroupId;
use rightlink_wire::{Address, Stamp};
use serde::{Deserialize, Serialize};

use crate::base::ids::MachineId;
use crate::roster::identity::ancestry::Ancestry;

/// One machine's figures, which its mates learn from its pulse and all others from gossip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MachineLoad {
    /// Requests a second, to all the groups that it leads.
    pub rate: f32,
    /// The share of the time in which its thread was running, or waiting for a core.
    pub busy: f32,
    /// Whether work queued at the last reading: for its thread, for a core or for the network.
    pub is_congested: bool,
    pub handicap: f32,
    /// That it can put to use.
    pub cores: f32,
    /// Of all its replicas.
    pub bytes: f32,
    /// Bytes a second.
    pub growth: f32,
}

impl Default for MachineLoad {
    fn default() -> MachineLoad {
        MachineLoad {
            rate: 0.0,
            busy: 0.0,
            is_congested: false,
            handicap: 1.0,
            cores: 1.0,
            bytes: 0.0,
            growth: 0.0,
        }
    }
}

impl MachineLoad {
    /// Returns what the machine would have to bear with `rate` more requests a second.
    pub fn strain_with(&self, rate: f32) -> f32 {
        self.handicap * (self.rate + rate)
    }
}

/// What a group's leader reports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Load {
    pub group: GroupId,
    pub leader: MachineId,
    /// Requests a second.
    pub rate: f32,
    /// Those of them that read leaves in which nothing has lately been written. Only a group with edges counts them.
    pub old_reads: f32,
    /// Its writes a second over the last few hundred, of which each depot counts for at most one.
    pub trickle: f32,
    /// Whether it has so few writes that its edges may not show, and are placed by the trickle.
    pub is_quiet: bool,
    /// Whether its writes arrive at right edges, or it has agreed to take some.
    pub has_edges: bool,
    /// Of the leader's machine.
    pub burden: MachineLoad,
    /// What one replica of it takes: of a disk, and of a machine's limit on leaves.
    pub bytes: f32,
    pub metadata_bytes: f32,
    /// The bytes on a member's disk, of all its groups, as a mean over the members.
    pub fullness: f32,
    /// The same for the fullest member. Groups overlap, so one member may have been filled by another group.
    pub fullest: f32,
    /// Whether it would take nodes from another group.
    pub is_open: bool,
    /// Whether its leader is fit to lead, and its other members are in touch and working.
    pub is_sound: bool,
    /// Whether it would take right edges.
    pub takes_edges: bool,
    pub stamp: Stamp,
}

impl Load {
    /// Returns the requests a second of the leader's machine, times its handicap.
    pub fn strain(&self) -> f32 {
        self.burden.strain_with(0.0)
    }

    /// Returns the requests a second that arrive at the group's edges, if it has any.
    pub fn edge_rate(&self) -> f32 {
        (self.rate - self.old_reads).max(0.0)
    }

    /// As it would be with so many more requests a second and bytes, or fewer.
    pub fn shifted(mut self, rate: f32, bytes: f32) -> Load {
        self.rate = (self.rate + rate).max(0.0);
        self.burden.rate = (self.burden.rate + rate).max(0.0);
        self.fullness = (self.fullness + bytes).max(0.0);
        self
    }
}

/// Why a giver offers a run, and what would go with it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MoveProposal {
    pub reason: Reason,
    pub giver: Load,
    /// Requests a second.
    pub rate: f32,
    pub bytes: f32,
}

impl MoveProposal {
    /// Returns whether an edge or a few hot leaves are offered, which bring requests and next to no data.
    pub fn is_for_spot(&self) -> bool {
        matches!(self.reason, Reason::Gather | Reason::Spread | Reason::MoveOn | Reason::Disperse)
            && self.bytes == 0.0
    }

    /// Returns how much of the giver's trickle goes with the run.
    pub fn trickle(&self) -> f32 {
        match self.reason {
            Reason::Trickle => self.rate,
            _ => self.giver.trickle * (self.rate / self.giver.rate.max(f32::MIN_POSITIVE)).min(1.0),
        }
    }
}

/// Why a run is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// The run is an edge of a leader that has too few requests to batch them.
    Gather,
    /// The giver has more requests than it should bear.
    Spread,
    /// The run is an edge, and all of the giver's edges are going to the receiver.
    MoveOn,
    /// The giver has more data than the receiver.
    Fuller,
    /// The run is an interior node, whose children have gone to the receiver.
    Following,
    /// The run is empty, and a bulk load is about to fill it.
    Scatter,
    /// The run is an edge, and too many edges depend on two of the giver's machines.
    Disperse,
    /// The run is where some of a quiet group's writes land, and too many such writes depend on two of its machines.
    Trickle,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gossip {
    pub(crate) roster_edition: u64,
    /// The receiver's roster may not list the sender: one of them is long out of date.
    pub address: Option<Address>,
    /// Of the copies that every machine holds, unless relays are suspended.
    pub digest: Option<u64>,
    pub(crate) loads: Vec<Load>,
    /// Only as much as signs this edition.
    pub(crate) ancestry: Ancestry,
}
