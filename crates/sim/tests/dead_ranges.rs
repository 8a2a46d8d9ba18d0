//! A group that can commit nothing stops its own range and no other, however it came to that and however often it is
//! asked.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::roster::{FIRST_GROUP, Settings};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, Crash, Ended, Fault, Setup, Ticket, World};
use rightlink_tree::{GroupId, Key, Level};
use rightlink_wire::{FailureKind, Op, Write};

type Result<T = ()> = std::result::Result<T, Violation>;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// The first group is on machines 1 to 3, and this one on 4 to 6.
const SECOND_GROUP: GroupId = GroupId(7);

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

    fn kill(&mut self, machines: &[MachineId]) -> Result {
        machines.iter().try_for_each(|&machine| self.world.inject(Fault::Crash(machine, Crash::Kill)))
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
