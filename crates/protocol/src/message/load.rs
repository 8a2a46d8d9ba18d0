//! Reports of load, the planner's orders, and offers of work.

use std::time::Duration;

use rightlink_tree::{GroupId, High, Key};
use rightlink_wire::{Address, Stamp};
use serde::{Deserialize, Serialize};

use crate::base::extension::extension;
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
    /// The capacity of a sound machine, as a multiple of what this one has shown.
    pub handicap: f32,
    /// That it can put to use.
    pub cores: f32,
    /// Of all its replicas, [scaled](crate::roster::Roster::scale_of) to a disk of the usual size. From format 11 on, this allows for
    /// compression.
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

/// What a group's leader reports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Load {
    pub group: GroupId,
    pub leader: MachineId,
    /// Requests a second.
    pub rate: f32,
    /// These three are set only by releases of format 7.
    pub old_reads: f32,
    pub trickle: f32,
    pub is_quiet: bool,
    /// Whether its writes arrive at right edges, or it has agreed to take some.
    pub has_edges: bool,
    /// Of the leader's machine.
    pub burden: MachineLoad,
    /// What one replica of it takes: of a disk, and of a machine's limit on leaves.
    pub bytes: f32,
    pub metadata_bytes: f32,
    /// The bytes on a member's disk, of all its groups, as a mean over the members that have the smallest disks. They are
    /// scaled as [`MachineLoad::bytes`] is.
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
    #[serde(skip)]
    pub ext: LoadExt,
}

extension! {
    #[derive(Copy)]
    pub struct LoadExt for Load {
        /// How much processor time a hypervisor withholds from the leader's computer, and from that of the best follower which
        /// is in touch. Every request waits for both.
        1 => pub steal_percent: u8,
        2 => pub follower_steal_percent: u8,
        /// The scale of the members that have the smallest disks, unless those are of the usual size. Needs format 11.
        110 => pub scale: Option<f32>,
        /// It is closed because a member's disk is nearly full. Needs format 11.
        111 => pub is_nearly_full: bool,
    }
}

impl Load {
    /// As it would be with so many more requests a second and bytes, or fewer.
    pub fn shifted(mut self, rate: f32, bytes: f32) -> Load {
        self.rate = (self.rate + rate).max(0.0);
        self.burden.rate = (self.burden.rate + rate).max(0.0);
        self.fullness = self.fullness_with(bytes).max(0.0);
        self
    }

    /// Returns by how much each byte raises its fullness.
    pub fn scale(&self) -> f32 {
        self.ext.scale.unwrap_or(1.0)
    }

    pub fn fullness_with(&self, bytes: f32) -> f32 {
        self.fullness + self.scale() * bytes
    }
}

/// What the leader of a group that is not idle tells the planner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Demand {
    pub load: Load,
    pub spots: Vec<SpotDemand>,
    /// The time since a spot last came or went.
    pub unchanged_for: Duration,
    /// It has offered spots that have not left yet. They are not among its own.
    pub is_giving: bool,
    /// Its leader's queue of requests is full or long, so its clients may want more than the rate says.
    pub has_backlog: bool,
    /// It has a backlog, or its rounds of messages are so slow that requests would wait for a handoff.
    pub is_strained: bool,
    /// A member has been away or unfit for longer than a restart takes.
    pub lacks_member: bool,
    /// Its leader's disk could fill before its edges have had their usual stay.
    pub is_short_of_room: bool,
}

/// A place that takes requests with it and next to no data: a right edge, or a few hot leaves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpotDemand {
    /// Names the spot. An edge keeps its high key however often it splits or moves.
    pub high: High,
    /// Requests a second.
    pub rate: f32,
    pub is_edge: bool,
    pub may_move: bool,
}

/// What the planner asks of one group's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders {
    pub group: GroupId,
    /// The stamp of the demand on which they rest.
    pub basis: Stamp,
    /// Edges should move before their clients have had time to connect to the next leader.
    pub is_urgent: bool,
    pub orders: Vec<Order>,
}

/// One move.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    Spot {
        high: High,
        to: GroupId,
    },
    /// Gives a run of other leaves, with at most so many requests a second.
    Leaves {
        rate: f32,
        to: GroupId,
    },
    Lead(MachineId),
    /// Gives up to so many of the last bytes of the depot whose bulk load ended at this key, unless it has been written since.
    /// Needs format 11.
    DepotEnd {
        last_key: Key,
        bytes: u32,
        to: GroupId,
    },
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

/// Why a run is offered. Only releases of format 7 give the reasons that have no comment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    Gather,
    /// The planner has ordered the move of some leaves for the sake of their requests.
    Spread,
    MoveOn,
    /// The giver has more data than the receiver.
    Fuller,
    /// The run is an interior node, whose children have gone to the receiver.
    Following,
    /// The run is empty, and a bulk load is about to fill it.
    Scatter,
    Disperse,
    Trickle,
    /// The planner has ordered the move of an edge.
    Edge,
    /// A bulk load has ended, and the edge is placed before its scanners arrive. Needs format 11.
    Placed,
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
