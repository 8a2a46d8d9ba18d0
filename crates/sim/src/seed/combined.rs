//! Runs that combine the parcel index, the feed, fills and changes of retention with handoffs that stall, drains, recoveries,
//! partitions and a slow clock. Each round changes a few of the former while one of the latter lasts, and is then judged.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_protocol::admin::{AdminRequest, Chore, Move, Setting};
use rightlink_protocol::roster::{Settings, is_roster_group};
use rightlink_protocol::{Format, MachineId, Moment, Retention};
use rightlink_tree::{Fences, GroupId, Level, RowsBuilder};
use rightlink_wire::{Fill, INDEX_START, Op, Outcome, Scan, TableId, Where, Write};

use super::tenants::Tenants;
use super::{Mirror, Run, pick};
use crate::world::{ClientKind, ClientNo, Crash, Detail, Fault, Finalizer, Party, Setup, World};
use crate::{Broken, Violation, catch_panic};

type Result<T = ()> = std::result::Result<T, Violation>;

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(30);
const ROUNDS: u8 = 3;
/// A user's key in the index's range.
const RESERVED_KEY: Bytes = Bytes::from_static(&[0xff; 9]);

pub fn run_combined(seed: u64, detail: Detail) -> Run {
    run(seed, detail, false, false)
}

/// Adds [tables](Tenants), and the upgrade that they need. The mirror then reads all tables, as a backup does.
pub fn run_tabled(seed: u64, detail: Detail) -> Run {
    run(seed, detail, true, false)
}

pub(super) fn run(seed: u64, detail: Detail, has_tables: bool, is_sweeping: bool) -> Run {
    let mut rng = Rng::with_seed(seed);
    let (settings, format) = (
        Settings { leaf_records: 4, ..Settings::default() },
        pick(&[Format::OLDEST_SERVED, Format::NEWEST], &mut rng),
    );
    let mut world = World::new(Setup { seed, machines: 9, format, settings, detail, ..Setup::default() });
    let verdict = catch_panic(|| {
        world.await_groups()?;
        let client = world.add_client(ClientKind::Smart(world.machines()));
        let (mirror, written) = (Mirror::new(is_sweeping), BTreeSet::from([RESERVED_KEY]));
        let (tenants, finalizer) = (has_tables.then(|| Tenants::new(client)), Finalizer::default());
        Story {
            world: &mut world,
            rng,
            client,
            tenants,
            finalizer,
            mirror,
            written,
            round: 0,
            doomed_depot: 1,
        }
        .play()
    });
    let simulated = Duration::from_micros(world.now().as_micros());
    Run { verdict, coverage: world.coverage().clone(), simulated, trace: world.trace.take() }
}

struct Story<'a> {
    world: &'a mut World,
    rng: Rng,
    client: ClientNo,
    tenants: Option<Tenants>,
    finalizer: Finalizer,
    mirror: Mirror,
    written: BTreeSet<Bytes>,
    /// Each round has a parcel of its own, which is this byte.
    round: u8,
    /// A retention is for this depot. Once it has been lifted, what is put there must stay.
    doomed_depot: u32,
}

impl Story<'_> {
    fn play(mut self) -> Result {
        for round in 0..ROUNDS {
            self.round = round;
            self.world.hold(Chore::Balance, 3600 * SECOND);
            if self.tenants.is_some() && round > 0 {
                std::mem::take(&mut self.finalizer).finish(self.world)?;
            }
            self.write_scans()?;
            self.change_things()?;
            for _ in 0..4 {
                self.begin_move()?;
                self.world.run_for(SECOND / 10)?;
            }
            self.change_things_during_fault()?;
            self.world.heal();
            self.world.run_for(3 * SECOND)?;
            let saved = self.world.save_remains()?;
            self.demand_written(saved.iter().map(|(key, _)| key))?;
            self.world.await_groups()?;
            self.world.await_drains()?;
            self.judge()?;
        }
        Ok(())
    }

    fn change_things_during_fault(&mut self) -> Result {
        let Some((giver, receiver)) = self.begin_move()? else { return Ok(()) };
        let [givers, receivers] =
            [giver, receiver].map(|group| self.world.roster().members_of(group).to_vec());
        match self.rng.u8(..6) {
            0 => {
                self.world.inject(Fault::WallClock(receivers[0], -600_000_000))?;
                self.change_things()?;
                self.world.run_for(2 * RETENTION)?;
                self.judge()?;
                self.world.inject(Fault::WallClock(receivers[0], 0))
            }
            1 => {
                self.world.run_for(SECOND / 10)?;
                self.cut(&receivers, &self.world.machines())?;
                self.change_things()?;
                self.write_scans()?;
                self.world.run_for(2 * RETENTION)
            }
            2 => {
                self.world.run_for(pick(&[Duration::ZERO, SECOND], &mut self.rng))?;
                self.lose(&receivers[1..])
            }
            _ => {
                self.cut(&givers, &receivers)?;
                self.change_things()?;
                self.begin_move_of(&RESERVED_KEY, giver)?;
                if self.rng.bool() {
                    self.request(&AdminRequest::Drain(receivers[0]))?;
                    self.world.run_until(PATIENCE, |world| world.roster().has_removed_group(receiver))?;
                }
                self.world.run_for(SECOND)?;
                let leader = self.world.leader_of(giver);
                leader.map_or(Ok(()), |leader| self.world.inject(Fault::Crash(leader, Crash::Kill)))
            }
        }
    }

    fn cut(&mut self, side: &[MachineId], from: &[MachineId]) -> Result {
        let others = from.iter().copied().filter(|machine| !side.contains(machine));
        let side = side.iter().copied().map(Party::Machine).collect();
        self.world.inject(Fault::Cut(side, others.map(Party::Machine).collect()))
    }

    fn lose(&mut self, machines: &[MachineId]) -> Result {
        machines.iter().try_for_each(|&machine| self.world.inject(Fault::Crash(machine, Crash::Kill)))?;
        self.world.run_for(2 * SECOND)?;
        self.change_things()?;
        let groups = self.world.roster().groups.iter().filter(|(group, _)| !is_roster_group(**group));
        let lost = groups.filter(|(_, entry)| machines.iter().all(|machine| entry.members.contains(machine)));
        let (lost, mut survivors) = (Vec::from_iter(lost.map(|(&group, _)| group)), self.world.machines());
        survivors.retain(|&machine| self.world.machine(machine).is_some());
        let recovery = self.world.accept_loss(&lost, &survivors)?;
        recovery.map_err(|failure| Broken::Progress.by(format!("the recovery gave {failure:?}")))
    }

    fn change_things(&mut self) -> Result {
        for _ in 0..3 {
            match &mut self.tenants {
                Some(_) if self.world.roster().format() < Format::NEWEST => self.finalizer.step(self.world),
                Some(tenants) => {
                    tenants.change(self.world, &mut self.rng)?;
                    self.written.extend(tenants.write(self.doomed_depot, self.round, self.world)?);
                }
                None => {}
            }
            let (roster, key) = (self.world.roster(), RESERVED_KEY);
            match self.rng.u8(..10) {
                0..4 => {
                    _ = self
                        .request(&AdminRequest::Set(Setting::ParcelIndex(!roster.parcel_index().is_on())))?
                }
                4..7 if roster.settings.retention.is_none() => {
                    self.request(&self.world.retention(RETENTION, &self.doomed_depot.to_string()))?;
                }
                4..7 => {
                    self.doomed_depot +=
                        u32::from(self.request(&AdminRequest::Set(Setting::Retention(None)))?);
                    self.world.run_for(Retention::LEASE)?;
                }
                // `upgrade finalize` would refuse to go on.
                7 if self.tenants.is_some() && roster.format() < Format::NEWEST => {}
                7 => {
                    self.write(Write::Put { key, value: self.world.now().as_micros().to_string().into() })?
                }
                _ => self.write_scans()?,
            }
            self.world.run_for(pick(&[SECOND / 20, SECOND, SECOND], &mut self.rng))?;
        }
        Ok(())
    }

    /// Returns whether the roster has taken the request.
    fn request(&mut self, request: &AdminRequest) -> Result<bool> {
        let Some(leader) = self.world.leader_of(self.world.roster().home()) else { return Ok(false) };
        Ok(self.world.ask(leader, request)?.is_some())
    }

    fn write(&mut self, write: Write) -> Result {
        self.world.call(self.client, Op::Write { id: None, write }, SECOND / 4).map(drop)
    }

    fn write_scans(&mut self) -> Result {
        for depot in [self.doomed_depot - 1, self.doomed_depot] {
            let (is_fill, mut rows) = (self.rng.bool(), RowsBuilder::default());
            for _ in 0..4 {
                self.world.run_for(SECOND / 1000)?;
                let time = World::time_of_day(self.world.now()).0.to_be_bytes();
                let key = Bytes::from([&depot.to_be_bytes()[..], &time, &[self.round]].concat());
                if depot == self.doomed_depot {
                    self.world.allow_expiry(&key, self.world.now() + RETENTION);
                }
                self.written.insert(key.clone());
                rows.push(&key, b"scanned");
                if !is_fill {
                    self.write(Write::Put { key, value: "scanned".into() })?;
                }
            }
            if is_fill {
                self.write(Write::Fill(Fill::new(rows.finish())))?;
            }
        }
        Ok(())
    }

    /// Has some leaves of records or of entries let go of, half of the time toward the group that a drain would retire first.
    fn begin_move(&mut self) -> Result<Option<(GroupId, GroupId)>> {
        let groups = Vec::from_iter(
            self.world.roster().groups.keys().copied().filter(|&group| !is_roster_group(group)),
        );
        let to = if self.rng.bool() { groups[groups.len() - 1] } else { pick(&groups, &mut self.rng) };
        let record = self.rng.choice(&self.written).expect("there is one").clone();
        let key = pick(&[&record[..], &record, INDEX_START, &[0xff; 9]], &mut self.rng);
        Ok(self.begin_move_of(key, to)?.map(|from| (from, to)))
    }

    /// Runs until the key's group has decided to let go of it, and returns that group.
    fn begin_move_of(&mut self, key: &[u8], to: GroupId) -> Result<Option<GroupId>> {
        let from = self.world.node_at(Level::LEAF, key)?.map(|leaf| leaf.fact.group);
        if let Some(leader) = from.and_then(|from| self.world.leader_of(from)) {
            let decisions = |world: &World| world.coverage().reached.get(&Moment::LetGoProposed).copied();
            let (before, neighbours) = (decisions(self.world), self.rng.u32(..3));
            self.world.tell(
                leader,
                &AdminRequest::Move(Move { level: Level::LEAF, key: key.into(), neighbours, to }),
            );
            self.world.run_until(SECOND / 2, |world| decisions(world) != before)?;
        }
        Ok(from)
    }

    /// Reads the reserved key, so that the history shows whether it was lost, and deletes it if the index needs its range.
    fn unblock_index(&mut self) -> Result {
        self.world.call(self.client, Op::Get { key: RESERVED_KEY }, PATIENCE)?;
        if self.world.roster().parcel_index().is_on() {
            let write = Write::Delete { key: RESERVED_KEY };
            self.world.call(self.client, Op::Write { id: None, write }, PATIENCE)?;
        }
        Ok(())
    }

    /// A record that is there after the lookups was there during them, so their answers must have it.
    fn judge(&mut self) -> Result {
        self.unblock_index()?;
        self.tenants.as_ref().map_or(Ok(()), |tenants| tenants.judge(self.world))?;
        let (is_indexed, mut found) = (self.world.roster().parcel_index().is_on(), BTreeSet::new());
        if is_indexed {
            for parcel in 0..=self.round {
                found.extend(self.whole_answer(parcel)?);
            }
        }
        let mut stored = Vec::new();
        let keep = |rows: &rightlink_tree::Rows| {
            stored.extend(rows.iter().map(|(key, _)| Bytes::copy_from_slice(key)))
        };
        self.world.scan_all(Scan::of(&Fences::all()), keep)?;
        self.demand_written(stored.iter())?;
        stored.retain(|key| TableId::of(key).is_none());
        if let Some(key) = found.iter().find(|key| TableId::of(key).is_some()) {
            return Err(Broken::History.by(format!("the index has {key:?}, which is of a table")));
        }
        if let Some(key) = stored.iter().find(|key| is_indexed && !found.contains(*key)) {
            return Err(Broken::History.by(format!("a whole answer lacks {key:?}")));
        }
        self.mirror.read_one_page(self.world)?;
        if self.rng.bool() || self.round == ROUNDS - 1 {
            self.mirror.judge(self.world)?;
        }
        self.world.check_history()
    }

    fn demand_written<'a>(&self, mut keys: impl Iterator<Item = &'a Bytes>) -> Result {
        let invented = keys.find(|key| !self.written.contains(*key));
        invented.map_or(Ok(()), |key| Err(Broken::History.by(format!("nobody wrote {key:?}"))))
    }

    fn whole_answer(&mut self, parcel: u8) -> Result<Vec<Bytes>> {
        let request = Op::Where(Box::new(Where { parcel: vec![parcel].into(), ..Where::default() }));
        let deadline = self.world.now() + PATIENCE;
        loop {
            match self.world.call(self.client, request.clone(), PATIENCE)?.result {
                Ok(Outcome::Whereabouts(page)) if page.gap.is_none() => {
                    return Ok(page.scans.iter().map(|(key, _)| Bytes::copy_from_slice(key)).collect());
                }
                other if self.world.now() > deadline => {
                    return Err(Broken::Progress.by(format!("a healed cluster's index gave {other:?}")));
                }
                _ => self.world.run_for(SECOND / 10)?,
            }
        }
    }
}
