//! A repair gives a leaf a peer's records as of one entry, which may be later than some of the leaf's own pages.

use rightlink_tree::{Fences, Level};
use rightlink_wire::{Op, Outcome, Write};

use super::trio::{GROUP, Packet, Trio};
use crate::MachineId;
use crate::admin::{AdminReply, AdminRequest};
use crate::message::replica::ReplicaMessage;
use crate::persist::Cache;
use crate::recovery::{RecoveryReply, RecoveryRequest};
use crate::state::Node;
use crate::storage::PageId;

const CHECKPOINT_MS: u32 = 6000;

/// Writes, and waits until the write is in a page of its own on every machine.
fn save(trio: &mut Trio, write: Write) {
    trio.roles().into_iter().for_each(|id| trio.machine_mut(id).env.storage.cache = Cache::new(0));
    let outcome = trio.call(trio.roles()[0], Op::Write { id: None, write });
    assert!(matches!(outcome, Outcome::Written | Outcome::Cleared { cursor: None }), "{outcome:?}");
    trio.run_ms(CHECKPOINT_MS);
}

fn put(key: &'static str, value: &'static str) -> Write {
    Write::Put { key: key.into(), value: value.into() }
}

fn first_leaf(trio: &Trio, id: MachineId) -> &Node {
    let nodes = &trio.machine(id).replicas.get(GROUP).unwrap().core().state.nodes;
    nodes.overlapping(Level::LEAF, &Fences::all()).next().unwrap()
}

fn pages(trio: &Trio, id: MachineId) -> Vec<PageId> {
    first_leaf(trio, id).leaf().unwrap().pages().collect()
}

/// Returns the records that this machine can read of its first leaf, as `key=value`.
fn readable(trio: &mut Trio, id: MachineId) -> Vec<String> {
    let request = AdminRequest::Recover(RecoveryRequest::SoundPart(GROUP, Fences::all()));
    // The first request may only begin to read the pages.
    let reply = trio.ask(id, &request).or_else(|_| trio.ask(id, &request));
    let Ok(AdminReply::Recovery(RecoveryReply::SoundPart { part, .. })) = reply else { panic!("{reply:?}") };
    let text = String::from_utf8_lossy;
    let changes = part.changes();
    changes
        .iter()
        .filter_map(|record| Some(format!("{}={}", text(record.key), text(record.value?))))
        .collect()
}

fn is_mending(packet: &Packet) -> bool {
    matches!(packet.replica(), Some(ReplicaMessage::Mend(_)))
}

/// Damages the lowest page of the first leaf, and runs until the machine's request for it has been held back.
fn begin_repair(trio: &mut Trio, hurt: MachineId) {
    let lowest = pages(trio, hurt)[0];
    trio.disk(hurt).lose_page(lowest);
    trio.hold(is_mending);
    trio.restart(hurt);
    trio.run_until_sent(is_mending);
}

/// The repaired page has the latest value, which a sound page of an earlier entry must not replace.
#[test]
fn a_repaired_page_counts_as_newer_than_the_pages_whose_writes_it_has() {
    let mut trio = Trio::new();
    let [leader, hurt, third] = trio.roles();
    [put("a", "1"), put("k", "old"), put("k", "new")].into_iter().for_each(|write| save(&mut trio, write));
    let [_, _, newest] = pages(&trio, hurt)[..] else { panic!("each write has a page") };
    begin_repair(&mut trio, hurt);
    // The leaf cannot be tidied before the next page goes bad.
    trio.disk(hurt).holds_reads = true;
    trio.hold(|_| false);
    trio.release(is_mending);
    trio.run_until(|trio| trio.machine(hurt).env.counters.pages_repaired > 0);

    trio.hold(is_mending);
    trio.disk(hurt).lose_page(newest);
    trio.run_ms(CHECKPOINT_MS);
    trio.disk(hurt).holds_reads = false;
    [leader, third].into_iter().for_each(|id| trio.disk(id).lose_pages());
    [leader, hurt, third].into_iter().for_each(|id| trio.restart(id));
    trio.run_ms(3000);
    assert_eq!(readable(&mut trio, hurt), ["a=1", "k=new"]);
}

fn clear_from(key: &[u8]) -> Write {
    Write::Clear { from: key.to_vec().into(), to: None }
}

fn has_one_leaf(trio: &Trio, id: MachineId) -> bool {
    *first_leaf(trio, id).fences() == Fences::all()
}

/// Lets the repair end, and returns the records of the first leaf.
fn end_repair(trio: &mut Trio, hurt: MachineId) -> Vec<String> {
    trio.hold(|_| false);
    trio.run_ms(60_000);
    assert_eq!(trio.machine(hurt).env.counters.pages_repaired, 1);
    readable(trio, hurt)
}

/// The peer answers for the fences that the leaf had before the merge, as of an entry after the write.
#[test]
fn a_repair_keeps_a_write_to_keys_that_the_leaf_has_gained_meanwhile() {
    let mut trio = Trio::new();
    let [_, hurt, _] = trio.roles();
    ["a", "b", "c", "d", "e", "f"].into_iter().for_each(|key| save(&mut trio, put(key, "1")));
    assert!(!has_one_leaf(&trio, hurt));
    begin_repair(&mut trio, hurt);
    save(&mut trio, clear_from(b"b"));
    trio.run_until(|trio| has_one_leaf(trio, hurt));
    save(&mut trio, put("z", "1"));
    assert_eq!(end_repair(&mut trio, hurt), ["a=1", "z=1"]);
}

/// The peer's answer is on its way while the leaf loses keys to a range delete, and wins their range back by a merge.
#[test]
fn a_repair_does_not_bring_back_a_record_that_was_cleared_meanwhile() {
    let mut trio = Trio::new();
    let [leader, hurt, _] = trio.roles();
    [put("a", "1"), put("z", "1")].into_iter().for_each(|write| save(&mut trio, write));
    begin_repair(&mut trio, hurt);
    // Each request that goes unanswered makes the machine wait longer for the next.
    trio.run_ms(3000);
    let is_answer = move |packet: &Packet| is_mending(packet) && packet.to == hurt;
    trio.hold(is_answer);
    trio.run_until_sent(is_answer);
    trio.suspend(hurt);
    trio.call(leader, Op::Write { id: None, write: clear_from(b"m") });
    trio.run_until(|trio| has_one_leaf(trio, leader));
    trio.resume(hurt);
    trio.run_until(|trio| trio.nodes(hurt) == trio.nodes(leader));
    trio.release_instead(|_| ());
    assert_eq!(end_repair(&mut trio, hurt), ["a=1"]);
}

/// Returns a trio whose one leaf has the keys `a` to `c` in one page, and on each machine has lost the part with one key.
fn trio_without_parts(lost: [&'static [u8]; 3], hangs: bool) -> Trio {
    let mut trio = Trio::new();
    let machines = trio.roles();
    for key in ["a", "b"] {
        assert_eq!(trio.call(machines[0], Op::Write { id: None, write: put(key, "1") }), Outcome::Written);
    }
    save(&mut trio, put("c", "1"));
    for (id, key) in machines.into_iter().zip(lost) {
        let [page] = pages(&trio, id)[..] else { panic!("the writes share a page") };
        trio.disk(id).lose_part(page, key);
        trio.disk(id).hangs_at_damage = hangs;
        trio.restart(id);
    }
    trio.run_ms(20_000);
    trio
}

/// Bug 786.
#[test]
fn a_leaf_is_put_together_from_the_parts_that_each_replica_can_read() {
    let mut trio = trio_without_parts([b"a", b"b", b"c"], false);
    for id in trio.roles() {
        assert!(trio.machine(id).env.counters.pages_repaired > 0);
        assert_eq!(readable(&mut trio, id), ["a=1", "b=1", "c=1"]);
    }
}

#[test]
fn a_part_that_every_replica_has_lost_does_not_keep_its_neighbours_from_being_salvaged() {
    assert_salvages_neighbours(trio_without_parts([b"b"; 3], false));
}

/// Bug 844.
#[test]
fn a_part_whose_reads_hang_on_every_replica_does_not_keep_its_neighbours_from_being_salvaged() {
    assert_salvages_neighbours(trio_without_parts([b"b"; 3], true));
}

fn assert_salvages_neighbours(mut trio: Trio) {
    let ([holder, ..], mut rest, mut salvaged) = (trio.roles(), Some(Fences::all()), Vec::new());
    while let Some(wanted) = rest {
        let request = AdminRequest::Recover(RecoveryRequest::SoundPart(GROUP, wanted.clone()));
        let reply = (0..3).find_map(|_| trio.ask(holder, &request).ok());
        let Some(AdminReply::Recovery(RecoveryReply::SoundPart { keys, part, .. })) = reply else {
            panic!("{reply:?}")
        };
        salvaged.extend(part.changes().iter().filter(|_| part.is_whole()).map(|record| record.key.to_vec()));
        rest = wanted.without(&keys).next();
    }
    assert_eq!(salvaged, [b"a", b"c"]);
    assert_eq!(trio.call(holder, Op::Get { key: "c".into() }), Outcome::Value(Some("1".into())));
}
