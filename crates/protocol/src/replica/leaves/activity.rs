//! Whether a replica is at work, so that the reads of its upkeep should leave the disk to clients.

use crate::Index;
use crate::env::Env;
use crate::state::Nodes;

/// The machine's requests and the group's last change, as of the last tick.
#[derive(Default)]
pub struct Activity(u64, Index);

impl Activity {
    /// Says whether the machine has served nothing since the last call, and the group has not changed.
    pub fn was_idle(&mut self, nodes: &Nodes, env: &Env) -> bool {
        let (requests, edited_at) = (env.counters.reads + env.counters.writes, nodes.edited_at());
        let Activity(requests_before, edited_before) = std::mem::replace(self, Activity(requests, edited_at));
        (requests_before, edited_before) == (requests, edited_at)
    }
}
