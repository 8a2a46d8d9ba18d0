//! Upgrades: the check that a machine keeps to the format of its directory, and the operator's `upgrade finalize`.
//!
//! While a directory is of a released format, the machine and its peers may go back to that release. So it is
//! a violation for it to encode anything newer, for whatever purpose.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, UpgradeRequest};
use rightlink_protocol::compat::{self, Addition};
use rightlink_protocol::storage::DiskRequest;
use rightlink_protocol::{Effect, Format, MachineId, codec};
use rightlink_wire::{Op, Request};

use super::World;
use super::host::Input;
use crate::{Broken, Violation};

const FINALIZE_TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(20);

impl Input {
    /// Whether this is a request that only a tool newer than `format` sends. Such a tool can read a newer answer.
    pub(super) fn is_from_tool_beyond(&self, format: Format) -> bool {
        let (Input::FromOperator(request) | Input::Request(_, request)) = self else { return false };
        let Request { op: Op::Admin(encoded), .. } = request else { return false };
        codec::decode(encoded)
            .is_ok_and(|request: AdminRequest| compat::find_addition(format, &request).is_some())
    }
}

/// One run of `upgrade finalize`, which is retried until it succeeds.
#[derive(Default)]
pub struct Finalizer {
    /// The machines that were seen with a sealed directory. A disk may have gone back since.
    sealed: BTreeSet<MachineId>,
    steps: usize,
}

impl Finalizer {
    /// Sends the next request, and lets no time pass.
    pub fn step(&mut self, world: &mut World) {
        let is_sealed = |id: &MachineId| world.directory_format(*id) == Format::NEWEST;
        let machines = world.machines();
        self.sealed.extend(machines.iter().copied().filter(is_sealed));
        self.steps += 1;
        let machine = machines[self.steps % machines.len()];
        let mut listed = machines.iter().filter(|id| world.roster().machines.contains_key(id));
        if !listed.all(|id| self.sealed.contains(id)) {
            world.tell(machine, &AdminRequest::Upgrade(UpgradeRequest::Seal(Format::NEWEST)));
        } else if world.roster().format() < Format::NEWEST {
            world.tell(machine, &AdminRequest::Upgrade(UpgradeRequest::Activate(Format::NEWEST)));
        }
    }

    /// Runs until every listed machine and every group that has a leader is in the newest format. All must be up.
    pub fn finish(mut self, world: &mut World) -> Result<(), Violation> {
        let deadline = world.now() + FINALIZE_TIMEOUT;
        loop {
            let listed = world.running().filter(|(id, _)| world.roster().machines.contains_key(id));
            let mut statuses = listed.map(|(id, machine)| (id, machine.upgrade_status()));
            let Some(behind) = statuses.find(|(_, status)| !status.has_reached(Format::NEWEST)) else {
                return Ok(());
            };
            drop(statuses);
            if world.now() >= deadline {
                return Err(Broken::Progress.by(format!("the upgrade does not finish: {behind:?}")));
            }
            self.step(world);
            world.run_for(PAUSE)?;
        }
    }
}

impl World {
    /// Returns the format with which the machine's disk is sealed.
    pub fn directory_format(&self, id: MachineId) -> Format {
        self.hosts[&id].disk.image.format
    }

    /// Runs `work`, which calls one machine, and notes what that encodes beyond its directory's format.
    pub(super) fn watch_format<T>(&mut self, id: MachineId, work: impl FnOnce(&mut World) -> T) -> T {
        let format = self.directory_format(id);
        if format == Format::NEWEST {
            return work(self);
        }
        let (result, addition) = compat::watch(format, || work(self));
        if let Some(process) = &mut self.host(id).process {
            process.addition = process.addition.or(addition);
        }
        result
    }

    /// Seals the directory if a poll asks for that, as the server does, and then judges all that the poll has produced.
    pub(super) fn follow_format(&mut self, id: MachineId, effects: &[Effect]) -> Result<(), Violation> {
        let host = self.host(id);
        host.disk.image.format = host.machine().expect("it was just polled").directory_format();
        let format = host.disk.image.format;
        if format == Format::NEWEST {
            return Ok(());
        }
        let encoded = host.process.as_ref().and_then(|process| process.addition);
        encoded.or_else(|| effects.iter().find_map(|effect| addition_in(format, effect))).map_or(
            Ok(()),
            |addition| {
                Err(Broken::Format
                    .by(format!("{id} is in format {format}, and has sent or stored {addition}")))
            },
        )
    }
}

/// Examines the parts of an effect that the driver encodes.
fn addition_in(format: Format, effect: &Effect) -> Option<Addition> {
    match effect {
        Effect::Send { envelope, .. } => compat::find_addition(format, envelope),
        Effect::Disk(DiskRequest::Append(batch)) => compat::find_addition(format, &batch.mark),
        _ => None,
    }
}
