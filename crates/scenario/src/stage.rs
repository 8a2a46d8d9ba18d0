//! A cluster that is told what to do, one line at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rightlink_census::diagnosis;
use rightlink_protocol::admin::{AdminRequest, Chore, Move};
use rightlink_protocol::recovery::Waivers;
use rightlink_protocol::roster::Settings;
use rightlink_protocol::{Format, Limits, MachineId};
use rightlink_sim::seed::Mirror;
use rightlink_sim::world::{Crash, Detail, Fault, Finalizer, Setup, Ticket, World};
use rightlink_tree::GroupId;

use crate::cast::{self, Cast};
use crate::keys::ScriptKey;
use crate::line::Line;
use crate::load::Load;
use crate::measure::{self, Mark};
use crate::requests::OpenScan;
use crate::{Flop, Result, faults, malformed};

const STEP: Duration = Duration::from_millis(1);
/// Far more than a recovery takes, so that missing it means being stuck.
const PATIENCE: Duration = Duration::from_secs(30);
const WISH_AGAIN_AFTER: Duration = Duration::from_millis(250);
const FOR_GOOD: Duration = Duration::from_secs(86_400);

pub struct Stage {
    pub world: World,
    pub cast: Cast,
    pub mark: Mark,
    pub load: Load,
    pub begun: Vec<Ticket>,
    pub open_scan: Option<OpenScan>,
    /// The arguments of the last `vouch --accept-loss` that `status` advised.
    pub advised: Option<(Vec<GroupId>, Vec<MachineId>, Waivers)>,
    /// Makes each value different.
    pub puts: u64,
    /// The revision that the last `lookup` found.
    pub looked_up: rightlink_wire::Revision,
    /// The reader of `changes`.
    pub mirror: Mirror,
    pub snapshots: BTreeMap<String, rightlink_wire::Snapshot>,
    /// A machine forgets these when it restarts.
    holds: BTreeSet<Chore>,
}

/// From a script's first line. Checkpoints and scrubs come often, so that short stories have them.
pub fn setup(mut line: Line<'_>, seed: u64, detail: Detail) -> Result<Setup> {
    if line.word()? != "cluster" {
        return Err(malformed("a script begins with `cluster`"));
    }
    let usual = Setup::default();
    let (leaf_records, fanout) = (line.option_or("leaf-records", 4)?, line.option_or("fanout", 512)?);
    let limits = Limits {
        checkpoint_interval: Duration::from_millis(line.option_or("checkpoint-ms", 500)?),
        shortest_scrub_rest: Duration::from_secs(line.option_or("scrub-s", 60)?),
        recount_rest: Duration::from_secs(line.option_or("recount-s", usual.limits.recount_rest.as_secs())?),
        tail_bytes: line.option_or("tail-bytes", usual.limits.tail_bytes)?,
        tails_for_absentee: 1,
        stage_bytes: line.option_or("stage-bytes", usual.limits.stage_bytes)?,
        piece_bytes: line.option_or("chunk-bytes", usual.limits.piece_bytes)?,
        run_bytes: line.option_or("run-bytes", usual.limits.run_bytes)?,
        copy_batch_bytes: line.option_or("copy-bytes", usual.limits.copy_batch_bytes)?,
        forwarding_facts_kept: line.option_or("forwarding-facts", usual.limits.forwarding_facts_kept)?,
        electors_polled_by_each: line.option_or("polled-by-each", usual.limits.electors_polled_by_each)?,
        ..usual.limits
    };
    let limits = match line.option("seal-after-ms").map(crate::line::parse).transpose()? {
        Some(ms) => Limits { unsealed_nodes: 0, cold_after: Duration::from_millis(ms), ..limits },
        None => limits,
    };
    let (machines, cache_bytes) =
        (line.option_or("machines", 3)?, line.option_or("cache", usual.cache_bytes)?);
    let shards = line.option_or("shards", 1)?;
    let repair_after =
        Duration::from_secs(line.option_or("repair-s", Settings::default().repair_after.as_secs())?);
    let settings = Settings { leaf_records, fanout, repair_after, ..Settings::default() };
    let trusts_watermarks = line.option_or("trust-watermarks", usual.trusts_watermarks)?;
    let recovery_grace = Duration::from_millis(line.option_or("recovery-grace-ms", 0)?);
    let format = Format::numbered(line.option_or("format", usual.format.number())?)
        .filter(|format| format.check_served().is_ok())
        .ok_or_else(|| malformed("this release serves no such format"))?;
    line.finish().map(|()| Setup {
        seed,
        format,
        machines,
        shards,
        trusts_watermarks,
        recovery_grace,
        settings,
        limits,
        cache_bytes,
        detail,
        ..usual
    })
}

impl Stage {
    pub fn new(setup: Setup) -> Stage {
        let (cast, mark, load, begun, open_scan, advised, puts, looked_up) = Default::default();
        // Nodes live where the script puts them, or it could not know whom to kill.
        let holds = BTreeSet::from([Chore::Balance]);
        let mut stage = Stage {
            world: World::new(setup),
            cast,
            mark,
            load,
            begun,
            open_scan,
            advised,
            puts,
            looked_up,
            mirror: Mirror::default(),
            snapshots: BTreeMap::new(),
            holds,
        };
        stage.renew_holds();
        stage
    }

    /// Returns what was seen, if the command is one that sees something.
    pub fn perform(&mut self, text: &str) -> Result<Option<String>> {
        let (mut line, mut seen) = (Line::new(text), None);
        match line.word()? {
            verb @ ("put" | "get" | "lookup" | "delete" | "atomic" | "atomic-delete") => {
                seen = self.request(verb, &mut line, true)?
            }
            "begin" => seen = self.request(line.word()?, &mut line, false)?,
            "finish" => seen = Some(self.finish(&mut line)?),
            verb @ ("scan" | "scan-back") => seen = Some(self.scan(verb == "scan-back", &mut line)?),
            "changes" => seen = Some(self.changes(&mut line)?),
            "sweep-changes" => self.mirror = Mirror::new(true),
            "place-hold" => self.place_hold()?,
            "table" => self.change_table(&mut line)?,
            "find-table" => seen = Some(self.find_table(&mut line)?),
            "scan-table" => seen = Some(self.scan_table(&mut line)?),
            "scan-stored" => seen = Some(self.scan_stored(&mut line)?),
            "retention" => self.set_retention()?,
            "index" => self.switch_index(line.word()?)?,
            "where" => seen = Some(self.find_parcel(&mut line)?),
            "count" => seen = Some(self.count(&mut line)?),
            "delete-range" => self.delete_range(&mut line)?,
            "snapshot" => seen = Some(self.open_snapshot(&mut line)?),
            "release-snapshot" => self.release_snapshot(&mut line)?,
            "read" => seen = Some(self.read_snapshot(&mut line)?),
            "go-on" => seen = Some(self.go_on(&mut line)?),
            "load" => {
                let clients = line.option_or("clients", 4)?;
                self.load.begin(ScriptKey::parse_all(&mut line)?, clients, &mut self.world);
            }
            "stop-load" => self.load.stop(),
            "expect" => return self.insist(text, Duration::ZERO).map(|()| None),
            "await" => return self.insist(text, PATIENCE).map(|()| None),
            "mark" => self.mark = Mark::now(&self.world),
            "run-ms" => (0..line.number()?).try_for_each(|_: u32| self.step())?,
            "name" => self.cast.name(&mut line, &mut self.world)?,
            verb @ ("hold" | "release") => self.hold(verb == "hold", line.word()?)?,
            verb @ ("move" | "begin-move") => self.move_nodes(&mut line, verb == "move")?,
            "stop" => {
                let machines = self.cast.machines(&mut line, &mut self.world)?;
                self.world.stop(&machines)?;
            }
            "crash-loop" => {
                let machines = self.cast.machines(&mut line, &mut self.world)?;
                for _ in 0..line.option_or("times", 1)? {
                    machines.iter().try_for_each(|&id| self.world.inject(Fault::Crash(id, Crash::Kill)))?;
                    machines.iter().try_for_each(|&id| self.world.inject(Fault::Restart(id)))?;
                    (0..1000).try_for_each(|_| self.step())?;
                }
            }
            "vouch" => {
                let machines = self.cast.machines(&mut line, &mut self.world)?;
                machines.into_iter().for_each(|id| self.world.tell(id, &AdminRequest::Vouch));
            }
            verb @ ("accept-loss" | "begin-accept-loss") => {
                seen = self.accept_loss(&mut line, verb == "accept-loss")?
            }
            verb @ ("fork" | "begin-fork") => seen = self.fork(&mut line, verb == "fork")?,
            "replace-left-behind" => self.world.replace_left_behind()?,
            "save-remains" => seen = Some(self.save_remains(&mut line)?),
            "discard-history" => self.discard_history(&mut line)?,
            "note-advice" => self.note_advice(&mut line)?,
            "drain" => {
                let through = self.world.leader_of(self.world.roster().home());
                let through = through.ok_or_else(|| Flop::Unmet("the roster has no leader".into()))?;
                let machines = self.cast.machines(&mut line, &mut self.world)?;
                machines.into_iter().for_each(|id| self.world.tell(through, &AdminRequest::Drain(id)));
            }
            "power-cut-before-writes-land" => {
                let machines = self.cast.machines(&mut line, &mut self.world)?;
                self.world.cut_power_before_writes_land(&machines)?;
            }
            "finalize" => Finalizer::default().finish(&mut self.world)?,
            "exceed-fault-model" => self.world.exceed_fault_model(),
            "problem" => self.expect_status(diagnosis::problems, &mut line)?,
            "note" => self.expect_status(diagnosis::notes, &mut line)?,
            "revoke" => seen = Some(self.revoke(&mut line)?),
            "interrupt" => self.world.interrupt_recovery(),
            "await-drains" => self.world.await_drains()?,
            "settle" => self.settle()?,
            "check" => seen = Some(self.check()?),
            verb => {
                let faults = faults::parse(verb, &mut line, &self.cast, &mut self.world)?;
                faults.into_iter().try_for_each(|fault| self.inject(fault))?;
            }
        }
        line.finish().map(|()| seen)
    }

    pub fn step(&mut self) -> Result<()> {
        self.load.step(&mut self.world);
        Ok(self.world.run_for(STEP)?)
    }

    fn insist(&mut self, text: &str, patience: Duration) -> Result<()> {
        let deadline = self.world.now() + patience;
        loop {
            let mut line = Line::new(text);
            line.word()?;
            match measure::shortfall(&mut line, self)? {
                None => return line.finish(),
                Some(value) if self.world.now() >= deadline => {
                    return Err(Flop::Unreached(value));
                }
                Some(_) => self.step()?,
            }
        }
    }

    fn inject(&mut self, fault: Fault) -> Result<()> {
        if let Fault::Restart(machine) = fault {
            self.mark.note_restart(machine);
        }
        self.world.inject(fault)?;
        self.renew_holds();
        Ok(())
    }

    fn hold(&mut self, holds: bool, word: &str) -> Result<()> {
        let chore = match word {
            "posts" => Chore::Posts,
            "relays" => Chore::Relays,
            "moves" => Chore::Moves,
            "right-links" => Chore::RightLinks,
            "forwarding" => Chore::Forwarding,
            _ => return Err(malformed(format!("`{word}` is no chore"))),
        };
        self.holds.retain(|held| *held != chore);
        self.holds.extend(holds.then_some(chore));
        self.world.hold(chore, if holds { FOR_GOOD } else { Duration::ZERO });
        Ok(())
    }

    /// `revoke thief` revokes a name, and sees whether a quorum stores that.
    fn revoke(&mut self, line: &mut Line<'_>) -> Result<String> {
        let leader = self.world.leader_of(self.world.roster().home());
        let leader = leader.ok_or_else(|| Flop::Unmet("the roster has no leader".into()))?;
        Ok(if self.world.revoke(line.word()?, leader)? { "stored" } else { "not stored" }.into())
    }

    fn renew_holds(&mut self) {
        self.holds.iter().for_each(|&chore| self.world.hold(chore, FOR_GOOD));
    }

    /// `move leaf 7/1 to g7 onwards=9`. Without `waits`, it returns once the giver has decided to let go.
    fn move_nodes(&mut self, line: &mut Line<'_>, waits: bool) -> Result<()> {
        let (level, key) = (measure::level(line, &mut self.world)?, ScriptKey::parse(line.word()?)?.bytes());
        let (_to, to) = (line.word()?, cast::group(line.word()?, &mut self.world)?);
        let wish = Move { level, key: key[..].into(), neighbours: line.option_or("onwards", 0)?, to };
        let proposals =
            |world: &World| world.coverage().reached.get(&rightlink_protocol::Moment::LetGoProposed).copied();
        let (before, deadline, mut wish_at) =
            (proposals(&self.world), self.world.now() + PATIENCE, self.world.now());
        while self.world.now() < deadline {
            let home = self.world.node_at(level, &key)?.map(|node| node.fact.group);
            if home == Some(to) || (!waits && proposals(&self.world) != before) {
                return Ok(());
            }
            if let Some(leader) =
                home.and_then(|home| self.world.leader_of(home)).filter(|_| self.world.now() >= wish_at)
            {
                self.world.tell(leader, &AdminRequest::Move(wish.clone()));
                wish_at = self.world.now() + WISH_AGAIN_AFTER;
            }
            self.step()?;
        }
        Err(Flop::Unmet("the nodes did not move".into()))
    }

    fn settle(&mut self) -> Result<()> {
        self.load.stop();
        self.holds.retain(|chore| !matches!(chore, Chore::Posts | Chore::Relays));
        Ok(self.world.settle().map(drop)?)
    }

    /// Heals everything, and judges the tree and all that clients were told.
    pub fn check(&mut self) -> Result<String> {
        self.world.heal();
        self.renew_holds();
        self.world.check_history()?;
        if self.world.exceeds_fault_model() {
            return Ok("no client was given a wrong answer".into());
        }
        self.settle()?;
        self.mark = Mark::now(&self.world);
        let records = self.world.read_back(false)?;
        self.world.check_history()?;
        Ok(format!("the tree is whole, its copies are fresh, and it holds {records} records"))
    }
}
