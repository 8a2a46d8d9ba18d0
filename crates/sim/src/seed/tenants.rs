//! Applications that make tables, fill them, give them retentions and drop them, and go on writing to those that have gone.
//!
//! Their keys are like the scans of the default table, so that its retention or the parcel index would take them if they could.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::roster::TableChange;
use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome, Scan, Scope, Seen, TableId, Write};

use super::pick;
use super::turnover::insist;
use crate::world::{ClientNo, Ended, World};
use crate::{Broken, Violation};

type Result<T = ()> = std::result::Result<T, Violation>;

const NAMES: [&str; 3] = ["loads", "temps", "fleeting"];
/// Only tables of this name are given a retention, and only the first name's are never dropped.
const EXPIRING: &str = NAMES[1];
const RETENTION: Duration = Duration::from_secs(4);
const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Tenants {
    client: ClientNo,
    /// A client of each table that there has been.
    handles: Vec<Handle>,
}

#[derive(Clone)]
struct Handle {
    name: &'static str,
    id: TableId,
    /// The value of all its records.
    mark: Bytes,
}

impl Tenants {
    pub fn new(client: ClientNo) -> Tenants {
        Tenants { client, handles: Vec::new() }
    }

    /// Asks for one change to the catalogue, which may fail.
    pub fn change(&mut self, world: &mut World, rng: &mut Rng) -> Result {
        let name = pick(&NAMES, rng);
        let change = match world.roster().tables().named(name) {
            None => {
                let is_timed = name == EXPIRING || rng.bool();
                TableChange::Create { is_timed, is_atomic: rng.bool(), retention: None }
            }
            Some(table) if name == EXPIRING && rng.u8(..4) > 0 => {
                let retention = table.retention.is_none().then(|| world.retention_for(RETENTION, "0-9"));
                TableChange::Retain(table.id, retention)
            }
            Some(_) if name == NAMES[0] => return Ok(()),
            Some(table) => TableChange::Drop(table.id),
        };
        let is_new = matches!(change, TableChange::Create { .. });
        if let TableChange::Drop(id) = change {
            world.allow_purge(id);
        }
        let Some(leader) = world.leader_of(world.roster().home()) else { return Ok(()) };
        let is_done = world.ask(leader, &AdminRequest::Set(Setting::Table(name.into(), change)))?.is_some();
        if let Some(table) = world.roster().tables().named(name).filter(|_| is_new && is_done) {
            self.handles.push(Handle { name, id: table.id, mark: self.handles.len().to_string().into() });
        }
        Ok(())
    }

    /// Puts a few scans into each of the latest tables, and returns their keys.
    pub fn write(&mut self, depot: u32, parcel: u8, world: &mut World) -> Result<Vec<Bytes>> {
        let mut keys = Vec::new();
        for handle in self.handles.iter().rev().take(4).flat_map(|handle| [handle; 3]) {
            world.run_for(Duration::from_millis(1))?;
            let time = World::time_of_day(world.now()).0.to_be_bytes();
            let key = Bytes::from(handle.id.key(&[&depot.to_be_bytes()[..], &time, &[parcel]].concat()));
            if handle.name == EXPIRING {
                world.allow_expiry(&key, world.now() + RETENTION);
            }
            let write = Write::Put { key: key.clone(), value: handle.mark.clone() };
            let catalogue = world.roster().tables();
            let is_superseded = catalogue.has_dropped(handle.id) && catalogue.named(handle.name).is_some();
            let ended =
                self.call(handle, Op::Write { id: None, write }, Duration::from_millis(250), world)?;
            if is_superseded && ended.result.is_ok() {
                return Err(Broken::History
                    .by(format!("{:?} took a put after its name had been used again", handle.id)));
            }
            keys.push(key);
        }
        Ok(keys)
    }

    /// Demands of a healed cluster that a table has only its own records, and that those that are due to go do so.
    pub fn judge(&self, world: &mut World) -> Result {
        for handle in &self.handles {
            let catalogue = world.roster().tables();
            let table = catalogue.get(handle.id).filter(|table| table.name == handle.name);
            let is_due = table.map_or(catalogue.has_dropped(handle.id), |table| table.retention.is_some());
            if table.is_some() {
                self.demand_own(handle, world)?;
            }
            if is_due {
                insist(&format!("{:?} keeps records that are due to go", handle.id), world, |world| {
                    let mut records = 0;
                    world.scan_all(Scan::of(&handle.id.keys()), |rows| records += rows.len())?;
                    Ok(records == 0)
                })?;
            }
        }
        Ok(())
    }

    fn demand_own(&self, handle: &Handle, world: &mut World) -> Result {
        let mut scan = Scan::of(&Fences::new(&handle.id.prefix(), None));
        loop {
            let page = match self.call(handle, Op::Scan(scan.clone()), TIMEOUT, world)?.result {
                Ok(Outcome::Page(page)) => page,
                other => return Err(Broken::Progress.by(format!("a scan of {:?} gave {other:?}", handle.id))),
            };
            if let Some((key, _)) = page.rows.iter().find(|(_, value)| *value != handle.mark) {
                return Err(
                    Broken::History.by(format!("{:?} has {key:?}, which was put in another", handle.id))
                );
            }
            match page.cursor {
                Some(cursor) => scan.resume(cursor),
                None => return Ok(()),
            }
        }
    }

    fn call(&self, handle: &Handle, op: Op, timeout: Duration, world: &mut World) -> Result<Ended> {
        let scope = Scope::Table(handle.name.to_owned().into());
        let ticket = world.submit_in(self.client, op, (scope, Seen::default()), timeout);
        world.wait(ticket)
    }
}
