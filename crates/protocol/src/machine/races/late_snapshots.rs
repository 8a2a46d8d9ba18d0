//! A snapshot that arrives when the log has already brought its replica further.

use std::time::Duration;

use rightlink_tree::{Level, Point};
use rightlink_wire::{Op, Outcome, Write};

use super::trio::{GROUP, Packet, Trio};
use crate::MachineId;
use crate::base::raft::Kind;
use crate::message::leaves::SnapshotMessage;
use crate::message::replica::ReplicaMessage;
use crate::state::GroupState;

fn write(trio: &mut Trio, leader: MachineId, write: Write) {
    let outcome = trio.call(leader, Op::Write { id: None, write });
    assert!(!matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
}

fn put(key: String) -> Write {
    Write::Put { key: key.into(), value: "value".into() }
}

fn state(trio: &Trio, id: MachineId) -> &GroupState {
    &trio.machine(id).replicas.get(GROUP).unwrap().core().state
}

fn is_piece(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(ReplicaMessage::Snapshot(SnapshotMessage::Piece(..))))
}

/// Bug 560: the replica panicked, since the log had cut the segment that the snapshot amends.
#[test]
fn a_snapshot_that_the_log_has_overtaken_amends_nothing() {
    let mut trio = Trio::new();
    let [leader, late, _] = trio.roles();
    (0..40).for_each(|n| write(&mut trio, leader, put(format!("a{n:02}"))));
    let limits = &mut trio.machine_mut(leader).env.net.cx.limits;
    (limits.unsealed_nodes, limits.cold_after, limits.tail_bytes) = (0, Duration::from_secs(1), 0);
    limits.checkpoint_interval = Duration::from_millis(100);
    trio.run_ms(3000);
    let node = |trio: &Trio| state(trio, late).nodes.serving(Level::LEAF, Point::At(b"a20")).unwrap().clone();
    let segment = node(&trio);
    assert!(segment.is_segment());

    // Two appends are delayed until the leader has trimmed its log. The second comes first, so a snapshot is sent.
    let first = trio.last_logged(leader).index;
    let appends_after = |index| {
        move |packet: &Packet| {
            packet.raft().is_some_and(|append| !append.entries.is_empty() && append.position.index == index)
        }
    };
    trio.hold(move |packet| packet.to == late && (packet.is(Kind::Append) || is_piece(packet)));
    (0..2).for_each(|_| write(&mut trio, leader, put("a20".into())));
    trio.run_ms(300);
    let second =
        trio.sent(|packet| packet.to == late && appends_after(first.next())(packet)).unwrap().clone();
    trio.deliver(second.clone());
    trio.run_until_sent(is_piece);

    // The log gets there after all, and goes on.
    trio.hold(is_piece);
    trio.release(appends_after(first));
    trio.deliver(second);
    trio.run_ms(10);
    write(&mut trio, leader, Write::Clear { from: "a10".into(), to: Some("a30".into()) });
    trio.run_until(|trio| node(trio).span() != segment.span());

    assert!(state(&trio, late).staged.progress().is_some());
    trio.release(is_piece);
    trio.run_ms(10);
    assert!(state(&trio, late).staged.is_clear());
    trio.run_until(|trio| trio.nodes(late) == trio.nodes(leader));
}
