//! A group that can commit nothing stops its own range and no other, however it came to that and however often it is
//! asked.

mod receipts;

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_protocol::{MachineId, Moment};
use rightlink_sim::Violation;
use rightlink_sim::world::{
    ClientKind, ClientNo, Crash, DiskHealth, Ended, Fault, Party, Setup, Ticket, World,
};
use rightlink_tree::{GroupId, Key, Level};
use rightlink_wire::{FailureKind, Op, Outcome, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// The first group is on machines 1 to 3, this one on 4 to 6, and the next on 7 to 9.
const SECOND_GROUP: GroupId = GroupId(7);
const THIRD_GROUP: GroupId = GroupId(13);

/// Nine machines whose leaves stay where they are put. The root and all leaves begin in the first group.
struct Cluster {
    world: World,
    /// The low key of each leaf but the first.
    leaves: Vec<Key>,
    puts: u32,
}

impl Cluster {
    fn with_leaves(count: usize) -> Result<Cluster> {
        let settings = Settings { leaf_records: 2, fanout: 4096, ..Settings::default() };
        let mut world = World::new(Setup { machines: 9, settings, ..Setup::default() });
        world.await_groups()?;
        world.hold(Chore::Balance, 1000 * SECOND);
        let mut cluster = Cluster { world, leaves: Vec::new(), puts: 0 };
        let keys: Vec<_> = (0..3 * count + 3).map(|n| format!("k/{n:05}")).collect();
        for burst in keys.chunks(100) {
            let puts = burst.iter().map(|key| cluster.put(key.as_bytes())).collect();
            assert!(cluster.ask(1, puts)?.iter().all(|ended| ended.result.is_ok()));
        }
        cluster.world.run_for(SECOND)?;
        cluster.world.check_tree()?;
        let leaves = cluster.world.nodes().filter(|node| node.fact.level == Level::LEAF);
        let mut lows: Vec<_> = leaves.map(|node| node.fact.fences.low.clone()).collect();
        lows.sort();
        lows.dedup();
        cluster.leaves = lows[1..=count].to_vec();
        Ok(cluster)
    }

    fn put(&mut self, key: &[u8]) -> Op {
        self.puts += 1;
        let write = Write::Put { key: Bytes::copy_from_slice(key), value: self.puts.to_string().into() };
        Op::Write { id: None, write }
    }

    /// Asks the leader of `from` to move a leaf, and gives it a moment.
    fn wish_move(&mut self, leaf: usize, from: GroupId, to: GroupId) -> Result {
        let wish = Move { level: Level::LEAF, key: self.leaves[leaf].clone(), neighbours: 0, to };
        self.world.tell(self.world.leader_of(from).unwrap(), &AdminRequest::Move(wish));
        self.world.run_for(2 * MS)
    }

    fn move_leaves(&mut self, leaves: impl IntoIterator<Item = usize>, from: GroupId, to: GroupId) -> Result {
        let mut last = 0;
        for leaf in leaves {
            self.wish_move(leaf, from, to)?;
            last = leaf;
        }
        self.world.run_for(200 * MS)?;
        assert_eq!(self.home_of(last)?, Some(to));
        Ok(())
    }

    fn home_of(&mut self, leaf: usize) -> Result<Option<GroupId>> {
        Ok(self.world.node_at(Level::LEAF, &self.leaves[leaf])?.map(|node| node.fact.group))
    }

    fn get(&self, leaf: usize) -> Op {
        Op::Get { key: Bytes::copy_from_slice(&self.leaves[leaf]) }
    }

    fn overwrite(&mut self, leaf: usize) -> Op {
        self.put(&self.leaves[leaf].clone())
    }

    /// Sends each operation once, and all at the same time.
    fn send(&mut self, machine: u32, ops: Vec<Op>) -> Vec<Ticket> {
        let client = self.world.add_client(ClientKind::Simple(MachineId(machine)));
        ops.into_iter().map(|op| self.world.submit(client, op, 3 * SECOND)).collect()
    }

    fn ask(&mut self, machine: u32, ops: Vec<Op>) -> Result<Vec<Ended>> {
        self.send(machine, ops).into_iter().map(|ticket| self.world.wait(ticket)).collect()
    }

    fn ask_one(&mut self, machine: u32, op: Op) -> Result<Ended> {
        Ok(self.ask(machine, vec![op])?.remove(0))
    }

    /// Returns the group's leader, and its two followers.
    fn members(&self, group: GroupId) -> (MachineId, [MachineId; 2]) {
        let leader = self.world.leader_of(group).unwrap();
        let followers = self.world.roster().members_of(group).iter().filter(|&&member| member != leader);
        (leader, followers.copied().collect::<Vec<_>>().try_into().unwrap())
    }

    fn kill(&mut self, machines: &[MachineId]) -> Result {
        machines.iter().try_for_each(|&machine| self.world.inject(Fault::Crash(machine, Crash::Kill)))
    }

    fn set_disks(&mut self, machines: &[MachineId], health: DiskHealth) -> Result {
        machines.iter().try_for_each(|&machine| self.world.inject(Fault::Disk(machine, health)))
    }
}

fn is_unavailable(ended: &Ended) -> bool {
    matches!(&ended.result, Err(Error::Refused(Cause::Failed(failure))) if failure.kind == FailureKind::Unavailable)
}

/// Each lookup needs a finding of its own, and there are more of them than a machine keeps.
#[test]
fn lookups_of_many_dead_extents_at_once_are_all_refused_promptly() -> Result {
    let mut cluster = Cluster::with_leaves(2600)?;
    let dead = (0..2600).step_by(2);
    cluster.move_leaves(dead.clone(), FIRST_GROUP, SECOND_GROUP)?;
    cluster.kill(&[MachineId(5), MachineId(6)])?;
    // The first machine makes the survey itself, and the other asks its elder.
    for machine in [1, 9] {
        let lookups = cluster.ask(machine, dead.clone().map(|leaf| cluster.get(leaf)).collect())?;
        let odd = lookups.iter().find(|ended| !is_unavailable(ended) || ended.took > SECOND);
        assert!(odd.is_none(), "{odd:?}");
        assert!(cluster.ask_one(machine, cluster.get(1))?.result.is_ok());
    }
    cluster.world.check_history()
}

#[test]
fn a_group_whose_followers_have_hung_disks_is_given_nothing() -> Result {
    // At first nothing has been written since the disks hung, so no machine knows of it.
    for hung_for in [Duration::ZERO, 40 * SECOND] {
        let mut cluster = Cluster::with_leaves(4)?;
        let (_, followers) = cluster.members(SECOND_GROUP);
        cluster.set_disks(&followers, DiskHealth::Hung)?;
        cluster.world.run_for(hung_for)?;
        cluster.wish_move(1, FIRST_GROUP, SECOND_GROUP)?;
        cluster.world.run_for(3 * SECOND)?;
        let ended = cluster.ask_one(9, cluster.get(1))?;
        assert!(ended.result.is_ok(), "{ended:?}");

        cluster.set_disks(&followers, DiskHealth::Sound)?;
        cluster.world.run_for(SECOND)?;
        cluster.move_leaves([1], FIRST_GROUP, SECOND_GROUP)?;
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_leader_that_can_commit_nothing_refuses_writes_cleanly_and_still_serves_reads() -> Result {
    let mut cluster = Cluster::with_leaves(4)?;
    let (_, followers) = cluster.members(FIRST_GROUP);
    cluster.set_disks(&followers, DiskHealth::Hung)?;
    let put = cluster.overwrite(1);
    assert!(matches!(cluster.ask_one(9, put)?.result, Err(Error::Unknown(_))));
    cluster.world.run_for(5 * SECOND)?;

    let put = cluster.overwrite(1);
    let ended = cluster.ask_one(9, put)?;
    assert!(is_unavailable(&ended) && ended.took < 100 * MS, "{ended:?}");
    assert!(cluster.ask_one(9, cluster.get(2))?.result.is_ok());

    cluster.set_disks(&followers, DiskHealth::Sound)?;
    cluster.world.run_for(SECOND)?;
    let put = cluster.overwrite(1);
    assert!(cluster.ask_one(9, put)?.result.is_ok());
    cluster.world.check_history()
}

/// Returns a cluster whose first group has waited for a commit for a little over two seconds, and a client that it has served.
fn with_an_overdue_commit(kind: ClientKind) -> Result<(Cluster, ClientNo)> {
    let mut cluster = Cluster::with_leaves(4)?;
    let (client, put) = (cluster.world.add_client(kind), cluster.overwrite(1));
    assert!(cluster.world.call(client, put, SECOND)?.result.is_ok());
    let (leader, followers) = cluster.members(FIRST_GROUP);
    cluster.set_disks(&followers, DiskHealth::Hung)?;
    let put = cluster.overwrite(0);
    cluster.send(leader.0, vec![put]);
    cluster.world.run_for(2200 * MS)?;
    Ok((cluster, client))
}

#[test]
fn no_write_is_left_in_doubt_once_a_commit_is_overdue_however_soon_its_sender_gives_up() -> Result {
    let direct =
        [500 * MS, 2 * SECOND, 5 * SECOND].map(|timeout| (ClientKind::Smart(vec![MachineId(9)]), timeout));
    for (kind, timeout) in direct.into_iter().chain([(ClientKind::Simple(MachineId(9)), 3 * SECOND)]) {
        let (mut cluster, client) = with_an_overdue_commit(kind)?;
        let put = cluster.overwrite(1);
        let ended = cluster.world.call(client, put, timeout)?;
        assert!(matches!(ended.result, Err(Error::Refused(_))), "with {timeout:?}: {ended:?}");

        cluster.set_disks(&cluster.world.machines(), DiskHealth::Sound)?;
        cluster.world.run_for(3 * SECOND)?;
        assert!(cluster.ask_one(9, cluster.get(1))?.result.is_ok());
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_write_that_is_held_for_an_overdue_commit_succeeds_as_soon_as_that_comes() -> Result {
    let (mut cluster, client) = with_an_overdue_commit(ClientKind::Smart(vec![MachineId(9)]))?;
    let (_, followers) = cluster.members(FIRST_GROUP);
    let put = cluster.overwrite(1);
    let ticket = cluster.world.submit(client, put, 5 * SECOND);
    cluster.world.run_for(1500 * MS)?;
    cluster.set_disks(&followers, DiskHealth::Sound)?;
    let ended = cluster.world.wait(ticket)?;
    assert!(ended.result.is_ok() && ended.took < 1600 * MS, "{ended:?}");
    cluster.world.check_history()
}

/// The two members that are left hear each other, so each expects a leader at any moment.
#[test]
fn a_group_that_elects_for_ever_is_refused_and_searches_go_round_it() -> Result {
    let mut cluster = Cluster::with_leaves(4)?;
    cluster.world.hold(Chore::Posts, 1000 * SECOND);
    cluster.world.hold(Chore::Relays, 1000 * SECOND);
    cluster.move_leaves([1], FIRST_GROUP, SECOND_GROUP)?;
    let (leader, [hung, _]) = cluster.members(FIRST_GROUP);
    cluster.set_disks(&[hung], DiskHealth::Hung)?;
    cluster.kill(&[leader])?;
    cluster.world.run_for(6 * SECOND)?;

    let ended = cluster.ask_one(9, cluster.get(1))?;
    assert!(ended.result.is_ok(), "{ended:?}");
    let ended = cluster.ask_one(9, cluster.get(2))?;
    assert!(is_unavailable(&ended) && ended.took < SECOND, "{ended:?}");

    cluster.set_disks(&[hung], DiskHealth::Sound)?;
    cluster.world.run_for(15 * SECOND)?;
    assert!(cluster.ask_one(9, cluster.get(2))?.result.is_ok());
    cluster.world.check_history()
}

/// For its first seconds, such a group cannot be told from one that is slow, so its searches wait as long as they may.
#[test]
fn searches_that_wait_for_one_group_leave_room_for_those_of_the_others() -> Result {
    for has_leader in [false, true] {
        let mut cluster = Cluster::with_leaves(4)?;
        cluster.move_leaves([1], FIRST_GROUP, SECOND_GROUP)?;
        let (leader, followers) = cluster.members(SECOND_GROUP);
        cluster.set_disks(&followers, DiskHealth::Hung)?;
        if !has_leader {
            cluster.kill(&[leader])?;
        }
        let low = cluster.leaves[1].clone();
        let flood = (0..5000).map(|n: u32| cluster.put(&[&low[..], &n.to_be_bytes()].concat())).collect();
        cluster.send(9, flood);
        cluster.world.run_for(200 * MS)?;
        let puts = [0, 2, 3].map(|leaf| cluster.overwrite(leaf)).to_vec();
        for ended in cluster.ask(9, puts)? {
            assert!(ended.result.is_ok(), "{ended:?}");
        }
        cluster.world.check_history()?;
    }
    Ok(())
}

/// The searches that make way for the healthy put have reached their leader, which commits them later.
#[test]
fn a_write_that_gives_up_its_place_is_not_called_refused_if_it_may_still_apply() -> Result {
    let mut cluster = Cluster::with_leaves(4)?;
    cluster.move_leaves([1], FIRST_GROUP, SECOND_GROUP)?;
    let warm_up = cluster.overwrite(1);
    assert!(cluster.ask_one(9, warm_up)?.result.is_ok());
    let (_, followers) = cluster.members(SECOND_GROUP);
    cluster.set_disks(&followers, DiskHealth::Hung)?;
    let (low, client) =
        (cluster.leaves[1].clone(), cluster.world.add_client(ClientKind::Simple(MachineId(9))));
    let keys: Vec<Bytes> = (0..4200u32).map(|n| [&low[..], &n.to_be_bytes()].concat().into()).collect();
    let submit = |cluster: &mut Cluster, op| cluster.world.submit(client, op, 3 * SECOND);
    let puts: Vec<_> = keys.iter().map(|key| cluster.put(key)).collect();
    let flood: Vec<_> = puts.into_iter().map(|put| submit(&mut cluster, put)).collect();
    cluster.world.run_for(100 * MS)?;
    let healthy = cluster.overwrite(0);
    let healthy = submit(&mut cluster, healthy);
    assert!(cluster.world.wait(healthy)?.result.is_ok());

    cluster.set_disks(&followers, DiskHealth::Sound)?;
    let mut in_doubt = 0;
    for (ticket, key) in flood.into_iter().zip(keys) {
        match cluster.world.wait(ticket)?.result {
            Err(Error::Unknown(_)) => in_doubt += 1,
            Err(_) => assert_eq!(cluster.ask_one(9, Op::Get { key })?.result, Ok(Outcome::Value(None))),
            Ok(_) => {}
        }
    }
    assert!(in_doubt > 0, "no write gave up its place");
    Ok(())
}

/// The parent is dead, and the giver remembers where only its latest runs went. So only a survey can find the others.
#[test]
fn a_key_is_found_although_the_survey_names_a_group_that_has_passed_it_on() -> Result {
    let mut cluster = Cluster::with_leaves(700)?;
    cluster.move_leaves(1..700, FIRST_GROUP, SECOND_GROUP)?;
    cluster.kill(&[MachineId(2), MachineId(3)])?;
    // While it is in use, the survey is repeated at ever longer intervals.
    let ask_for_a_lost_key = |cluster: &mut Cluster| -> Result {
        assert!(cluster.ask_one(1, cluster.get(0))?.result.is_err());
        cluster.world.run_for(500 * MS)
    };
    let began = cluster.world.now();
    while cluster.world.now() - began < 16 * SECOND {
        ask_for_a_lost_key(&mut cluster)?;
    }
    cluster.move_leaves(1..700, SECOND_GROUP, THIRD_GROUP)?;

    let ended = cluster.ask_one(1, cluster.get(1))?;
    assert!(ended.result.is_ok(), "{ended:?}");
    cluster.world.check_history()
}

/// The receiver remembers that the leaf left it, and the search knows that it has been sent back since.
#[test]
fn a_leaf_whose_group_died_while_handing_it_over_is_refused_promptly() -> Result {
    for receiver in [THIRD_GROUP, FIRST_GROUP] {
        let mut cluster = Cluster::with_leaves(4)?;
        cluster.move_leaves([1], FIRST_GROUP, SECOND_GROUP)?;
        let (giver, followers) = cluster.members(SECOND_GROUP);
        let proposals = |world: &World| world.coverage().reached.get(&Moment::LetGoProposed).copied();
        let before = proposals(&cluster.world);
        let wish = Move { level: Level::LEAF, key: cluster.leaves[1].clone(), neighbours: 0, to: receiver };
        cluster.world.tell(giver, &AdminRequest::Move(wish));
        assert!(cluster.world.run_until(SECOND, |world| proposals(world) != before)?);
        cluster.world.inject(Fault::Cut(
            vec![Party::Machine(giver)],
            vec![Party::Machine(cluster.members(receiver).0)],
        ))?;
        // It learns where the leaf is going while the giver is alive.
        assert!(cluster.ask_one(9, cluster.get(1))?.result.is_err());
        cluster.kill(&[giver, followers[0]])?;
        cluster.world.run_for(3 * SECOND)?;

        let client = cluster.world.add_client(ClientKind::Smart(vec![MachineId(9)]));
        for op in [cluster.get(1), cluster.overwrite(1)] {
            let ended = cluster.ask_one(9, op.clone())?;
            assert!(is_unavailable(&ended), "towards {receiver}: {ended:?}");
            let ended = cluster.world.call(client, op, 5 * SECOND)?;
            assert!(is_unavailable(&ended) && ended.took < 2 * SECOND, "towards {receiver}: {ended:?}");
        }
        assert!(cluster.ask_one(9, cluster.get(2))?.result.is_ok());
        cluster.world.heal();
        cluster.world.run_for(5 * SECOND)?;
        assert!(cluster.ask_one(9, cluster.get(1))?.result.is_ok());
        cluster.world.check_history()?;
    }
    Ok(())
}

/// A feed skips the keys that a refusal names. After a restart, a machine takes all keys for the first group's.
#[test]
fn a_refusal_names_no_keys_that_a_live_group_serves() -> Result {
    let mut cluster = Cluster::with_leaves(8)?;
    cluster.move_leaves([3, 4], FIRST_GROUP, SECOND_GROUP)?;
    cluster.kill(&(1..=9).map(MachineId).collect::<Vec<_>>())?;
    (4..=9).try_for_each(|machine| cluster.world.inject(Fault::Restart(MachineId(machine))))?;
    cluster.world.run_for(20 * SECOND)?;
    let refused = cluster.ask_one(9, cluster.get(0))?.result;
    let Err(Error::Refused(Cause::Failed(failure))) = refused else { panic!("{refused:?}") };
    assert_eq!(
        failure.range,
        Some(rightlink_tree::Fences::new(b"", Some(&cluster.leaves[3]))),
        "{failure:?}"
    );
    assert!(cluster.ask_one(9, cluster.get(3))?.result.is_ok());
    Ok(())
}
