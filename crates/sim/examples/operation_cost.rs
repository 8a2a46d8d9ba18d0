//! A fixed load on nine simulated machines, whose instructions can be counted on a computer that is too busy for timing:
//! `valgrind --tool=cachegrind --cache-sim=no target/release/examples/operation_cost OPERATIONS SEED`.
//!
//! The difference between two sizes leaves out the start. It includes the simulator's own work, and no client's frames.

use std::collections::VecDeque;
use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::Chore;
use rightlink_sim::world::{ClientKind, Setup, World};
use rightlink_wire::{Op, Write};

const SECOND: Duration = Duration::from_secs(1);
const OPERATIONS_A_SECOND: u32 = 10_000;
const DEPOTS: usize = 20;

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|word| word.parse()).collect::<Result<_, _>>()?;
    let [operations, seed] = numbers[..] else { return Err("usage: operation_cost OPERATIONS SEED".into()) };
    let mut world = World::new(Setup { seed, machines: 9, ..Setup::default() });
    world.await_groups()?;
    world.hold(Chore::Balance, 1000 * SECOND);
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let (mut rng, mut edges, mut in_flight) = (fastrand::Rng::with_seed(seed), [0; DEPOTS], VecDeque::new());
    for _ in 0..operations {
        let (depot, is_insert) = (rng.usize(..DEPOTS), rng.u8(..10) < 3);
        edges[depot] += u32::from(is_insert);
        let age = if is_insert { 0 } else { rng.u32(..=edges[depot].min(30)) };
        let key = Bytes::from(format!("{depot:02}/{:08}", edges[depot] - age));
        let put =
            |key| Op::Write { id: None, write: Write::Put { key, value: Bytes::from_static(&[7; 100]) } };
        in_flight.push_back(world.submit(client, if is_insert { put(key) } else { Op::Get { key } }, SECOND));
        while let Some(ended) = in_flight.front().and_then(|&ticket| world.take_ended(ticket)) {
            ended.result?;
            in_flight.pop_front();
        }
        world.run_for(SECOND / OPERATIONS_A_SECOND)?;
    }
    Ok(())
}
