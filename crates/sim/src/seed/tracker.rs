//! A client that writes the scans of a few parcels and looks them up, while the index is turned on, off and on again. The
//! history judges its answers.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_history::draw_parcel_operation;
use rightlink_protocol::Time;
use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_wire::{Op, Outcome, PREFIX_BYTES, Where, Write};

use crate::world::{ClientKind, ClientNo, Ticket, World};
use crate::{Broken, Violation};

const TIMEOUT: Duration = Duration::from_secs(5);
const GAP: Duration = Duration::from_millis(10);
const OPERATIONS_A_GENERATION: u64 = 60;
const MAX_UNDER_WAY: usize = 16;
/// How long a healed cluster may take to complete its index.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Tracker {
    rng: Rng,
    client: ClientNo,
    /// Each with its parcel, if it is a put.
    under_way: Vec<(Ticket, Option<Bytes>)>,
    operations: u64,
    due: Time,
}

fn switch(on: bool) -> Op {
    Op::from(&AdminRequest::Set(Setting::ParcelIndex(on)))
}

impl Tracker {
    pub fn new(world: &mut World, rng: Rng) -> Tracker {
        let client = world.add_client(ClientKind::Smart(world.machines()));
        Tracker { rng, client, under_way: Vec::new(), operations: 0, due: world.now() }
    }

    pub fn step(&mut self, world: &mut World) {
        let ended = Vec::from_iter(self.under_way.extract_if(.., |(ticket, _)| world.has_ended(*ticket)));
        // A scan is likeliest to be missed at once, by a round that began before it was written.
        for parcel in ended.into_iter().filter_map(|(_, parcel)| parcel) {
            let lookup = Op::Where(Box::new(Where { parcel, ..Where::default() }));
            self.under_way.push((world.submit(self.client, lookup, TIMEOUT), None));
        }
        if world.now() < self.due || self.under_way.len() >= 4 * MAX_UNDER_WAY {
            return;
        }
        // The others wait while a group is silent, which is when a stale answer is likeliest to be wrong.
        if self.under_way.len() >= MAX_UNDER_WAY {
            let generation = (self.operations / OPERATIONS_A_GENERATION).saturating_sub(self.rng.u64(..2));
            let parcel = format!("{generation}-{}", self.rng.u8(..2)).into();
            let lookup = Op::Where(Box::new(Where { parcel, max_staleness: PATIENCE, ..Where::default() }));
            self.due = world.now() + 4 * GAP;
            return self.under_way.push((world.submit(self.client, lookup, TIMEOUT), None));
        }
        (self.due, self.operations) = (world.now() + GAP, self.operations + 1);
        let op = match self.rng.u16(..400) {
            0 => switch(false),
            1..16 => switch(true),
            _ => {
                let value = self.operations.to_string().into();
                draw_parcel_operation(self.operations / OPERATIONS_A_GENERATION, value, &mut self.rng)
            }
        };
        let parcel = match &op {
            Op::Write { write: Write::Put { key, .. }, .. } => Some(key.slice(PREFIX_BYTES..)),
            _ => None,
        };
        self.under_way.push((world.submit(self.client, op, TIMEOUT), parcel));
    }

    /// Demands a whole answer for every parcel from a healed cluster.
    pub fn judge(self, world: &mut World) -> Result<(), Violation> {
        let (client, deadline) =
            (world.add_client(ClientKind::Smart(world.machines())), world.now() + PATIENCE);
        for generation in 0..=self.operations / OPERATIONS_A_GENERATION {
            for parcel in [format!("{generation}-0"), format!("{generation}-1")] {
                let request = Op::Where(Box::new(Where { parcel: parcel.into(), ..Where::default() }));
                loop {
                    match world.call(client, request.clone(), TIMEOUT)?.result {
                        Ok(Outcome::Whereabouts(page)) if page.gap.is_none() => break,
                        other if world.now() > deadline => {
                            return Err(
                                Broken::Progress.by(format!("a healed cluster's index gave {other:?}"))
                            );
                        }
                        _ => drop(world.call(client, switch(true), TIMEOUT)?),
                    }
                    world.run_for(10 * GAP)?;
                }
            }
        }
        Ok(())
    }
}
