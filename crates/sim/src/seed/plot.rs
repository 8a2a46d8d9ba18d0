//! Faults that conspire against one key.
//!
//! A stale read or a lost write takes five or six faults in the right order, which chance alone seldom
//! finds. A plot fixes the order, and leaves the roles, the means and the timing to the seed.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminRequest, Chore, Move, ProofStatus};
use rightlink_tree::{GroupId, Level};
use rightlink_wire::Op;

use super::probe::leaves;
use super::{CRASHES, INJURIES, Workload, injure, millis, pick};
use crate::Violation;
use crate::world::{ClientKind, Crash, DiskHealth, Fault, World};

/// Long enough for an election after silence.
const TIMEOUT: Duration = Duration::from_millis(700);

pub struct Plot<'a> {
    world: &'a mut World,
    workload: &'a mut Workload,
    rng: &'a mut Rng,
    key: Bytes,
    group: GroupId,
    /// The leader comes first.
    members: [MachineId; 3],
}

impl<'a> Plot<'a> {
    /// The cluster must be healed. `None` if it has no leaf in a group of three that has a leader.
    pub fn cast(
        world: &'a mut World,
        workload: &'a mut Workload,
        rng: &'a mut Rng,
    ) -> Result<Option<Plot<'a>>, Violation> {
        world.hold(Chore::Moves, Duration::from_secs(3600));
        world.await_groups()?;
        let Some(leaf) = rng.choice(leaves(world)?) else { return Ok(None) };
        let (mut members, leader) =
            (world.roster().members_of(leaf.group).to_vec(), world.leader_of(leaf.group));
        rng.shuffle(&mut members);
        members.sort_by_key(|&member| Some(member) != leader);
        let (key, group) = (Bytes::copy_from_slice(&leaf.fences.low), leaf.group);
        Ok(members.try_into().ok().map(|members| Plot { world, workload, rng, key, group, members }))
    }

    /// Each of these stays within the promise.
    pub fn hatch_any(mut self) -> Result<(), Violation> {
        match self.rng.u8(..5) {
            0 => self.usurp_the_leader()?,
            1 => self.cut_power_at_the_acknowledgment()?,
            _ => self.make_a_holder_forget()?,
        }
        self.world.heal();
        Ok(())
    }

    /// The leader is replaced behind its back, and is then asked to read.
    fn usurp_the_leader(&mut self) -> Result<(), Violation> {
        let [old, heir, other] = self.members;
        self.put(old)?;
        if self.rng.bool() {
            self.inject([Fault::CloseLink(heir, old), Fault::CloseLink(other, old)])?;
        }
        self.inject([Fault::Suspend(old), Fault::Isolate(old)])?;
        self.world.run_until(TIMEOUT, |world| world.leader_of(self.group) != Some(old))?;
        if self.rng.bool() {
            self.move_the_leaf(heir)?;
        }
        self.put(heir)?;
        if self.rng.u8(..4) == 0 {
            self.inject([Fault::Reconnect])?;
        }
        self.inject([Fault::Resume(old)])?;
        self.get(&[old, old, heir])
    }

    /// One disk is slow to sync. At the instant of the answer the power fails, and another disk is lost.
    fn cut_power_at_the_acknowledgment(&mut self) -> Result<(), Violation> {
        let leader = self.members[0];
        self.rng.shuffle(&mut self.members);
        let [lost, slow, third] = self.members;
        let health = pick(&[DiskHealth::Slow(10), DiskHealth::Hung], self.rng);
        let hindrance = if third == leader { Fault::Disk(third, health) } else { Fault::Isolate(third) };
        self.inject([Fault::Backup(lost), Fault::Disk(slow, DiskHealth::Slow(10)), hindrance])?;
        let (client, put) =
            (self.world.add_client(ClientKind::Simple(leader)), self.workload.put(self.key.clone()));
        self.world.call(client, put, TIMEOUT)?;
        self.inject(self.members.map(|member| Fault::Crash(member, Crash::PowerCut)))?;
        let injury = pick(&INJURIES, self.rng);
        let faults = injure(lost, injury, true, self.rng);
        faults.into_iter().try_for_each(|fault| self.world.inject(fault))
    }

    /// A write is on two disks only. One forgets it, and the other is away when it matters.
    fn make_a_holder_forget(&mut self) -> Result<(), Violation> {
        let [forgetter, holder, laggard] = self.write_on_two()?;
        let (crash, injury) = (pick(&CRASHES, self.rng), pick(&INJURIES, self.rng));
        self.inject([Fault::Crash(forgetter, crash)])?;
        injure(forgetter, injury, true, self.rng)
            .into_iter()
            .try_for_each(|fault| self.world.inject(fault))?;
        self.inject([Fault::Reconnect])?;
        let absence = match self.rng.u8(..3) {
            0 => Fault::Isolate(holder),
            _ => Fault::Crash(holder, pick(&CRASHES, self.rng)),
        };
        let gives_its_word = self.rng.bool();
        if gives_its_word {
            // The holder is heard, and is gone again before anyone has caught up with it.
            self.inject([
                Fault::Crash(holder, Crash::Kill),
                Fault::Restart(holder),
                Fault::Restart(forgetter),
            ])?;
            self.await_word(forgetter)?;
        }
        self.inject([absence, Fault::Restart(forgetter)])?;
        if self.rng.bool() {
            self.pass(&[0, 5, 30, 150])?;
            let crash = pick(&CRASHES, self.rng);
            self.inject([Fault::Crash(forgetter, crash), Fault::Restart(forgetter)])?;
        }
        self.pass(&[150, 450])?;
        self.get(&[laggard, forgetter])
    }

    /// Beyond the promise: both holders of a write lose it. The group must not serve without it.
    pub fn make_both_holders_forget(mut self) -> Result<(), Violation> {
        let [one, other, laggard] = self.write_on_two()?;
        self.inject([one, other].map(|holder| Fault::Crash(holder, Crash::Kill)))?;
        for holder in [one, other] {
            let injury = pick(&INJURIES, self.rng);
            self.inject([Fault::Injure(holder, injury), Fault::Restart(holder)])?;
            self.world.run_until(TIMEOUT, |world| world.has_mark(holder))?;
            if self.rng.bool() {
                let crash = pick(&CRASHES, self.rng);
                self.inject([Fault::Crash(holder, crash), Fault::Restart(holder)])?;
            }
        }
        self.inject([Fault::Reconnect])?;
        self.pass(&[450])?;
        self.get(&[laggard, one, other])
    }

    /// Returns the two holders, which have backups from before the write, and the member that lacks it.
    fn write_on_two(&mut self) -> Result<[MachineId; 3], Violation> {
        let [leader, follower, laggard] = self.members;
        self.inject([Fault::Backup(leader), Fault::Backup(follower), Fault::Isolate(laggard)])?;
        self.pass(&[0, 20, 100])?;
        self.put(leader)?;
        Ok(if self.rng.bool() { [leader, follower, laggard] } else { [follower, leader, laggard] })
    }

    fn await_word(&mut self, machine: MachineId) -> Result<(), Violation> {
        let is_catching_up = |world: &World| {
            let replicas =
                world.machine(machine).map(|machine| machine.status().replicas).unwrap_or_default();
            let is_waiting = |proof: &ProofStatus| matches!(proof, ProofStatus::AwaitingWord { .. });
            replicas.iter().any(|replica| replica.group == self.group && !is_waiting(&replica.proof))
        };
        self.world.run_until(TIMEOUT, is_catching_up).map(drop)
    }

    fn move_the_leaf(&mut self, via: MachineId) -> Result<(), Violation> {
        let to = self.rng.choice(self.world.roster().groups.keys().copied()).expect("there are groups");
        self.world.hold(Chore::Moves, Duration::ZERO);
        self.world.tell(
            via,
            &AdminRequest::Move(Move { level: Level::LEAF, key: self.key[..].into(), neighbours: 0, to }),
        );
        self.pass(&[30, 150])
    }

    fn inject(&mut self, faults: impl IntoIterator<Item = Fault>) -> Result<(), Violation> {
        faults.into_iter().try_for_each(|fault| self.world.inject(fault))
    }

    fn pass(&mut self, options: &[u64]) -> Result<(), Violation> {
        self.workload.run_for(millis(options, self.rng), self.world)
    }

    fn put(&mut self, via: MachineId) -> Result<(), Violation> {
        let put = self.workload.put(self.key.clone());
        self.ask(&[via], &put)
    }

    fn get(&mut self, via: &[MachineId]) -> Result<(), Violation> {
        self.ask(via, &Op::Get { key: self.key.clone() })
    }

    /// Whether it succeeds does not matter. The history will show whether it told the truth.
    fn ask(&mut self, via: &[MachineId], op: &Op) -> Result<(), Violation> {
        let mut tickets = Vec::new();
        for &machine in via {
            let client = self.world.add_client(ClientKind::Simple(machine));
            tickets.push(self.world.submit(client, op.clone(), TIMEOUT));
        }
        tickets.into_iter().try_for_each(|ticket| self.world.wait(ticket).map(drop))
    }
}
