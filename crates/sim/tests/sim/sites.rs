//! The fence of an old primary and the points of a standby, while keys move and machines fail.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{AdminRequest, Move};
use rightlink_protocol::client::Error;
use rightlink_protocol::roster::{BackupPoint, Settings, SiteChange, Source, is_roster_group};
use rightlink_protocol::{ClusterId, MachineId, TimeOfDay};
use rightlink_sim::Violation;
use rightlink_sim::world::{ClientKind, ClientNo, Crash, Fault, Setup, World};
use rightlink_tree::{Fences, Level};
use rightlink_wire::{
    Atomic, Condition, Conditional, Mirror, MirrorChange, Op, Outcome, Reason, Snapshot, Step, Turn, Write,
};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const KEYS: u32 = 40;
const OTHER: ClusterId = ClusterId(7);

struct Site {
    world: World,
    client: ClientNo,
    rng: Rng,
    /// The one machine that is out, and what brings it back.
    remedy: Option<Fault>,
}

fn key(n: u32) -> Bytes {
    format!("key {n:03}").into()
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SITE_SEEDS").map_or(6, |count| count.parse().unwrap())
}

impl Site {
    fn new(seed: u64) -> Result<Site> {
        let settings = Settings { leaf_records: 4, ..Setup::default().settings };
        let mut world = World::new(Setup { seed, machines: 6, settings, ..Setup::default() });
        world.await_groups()?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        Ok(Site { world, client, rng: Rng::with_seed(seed), remedy: None })
    }

    /// Moves some leaves, and now and then takes another machine out.
    fn stir(&mut self) -> Result {
        let Site { world, rng, remedy, .. } = self;
        let groups =
            Vec::from_iter(world.roster().groups.keys().copied().filter(|&group| !is_roster_group(group)));
        let (to, machine) = (groups[rng.usize(..groups.len())], MachineId(rng.u32(1..=6)));
        let wish =
            Move { level: Level::LEAF, key: key(rng.u32(..KEYS))[..].into(), neighbours: rng.u32(..3), to };
        world.tell(machine, &AdminRequest::Move(wish));
        if rng.u8(..40) == 0 {
            remedy.take().map_or(Ok(()), |remedy| world.inject(remedy))?;
            world.await_groups()?;
            let (fault, undoing) = match rng.u8(..3) {
                0 => (Fault::Crash(machine, Crash::Kill), Fault::Restart(machine)),
                1 => (Fault::Pause(machine), Fault::Resume(machine)),
                _ => (Fault::Isolate(machine), Fault::Reconnect),
            };
            world.inject(fault)?;
            *remedy = Some(undoing);
        }
        world.run_for(Duration::from_micros(rng.u64(..3_000)))
    }

    fn call(&mut self, op: Op) -> Result<std::result::Result<Outcome, Error>> {
        Ok(self.world.call(self.client, op, 5 * SECOND)?.result)
    }

    fn change(&mut self, change: SiteChange) -> Result {
        let (turn, before) = (self.world.roster().turn(), self.world.roster().site().clone());
        while *self.world.roster().site() == before {
            _ = self.call(Op::from(&AdminRequest::ChangeSite(turn, Box::new(change.clone()))))?;
            self.stir()?;
        }
        Ok(())
    }

    fn open_in_turn(&mut self) -> Result<Snapshot> {
        loop {
            let request = AdminRequest::OpenInTurn(self.world.roster().turn(), Fences::all());
            match self.call(Op::from(&request))? {
                Ok(Outcome::Snapshots(mut opened)) if opened[0].snapshot.gaps.is_empty() => {
                    return Ok(opened.remove(0).snapshot);
                }
                _ => self.stir()?,
            }
        }
    }

    fn mirror(&mut self, turn: Turn, n: u32, round: u8) -> Result<std::result::Result<Outcome, Error>> {
        let change = MirrorChange::Steps(Atomic::new([Step::put(key(n), vec![round])]).unwrap());
        self.call(Op::Write { id: None, write: Write::Mirror(Box::new(Mirror { turn, change })) })
    }
}

#[test]
fn no_write_lands_after_a_paused_sites_round_and_the_pause_lapses() -> Result {
    for seed in seeds() {
        let (mut site, mut tickets) = (Site::new(seed)?, Vec::new());
        let mut write = |site: &mut Site, count| {
            (0..count).try_for_each(|_| {
                // A conditional write is proposed only some time after it has passed the gates.
                let (value, condition) =
                    (format!("{}", tickets.len()).into(), site.rng.bool().then_some(Condition::Absent));
                let n = if condition.is_some() { KEYS + tickets.len() as u32 } else { site.rng.u32(..KEYS) };
                let write = Conditional { key: key(n), value: Some(value), condition, wants_revision: true };
                tickets.push(site.world.submit(
                    site.client,
                    Op::Write { id: None, write: Write::Conditional(write) },
                    SECOND,
                ));
                site.stir()
            })
        };
        write(&mut site, 150)?;
        let pause = SiteChange::Pause { to: OTHER, until: Default::default() };
        let request = Op::from(&AdminRequest::ChangeSite(Turn::FIRST, Box::new(pause)));
        while site.world.roster().site().is_primary() {
            site.world.submit(site.client, request.clone(), SECOND);
            write(&mut site, 1)?;
        }
        let (last, turn) = (site.open_in_turn()?.revision, site.world.roster().turn());
        write(&mut site, 60)?;
        for ticket in tickets {
            let result = site.world.wait(ticket)?.result;
            assert!(!matches!(result, Ok(Outcome::Revised(revision)) if revision > last), "seed {seed}");
        }
        assert!(
            site.call(Op::Get { key: key(0) })?.is_err() && site.world.roster().turn() == turn,
            "seed {seed}"
        );
        site.world.run_for(SiteChange::LONGEST_PAUSE + SECOND)?;
        let put = Op::Write { id: None, write: Write::Put { key: key(0), value: "resumed".into() } };
        assert_eq!(site.call(put)?, Ok(Outcome::Written), "seed {seed}");
        site.world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_standbys_reads_are_of_its_point_and_no_write_of_an_earlier_turn_lands() -> Result {
    for seed in seeds() {
        let (mut site, mut former, mut seen) = (Site::new(seed)?, None, [0; KEYS as usize]);
        for round in 1..=6 {
            let point = BackupPoint {
                links: vec![round.into()],
                complete_to: TimeOfDay(0),
                generation: 1,
                closed_in: None,
            };
            let source = Source { cluster: OTHER, began: TimeOfDay(0), place: String::new() };
            site.change(SiteChange::Aim {
                source,
                point,
                is_fill: round == 1,
                settings: Vec::new(),
                tables: Default::default(),
            })?;
            let turn = site.world.roster().turn();
            for n in 0..KEYS {
                while site.mirror(turn, n, round)? != Ok(Outcome::Written) {
                    site.stir()?;
                }
                site.stir()?;
                if let Some(former) = former {
                    let stale = site.mirror(former, n, round - 1)?;
                    assert!(
                        !matches!(&stale, Err(Error::Invalid(why)) if why.reason != Reason::Overtaken)
                            && stale.is_err(),
                        "seed {seed}"
                    );
                    let other = site.rng.u32(..KEYS);
                    match site.call(Op::Get { key: key(other) })? {
                        Ok(Outcome::Value(Some(value))) => {
                            let least = std::mem::replace(&mut seen[other as usize], value[0]).max(round - 2);
                            assert!(
                                (least..round).contains(&value[0]),
                                "seed {seed}: {value:?} in round {round}"
                            );
                        }
                        other => panic!("seed {seed}: {other:?}"),
                    }
                }
            }
            let snapshot = site.open_in_turn()?;
            site.change(SiteChange::Reach(snapshot.id, snapshot.revision))?;
            former = Some(turn);
        }
        // The point outlasts the lease of its snapshot.
        site.world.run_for(130 * SECOND)?;
        assert_eq!(
            site.call(Op::Get { key: key(0) })?,
            Ok(Outcome::Value(Some(vec![6].into()))),
            "seed {seed}"
        );
    }
    Ok(())
}
