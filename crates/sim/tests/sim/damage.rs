//! Pages that are damaged on several replicas at once. What some replica can still read must be repaired, and `status`
//! must name exactly the rest, with a command that frees those keys.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_census::diagnosis::{Advice, LostLeaves, advice, problems};
use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore, ContentsReport, Move, Summary};
use rightlink_protocol::recovery::{
    Consent, Doubtful, Failure, GroupRequest, RecoveryReply, RecoveryRequest, Reversion,
};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{Limits, MachineId};
use rightlink_sim::Violation;
use rightlink_sim::seed::{Mix, Operator, Workload};
use rightlink_sim::world::{ClientKind, ClientNo, Crash, DiskHealth, Fault, Injury, Setup, World};
use rightlink_tree::{Fences, GroupId, Key, Level, MAX_VALUE_BYTES};
use rightlink_wire::{Op, Outcome, Scan, SessionId, Stamp, Write, WriteId};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const KEEP: Consent = Consent { doubtful: Some(Doubtful::Keep), without_laggards: false };
const KEEP_WITHOUT_LAGGARDS: Consent = Consent { without_laggards: true, ..KEEP };

/// Three machines with no cache and a leaf for each record, so that every read needs one page of its own.
struct Stage {
    world: World,
    client: ClientNo,
}

impl Stage {
    fn new() -> Result<Stage> {
        Stage::with_latency(Setup::default().latency)
    }

    fn with_latency(latency: Duration) -> Result<Stage> {
        Stage::with_leaves_of(1, latency)
    }

    fn with_leaves_of(leaf_records: u32, latency: Duration) -> Result<Stage> {
        Stage::with_limits(Limits::default(), leaf_records, latency)
    }

    fn with_limits(limits: Limits, leaf_records: u32, latency: Duration) -> Result<Stage> {
        let settings = Settings { leaf_records, ..Settings::default() };
        let limits = Limits { tail_bytes: 0, checkpoint_interval: SECOND, ..limits };
        let mut world = World::new(Setup { settings, limits, latency, cache_bytes: 0, ..Setup::default() });
        world.await_groups()?;
        world.hold(Chore::Balance, 3600 * SECOND);
        let client = world.add_client(ClientKind::Smart(world.machines()));
        Ok(Stage { world, client })
    }

    fn succeeds(&mut self, op: Op) -> Result<bool> {
        Ok(self.world.call(self.client, op, 3 * SECOND)?.result.is_ok())
    }

    /// Writes so many keys that begin with `prefix`, and waits until they are on disk.
    fn fill(&mut self, prefix: &str, records: usize, value_bytes: usize) -> Result {
        let value = Bytes::from(vec![7; value_bytes]);
        let put = |number| Write::Put { key: key(prefix, number), value: value.clone() };
        let ops: Vec<_> = (0..records).map(|number| Op::Write { id: None, write: put(number) }).collect();
        for burst in ops.chunks(50) {
            let submit = |op: &Op| self.world.submit(self.client, op.clone(), 5 * SECOND);
            for ticket in burst.iter().map(submit).collect::<Vec<_>>() {
                self.world.wait(ticket)?.result.expect("the write is served");
            }
        }
        self.world.run_for(3 * SECOND)
    }

    fn reads(&mut self, key: Bytes) -> Result<bool> {
        self.succeeds(Op::Get { key })
    }

    fn delete(&mut self, keys: &Fences) -> Result {
        let Scan { from, to, .. } = Scan::of(keys);
        assert!(self.succeeds(Op::Write { id: None, write: Write::Clear { from, to } })?, "{keys:?} stay");
        Ok(())
    }

    fn damage(&mut self, machines: &[MachineId], share: f64) -> Result {
        machines.iter().try_for_each(|&id| self.world.inject(Fault::Injure(id, Injury::DamagePages(share))))
    }

    /// The scrub begins at once after a start, so this makes the machines find their damage.
    fn restart_all(&mut self) -> Result {
        self.world
            .machines()
            .into_iter()
            .try_for_each(|id| self.world.inject(Fault::Crash(id, Crash::Kill)))?;
        self.world.heal();
        self.world.run_for(5 * SECOND)
    }

    /// Changes the leaves of `keys` while `behind` is down, and damages them on the other machines.
    fn lose_all_but_older_copy(&mut self, behind: MachineId, keys: &str) -> Result {
        self.world.inject(Fault::Crash(behind, Crash::Kill))?;
        self.fill(keys, 2, 1)?;
        let others: Vec<_> = self.world.machines().into_iter().filter(|&id| id != behind).collect();
        self.damage(&others, 1.0)?;
        self.restart_all()
    }

    /// Returns a machine that does not lead `group`.
    fn follower_of(&self, group: GroupId) -> MachineId {
        let leader = self.world.leader_of(group);
        self.world.machines().into_iter().find(|&id| Some(id) != leader).expect("there are three")
    }

    fn value_of(&mut self, key: Bytes) -> Result<Option<Bytes>> {
        match self.world.call(self.client, Op::Get { key }, 3 * SECOND)?.result {
            Ok(Outcome::Value(value)) => Ok(value),
            other => panic!("{other:?}"),
        }
    }

    /// Returns the keys that `status` advises the operator to give up.
    #[track_caller]
    fn keys_to_give_up(&mut self) -> Result<Fences> {
        let census = self.world.status(World::run_for)?;
        match &advice(&census)[..] {
            [Advice::Delete(LostLeaves { keys, in_handoff: None, without })] if without.is_empty() => {
                Ok(keys.clone())
            }
            other => panic!("{other:?} for {:?}", problems(&census)),
        }
    }
}

fn key(prefix: &str, number: usize) -> Bytes {
    format!("{prefix}{number:05}").into()
}

#[test]
fn a_run_is_not_let_go_before_it_has_been_read() -> Result {
    let mut stage = Stage::new()?;
    stage.fill("k", 4, 1)?;
    stage.damage(&stage.world.machines(), 1.0)?;
    let wish = Move { level: Level::LEAF, key: Key::first(), neighbours: 3, to: GroupId(2) };
    let leader = stage.world.leader_of(FIRST_GROUP).expect("it has served");
    stage.world.tell(leader, &AdminRequest::Move(wish));
    stage.world.run_for(3 * SECOND)?;

    let keys = stage.keys_to_give_up()?;
    stage.delete(&keys)?;
    stage.world.run_for(3 * SECOND)?;
    // That has ended with the default table, and the last leaf may have had records of others.
    let rest = stage.keys_to_give_up()?;
    assert_eq!(rest, rightlink_wire::reserved_keys());
    let reverted = stage.world.revert_leaves_with(FIRST_GROUP, rest, &[], Consent::default())?;
    reverted.expect("the leaf is given up");
    stage.world.run_for(3 * SECOND)?;
    stage.world.demand_all_is_well()
}

#[test]
fn leaves_that_nobody_can_read_do_not_keep_the_others_from_being_repaired() -> Result {
    let mut stage = Stage::new()?;
    stage.fill("k", 100, MAX_VALUE_BYTES)?;
    stage.damage(&stage.world.machines(), 0.8)?;
    stage.restart_all()?;
    stage.world.run_for(5 * SECOND)?;

    // What is left is damaged on all three.
    let damaged = |id| stage.world.machine(id).expect("it is up").status().damaged_pages;
    let counts: Vec<_> = stage.world.machines().into_iter().map(damaged).collect();
    assert!(counts[0] > 0 && counts.iter().all(|&count| count == counts[0]), "{counts:?}");
    Ok(())
}

#[test]
fn unreadable_leaves_are_reported_however_many_sound_ones_come_before_them() -> Result {
    let mut stage = Stage::new()?;
    stage.fill("z", 100, 1)?;
    stage.damage(&stage.world.machines(), 1.0)?;
    stage.delete(&Fences::new(b"", Some(b"z")))?;
    stage.fill("a", 4000, 1)?;
    stage.restart_all()?;
    assert_eq!(stage.keys_to_give_up()?, Fences::new(b"z", None));
    Ok(())
}

/// The replica cannot catch up, since its snapshot needs the newer leaves. After a power cut it is not even proven.
#[test]
fn a_replica_that_is_behind_supplies_the_leaves_that_it_has_and_only_the_others_are_given_up() -> Result {
    for crash in [Crash::PowerCut, Crash::Kill] {
        let mut stage = Stage::new()?;
        stage.fill("a", 10, 1)?;
        // The last leaf reaches beyond the default table, so no range delete of that table would empty it.
        stage.fill("c", 2, 1)?;
        let mut others = stage.world.machines();
        let behind = others.pop().expect("there are three");
        stage.world.inject(Fault::Crash(behind, crash))?;
        stage.fill("b", 10, 1)?;
        stage.damage(&others, 1.0)?;
        stage.world.heal();
        stage.world.run_for(5 * SECOND)?;

        let keys = stage.keys_to_give_up()?;
        // The last of the older leaves has been split since.
        assert!(keys.low[..] > key("a", 8)[..], "{keys:?} after a {crash:?}");
        stage.delete(&keys)?;
        stage.world.settle()?;
        assert!(stage.reads(key("a", 0))?);
        stage.world.demand_all_is_well()?;
    }
    Ok(())
}

#[test]
fn a_check_reads_the_pages_of_leaves_that_are_in_the_cache() -> Result {
    let mut world = World::new(Setup::default());
    world.await_groups()?;
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let mut stage = Stage { world, client };
    stage.fill("k", 1, 1)?;
    stage.world.run_for(Limits::default().checkpoint_interval)?;
    stage.damage(&stage.world.machines(), 1.0)?;

    for machine in stage.world.machines() {
        let request = AdminRequest::Nodes { group: FIRST_GROUP, level: Level::LEAF, keys: Fences::all() };
        let Some(AdminReply::Nodes { nodes, .. }) = stage.world.ask(machine, &request)? else { panic!() };
        assert_eq!(nodes[0].contents, ContentsReport::Unreadable);
    }
    // Now that the damage is known, each machine writes the leaf again from its cache.
    stage.world.run_for(2 * Limits::default().checkpoint_interval)?;
    stage.restart_all()?;
    assert!(stage.reads(key("k", 0))?);
    Ok(())
}

fn summary_of_leaves(machine: MachineId, world: &mut World) -> Result<Option<Summary>> {
    let request = AdminRequest::Summary { group: FIRST_GROUP, level: Level::LEAF, keys: Fences::all() };
    Ok(match world.ask(machine, &request)? {
        Some(AdminReply::Summary { summary, next: None, .. }) => Some(summary),
        _ => None,
    })
}

/// The leaves fill two batches. Some have one page, some a patch above it, and some no page yet.
#[test]
fn a_summary_says_what_the_reports_of_its_nodes_do() -> Result {
    let mut stage = Stage::with_leaves_of(2, Setup::default().latency)?;
    stage.fill("a", 100, 30_000)?;
    for key in [key("a", 3), key("b", 0), key("b", 1), key("b", 2)] {
        assert!(stage.succeeds(Op::Write { id: None, write: Write::Put { key, value: Bytes::new() } })?);
    }
    stage.world.run_for(SECOND / 4)?;
    for machine in stage.world.machines() {
        let summary = summary_of_leaves(machine, &mut stage.world)?.expect("it fits in one page");
        let (mut all, mut rest) = (Vec::new(), Some(Key::first()));
        while let Some(from) = rest {
            let request = AdminRequest::Nodes {
                group: FIRST_GROUP,
                level: Level::LEAF,
                keys: Fences::new(&from, None),
            };
            let Some(AdminReply::Nodes { nodes, next, .. }) = stage.world.ask(machine, &request)? else {
                panic!()
            };
            all.extend(nodes);
            rest = next;
        }
        assert_eq!(summary, rightlink_check::summarise(FIRST_GROUP, &all));
        assert_eq!(summary.stretches.iter().map(|stretch| stretch.counts.records).sum::<u64>(), 103);
        assert_eq!(summary.irregular, []);
    }
    Ok(())
}

#[test]
fn a_summary_shows_pages_that_are_damaged_or_hang_and_has_them_repaired() -> Result {
    for injury in [Injury::DamagePages(0.3), Injury::HangPages(0.3)] {
        let mut stage = Stage::new()?;
        stage.fill("a", 20, 1)?;
        let machine = stage.follower_of(FIRST_GROUP);
        let sound = summary_of_leaves(machine, &mut stage.world)?;
        stage.world.inject(Fault::Injure(machine, injury))?;
        let injured = summary_of_leaves(machine, &mut stage.world)?;
        assert!(injured.is_none_or(|summary| !summary.irregular.is_empty()), "{injury:?} went unnoticed");
        stage.world.run_for(20 * SECOND)?;
        assert!(
            sound.is_some() && summary_of_leaves(machine, &mut stage.world)? == sound,
            "{injury:?} is still there"
        );
    }
    Ok(())
}

#[test]
fn a_page_is_repaired_from_peers_that_are_far_away() -> Result {
    let mut stage = Stage::with_latency(Duration::from_millis(210))?;
    stage.fill("k", 1, 1)?;
    let machine = stage.world.machines()[0];
    stage.world.inject(Fault::Crash(machine, Crash::Kill))?;
    stage.damage(&[machine], 1.0)?;
    stage.world.heal();
    stage.world.run_for(10 * SECOND)?;
    let status = stage.world.machine(machine).expect("it is up").status();
    assert_eq!((status.counters.pages_repaired, status.damaged_pages), (1, 0));
    Ok(())
}

/// A write needs no page, so the leaf would take it. But it could never be read, and would be given up with the leaf.
#[test]
fn no_put_is_acknowledged_into_a_leaf_that_is_to_be_given_up() -> Result {
    let mut stage = Stage::new()?;
    stage.fill("k", 1, 1)?;
    stage.damage(&stage.world.machines(), 1.0)?;
    stage.restart_all()?;
    let keys = stage.keys_to_give_up()?;
    let put = Op::Write { id: None, write: Write::Put { key: key("k", 0), value: "new".into() } };
    let is_acknowledged = stage.succeeds(put.clone())?;
    assert_eq!(stage.keys_to_give_up()?, keys);
    stage.delete(&keys)?;
    assert!(!is_acknowledged, "the advice has destroyed a write that every disk held");
    assert!(stage.succeeds(put)?);
    Ok(())
}

/// No replacement could get a snapshot while the leaves are unreadable, so the dead machine stays a voter.
#[test]
fn leaves_can_be_given_up_without_a_dead_voter_unless_it_has_returned() -> Result {
    let mut stage = Stage::new()?;
    stage.fill("k", 4, 1)?;
    let mut others = stage.world.machines();
    let dead = others.pop().expect("there are three");
    stage.world.inject(Fault::Crash(dead, Crash::Kill))?;
    stage.damage(&others, 1.0)?;
    assert!(!stage.reads(key("k", 0))?);
    stage.world.run_for(5 * SECOND)?;

    let census = stage.world.status(World::run_for)?;
    let problems = problems(&census).join("\n");
    assert!(problems.contains(&format!("--without {dead} ")), "{problems}");
    let Advice::Delete(leaves) = advice(&census).remove(0) else { panic!("{problems}") };
    assert!(leaves.are_still_lost(&census));
    // A command from before the machine went away does not speak for its disk.
    assert!(!LostLeaves { without: Vec::new(), ..leaves.clone() }.are_still_lost(&census));

    // If the machine does return, the leaves are repaired, and the command comes too late to destroy them.
    stage.world.heal();
    stage.world.run_for(5 * SECOND)?;
    assert!(stage.reads(key("k", 0))?);
    assert!(!leaves.are_still_lost(&stage.world.status(World::run_for)?));
    Ok(())
}

/// One leaf has taken many records and split since the replica fell behind, so that replica can repair none of its parts.
#[test]
fn leaves_that_are_given_up_keep_the_records_of_which_a_replica_that_is_behind_has_the_last_copy() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("m", 5, 1)?;
    let mut others = stage.world.machines();
    let behind = others.pop().expect("there are three");
    stage.world.inject(Fault::Crash(behind, Crash::Kill))?;
    for number in 0..5 {
        stage.fill(&format!("m{number:05}/"), 6, 1)?;
    }
    stage.damage(&others, 1.0)?;
    stage.restart_all()?;

    let keys = stage.keys_to_give_up()?;
    assert!((0..5).all(|number| keys.contains(&key("m", number))), "{keys:?}");
    let mut rng = Rng::with_seed(0);
    let mut workload = Workload::new(Mix::draw(&mut rng), &mut stage.world, rng.fork());
    Operator::new(&mut stage.world, &mut workload, rng).restore_service()?;
    stage.world.settle()?;
    for number in 0..5 {
        let read = stage.world.call(stage.client, Op::Get { key: key("m", number) }, SECOND)?.result;
        assert!(matches!(read, Ok(Outcome::Value(Some(_)))), "record {number}: {read:?}");
    }
    stage.world.demand_all_is_well()?;
    stage.world.check_history()
}

/// The follower has logged the repeat, and stops before it hears that it is committed.
#[test]
fn a_reverted_leaf_does_not_show_a_repeated_write_that_its_group_had_absorbed() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    let behind = stage.follower_of(FIRST_GROUP);
    let leader = stage.world.leader_of(FIRST_GROUP).expect("it is led");
    let client = stage.world.add_client(ClientKind::Simple(leader));
    let put = |number, value: &'static str| Op::Write {
        id: Some(WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 }),
        write: Write::Put { key: key("m", 0), value: value.into() },
    };
    for op in [put(1, "old"), put(2, "new")] {
        stage.world.call(client, op, SECOND)?.result.expect("the put is served");
    }
    stage.world.run_for(3 * SECOND)?;
    // The commit needs the disk of the follower that is about to stop.
    let third = stage.world.machines().into_iter().find(|id| ![leader, behind].contains(id));
    stage.world.inject(Fault::Pause(third.expect("there are three")))?;
    stage.world.call(client, put(1, "old"), SECOND)?.result.expect("the repeat is answered");
    stage.world.inject(Fault::Resume(third.expect("there are three")))?;
    stage.lose_all_but_older_copy(behind, "n")?;

    let keys = stage.keys_to_give_up()?;
    stage.world.revert_leaves(FIRST_GROUP, keys, &[behind])?.expect("the leaves are reverted");
    assert_eq!(stage.value_of(key("m", 0))?, Some("new".into()));
    Ok(())
}

/// The giver has dropped the leaf, so the follower's log holds the last copy.
#[test]
fn a_leaf_is_reverted_to_the_copy_in_a_takeover_that_was_logged_and_not_applied() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("m", 3, 1)?;
    let receiver = GroupId(2);
    let leaders = [FIRST_GROUP, receiver].map(|group| stage.world.leader_of(group).expect("it is led"));
    let behind =
        stage.world.machines().into_iter().find(|id| !leaders.contains(id)).expect("there are three");
    let wish = Move { level: Level::LEAF, key: Key::first(), neighbours: 0, to: receiver };
    stage.world.tell(leaders[0], &AdminRequest::Move(wish));
    let has_leaf = |world: &World, machine| {
        let groups = world.machine(machine).expect("it is up").inspect();
        groups.iter().any(|(group, _, nodes)| *group == receiver && !nodes.is_empty())
    };
    assert!(stage.world.run_until(SECOND, |world| has_leaf(world, leaders[1]))?);
    // Its disk finishes the write, but the news of the commit is never handled.
    stage.world.inject(Fault::Pause(behind))?;
    stage.world.run_for(SECOND / 10)?;
    assert!(!has_leaf(&stage.world, behind));
    stage.lose_all_but_older_copy(behind, "n")?;

    let keys = stage.keys_to_give_up()?;
    stage.world.revert_leaves(receiver, keys, &[behind])?.expect("the leaves are reverted");
    assert!(stage.value_of(key("m", 0))?.is_some());
    Ok(())
}

#[test]
fn a_leaf_is_not_emptied_because_its_older_copy_fails_to_read_for_a_while() -> Result {
    for is_waived in [false, true] {
        let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
        stage.fill("m", 3, 1)?;
        let behind = stage.follower_of(FIRST_GROUP);
        stage.lose_all_but_older_copy(behind, "n")?;
        let keys = stage.keys_to_give_up()?;
        stage.world.inject(Fault::Disk(behind, DiskHealth::FailingReads))?;
        assert!(stage.world.revert_leaves(FIRST_GROUP, keys.clone(), &[behind])?.is_err());

        if !is_waived {
            stage.world.inject(Fault::Disk(behind, DiskHealth::Sound))?;
        }
        stage
            .world
            .revert_leaves_with(
                FIRST_GROUP,
                keys,
                &[behind],
                Consent { without_laggards: is_waived, ..KEEP },
            )?
            .expect("the leaves are reverted");
        assert_eq!(stage.value_of(key("m", 0))?.is_none(), is_waived);
    }
    Ok(())
}

#[test]
fn a_revert_of_part_of_a_leaf_is_refused() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("m", 3, 1)?;
    let behind = stage.follower_of(FIRST_GROUP);
    stage.lose_all_but_older_copy(behind, "n")?;

    let keys = stage.keys_to_give_up()?;
    let part = Fences::new(&key("m", 1), Some(&key("m", 2)));
    assert!(stage.world.revert_leaves(FIRST_GROUP, part, &[behind])?.is_err());
    assert_eq!(stage.keys_to_give_up()?, keys);
    Ok(())
}

#[test]
fn an_older_copy_of_many_pages_is_brought_back_whole() -> Result {
    const RECORDS: usize = 200;
    let mut stage = Stage::new()?;
    stage.fill("m", RECORDS, 1)?;
    let behind = stage.follower_of(FIRST_GROUP);
    stage.world.inject(Fault::Crash(behind, Crash::Kill))?;
    stage.fill("m", RECORDS, 2)?;
    let others: Vec<_> = stage.world.machines().into_iter().filter(|&id| id != behind).collect();
    stage.damage(&others, 1.0)?;
    stage.restart_all()?;

    stage.world.revert_leaves(FIRST_GROUP, Fences::all(), &[behind])?.expect("the leaves are reverted");
    for number in 0..RECORDS {
        assert_eq!(stage.value_of(key("m", number))?, Some(vec![7].into()), "record {number}");
    }
    Ok(())
}

impl Stage {
    fn write(&mut self, write: Write) -> Result {
        assert!(self.succeeds(Op::Write { id: None, write })?);
        Ok(())
    }

    /// Makes the machines find their damage, and does what `status` says, which allows no key to go back.
    fn follow_advice(&mut self) -> Result {
        self.restart_all()?;
        let keys = self.keys_to_give_up()?;
        self.world
            .revert_leaves_with(FIRST_GROUP, keys, &[], Consent::default())?
            .expect("the leaves are reverted");
        self.world.settle()?;
        self.world.demand_all_is_well()
    }
}

/// No machine knows of the damage yet, and a write needs no page.
#[test]
fn writes_that_were_acknowledged_beside_a_damaged_page_are_not_given_up_with_it() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("k", 3, 1)?;
    stage.damage(&stage.world.machines(), 1.0)?;
    stage.write(Write::Put { key: key("k", 1), value: "new".into() })?;
    stage.write(Write::Put { key: key("k", 7), value: "added".into() })?;
    stage.follow_advice()?;
    assert_eq!(stage.value_of(key("k", 0))?, None);
    assert_eq!(stage.value_of(key("k", 1))?, Some("new".into()));
    assert_eq!(stage.value_of(key("k", 7))?, Some("added".into()));
    stage.world.check_history()
}

#[test]
fn sound_writes_that_fill_several_frames_are_all_kept() -> Result {
    const RECORDS: usize = 40;
    let mut stage = Stage::with_leaves_of(1000, Setup::default().latency)?;
    stage.fill("a", 3, 1)?;
    stage.damage(&stage.world.machines(), 1.0)?;
    stage.fill("b", RECORDS, MAX_VALUE_BYTES)?;
    stage.follow_advice()?;
    for number in 0..RECORDS {
        assert!(stage.value_of(key("b", number))?.is_some(), "record {number}");
    }
    Ok(())
}

/// No replica can read any of these leaves whole, yet between them they have every write.
#[test]
fn the_sound_pages_of_all_replicas_are_put_together() -> Result {
    // A recount would find the first damage, and have it mended before the second.
    let limits = Limits { recount_rest: 3600 * SECOND, ..Limits::default() };
    let mut stage = Stage::with_limits(limits, 8, Setup::default().latency)?;
    let machines = stage.world.machines();
    stage.fill("a", 3, 100)?;
    stage.damage(&machines[1..], 1.0)?;
    stage.write(Write::Delete { key: key("a", 1) })?;
    stage.fill("b", 1, 1)?;
    stage.world.inject(Fault::Injure(machines[0], Injury::DamageNewestPage))?;
    stage.follow_advice()?;
    assert!(stage.value_of(key("a", 0))?.is_some(), "the first replica had this in a sound page");
    assert!(stage.value_of(key("b", 0))?.is_some(), "the others had this in a sound page");
    assert_eq!(stage.value_of(key("a", 1))?, None, "and this delete");
    stage.world.check_history()
}

/// Deletes are taken even by a leaf that is known to be damaged.
#[test]
fn a_revert_does_not_undo_a_write_that_came_after_the_leaf_was_read() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("k", 1, 1)?;
    stage.damage(&stage.world.machines(), 1.0)?;
    stage.write(Write::Put { key: key("k", 1), value: "new".into() })?;
    stage.restart_all()?;
    let leader = stage.world.leader_of(FIRST_GROUP).expect("it is led");
    let read = RecoveryRequest::SoundPart(FIRST_GROUP, stage.keys_to_give_up()?);
    let Some(AdminReply::Recovery(RecoveryReply::SoundPart { keys, changed_at, part })) =
        stage.world.ask(leader, &AdminRequest::Recover(read))?
    else {
        panic!("the leaf is there")
    };
    stage.write(Write::Delete { key: key("k", 1) })?;
    let revert = GroupRequest::Revert(Reversion { keys, changed_at, records: part.changes().into() });
    let reply =
        stage.world.ask(leader, &AdminRequest::Recover(RecoveryRequest::Live(FIRST_GROUP, revert)))?;
    assert_eq!(reply, Some(AdminReply::Recovery(RecoveryReply::Outdated)));
    stage.follow_advice()?;
    assert_eq!(stage.value_of(key("k", 1))?, None);
    Ok(())
}

/// The machines' other reads go on, so none of their disks stalls.
#[test]
fn pages_whose_reads_never_end_are_fetched_from_a_peer_and_their_disks_are_reported() -> Result {
    let mut stage = Stage::new()?;
    stage.fill("a", 4, 1)?;
    let leader = stage.world.leader_of(FIRST_GROUP).expect("it has served");
    stage.world.inject(Fault::Injure(leader, Injury::HangPages(1.0)))?;
    stage.fill("b", 4, 1)?;
    stage.world.submit(stage.client, Op::Get { key: key("a", 0) }, SECOND);
    let mut last = None;
    for round in 0..200 {
        stage.world.submit(stage.client, Op::Get { key: key("b", 2) }, SECOND);
        if round == 150 {
            last = Some(stage.world.submit(stage.client, Op::Get { key: key("a", 0) }, SECOND));
        }
        stage.world.run_for(SECOND / 20)?;
    }
    assert!(stage.world.wait(last.expect("it was sent"))?.result.is_ok());
    assert!(stage.world.machine(leader).expect("it is up").status().counters.pages_repaired > 0);
    let problems = problems(&stage.world.status(World::run_for)?).join("\n");
    assert!(problems.contains("its disk has hung"), "{problems}");
    Ok(())
}

/// No other read shows that these are stuck, and there is no sound disk to hand over to.
#[test]
fn a_page_whose_read_hangs_on_every_replica_is_reported_and_can_be_given_up() -> Result {
    let mut stage = Stage::new()?;
    stage.fill("a", 1, 1)?;
    for machine in stage.world.machines() {
        stage.world.inject(Fault::Injure(machine, Injury::HangPages(1.0)))?;
    }
    stage.restart_all()?;
    stage.world.run_for(5 * SECOND)?;
    let census = stage.world.status(World::run_for)?;
    let Some(Advice::Delete(leaves)) =
        advice(&census).into_iter().find(|one| matches!(one, Advice::Delete(_)))
    else {
        panic!("{:?}", problems(&census))
    };
    stage.world.revert_leaves(FIRST_GROUP, leaves.keys, &[])?.expect("the leaves are reverted");
    stage.fill("b", 2, 1)?;
    assert!(stage.reads(key("b", 0))?);
    Ok(())
}

/// These devices finish no write to the store either, so the reads that do finish might all come from the system's cache.
#[test]
fn pages_are_not_offered_to_be_given_up_while_their_devices_may_have_stalled() -> Result {
    let mut stage = Stage::new()?;
    let machines = stage.world.machines();
    stage.fill("a", 2, 1)?;
    machines.iter().try_for_each(|&id| stage.world.inject(Fault::Injure(id, Injury::HangPages(1.0))))?;
    stage.fill("b", 3, 1)?;
    machines.iter().try_for_each(|&id| stage.world.inject(Fault::Disk(id, DiskHealth::StoreHung)))?;
    for keys in [Fences::new(b"", Some(&key("a", 1))), Fences::new(&key("b", 2), None)] {
        let request = AdminRequest::Nodes { group: FIRST_GROUP, level: Level::LEAF, keys };
        machines.iter().for_each(|&id| stage.world.tell(id, &request));
        stage.world.run_for(3 * SECOND)?;
    }
    assert!(machines.iter().all(|&id| stage.world.machine(id).expect("it is up").status().damaged_pages > 0));
    let is_offered = |world: &mut World| -> Result<bool> {
        Ok(advice(&world.status(World::run_for)?).iter().any(|one| matches!(one, Advice::Delete(_))))
    };
    assert!(!is_offered(&mut stage.world)?);

    machines.iter().try_for_each(|&id| stage.world.inject(Fault::Disk(id, DiskHealth::Sound)))?;
    stage.world.run_for(10 * SECOND)?;
    assert!(is_offered(&mut stage.world)?);
    Ok(())
}

#[test]
fn the_sound_pages_of_a_damaged_older_copy_are_kept() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("a", 3, 100)?;
    let behind = stage.follower_of(FIRST_GROUP);
    stage.fill("b", 1, 1)?;
    stage.world.inject(Fault::Injure(behind, Injury::DamageNewestPage))?;
    stage.lose_all_but_older_copy(behind, "n")?;
    let keys = stage.keys_to_give_up()?;
    stage
        .world
        .revert_leaves_with(FIRST_GROUP, keys, &[behind], KEEP_WITHOUT_LAGGARDS)?
        .expect("the leaves are reverted");
    assert_eq!(stage.value_of(key("b", 0))?, None);
    assert!(stage.value_of(key("a", 0))?.is_some());
    Ok(())
}

/// Leaves a large page with three records, and a small one above it with `write`, which the machine `behind` misses.
fn stacked(write: Write, behind: Option<usize>) -> Result<Stage> {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("a", 3, 1000)?;
    if let Some(behind) = behind {
        stage.world.inject(Fault::Crash(stage.world.machines()[behind], Crash::Kill))?;
        stage.world.run_for(3 * SECOND)?;
    }
    stage.write(write)?;
    stage.world.run_for(3 * SECOND)?;
    Ok(stage)
}

/// Adds a page to the leaf, and damages it on these machines.
fn damage_a_later_page(stage: &mut Stage, machines: &[MachineId]) -> Result {
    stage.fill("b", 1, 1)?;
    machines.iter().try_for_each(|&id| stage.world.inject(Fault::Injure(id, Injury::DamageNewestPage)))
}

/// Checks that the command which `status` gives leaves the leaf as it is, and asks the operator to choose.
fn assert_asks_about_doubtful_records(stage: &mut Stage, laggards: &[MachineId]) -> Result<Fences> {
    let keys = stage.keys_to_give_up()?;
    let result = stage.world.revert_leaves_with(FIRST_GROUP, keys.clone(), laggards, Consent::default())?;
    assert!(matches!(&result, Err(Failure::Unfinished(why)) if why.contains("--doubtful")), "{result:?}");
    assert_eq!(stage.keys_to_give_up()?, keys);
    Ok(keys)
}

/// The damaged page has replaced one record and deleted another. Nothing tells them from the third.
#[test]
fn no_key_goes_back_and_no_sound_record_is_given_up_unless_the_operator_says_so() -> Result {
    for choice in [Doubtful::Keep, Doubtful::Drop] {
        let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
        stage.fill("a", 3, 1000)?;
        stage.write(Write::Put { key: key("a", 0), value: "new".into() })?;
        stage.write(Write::Delete { key: key("a", 1) })?;
        let machines = stage.world.machines();
        damage_a_later_page(&mut stage, &machines)?;
        stage.write(Write::Put { key: key("c", 0), value: "later".into() })?;
        stage.restart_all()?;
        let keys = assert_asks_about_doubtful_records(&mut stage, &[])?;

        let consent = Consent { doubtful: Some(choice), ..Consent::default() };
        stage.world.revert_leaves_with(FIRST_GROUP, keys, &[], consent)?.expect("the leaves are reverted");
        assert_eq!(stage.value_of(key("a", 2))?.is_some(), choice == Doubtful::Keep);
        assert_eq!(stage.value_of(key("c", 0))?, Some("later".into()));
        if choice == Doubtful::Drop {
            assert_eq!((stage.value_of(key("a", 0))?, stage.value_of(key("a", 1))?), (None, None));
        }
    }
    Ok(())
}

#[test]
fn an_older_copy_does_not_undo_a_sound_write_beneath_a_damaged_page() -> Result {
    let writes = [Write::Put { key: key("a", 1), value: "new".into() }, Write::Delete { key: key("a", 1) }];
    for write in writes {
        let mut stage = stacked(write.clone(), Some(2))?;
        let machines = stage.world.machines();
        damage_a_later_page(&mut stage, &machines[..2])?;
        stage.restart_all()?;
        let keys = assert_asks_about_doubtful_records(&mut stage, &machines[2..])?;
        stage.world.revert_leaves(FIRST_GROUP, keys, &machines[2..])?.expect("the leaves are reverted");
        assert_eq!(stage.value_of(key("a", 1))?.as_ref(), write.value());
    }
    Ok(())
}

#[test]
fn a_delete_that_one_replica_can_read_beneath_a_damaged_page_is_kept() -> Result {
    let mut stage = stacked(Write::Delete { key: key("a", 1) }, None)?;
    let machines = stage.world.machines();
    stage.world.inject(Fault::Injure(machines[0], Injury::DamageNewestPage))?;
    damage_a_later_page(&mut stage, &machines[1..])?;
    stage.follow_advice()?;
    assert_eq!(stage.value_of(key("a", 1))?, None);
    assert!(stage.value_of(key("a", 0))?.is_some() && stage.value_of(key("b", 0))?.is_some());
    Ok(())
}

/// The follower stops before it hears that the put is committed.
#[test]
fn the_log_of_a_damaged_older_copy_is_kept() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("a", 3, 100)?;
    let (leader, behind) = (stage.world.leader_of(FIRST_GROUP), stage.follower_of(FIRST_GROUP));
    let third = stage.world.machines().into_iter().find(|&id| id != behind && Some(id) != leader);
    let third = third.expect("there are three");
    stage.damage(&[behind], 1.0)?;
    stage.world.inject(Fault::Pause(third))?;
    stage.write(Write::Put { key: key("b", 0), value: "new".into() })?;
    stage.world.inject(Fault::Resume(third))?;
    stage.lose_all_but_older_copy(behind, "n")?;
    let keys = stage.keys_to_give_up()?;
    stage
        .world
        .revert_leaves_with(FIRST_GROUP, keys, &[behind], KEEP_WITHOUT_LAGGARDS)?
        .expect("the leaves are reverted");
    assert_eq!(stage.value_of(key("b", 0))?, Some("new".into()));
    Ok(())
}

/// The laggard led the group when it was cut off. Its log ends with entries that the group has replaced, and their indices
/// are higher than those of the sound page.
#[test]
fn entries_that_only_a_deposed_leader_logged_do_not_undo_a_sound_write() -> Result {
    let mut stage = Stage::with_leaves_of(8, Setup::default().latency)?;
    stage.fill("a", 3, 1000)?;
    let deposed = stage.world.leader_of(FIRST_GROUP).expect("it is led");
    let others: Vec<_> = stage.world.machines().into_iter().filter(|&id| id != deposed).collect();
    let stray = stage.world.add_client(ClientKind::Local(deposed));
    stage.world.inject(Fault::Isolate(deposed))?;
    // A leader sends only full entries while earlier ones are in flight.
    for number in 1..=40 {
        let id = Some(WriteId { session: SessionId(7), number, stamp: Stamp(1), settled_below: 1 });
        let write = Write::Put { key: key("a", 2), value: vec![0; MAX_VALUE_BYTES].into() };
        stage.world.submit(stray, Op::Write { id, write }, SECOND);
    }
    stage.world.run_for(SECOND / 5)?;
    stage.world.inject(Fault::Crash(deposed, Crash::Kill))?;
    stage.world.run_for(3 * SECOND)?;
    stage.write(Write::Put { key: key("a", 1), value: "new".into() })?;
    stage.world.run_for(3 * SECOND)?;
    damage_a_later_page(&mut stage, &others)?;
    stage.restart_all()?;

    let keys = assert_asks_about_doubtful_records(&mut stage, &[deposed])?;
    stage.world.revert_leaves(FIRST_GROUP, keys, &[deposed])?.expect("the leaves are reverted");
    assert!(stage.value_of(key("a", 1))? == Some("new".into()), "a write in a sound page was undone");
    assert!(
        stage.value_of(key("a", 2))? == Some(vec![7; 1000].into()),
        "a write that was never committed shows"
    );
    Ok(())
}

/// The copy stops at a leaf that nobody can read. The pages that it has fetched by then are damaged at their source afterwards.
#[test]
fn a_leaf_is_reverted_to_what_a_laggards_unfinished_copy_has() -> Result {
    let mut stage = Stage::new()?;
    stage.fill("a", 40, 1)?;
    let behind = stage.follower_of(FIRST_GROUP);
    let others: Vec<_> = stage.world.machines().into_iter().filter(|&id| id != behind).collect();
    stage.world.inject(Fault::Crash(behind, Crash::Kill))?;
    stage.fill("z", 4, 1)?;
    stage.damage(&others, 1.0)?;
    stage.delete(&Fences::new(b"", Some(b"z")))?;
    stage.fill("a", 40, 20_000)?;
    stage.restart_all()?;
    stage.damage(&others, 1.0)?;
    stage.restart_all()?;

    assert_eq!(stage.world.revert_leaves(FIRST_GROUP, Fences::all(), &[behind])?, Ok(()));
    assert_eq!(stage.value_of(key("a", 1))?.map(|value| value.len()), Some(20_000));
    stage.world.settle()?;
    stage.world.demand_all_is_well()
}
