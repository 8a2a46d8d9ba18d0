//! The nodes of one level of one group, in key order.

use arrayvec::ArrayVec;
use rightlink_tree::{Finger, KeyMap, Point, VISITS, Visit, prefetch, prefetch_visits};

use crate::state::Node;

#[derive(Default)]
pub struct LevelNodes {
    pub slots: KeyMap<Box<Slot>>,
    /// Where the coming visits will find their leaves, the next one last. Each is checked before it is believed.
    expected: Vec<Finger>,
}

pub struct Slot {
    pub node: Node,
}

impl LevelNodes {
    /// Readies the processor's cache for up to [`VISITS`] visits. Each loop only begins fetches for the next.
    pub fn expect<'a>(&mut self, visits: impl Iterator<Item = (&'a [u8], Visit)>) {
        self.expected.clear();
        let mut nodes = ArrayVec::<_, VISITS>::new();
        let visits: ArrayVec<_, VISITS> = visits.take(VISITS).collect();
        let keys: ArrayVec<_, VISITS> = visits.iter().map(|&(key, _)| key).collect();
        for (&(key, visit), finger) in visits.iter().zip(self.slots.fingers_on_floors(&keys)) {
            let Some(finger) = finger else { continue };
            let node = &self.slots.at(finger).expect("just found").node;
            prefetch(node);
            nodes.push((node, key, visit));
            self.expected.push(finger);
        }
        self.expected.reverse();
        let (mut images, mut cold) = (ArrayVec::<_, VISITS>::new(), ArrayVec::<_, VISITS>::new());
        for (leaf, key, visit) in
            nodes.iter().filter_map(|&(node, key, visit)| Some((node.leaf()?, key, visit)))
        {
            if let Some(records) = leaf.in_memory() {
                prefetch(records);
                images.push((records, key, visit));
            }
            if leaf.image().is_none() {
                leaf.prefetch_layers();
                cold.push(leaf);
            }
        }
        prefetch_visits(&images);
        cold.iter().for_each(|leaf| leaf.prefetch_first_page());
    }

    /// The node whose fences cover `point`.
    #[inline]
    pub fn covering(&mut self, point: Point<'_>) -> Option<&mut Slot> {
        let covers =
            |finger: &Finger| self.slots.at(*finger).is_some_and(|slot| slot.node.fences().covers(point));
        let finger = match self.expected.pop_if(|finger| covers(finger)) {
            Some(finger) => finger,
            None => self.slots.finger_on_floor(point).filter(covers)?,
        };
        self.slots.at_mut(finger).map(|slot| &mut **slot)
    }
}

/// The allocator's next size is 224 bytes. What a node is counted for rests on these sizes.
#[cfg(target_pointer_width = "64")]
const _: () = assert!(size_of::<Slot>() <= 192 && size_of::<rightlink_tree::Fact>() <= 48);
