//! Who is who: a script names machines by their part in the story, since it cannot know who will be elected.

use std::collections::BTreeMap;

use rightlink_protocol::{MachineId, witnesses_of};
use rightlink_sim::world::{ClientKind, ClientNo, Party, World};
use rightlink_tree::{GroupId, Level};

use crate::keys::ScriptKey;
use crate::line::{Line, parse};
use crate::{Flop, Result, malformed};

/// The words that end a list of machines.
const STOPS: &[&str] = &["from", "to", "is", "=", "<=", ">="];

#[derive(Default)]
pub struct Cast {
    machines: BTreeMap<String, MachineId>,
    clients: BTreeMap<String, ClientNo>,
}

impl Cast {
    /// `name a b c = replicas-of 7/1`
    pub fn name(&mut self, line: &mut Line<'_>, world: &mut World) -> Result<()> {
        let names: Vec<&str> = std::iter::from_fn(|| line.word_before(STOPS)).collect();
        line.word()?;
        let machines = self.machines(line, world)?;
        if machines.len() < names.len() {
            return Err(Flop::Unmet(format!("there are only {} such machines", machines.len())));
        }
        self.machines.extend(names.into_iter().map(String::from).zip(machines));
        Ok(())
    }

    pub fn machines(&self, line: &mut Line<'_>, world: &mut World) -> Result<Vec<MachineId>> {
        let each = self.parties(line, world)?.into_iter().map(|party| match party {
            Party::Machine(machine) => Ok(machine),
            Party::Client(_) => Err(malformed("a client is no machine")),
        });
        each.collect()
    }

    pub fn parties(&self, line: &mut Line<'_>, world: &mut World) -> Result<Vec<Party>> {
        let mut parties = Vec::new();
        while let Some(word) = line.word_before(STOPS) {
            if let Some(&client) = self.clients.get(word) {
                parties.push(Party::Client(client));
                continue;
            }
            let mut machines = world.machines();
            match word {
                "all" => {}
                "crashed" => machines.retain(|&id| world.machine(id).is_none()),
                "paused" => machines.retain(|&id| world.is_paused(id)),
                "leader-of" => machines = replicas_of(line.word()?, world)?[..1].to_vec(),
                "replicas-of" => machines = replicas_of(line.word()?, world)?,
                "witnesses-of" => machines = witnesses_of(group(line.word()?, world)?, world.roster()),
                name => machines = vec![self.machine(name, world)?],
            }
            parties.extend(machines.into_iter().map(Party::Machine));
        }
        if parties.is_empty() { Err(Flop::Unmet("there is no such machine".into())) } else { Ok(parties) }
    }

    pub fn machine(&self, name: &str, world: &World) -> Result<MachineId> {
        let known = self.machines.get(name).copied().or_else(|| world.roster().machine_at(name));
        let known =
            known.or_else(|| world.left_behind().into_iter().find(|machine| machine.to_string() == name));
        known.ok_or_else(|| malformed(format!("no machine is called `{name}`")))
    }

    /// The client that makes one request of a command.
    pub fn client(&mut self, who: Who<'_>, world: &mut World) -> Result<ClientNo> {
        let kind = match who {
            Who::Via(machine) => ClientKind::Simple(self.machine(machine, world)?),
            Who::At(machine) => ClientKind::Local(self.machine(machine, world)?),
            Who::New(machine) => ClientKind::Smart(vec![self.machine(machine, world)?]),
            Who::Named(name) => {
                let add = || world.add_client(ClientKind::Smart(world.machines()));
                return Ok(*self.clients.entry(name.into()).or_insert_with(add));
            }
        };
        Ok(world.add_client(kind))
    }
}

#[derive(Clone, Copy)]
pub enum Who<'a> {
    /// Asks this machine once, and takes its answer.
    Via(&'a str),
    /// The same, but the machine may serve a read as a follower.
    At(&'a str),
    /// A router that has never made a request, and knows only this machine.
    New(&'a str),
    /// A router that keeps what it learns for the whole script.
    Named(&'a str),
}

impl<'a> Who<'a> {
    pub fn parse(line: &mut Line<'a>) -> Who<'a> {
        let stranger = line.option("via").map(Who::Via).or_else(|| line.option("new-client").map(Who::New));
        let stranger = stranger.or_else(|| line.option("replica").map(Who::At));
        stranger.unwrap_or_else(|| Who::Named(line.option("client").unwrap_or("client")))
    }
}

/// `g7`, `roster`, or a key for the home of its leaf.
pub fn group(word: &str, world: &mut World) -> Result<GroupId> {
    match word.strip_prefix('g') {
        Some(number) => parse(number).map(GroupId),
        None if word == "roster" => Ok(world.roster().home()),
        None => {
            let leaf = world.node_at(Level::LEAF, &ScriptKey::parse(word)?.bytes())?;
            leaf.map(|leaf| leaf.fact.group).ok_or_else(|| Flop::Unmet(format!("{word} is between homes")))
        }
    }
}

/// The leader comes first.
fn replicas_of(word: &str, world: &mut World) -> Result<Vec<MachineId>> {
    let group = group(word, world)?;
    let leader = world.leader_of(group).ok_or_else(|| Flop::Unmet(format!("{word} has no leader")))?;
    let mut members = world.roster().members_of(group).to_vec();
    members.sort_by_key(|&member| member != leader);
    Ok(members)
}
