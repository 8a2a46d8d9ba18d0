//! A second computer that runs as the same machine, called its twin.
//!
//! Of the two computers, one has the machine's address, and that is the one that faults, clients and the operator
//! reach. The twin can call others, and they can answer on those connections, as with a floating address that has
//! moved or a copied configuration.

use rightlink_protocol::{Envelope, MachineId, Start, codec};

use super::agenda::Event;
use super::disk::{Disk, Image};
use super::host::{Host, Input};
use super::{Crash, Fault, World, trace};
use crate::Violation;

/// What is on a twin's disk when it first starts. It has no mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TwinDisk {
    Empty,
    /// A snapshot of the machine's disk, as it is at that moment.
    Copy,
    /// The same with its watermark, unless the operator has said that there are no such images.
    Image,
}

impl World {
    /// Whether the machine has a second computer, running or not.
    pub fn has_twin(&self, id: MachineId) -> bool {
        self.twins.contains_key(&id)
    }

    /// How many second computers have a process.
    pub fn twins_up(&self) -> usize {
        self.twins.values().filter(|twin| twin.process.is_some()).count()
    }

    /// Whether the machine's second computer has ever claimed an incarnation, so that the first may be out of date.
    pub fn has_twin_claimed(&self, id: MachineId) -> bool {
        self.twins.get(&id).is_some_and(|twin| twin.has_claimed)
    }

    pub(super) fn start_twin(&mut self, id: MachineId, disk: TwinDisk) -> Result<(), Violation> {
        if self.has_twin(id) || self.hosts[&id].has_left {
            return Ok(());
        }
        let image = match disk {
            TwinDisk::Empty => Image::blank(self.roster().clone()),
            TwinDisk::Copy | TwinDisk::Image => self.hosts[&id].disk.image.clone(),
        };
        self.host(id).has_claimed = false;
        let mut twin = Host::new(self.hosts[&id].address.clone(), Disk::new(image, self.setup.sync_time));
        if disk == TwinDisk::Image && !self.setup.trusts_watermarks {
            twin.disk.watermark = self.hosts[&id].disk.watermark.clone();
            // The image has what such a start wrote in the watermark.
        }
        self.twins.insert(id, twin);
        self.as_twin(id, |world| world.inject(Fault::Restart(id)))
    }

    /// Gives the machine's address to its other computer.
    pub(super) fn move_address(&mut self, id: MachineId) {
        if let Some((host, twin)) = self.hosts.get_mut(&id).zip(self.twins.get_mut(&id)) {
            std::mem::swap(host, twin);
        }
    }

    pub(super) fn scrap_twin(&mut self, id: MachineId) -> Result<(), Violation> {
        self.as_twin(id, |world| world.inject(Fault::Crash(id, Crash::Kill)))?;
        self.twins.remove(&id);
        Ok(())
    }

    /// Runs `work`, which must let no time pass, with the twin in the machine's place. Does nothing if there is none.
    pub(super) fn as_twin(
        &mut self,
        id: MachineId,
        work: impl FnOnce(&mut World) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        if !self.has_twin(id) {
            return Ok(());
        }
        self.move_address(id);
        let result = work(self);
        self.move_address(id);
        result
    }

    /// Lets a twin have what is its share of `event`, and returns what is left for the computer with the address.
    pub(super) fn share_with_twin(&mut self, event: Event) -> Result<Option<Event>, Violation> {
        let (Event::Input(id, _) | Event::Poll(id) | Event::Disk(id, ..)) = event else {
            return Ok(Some(event));
        };
        let Some(start) = self.twins.get(&id).and_then(Host::start) else { return Ok(Some(event)) };
        let (input, rest) = match event {
            Event::Poll(_) => return self.as_twin(id, |world| world.poll_machine(id)).map(|()| Some(event)),
            Event::Disk(_, owner, job) if owner == start => {
                return self.as_twin(id, |world| world.finish_disk_job(id, start, job)).map(|()| None);
            }
            Event::Input(_, Input::LinkClosed(peer, gone)) => (Input::LinkClosed(peer, gone), Some(event)),
            Event::Input(_, input) if self.is_for(start, &input) => (input, None),
            _ => return Ok(Some(event)),
        };
        self.as_twin(id, |world| {
            world.deliver(id, input);
            Ok(())
        })?;
        Ok(rest)
    }

    /// Whether `input` travels on a connection to the process `start`. A sender with no particular process in mind uses
    /// its newest connection, which may lead to either.
    fn is_for(&mut self, start: Start, input: &Input) -> bool {
        match input {
            Input::Envelope(_, bytes, _) => {
                let envelope: Envelope = codec::decode(bytes).expect("a machine encoded it");
                envelope.to_start.map_or_else(|| self.rng.bool(), |wanted| wanted == start)
            }
            Input::Request(connection, _) => self.clients.is_open_to(*connection, start),
            _ => false,
        }
    }

    /// Ends a process that has learned that another speaks for its machine. If no other is left, the operator does as
    /// its last words advise, and starts it again.
    pub(super) fn obey_eviction(&mut self, id: MachineId) -> Result<(), Violation> {
        let Some(eviction) = self.machine(id).and_then(|machine| machine.eviction()) else { return Ok(()) };
        trace!(self, Story, "{id} exits: {eviction:?}");
        self.inject(Fault::Crash(id, Crash::Kill))?;
        if self.has_twin(id) { Ok(()) } else { self.inject(Fault::Restart(id)) }
    }
}
