//! The sizes and spans at which rare work begins.

use std::time::Duration;

/// Not settings: every real machine runs with the defaults. A simulation of a few seconds shrinks them, the
/// same for all its machines, to reach in every run what production reaches once a day.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How much of its log a replica keeps in memory for members that lag.
    pub tail_bytes: usize,
    /// A leader keeps so many times that for a member that is away, if it has the memory.
    pub tails_for_absentee: usize,
    /// A leader's entry of this size gains nothing by waiting for more commands.
    pub entry_bytes: usize,
    /// A replica applies this much of its log in one poll, which takes a few tenths of a millisecond.
    pub apply_bytes: usize,
    /// With this much proposed and not yet applied, a leader refuses more.
    pub queue_bytes: usize,
    /// This much log is replayed in a fraction of a second, and bounds the leaves that exist only in memory.
    pub checkpoint_bytes: usize,
    pub checkpoint_interval: Duration,
    /// With this much log and no checkpoint of it, a machine takes on no more.
    pub backlog_bytes: usize,
    /// The memory that the metadata of a machine's nodes may take, besides all that its cache can give up. It is the part
    /// of a machine's allowance that is not kept in reserve for writes.
    pub metadata_bytes: usize,
    /// Pages that no checkpoint is about to take are written once they come to this much.
    pub stage_bytes: usize,
    /// A node that so many log entries have passed by is seldom at an edge. It may be saved ahead of its checkpoint,
    /// and lent to a scan.
    pub quiet_entries: u64,
    /// No envelope is larger than this, and a page of an operator's listing ends when it is this large.
    pub frame_bytes: usize,
    /// The largest piece of a snapshot, a handoff or a page repair. It should be at most half a frame.
    pub piece_bytes: usize,
    /// A machine saves the progress of its copies each time that they have fetched this much. A snapshot that is larger
    /// is completed from two replicas, and followed by another.
    pub copy_batch_bytes: usize,
    /// How many nodes of a copy are staged or installed in one poll.
    pub nodes_a_step: usize,
    /// A run is out of service while it moves, so runs are kept small and a large move is many of them.
    pub run_bytes: usize,
    /// A group with no more leaves and segments than this seals none.
    pub unsealed_nodes: usize,
    /// A segment is sealed from at most so many leaves, and so many bytes of records.
    pub segment_leaves: usize,
    pub segment_bytes: usize,
    /// A leaf that has not changed for this long may be sealed.
    pub cold_after: Duration,
    /// A search that finds no forwarding fact asks the level above, which by then has long been told.
    pub forwarding_facts_kept: usize,
    pub facts_a_post: usize,
    /// Bounds the work of one log entry.
    pub leaves_a_clear: usize,
    /// A range delete looks at so many of the group's leaves on either side. A group with fewer may always be cut.
    pub neighbours_of_a_clear: usize,
    /// It cuts none of them if, on average, they hold less than this part of what a leaf may. With zero, all are that small.
    pub small_leaf_divisor: usize,
    /// How long a group remembers a client that has stopped writing to it.
    pub session_life: Duration,
    /// Once all the groups of one machine have this much of sessions, when encoded, their leaders take few new ones. It is room
    /// for about 280,000, which take twice as much of memory.
    pub session_bytes: usize,
    pub shortest_scrub_rest: Duration,
    /// A leaf that takes many writes is recounted once for all those of this time.
    pub recount_rest: Duration,
    /// How often a leader looks at its load. All the patience of balancing is counted in these.
    pub balance_window: Duration,
    /// A leader with so many requests a second batches them well, and could bear over ten times as many.
    pub batch_rate: f32,
    /// A right edge stays with a group for at least this long before it moves on for the disks' sake.
    pub shortest_stay: Duration,
    /// Copying leaves is not worth it for fewer requests a second than this.
    pub warm_rate: f32,
    /// So many requests in one window are a flood, if they hit a young tree. One machine serves them with ease.
    pub flood_requests: u64,
    /// How long a retiring group stays once it is empty: for its forwarding facts, and for handoffs that it had
    /// agreed to take.
    pub linger: Duration,
    /// A new group that is not whole by then has probably lost its founder, and nobody else can begin it.
    pub stillborn_after: Duration,
    /// For so long after a start, a replica with another history is not set aside. By then all the machine's have been compared.
    pub set_aside_after: Duration,
    /// With no more electors than this, a machine that has restarted polls them itself. With more, machines share rounds.
    pub electors_polled_by_each: usize,
}

impl Limits {
    /// Returns the limits of one of so many shards, given the `part` of each buffer that it can afford.
    pub fn for_shard(self, shards: usize, part: impl Fn(usize) -> usize) -> Limits {
        Limits {
            metadata_bytes: self.metadata_bytes / shards,
            unsealed_nodes: self.unsealed_nodes / shards,
            tail_bytes: part(self.tail_bytes),
            queue_bytes: part(self.queue_bytes),
            checkpoint_bytes: part(self.checkpoint_bytes),
            session_bytes: part(self.session_bytes),
            ..self
        }
    }

    /// Returns how much of sessions a group may have, whatever the other groups of its machines have.
    pub fn few_session_bytes(&self) -> usize {
        self.session_bytes / 16
    }

    /// Returns how long a group remembers a client that has stopped writing, while its machines are short of room for sessions.
    pub fn shortest_session_life(&self) -> Duration {
        self.session_life / 4
    }

    /// Returns the requests a second from which a group is busy. The planner then hears of it, and its lead does not go home.
    pub fn busy_rate(&self) -> f32 {
        self.batch_rate / 8.0
    }

    /// Returns the most requests a second that a sound leader should have, which is about a third of what it can bear.
    pub fn most_rate(&self) -> f32 {
        5.0 * self.batch_rate
    }

    /// Returns the longest that right edges wait before they move on from machines that they have filled.
    pub fn longest_stay(&self) -> Duration {
        30 * self.shortest_stay
    }
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            tail_bytes: 8 << 20,
            tails_for_absentee: 16,
            entry_bytes: 256 << 10,
            apply_bytes: 48 << 10,
            queue_bytes: 8 << 20,
            checkpoint_bytes: 64 << 20,
            checkpoint_interval: Duration::from_secs(5),
            backlog_bytes: 256 << 20,
            metadata_bytes: 136 << 20,
            stage_bytes: 1 << 20,
            quiet_entries: 16,
            frame_bytes: 1 << 20,
            piece_bytes: 128 << 10,
            copy_batch_bytes: 16 << 20,
            nodes_a_step: 128,
            run_bytes: 2 << 20,
            unsealed_nodes: 2048,
            segment_leaves: 256,
            segment_bytes: 2 << 20,
            cold_after: Duration::from_secs(30),
            forwarding_facts_kept: 512,
            facts_a_post: 256,
            leaves_a_clear: 512,
            neighbours_of_a_clear: 128,
            small_leaf_divisor: 8,
            session_life: Duration::from_secs(600),
            session_bytes: 24 << 20,
            shortest_scrub_rest: Duration::from_secs(60),
            recount_rest: Duration::from_secs(5),
            balance_window: Duration::from_millis(250),
            batch_rate: 24_000.0,
            shortest_stay: Duration::from_secs(10),
            warm_rate: 100.0,
            flood_requests: 4000,
            linger: Duration::from_secs(2),
            stillborn_after: Duration::from_secs(15),
            set_aside_after: Duration::from_secs(1),
            electors_polled_by_each: 16,
        }
    }
}

/// A sender with no more than this many requests at once is not the cause of an overload, and is served even when
/// the queue is full. Scanners and operators' tools are among them.
pub const MODEST_REQUESTS: usize = 4;
