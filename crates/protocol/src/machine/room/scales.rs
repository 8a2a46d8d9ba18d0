//! Weighing replicas. A replica knows the size of its records, and only the disk knows how far its pages are compressed.
//!
//! One group's records may shrink to a hundredth and another's not at all. So each replica's leaves are looked up in the disk's
//! directory, a few at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_tree::{GroupId, Key, Level};

use crate::Time;
use crate::machine::Machine;
use crate::state::Nodes;
use crate::storage::PageId;

const STEP_INTERVAL: Duration = Duration::from_millis(50);
const LEAVES_A_STEP: usize = 64;
/// Each lookup waits for memory several times. So of a large replica only about so many leaves are weighed, and at least four a step.
const LEAVES_A_PASS: usize = 2048;
/// The time between two passes over one replica.
const REST: Duration = Duration::from_secs(1);
/// A replica whose size has changed by less than one part in so many rests longer, by so many times what its last pass took.
const STEADY_WITHIN: usize = 32;
const STEADY_REST_FACTOR: u32 = 32;

#[derive(Default)]
pub struct Scales {
    next_step_at: Time,
    by_group: BTreeMap<GroupId, Weighing>,
}

#[derive(Default)]
struct Weighing {
    /// What the last whole pass found.
    compression: Option<f64>,
    /// The size of the records when that pass ended, and until when it stands unless they change.
    weighed: (usize, Time),
    pass: Pass,
}

#[derive(Default)]
struct Pass {
    begins_at: Time,
    steps: u32,
    next: Key,
    record_bytes: u64,
    page_bytes: u64,
}

impl Machine {
    /// Goes on with measuring what each replica takes of the disk, if that is due. `page_bytes` gives the size of a stored page.
    pub fn weigh_replicas(&mut self, page_bytes: impl Fn(PageId) -> Option<u64>) {
        let (now, replicas) = (self.env.now, &mut self.replicas);
        if now < replicas.scales.next_step_at {
            return;
        }
        let mut earlier = std::mem::take(&mut replicas.scales.by_group);
        let by_group = BTreeMap::from_iter(replicas.iter().map(|replica| {
            let nodes = &replica.core().state.nodes;
            let mut weighing = earlier.remove(&nodes.group()).unwrap_or_default();
            weighing.step(nodes, &page_bytes, now);
            (nodes.group(), weighing)
        }));
        replicas.scales = Scales { next_step_at: now + STEP_INTERVAL, by_group };
    }
}

impl Scales {
    /// Returns how many bytes of the disk a byte of the group's records takes, once that is known.
    pub fn compression(&self, group: GroupId) -> Option<f64> {
        self.by_group.get(&group)?.compression
    }
}

impl Weighing {
    fn step(&mut self, nodes: &Nodes, page_bytes: impl Fn(PageId) -> Option<u64>, now: Time) {
        let (pass, bytes, (weighed_bytes, stands_until)) =
            (&mut self.pass, nodes.total().bytes, self.weighed);
        let is_steady = now < stands_until && bytes.abs_diff(weighed_bytes) < bytes / STEADY_WITHIN;
        if now < pass.begins_at || (pass.steps == 0 && is_steady) {
            return;
        }
        let onward = nodes.iter_from(&(Level::LEAF, pass.next.clone()));
        let stride = (nodes.leaf_count() / LEAVES_A_PASS).clamp(1, LEAVES_A_STEP / 4);
        let mut leaves = onward.step_by(stride).map_while(|node| Some((node, node.leaf()?)));
        for (_, leaf) in leaves.by_ref().take(LEAVES_A_STEP / stride) {
            pass.record_bytes += leaf.size().bytes as u64;
            pass.page_bytes += leaf.disk_bytes(&page_bytes);
        }
        match leaves.next() {
            Some((node, _)) => (pass.next, pass.steps) = (node.fences().low.clone(), pass.steps + 1),
            None => {
                // The pages of deleted records would make every later record seem huge.
                let found = (pass.page_bytes as f64 / pass.record_bytes.max(1) as f64).min(1.0);
                self.compression = (pass.record_bytes > 0).then_some(found);
                self.weighed = (bytes, now + STEADY_REST_FACTOR * pass.steps * STEP_INTERVAL);
                *pass = Pass { begins_at: now + REST, ..Pass::default() };
            }
        }
    }
}
