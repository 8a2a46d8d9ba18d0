//! What a script can wait for or insist on, to prove that it is in the situation that it describes.

use std::collections::BTreeMap;

use enumset::EnumSet;
use rightlink_protocol::admin::{Counters, ProofStatus, ReplicaStatus};
use rightlink_protocol::{MachineId, Moment};
use rightlink_sim::world::{Coverage, World};
use rightlink_tree::Level;

use crate::keys::ScriptKey;
use crate::line::Line;
use crate::stage::Stage;
use crate::{Result, malformed};

/// Events are counted from the last `mark`.
#[derive(Default)]
pub struct Mark {
    coverage: Coverage,
    counters: BTreeMap<MachineId, Counters>,
    pub most_hops: u64,
}

impl Mark {
    pub fn now(world: &World) -> Mark {
        let each =
            world.machines().into_iter().filter_map(|id| Some((id, world.machine(id)?.status().counters)));
        Mark { coverage: world.coverage().clone(), counters: each.collect(), most_hops: 0 }
    }

    /// Its counters begin again.
    pub fn note_restart(&mut self, machine: MachineId) {
        self.counters.remove(&machine);
    }

    fn passed(&self, moment: Moment, world: &World) -> u64 {
        let count = |coverage: &Coverage| coverage.reached.get(&moment).copied().unwrap_or(0);
        count(world.coverage()) - count(&self.coverage)
    }

    fn counted(&self, counter: fn(&Counters) -> u64, world: &World) -> u64 {
        let since = |(id, now)| counter(now) - self.counters.get(id).map_or(0, counter);
        Mark::now(world).counters.iter().map(since).sum()
    }
}

/// Reads `measure >= 3`, or with `<=` or `=`. Returns the measure if the comparison is false.
pub fn shortfall(line: &mut Line<'_>, stage: &mut Stage) -> Result<Option<u64>> {
    let (value, relation, bound) = (measure(line, stage)?, line.word()?, line.number()?);
    let holds = match relation {
        "=" => value == bound,
        ">=" => value >= bound,
        "<=" => value <= bound,
        _ => return Err(malformed(format!("`{relation}` is no comparison"))),
    };
    Ok((!holds).then_some(value))
}

fn measure(line: &mut Line<'_>, stage: &mut Stage) -> Result<u64> {
    let (word, Stage { world, cast, mark, load, .. }) = (line.word()?, stage);
    if let Some(counter) = counter(word) {
        return Ok(mark.counted(counter, world));
    }
    if let Some(counts) = replica_state(word) {
        let machines = cast.machines(line, world)?;
        let replicas =
            machines.iter().filter_map(|&id| world.machine(id)).flat_map(|up| up.status().replicas);
        return Ok(replicas.filter(counts).count() as u64);
    }
    Ok(match word {
        "machines" => world.machines().len() as u64,
        "most-hops" => mark.most_hops,
        "load-served" => load.served,
        "load-failed" => load.failed,
        "load-keys-written" => load.keys_written(),
        "machines-down" => world.machines().iter().filter(|&&id| world.machine(id).is_none()).count() as u64,
        "recoveries-known-to" => {
            let up = cast.machines(line, world)?.into_iter().filter_map(|id| world.machine(id));
            up.map(|machine| u64::from(u16::from(machine.roster().recoveries()))).sum()
        }
        "checks-passed-by" => {
            let up = cast.machines(line, world)?.into_iter().filter_map(|id| world.machine(id));
            up.filter(|machine| machine.has_compared_rosters()).count() as u64
        }
        "open-groups-of-one" => {
            let (roster, groups) = (world.roster(), world.roster().groups.iter());
            groups.filter(|(group, entry)| roster.is_open(**group) && entry.members.len() == 1).count() as u64
        }
        "twins-up" => world.twins_up() as u64,
        "depth" | "leaves" | "unposted" | "home-of" => shape(word, line, world)?,
        _ => mark.passed(moment(word)?, world),
    })
}

fn shape(word: &str, line: &mut Line<'_>, world: &mut World) -> Result<u64> {
    if word == "home-of" {
        let (level, key) = (level(line, world)?, ScriptKey::parse(line.word()?)?.bytes());
        return Ok(world.node_at(level, &key)?.map_or(0, |node| node.fact.group.0.into()));
    }
    world.check_tree()?;
    Ok(match word {
        "depth" => u64::from(top(world).0) + 1,
        "leaves" => world.nodes().filter(|node| node.fact.level == Level::LEAF).count() as u64,
        _ => world.nodes().filter(|node| node.unposted).count() as u64,
    })
}

/// `leaf`, `parent` or `root`.
pub fn level(line: &mut Line<'_>, world: &mut World) -> Result<Level> {
    match line.word()? {
        "leaf" => Ok(Level::LEAF),
        "parent" => Ok(Level::LEAF.above()),
        "root" => Ok(world.check_tree().map(|()| top(world))?),
        other => Err(malformed(format!("`{other}` is no level"))),
    }
}

fn top(world: &World) -> Level {
    world.nodes().map(|node| node.fact.level).max().unwrap_or(Level::LEAF)
}

fn counter(word: &str) -> Option<fn(&Counters) -> u64> {
    Some(match word {
        "leaf-splits" => |counters| counters.leaf_splits,
        "merges" => |counters| counters.merges,
        "moves-right" => |counters| counters.moves_right,
        "moves-inside" => |counters| counters.moves_inside,
        "moves-followed" => |counters| counters.moves_followed,
        "moves-down" => |counters| counters.moves_down,
        "waits-for-arrival" => |counters| counters.waits_for_arrival,
        "root-restarts" => |counters| counters.root_restarts,
        "surveys" => |counters| counters.surveys,
        "relays" => |counters| counters.relays_sent,
        "reads" => |counters| counters.reads,
        "pages-read" => |counters| counters.pages_read,
        "pages-damaged" => |counters| counters.pages_damaged,
        "pages-repaired" => |counters| counters.pages_repaired,
        _ => return None,
    })
}

fn replica_state(word: &str) -> Option<fn(&ReplicaStatus) -> bool> {
    Some(match word {
        "groups-led-by" => |replica| replica.serving,
        "unproven-on" => |replica| replica.proof != ProofStatus::Proven,
        "awaiting-word-on" => |replica| matches!(replica.proof, ProofStatus::AwaitingWord { .. }),
        "majority-forgot-on" => |replica| matches!(replica.proof, ProofStatus::MajorityForgot { .. }),
        _ => return None,
    })
}

pub fn moment(word: &str) -> Result<Moment> {
    let named = EnumSet::<Moment>::all().iter().find(|moment| format!("{moment:?}") == word);
    named.ok_or_else(|| malformed(format!("`{word}` is no measure and no moment")))
}
