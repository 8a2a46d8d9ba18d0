//! Builds a sound tree, damages it in one way at a time, and expects the verifier to name the damage.

use std::collections::BTreeSet;

use rightlink_check::{
    Copies, Doubt, Evidence, Finding, Flaw, Overview, Replica, Report, reach_of, summarise, verify_slice,
};
use rightlink_core::admin::{ContentsReport, CopyReport, NodeReport};
use rightlink_core::{Index, MachineId};
use rightlink_tree::{Fact, Fences, GroupId, High, Key, Level, Link, Version};

const GROUPS: u32 = 3;
const APPLIED: Index = Index(50);
/// In the small tree, where leaf `i` covers the keys from `10 * i`.
const LEFT_PARENT: usize = 6;
const ROOT: usize = 8;

fn key(n: u32) -> Key {
    if n == 0 { Key::first() } else { Key::from(&n.to_be_bytes()[..]) }
}

fn level_above(below: &[NodeReport], fanout: usize) -> Vec<(Fences, ContentsReport)> {
    let parent = |run: &[NodeReport]| {
        let (low, high) = (run[0].fact.fences.low.clone(), run[run.len() - 1].fact.fences.high.clone());
        let children = run.iter().map(|node| node.fact.clone()).collect();
        (Fences { low, high }, ContentsReport::Interior { children })
    };
    below.chunks(fanout).map(parent).collect()
}

fn linked(level: Level, nodes: Vec<(Fences, ContentsReport)>) -> Vec<NodeReport> {
    let link = |i: usize| Link { version: Version(5), group: GroupId(1 + i as u32 % GROUPS) };
    let count = nodes.len();
    let node = |(i, (fences, contents))| NodeReport {
        ext: Default::default(),
        fact: Fact { level, fences, version: link(i).version, group: link(i).group },
        right: (i + 1 < count).then(|| link(i + 1)),
        is_root: count == 1,
        unposted: false,
        unlinked: false,
        leaving: false,
        changed_at: Index(7),
        contents,
    };
    nodes.into_iter().enumerate().map(node).collect()
}

fn tree(leaves: u32, fanout: usize) -> Vec<NodeReport> {
    let leaf = |i: u32| {
        let high = if i + 1 == leaves { High::End } else { High::Key(key(10 * i + 10)) };
        let keys = Some((key(10 * i + 1), key(10 * i + 9)));
        (Fences { low: key(10 * i), high }, ContentsReport::Leaf { records: 2, digest: i.into(), keys })
    };
    let mut level = linked(Level::LEAF, (0..leaves).map(leaf).collect());
    let mut nodes = Vec::new();
    while level.len() > 1 {
        let above = linked(level[0].fact.level.above(), level_above(&level, fanout));
        nodes.append(&mut level);
        level = above;
    }
    nodes.append(&mut level);
    nodes
}

fn small_tree() -> Vec<NodeReport> {
    tree(6, 3)
}

/// Two replicas of each group, so that those of group `g` are at `2g - 2` and `2g - 1`.
fn spread(nodes: &[NodeReport]) -> Evidence {
    let mut replicas = Vec::new();
    for group in (1..=GROUPS).map(GroupId) {
        let held: Vec<_> = nodes.iter().filter(|node| node.fact.group == group).cloned().collect();
        replicas.extend([1, 2].map(|machine| Replica::at(MachineId(machine), group, APPLIED, held.clone())));
    }
    Evidence { replicas, ..Evidence::default() }
}

/// What a tool reads to judge one level over these keys, if it asks only these groups.
fn read(evidence: &Evidence, level: Level, keys: &Fences, is_asked: impl Fn(GroupId) -> bool) -> Evidence {
    let (mut read, reach) = (evidence.clone(), reach_of(keys));
    for replicas in [&mut read.replicas, &mut read.reread] {
        replicas.retain(|replica| is_asked(replica.group));
        for page in replicas.iter_mut().flat_map(|replica| &mut replica.pages) {
            page.nodes.retain(|NodeReport { fact, .. }| {
                (level..=level.above()).contains(&fact.level)
                    && (fact.fences.overlaps(&reach) || reach.contains(&fact.fences.low))
            });
        }
    }
    read
}

/// Checks as the tool does: from summaries, and then from the nodes that those leave in doubt. Returns the doubts too.
fn verify_from_summaries(evidence: &Evidence, top: Level) -> (Report, Vec<Doubt>) {
    verify_changing(evidence, evidence, top)
}

/// Does the same for a tree that has become `later` by the time that the doubts are read.
fn verify_changing(evidence: &Evidence, later: &Evidence, top: Level) -> (Report, Vec<Doubt>) {
    let mut overview = Overview::new(top);
    for (group, level) in
        (1..=GROUPS).flat_map(|group| (0..=top.0).map(move |level| (GroupId(group), Level(level))))
    {
        let mut members: Vec<_> = evidence.replicas.iter().filter(|replica| replica.group == group).collect();
        members.sort_by_key(|replica| replica.pages.iter().map(|page| page.applied).min());
        let summary = |replica: &&Replica| {
            let nodes = replica.pages.iter().flat_map(|page| &page.nodes);
            let mut nodes: Vec<_> = nodes.filter(|node| node.fact.level == level).collect();
            nodes.sort_by_key(|node| &node.fact.fences.low);
            summarise(group, nodes)
        };
        let mut summaries: Vec<_> = members.iter().map(summary).collect();
        overview.add(group, level, summaries.pop().unwrap_or_default(), &summaries);
    }
    let runs = overview.runs(Level::LEAF);
    for Copies { machine, copies } in &evidence.copies {
        copies.iter().for_each(|copy| overview.add_copy(*machine, Level::LEAF, copy, &runs));
    }
    let (mut tally, doubts) = overview.finish();
    let mut unread = doubts.clone();
    while !unread.is_empty() {
        for doubt @ Doubt { level, keys, groups, copies } in &unread {
            let read = read(later, *level, keys, |group| groups.contains(&group));
            tally.settle(doubt, verify_slice(&Evidence { copies: copies.clone(), ..read }, *level, keys));
        }
        unread = tally.misfits();
    }
    (tally.finish(), doubts)
}

#[track_caller]
fn assert_alike(report: &Report, whole: &Report, how: &str) {
    let outline = |report: &Report| {
        let names =
            |findings| flaws(findings).iter().map(|flaw| format!("{flaw:?}")).collect::<BTreeSet<_>>();
        let counts =
            [report.records, report.unposted_splits, report.stale_copies(), report.unreadable_leaves];
        (
            names(&report.violations),
            names(&report.unsettled),
            report.nodes.clone(),
            counts,
            report.damaged.clone(),
        )
    };
    assert_eq!(outline(report), outline(whole), "{how}");
}

/// Verifies the whole, and requires that the summaries find the same flaws and the same shape, and so do any two slices.
fn verify(evidence: &Evidence) -> Report {
    let whole = rightlink_check::verify(evidence);
    let Some(top) = whole.depth().checked_sub(1).map(|top| Level(top as u8)) else { return whole };
    assert_alike(&verify_from_summaries(evidence, top).0, &whole, "from summaries");
    for cut in (5..70).step_by(5).map(key) {
        let mut report = Report::default();
        for slice in [Fences::new(&[], Some(&cut)), Fences::new(&cut, None)] {
            for level in (0..=top.0).map(Level) {
                let mut read = read(evidence, level, &slice, |_| true);
                read.copies.retain(|_| level == Level::LEAF);
                report.add(verify_slice(&read, level, &slice));
            }
        }
        assert_alike(&report, &whole, &format!("cut at {cut:?}"));
    }
    whole
}

fn after(damage: impl FnOnce(&mut Vec<NodeReport>)) -> Report {
    let mut nodes = small_tree();
    damage(&mut nodes);
    verify(&spread(&nodes))
}

fn after_one_replica(damage: impl FnOnce(&mut rightlink_check::Page)) -> Report {
    let mut evidence = spread(&small_tree());
    damage(&mut evidence.replicas[0].pages[0]);
    verify(&evidence)
}

fn children(node: &mut NodeReport) -> &mut Vec<Fact> {
    let ContentsReport::Interior { children } = &mut node.contents else { panic!("a leaf") };
    children
}

fn flaws(findings: &[Finding]) -> Vec<Flaw> {
    let mut flaws: Vec<_> = findings.iter().map(|finding| finding.flaw).collect();
    flaws.dedup();
    flaws
}

#[track_caller]
fn assert_violation(report: Report, flaw: Flaw) {
    assert!(flaws(&report.violations).contains(&flaw), "{report:#?}");
}

#[track_caller]
fn assert_unsettled(report: Report, flaw: Flaw) {
    assert_eq!((flaws(&report.violations), flaws(&report.unsettled)), (vec![], vec![flaw]), "{report:#?}");
}

#[test]
fn a_sound_tree_passes_and_is_measured() {
    let report = after(|_| {});
    assert!(report.is_converged(), "{report:#?}");
    assert_eq!((report.nodes, report.records, report.most_children), (vec![6, 2, 1], 12, 3));
    assert!(verify(&spread(&tree(1, 3))).is_converged());
}

#[test]
fn a_million_leaves_pass() {
    let report = rightlink_check::verify(&spread(&tree(1_000_000, 512)));
    assert!(report.is_converged());
    assert_eq!((report.leaves(), report.depth()), (1_000_000, 4));
}

#[test]
fn no_tree_at_all_does_not_pass() {
    assert_unsettled(verify(&Evidence::default()), Flaw::Root);
}

#[test]
fn a_missing_node_leaves_a_gap() {
    for leaf in [0, 2, 5] {
        assert_unsettled(after(|nodes| drop(nodes.remove(leaf))), Flaw::Gap);
    }
    assert_unsettled(after(|nodes| nodes[2].leaving = true), Flaw::Gap);
}

#[test]
fn two_nodes_may_not_cover_one_key() {
    let double = |group, version, leaving| {
        after(|nodes| {
            let fact = Fact { group: GroupId(group), version: Version(version), ..nodes[5].fact.clone() };
            nodes.push(NodeReport { fact, leaving, ..nodes[5].clone() });
        })
    };
    assert_violation(double(1, 5, false), Flaw::Overlap);
    assert_violation(double(3, 4, false), Flaw::Overlap);
    assert!(flaws(&double(1, 4, false).unsettled).contains(&Flaw::Overlap));
    assert!(double(1, 4, true).is_converged());
}

#[test]
fn there_is_one_root_on_top() {
    assert_unsettled(after(|nodes| nodes[ROOT].is_root = false), Flaw::Root);
    assert_unsettled(after(|nodes| drop(nodes.remove(ROOT))), Flaw::Root);
    assert_violation(after(|nodes| nodes[LEFT_PARENT].is_root = true), Flaw::Root);
}

#[test]
fn a_leaf_keeps_within_its_fences() {
    for keys in [(9, 19), (11, 20), (19, 11)] {
        let contents = ContentsReport::Leaf { records: 2, digest: 0, keys: Some((key(keys.0), key(keys.1))) };
        assert_violation(after(|nodes| nodes[1].contents = contents), Flaw::KeysOutsideFences);
    }
    let uncounted = ContentsReport::Leaf { records: 2, digest: 0, keys: None };
    assert_violation(after(|nodes| nodes[1].contents = uncounted), Flaw::Malformed);
    assert_violation(after(|nodes| nodes[1].fact.fences.high = High::Key(key(10))), Flaw::Malformed);
    assert_violation(after_one_replica(|page| page.nodes[0].fact.group = GroupId(2)), Flaw::Malformed);
}

#[test]
fn a_right_link_finds_the_neighbour() {
    let link = |version, group, unlinked| {
        after(|nodes| {
            nodes[0].right = Some(Link { version: Version(version), group: GroupId(group) });
            nodes[1].unlinked = unlinked;
        })
    };
    assert!(link(4, 2, false).is_converged());
    assert!(link(4, 3, true).is_whole() && !link(4, 3, true).is_converged());
    assert_unsettled(link(4, 3, false), Flaw::RightLink);
    assert_unsettled(link(6, 2, false), Flaw::RightLink);
    assert_violation(link(5, 3, true), Flaw::RightLink);
    assert_violation(after(|nodes| nodes[0].right = None), Flaw::RightLink);
    assert_violation(after(|nodes| nodes[5].right = nodes[0].right), Flaw::RightLink);
}

#[test]
fn children_tile_their_parent() {
    for child in 0..3 {
        assert_violation(after(|n| drop(children(&mut n[LEFT_PARENT]).remove(child))), Flaw::Children);
    }
    assert_violation(after(|nodes| children(&mut nodes[ROOT])[0].level = Level::LEAF), Flaw::Children);
}

#[test]
fn a_child_may_straddle_two_parents() {
    let report = after(|nodes| {
        let (cut, straddler) = (key(25), nodes[2].fact.clone());
        nodes[LEFT_PARENT].fact.fences.high = High::Key(cut.clone());
        nodes[LEFT_PARENT + 1].fact.fences.low = cut;
        let [left, right] = [0, 1].map(|i| nodes[LEFT_PARENT + i].fact.clone());
        children(&mut nodes[LEFT_PARENT])[2] = straddler.clip(&left.fences).unwrap();
        children(&mut nodes[LEFT_PARENT + 1]).insert(0, straddler.clip(&right.fences).unwrap());
        *children(&mut nodes[ROOT]) = vec![left, right];
    });
    assert!(report.is_converged(), "{report:#?}");
}

#[test]
fn a_parent_agrees_with_its_children() {
    assert_violation(after(|n| children(&mut n[LEFT_PARENT])[1].group = GroupId(1)), Flaw::Contradiction);
    assert_unsettled(after(|n| children(&mut n[LEFT_PARENT])[1].version = Version(6)), Flaw::ParentAhead);
    assert_unsettled(after(|nodes| nodes[1].fact.version = Version(6)), Flaw::Orphan);
    assert_unsettled(after(|nodes| nodes[LEFT_PARENT].fact.version = Version(6)), Flaw::Orphan);

    let report = after(|nodes| (nodes[1].fact.version, nodes[1].unposted) = (Version(6), true));
    assert!(report.is_whole());
    assert_eq!(report.unposted_splits, 1);
}

#[test]
fn a_second_reading_of_the_parents_tells_a_fresh_split_from_an_orphan() {
    let mut nodes = small_tree();
    nodes[1].fact.version = Version(6);
    let mut evidence = spread(&nodes);
    evidence.reread = spread(&nodes[LEFT_PARENT..]).replicas;
    assert_unsettled(verify(&evidence), Flaw::Orphan);

    children(&mut nodes[LEFT_PARENT])[1].version = Version(6);
    evidence.reread = spread(&nodes[LEFT_PARENT..]).replicas;
    assert!(verify(&evidence).is_whole());
}

#[test]
fn replicas_agree_wherever_they_describe_one_moment() {
    let rewrite = |changed_at, applied| {
        after_one_replica(|page| {
            page.nodes[0].contents = ContentsReport::Leaf { records: 0, digest: 99, keys: None };
            (page.nodes[0].changed_at, page.applied) = (Index(changed_at), Index(applied));
        })
    };
    assert_violation(rewrite(7, 60), Flaw::ReplicasDiffer);
    assert_violation(rewrite(9, 50), Flaw::ReplicasDiffer);
    assert_violation(rewrite(3, 20), Flaw::ReplicasDiffer);
    assert!(rewrite(3, 6).is_converged());
    assert!(rewrite(51, 60).is_converged());
    assert_violation(after_one_replica(|page| drop(page.nodes.remove(1))), Flaw::ReplicasDiffer);
    assert!(after_one_replica(|page| (page.nodes, page.applied) = (vec![], Index(0))).is_converged());
    let one_damaged = after_one_replica(|page| page.nodes[0].contents = ContentsReport::Unreadable);
    assert!(one_damaged.is_converged());
    assert_eq!(one_damaged.damaged.into_values().collect::<Vec<_>>(), [1]);
    assert_eq!(after(|nodes| nodes[0].contents = ContentsReport::Unreadable).unreadable_leaves, 1);
}

/// That happens when it absorbs the node with which the next page was to begin.
#[test]
fn a_node_that_changes_between_two_pages_and_is_in_both_is_compared_as_of_each() {
    let seen_twice = |later_digest| {
        let mut evidence = spread(&small_tree());
        let (older, mut newer) =
            (evidence.replicas[0].pages[0].nodes[0].clone(), evidence.replicas[1].pages[0].nodes[0].clone());
        newer.changed_at = Index(40);
        evidence.replicas[1].pages[0].nodes[0] = newer.clone();
        let ContentsReport::Leaf { digest, .. } = &mut newer.contents else { panic!("it is a leaf") };
        *digest = later_digest;
        evidence.replicas[0].pages[0].nodes[0] = newer;
        evidence.replicas[0]
            .pages
            .insert(0, rightlink_check::Page { applied: Index(39), nodes: vec![older] });
        flaws(&rightlink_check::verify(&evidence).violations)
    };
    assert!(seen_twice(0).is_empty());
    assert!(seen_twice(99).contains(&Flaw::ReplicasDiffer));
}

#[test]
fn copies_that_differ_from_the_nodes_are_stale() {
    let with_copy = |change: fn(&mut Vec<Fact>)| {
        let mut nodes = small_tree();
        let mut evidence = spread(&nodes);
        let fences = nodes[LEFT_PARENT].fact.fences.clone();
        let mut copy = CopyReport { fences, children: children(&mut nodes[LEFT_PARENT]).clone() };
        change(&mut copy.children);
        evidence.copies.push(Copies { machine: MachineId(1), copies: vec![copy] });
        verify(&evidence)
    };
    assert!(with_copy(|_| {}).is_converged());
    assert!(
        with_copy(|facts| facts[1].version = Version(4)).is_converged(),
        "a copy need not hear of splits"
    );
    let of_another_move = with_copy(|facts| facts[1].version = Version(5).after_move());
    for report in [of_another_move, with_copy(|facts| facts.truncate(2))] {
        assert!(report.is_whole());
        assert_eq!(report.stale_copies(), 1);
    }
    assert_violation(with_copy(|facts| facts[1].group = GroupId(1)), Flaw::Contradiction);
    // A receiver that retires without taking a handoff leaves it with the giver, at the same count of moves.
    let never_taken = with_copy(|facts| (facts[1].version, facts[1].group) = (Version(0), GroupId(1)));
    assert!(never_taken.is_whole() && never_taken.stale_copies() == 1);
}

/// A tree whose nodes are all in the first group, so that only the summaries cut its levels into stretches.
fn one_long_run(leaves: u32) -> Vec<NodeReport> {
    let mut nodes = tree(leaves, 64);
    for node in &mut nodes {
        node.fact.group = GroupId(1);
        node.right.iter_mut().for_each(|link| link.group = GroupId(1));
        if let ContentsReport::Interior { children } = &mut node.contents {
            children.iter_mut().for_each(|child| child.group = GroupId(1));
        }
    }
    nodes
}

#[test]
fn the_summaries_of_a_sound_tree_are_small_and_leave_only_the_root_in_doubt() {
    let nodes = one_long_run(50_000);
    assert!(summarise(GroupId(1), &nodes[..50_000]).stretches.len() < 300);
    let (report, doubts) = verify_from_summaries(&spread(&nodes), Level(3));
    assert!(report.is_converged(), "{report:#?}");
    assert_eq!((report.leaves(), report.records), (50_000, 100_000));
    assert_eq!(doubts.iter().map(|doubt| doubt.level).collect::<Vec<_>>(), [Level(3)]);
}

#[test]
fn damage_inside_a_long_run_is_found_from_its_summaries_and_little_is_read_again() {
    const LEAVES: u32 = 2000;
    let damages: [fn(&mut Vec<NodeReport>, usize); 9] = [
        |nodes, at| drop(nodes.remove(at)),
        |nodes, at| nodes[at].leaving = true,
        |nodes, at| nodes[at].fact.version = Version(6),
        |nodes, at| nodes[at].fact.version = Version(4),
        |nodes, at| nodes[at].fact.fences.high = nodes[at + 1].fact.fences.high.clone(),
        |nodes, at| nodes[at].right = Some(Link { version: Version(5), group: GroupId(2) }),
        |nodes, at| nodes[at].right = Some(Link { version: Version(6), group: GroupId(1) }),
        |nodes, at| nodes[at].contents = nodes[at + 1].contents.clone(),
        |nodes, at| nodes[at].contents = ContentsReport::Unreadable,
    ];
    let sound = one_long_run(LEAVES);
    let cut = summarise(GroupId(1), &sound[..LEAVES as usize]).stretches[0].counts.nodes as usize;
    for (number, damage) in damages.into_iter().enumerate() {
        // The last node of a stretch, the first of the next, one in between, and an interior node.
        for at in [cut - 1, cut, 1234, LEAVES as usize + 7] {
            for replicas in [0..1, 1..2, 0..2] {
                let (mut evidence, how) =
                    (spread(&sound), format!("damage {number} at {at} on {replicas:?}"));
                evidence.replicas[replicas]
                    .iter_mut()
                    .for_each(|replica| damage(&mut replica.pages[0].nodes, at));
                let (whole, (report, doubts)) =
                    (rightlink_check::verify(&evidence), verify_from_summaries(&evidence, Level(2)));
                assert!(!whole.is_whole() || !whole.damaged.is_empty(), "{how}");
                assert_alike(&report, &whole, &how);
                assert!(at > LEAVES as usize || doubts.len() <= 5, "{how}: {doubts:#?}");
            }
        }
    }
}

/// Makes one node of these leaves, as sealing does.
fn seal(nodes: &mut Vec<NodeReport>, leaves: std::ops::Range<usize>) {
    let (first, records) = (leaves.start, 2 * leaves.len() as u64);
    let last = nodes.drain(first + 1..leaves.end).next_back().unwrap();
    let segment = &mut nodes[first];
    (segment.fact.fences.high, segment.right) = (last.fact.fences.high, last.right);
    segment.ext.further_leaves = leaves.len() as u64 - 1;
    let ContentsReport::Leaf { records: held, .. } = &mut segment.contents else { panic!("no leaf") };
    *held = records;
}

#[test]
fn records_count_once_although_they_are_sealed_across_the_bounds_of_a_doubt() {
    const LEAVES: usize = 3000;
    let sound = one_long_run(LEAVES as u32);
    let stretches = summarise(GroupId(1), &sound[..LEAVES]).stretches;
    let start_of =
        |stretch: usize| stretches[..stretch].iter().map(|it| it.counts.nodes as usize).sum::<usize>();
    let mut before = sound.clone();
    before[start_of(3)].unposted = true;
    let across = |stretch| start_of(stretch) - 2..start_of(stretch) + 3;
    let histories = [
        vec![across(3)],
        vec![across(4)],
        // Each neighbour that is read again shows the next segment.
        vec![across(6), across(5), across(4)],
        vec![across(6), across(2).start..across(5).end],
    ];
    for segments in histories {
        let mut later = sound.clone();
        segments.iter().for_each(|leaves| seal(&mut later, leaves.clone()));
        let (report, _) = verify_changing(&spread(&before), &spread(&later), Level(2));
        assert!(report.is_converged(), "{report:#?}");
        assert_eq!((report.leaves(), report.records), (LEAVES as u64, 2 * LEAVES as u64), "{segments:?}");
    }
}
