//! New clients that demand service while a fault lasts, and while the workload goes on.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::MachineId;
use rightlink_protocol::client::{Cause, Error};
use rightlink_tree::{Fact, Level, MAX_KEY_BYTES};
use rightlink_wire::{FailureKind, Op};

use super::Workload;
use crate::world::{ClientKind, Ended, Ticket, World};
use crate::{Broken, Violation};

/// For elections, and for the handoffs that were under way.
pub const GRACE: Duration = Duration::from_millis(1500);
const TIMEOUT: Duration = Duration::from_secs(5);
const PROBES: usize = 12;

pub fn leaves(world: &mut World) -> Result<Vec<Fact>, Violation> {
    world.check_tree()?;
    Ok(world.nodes().map(|node| node.fact.clone()).filter(|fact| fact.level == Level::LEAF).collect())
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

    /// The workload goes on meanwhile.
    fn wait(&mut self, ticket: Ticket) -> Result<Ended, Violation> {
        loop {
            match self.world.take_ended(ticket) {
                Some(ended) => return Ok(ended),
                None => self.workload.step(self.world)?,
            }
        }
    }

    pub fn demand_service(&mut self, healthy: &[Fact], lost: &[Fact]) -> Result<(), Violation> {
        let mut probes = Vec::new();
        for (leaves, count, should_serve) in [(healthy, PROBES, true), (lost, 1, false)] {
            for leaf in self.rng.choose_multiple(leaves.iter(), count) {
                let key = Bytes::copy_from_slice(&leaf.fences.low);
                let op = if self.rng.bool() { self.workload.put(key) } else { Op::Get { key } };
                probes.push((leaf, should_serve, self.submit(op)));
            }
        }
        for (leaf, should_serve, ticket) in probes {
            match (should_serve, self.wait(ticket)?.result) {
                (true, Ok(_)) | (false, Err(Error::Refused(_))) => {}
                (_, result) => {
                    let state = if should_serve { "healthy" } else { "dead" };
                    return Err(Broken::Availability
                        .by(format!("a {state} leaf gave {result:?}: {ticket:?}, {leaf:?}")));
                }
            }
        }
        Ok(())
    }

    /// With every disk full, a read is served and a put is refused as such.
    pub fn demand_reads_only(&mut self, leaves: &[Fact]) -> Result<(), Violation> {
        for leaf in self.rng.choose_multiple(leaves.iter(), PROBES / 4) {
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

    /// Overfills one leaf. All of it must still serve, and its version must rise.
    pub fn demand_split(&mut self, healthy: &[Fact]) -> Result<(), Violation> {
        let key = |leaf: &Fact, n: u32| [&leaf.fences.low[..], &[0, n as u8]].concat();
        let is_roomy =
            |leaf: &&Fact| key(leaf, 255).len() <= MAX_KEY_BYTES && leaf.fences.contains(&key(leaf, 255));
        let roomy: Vec<_> = healthy.iter().filter(is_roomy).collect();
        let Some(leaf) = self.rng.choice(roomy) else { return Ok(()) };
        let puts: Vec<Op> = (0..=self.world.setup().settings.leaf_records)
            .map(|n| self.workload.put(key(leaf, n).into()))
            .collect();
        for ticket in puts.into_iter().map(|put| self.submit(put)).collect::<Vec<_>>() {
            let failed =
                |error| Broken::Availability.by(format!("filling a healthy leaf was {error}: {ticket:?}"));
            self.wait(ticket)?.result.map_err(failed)?;
        }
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
