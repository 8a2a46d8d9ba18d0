//! New clients that demand service while a fault lasts, and while the workload goes on.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::Limits;
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::{Format, MachineId, Time};
use rightlink_tree::{Fact, Level, MAX_KEY_BYTES};
use rightlink_wire::{FailureKind, Op, TableId, is_reserved};

use super::Workload;
use crate::world::{ClientKind, Ended, Ticket, World};
use crate::{Broken, Violation};

/// For elections, and for the handoffs that were under way.
pub const GRACE: Duration = Duration::from_millis(1500);
const TIMEOUT: Duration = Duration::from_secs(5);
const PROBES: usize = 12;
/// A put may be refused as overload only if its leader's disk was overrun for this share of the time that it took.
const OVERRUN_SHARE: f64 = 0.5;

pub fn leaves(world: &mut World) -> Result<Vec<Fact>, Violation> {
    world.check_tree()?;
    Ok(world.nodes().map(|node| node.fact.clone()).filter(|fact| fact.level == Level::LEAF).collect())
}

/// Whether users can have this key. From format 10 on, they have none between the default table and the others.
pub fn is_writable(world: &World, key: &[u8]) -> bool {
    world.roster().format() < Format::V10 || !is_reserved(key) || TableId::of(key).is_some()
}

pub struct Probe<'a> {
    pub world: &'a mut World,
    pub workload: &'a mut Workload,
    /// Each new client knows of the machines in one of these lists.
    pub doors: Vec<Vec<MachineId>>,
    pub rng: &'a mut Rng,
}

impl Probe<'_> {
    fn submit(&mut self, op: Op) -> Ticket {
        let door = self.doors[self.rng.usize(..self.doors.len())].clone();
        let client = self.world.add_client(ClientKind::Smart(door));
        self.world.submit(client, op, TIMEOUT)
    }

    /// Returns the leaves that can be probed at their first key.
    fn writable<'f>(&self, leaves: &'f [Fact]) -> Vec<&'f Fact> {
        leaves.iter().filter(|leaf| is_writable(self.world, &leaf.fences.low)).collect()
    }

    /// The workload goes on meanwhile.
    fn wait(&mut self, ticket: Ticket) -> Result<Ended, Violation> {
        loop {
            match self.world.take_ended(ticket) {
                Some(ended) => return Ok(ended),
                None => self.workload.step(self.world)?,
            }
        }
    }

    /// Every healthy leaf must serve, and a lost one must refuse. Where a workload of long keys overruns a sound disk, a put
    /// may be refused as overload instead (D27). It must then be served once the workload pauses, while the fault still lasts.
    pub fn demand_service(&mut self, healthy: &[Fact], lost: &[Fact]) -> Result<(), Violation> {
        let mut probes = Vec::new();
        for (leaves, count, should_serve) in [(healthy, PROBES, true), (lost, 1, false)] {
            for leaf in self.rng.choose_multiple(self.writable(leaves), count) {
                let key = Bytes::copy_from_slice(&leaf.fences.low);
                let op = if self.rng.bool() { self.workload.put(key) } else { Op::Get { key } };
                probes.push((leaf, should_serve, self.world.leader_of(leaf.group), self.submit(op)));
            }
        }
        let (sent_at, mut refused) = (self.world.now(), Vec::new());
        for (leaf, should_serve, leader, ticket) in probes {
            let ended = self.wait(ticket)?;
            if should_serve
                && (self.has_outlived_its_session(&ended)
                    || self.is_true_overload(&ended, sent_at, leaf, leader)?)
            {
                refused.push(leaf);
                continue;
            }
            match (should_serve, ended.result) {
                (true, Ok(_)) | (false, Err(Error::Refused(_))) => {}
                (_, result) => {
                    let state = if should_serve { "healthy" } else { "dead" };
                    return Err(Broken::Availability
                        .by(format!("a {state} leaf gave {result:?}: {ticket:?}, {leaf:?}")));
                }
            }
        }
        self.demand_service_at_rest(&refused)
    }

    /// Whether a put was forgotten after it had waited for longer than sessions last, which in some seeds is under a second.
    fn has_outlived_its_session(&self, ended: &Ended) -> bool {
        matches!(&ended.result, Err(Error::Unknown(Cause::Failed(failure))) if failure.kind == FailureKind::Forgotten)
            && ended.took >= self.world.setup().limits.session_life
    }

    /// Whether a put was refused as overload, and the disk of the leaf's leader bears that out. The leaf or the lead may
    /// have moved since `first_leader` had them.
    pub(super) fn is_true_overload(
        &mut self,
        ended: &Ended,
        sent_at: Time,
        leaf: &Fact,
        first_leader: Option<MachineId>,
    ) -> Result<bool, Violation> {
        let (Op::Write { .. }, Err(Error::Refused(Cause::Failed(failure)))) = (&ended.op, &ended.result)
        else {
            return Ok(false);
        };
        // No other workload is known to overrun a disk, so there an overrun means that the store writes too much.
        if failure.kind != FailureKind::Overloaded || !self.workload.has_long_keys() {
            return Ok(false);
        }
        let group = self.world.node_at(Level::LEAF, &leaf.fences.low)?.map(|node| node.fact.group);
        let leaders = [
            first_leader.zip(Some(leaf.group)),
            group.and_then(|group| self.world.leader_of(group)).zip(group),
        ];
        let span = sent_at..sent_at + ended.took;
        let overrun = leaders
            .into_iter()
            .flatten()
            .map(|(id, group)| self.world.time_overrun(id, self.world.roster().members_of(group), &span))
            .max();
        let overrun = overrun.unwrap_or_default();
        self.world.remark(format_args!(
            "a probe was refused in {:?}, with a disk overrun for {overrun:?}",
            ended.took
        ));
        Ok(overrun > ended.took.mul_f64(OVERRUN_SHARE))
    }

    /// Pauses the workload, and demands that each leaf takes a put.
    fn demand_service_at_rest(&mut self, leaves: &[&Fact]) -> Result<(), Violation> {
        if leaves.is_empty() {
            return Ok(());
        }
        self.workload.drain(self.world)?;
        self.world.run_for(GRACE)?;
        for leaf in leaves {
            let put = self.workload.put(Bytes::copy_from_slice(&leaf.fences.low));
            let ticket = self.submit(put);
            if let Err(error) = self.world.wait(ticket)?.result {
                return Err(Broken::Availability.by(format!(
                    "after an overload, a put to a healthy leaf was {error}: {ticket:?}, {leaf:?}"
                )));
            }
        }
        Ok(())
    }

    /// With every disk full, a read is served and a put is refused as such.
    pub fn demand_reads_only(&mut self, leaves: &[Fact]) -> Result<(), Violation> {
        for leaf in self.rng.choose_multiple(self.writable(leaves), PROBES / 4) {
            let key = Bytes::copy_from_slice(&leaf.fences.low);
            let [get, put] = [Op::Get { key: key.clone() }, self.workload.put(key)].map(|op| self.submit(op));
            match (self.wait(get)?.result, self.wait(put)?.result) {
                (Ok(_), Err(Error::Refused(Cause::Failed(failure))))
                    if failure.kind == FailureKind::DiskFull => {}
                results => {
                    return Err(Broken::Availability.by(format!("full disks gave {results:?}: {get:?}")));
                }
            }
        }
        Ok(())
    }

    /// Every put must succeed. If their keys alone overflow the leader's queue, it may refuse the excess (D27), which is sent again.
    fn put_all_at_once(&mut self, mut keys: Vec<Vec<u8>>) -> Result<(), Violation> {
        while !keys.is_empty() {
            let overflows = keys.iter().map(Vec::len).sum::<usize>() > self.world.setup().limits.queue_bytes;
            let most_refusals = if overflows { keys.len() - 1 } else { 0 };
            let puts: Vec<Op> = keys.drain(..).map(|key| self.workload.put(key.into())).collect();
            for ticket in puts.into_iter().map(|put| self.submit(put)).collect::<Vec<_>>() {
                let ended = self.wait(ticket)?;
                match ended.result {
                    Ok(_) => {}
                    Err(Error::Refused(Cause::Failed(failure)))
                        if failure.kind == FailureKind::Overloaded && keys.len() < most_refusals =>
                    {
                        keys.extend(ended.op.key().map(|key| key.to_vec()))
                    }
                    Err(error) => {
                        return Err(Broken::Availability
                            .by(format!("filling a healthy leaf was {error}: {ticket:?}")));
                    }
                }
            }
        }
        Ok(())
    }

    /// Overfills one leaf. All of it must still serve, and its version must rise.
    pub fn demand_split(&mut self, healthy: &[Fact]) -> Result<(), Violation> {
        let key = |leaf: &Fact, n: u32| [&leaf.fences.low[..], &[0, n as u8]].concat();
        let is_roomy =
            |leaf: &&Fact| key(leaf, 255).len() <= MAX_KEY_BYTES && leaf.fences.contains(&key(leaf, 255));
        let roomy: Vec<_> = self.writable(healthy).into_iter().filter(is_roomy).collect();
        let Some(leaf) = self.rng.choice(roomy) else { return Ok(()) };
        let (leaf_records, limits) = (self.world.setup().settings.leaf_records, self.world.setup().limits);
        let mut keys: Vec<_> = (0..=leaf_records).map(|n| key(leaf, n)).collect();
        if limits.unsealed_nodes < Limits::default().unsealed_nodes {
            // It may be a segment, which takes 16 KiB of late records before it is crowded.
            let longest =
                |n| key(leaf, n).into_iter().chain(std::iter::repeat(0)).take(MAX_KEY_BYTES).collect();
            keys.extend((200..216).map(longest));
        }
        self.put_all_at_once(keys)?;
        let deadline = self.world.now() + TIMEOUT;
        while self
            .world
            .node_at(Level::LEAF, &key(leaf, 0))?
            .is_none_or(|now| now.fact.version == leaf.version)
        {
            if self.world.now() >= deadline {
                return Err(Broken::Availability.by(format!("a healthy leaf did not split: {leaf:?}")));
            }
            self.workload.run_for(Duration::from_millis(50), self.world)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rightlink_wire::Failure;

    use super::*;
    use crate::seed::Mix;
    use crate::seed::sizes::Sizes;
    use crate::world::{DiskHealth, Fault, Setup};

    const SHORT_AND_LONG: [usize; 2] = [0, MAX_KEY_BYTES];

    /// Runs a workload with keys of `key_bytes` on three machines whose disks are in this `health`, and returns how they then
    /// fail `demand`.
    fn failure(
        limits: Limits,
        key_bytes: usize,
        health: DiskHealth,
        demand: impl Fn(&mut Probe, &Fact) -> Result<(), Violation>,
    ) -> Result<String, Violation> {
        let limits = Limits { backlog_bytes: 40_000, ..limits };
        let (mut world, mut rng) = (World::new(Setup { limits, ..Setup::default() }), Rng::with_seed(0));
        world.await_groups()?;
        let mix = Mix::draw(&mut rng).with_sizes(Sizes { key_bytes, ..Sizes::default() });
        let mut workload = Workload::new(mix, &mut world, rng.fork());
        for machine in world.machines() {
            world.inject(Fault::Disk(machine, health))?;
        }
        workload.run_for(TIMEOUT, &mut world)?;
        let (leaf, doors) = (leaves(&mut world)?.remove(0), vec![world.machines()]);
        let mut probe = Probe { world: &mut world, workload: &mut workload, doors, rng: &mut rng };
        Ok(demand(&mut probe, &leaf).expect_err("the refusal was accepted").to_string())
    }

    fn demand_service(probe: &mut Probe, leaf: &Fact) -> Result<(), Violation> {
        probe.demand_service(&vec![leaf.clone(); PROBES], &[])
    }

    /// With no room for sessions, a leader refuses every put as overload.
    #[test]
    fn a_refusal_as_overload_fails_if_the_disk_keeps_up() -> Result<(), Violation> {
        let limits = Limits { session_bytes: 0, ..Limits::default() };
        for key_bytes in SHORT_AND_LONG {
            let failure = failure(limits, key_bytes, DiskHealth::Sound, demand_service)?;
            assert!(failure.contains("a healthy leaf gave") && failure.contains("Overloaded"), "{failure}");
        }
        Ok(())
    }

    #[test]
    fn a_refusal_as_overload_fails_if_the_backlog_is_that_of_a_faulty_disk() -> Result<(), Violation> {
        for key_bytes in SHORT_AND_LONG {
            let failure = failure(Limits::default(), key_bytes, DiskHealth::StoreHung, demand_service)?;
            assert!(failure.contains("a healthy leaf gave") && failure.contains("Overloaded"), "{failure}");
        }
        Ok(())
    }

    /// Any write overruns a disk with this limit, as it would at the seeds' limit if the store logged far too much.
    #[test]
    fn an_overrun_disk_excuses_a_refusal_only_if_the_keys_are_long() -> Result<(), Violation> {
        for key_bytes in SHORT_AND_LONG {
            let limits = Limits { backlog_bytes: 10, ..Limits::default() };
            let setup = Setup { limits, sync_time: Duration::from_millis(8), ..Setup::default() };
            let (mut world, mut rng) = (World::new(setup), Rng::with_seed(0));
            world.await_groups()?;
            let (leaf, doors) = (leaves(&mut world)?.remove(0), vec![world.machines()]);
            let mix = Mix::draw(&mut rng).with_sizes(Sizes { key_bytes, ..Sizes::default() });
            let mut workload = Workload::new(mix, &mut world, rng.fork());
            let (op, sent_at, leader) =
                (workload.put("key".into()), world.now(), world.leader_of(leaf.group));
            let mut probe = Probe { world: &mut world, workload: &mut workload, doors, rng: &mut rng };
            let ticket = probe.submit(op);
            let refusal = Cause::Failed(Box::new(Failure::new(FailureKind::Overloaded, "too much work")));
            let ended = Ended { result: Err(Error::Refused(refusal)), ..probe.wait(ticket)? };
            assert_eq!(probe.is_true_overload(&ended, sent_at, &leaf, leader)?, key_bytes > 0);
        }
        Ok(())
    }

    #[test]
    fn a_backlog_that_outlasts_the_workload_fails() -> Result<(), Violation> {
        let at_rest = |probe: &mut Probe, leaf: &Fact| probe.demand_service_at_rest(&[leaf]);
        for key_bytes in SHORT_AND_LONG {
            let failure = failure(Limits::default(), key_bytes, DiskHealth::StoreHung, at_rest)?;
            assert!(failure.contains("after an overload") && failure.contains("more work than"), "{failure}");
        }
        Ok(())
    }
}
