//! A bulk load whose keys lie between those of a segment.

use std::time::Duration;

use rightlink_tree::{Fences, Level, Point, RowsBuilder};
use rightlink_wire::{Fill, Op, Outcome, Write};

use super::trio::{GROUP, Trio};
use crate::MachineId;
use crate::admin::AdminRequest;
use crate::roster::Settings;
use crate::state::Node;

fn largest_leaf_bytes(trio: &Trio, id: MachineId) -> usize {
    let nodes = trio.machine(id).replicas.iter().flat_map(|replica| replica.core().state.nodes.iter());
    nodes.filter_map(Node::leaf).map(|leaf| leaf.size().bytes).max().unwrap()
}

/// Bug 400: the empty part that the load was given stayed a segment, and so was never split.
#[test]
fn a_bulk_load_between_sealed_records_makes_ordinary_leaves() {
    let mut trio = Trio::with(Settings { leaf_records: 16, ..Settings::default() });
    let [leader, ..] = trio.roles();
    for key in (0..20).flat_map(|n| [format!("a{n}"), format!("z{n}")]) {
        trio.call(leader, Op::Write { id: None, write: Write::Put { key: key.into(), value: "old".into() } });
    }
    let usual = trio.machine(leader).env.limits;
    let limits = &mut trio.machine_mut(leader).env.net.cx.limits;
    (limits.unsealed_nodes, limits.cold_after) = (0, Duration::from_secs(1));
    trio.run_ms(3000);
    trio.machine_mut(leader).env.net.cx.limits = usual;
    let nodes = &trio.machine(leader).replicas.get(GROUP).unwrap().core().state.nodes;
    assert!(nodes.serving(Level::LEAF, Point::At(b"m")).unwrap().is_segment());

    // Each stretch goes to a group that is drawn at random.
    for stretch in 0..8 {
        let keys = Fences::new(&[b'm', stretch], Some(&[b'm', stretch + 1]));
        _ = trio.ask(leader, &AdminRequest::Scatter(keys));
        for record in 0..100 {
            let mut rows = RowsBuilder::default();
            rows.push(&[b'm', stretch, record], &[7; 1000]);
            let write = Write::Fill(Fill::new(rows.finish()));
            assert_eq!(trio.call(leader, Op::Write { id: None, write }), Outcome::Written);
        }
    }
    trio.run_ms(2000);
    let largest = largest_leaf_bytes(&trio, leader);
    assert!(largest < 50_000, "a leaf has {largest} bytes");
}
