//! The commands by which a script's operator accepts a loss.

use rightlink_protocol::recovery::Failure;
use rightlink_sim::world::World;
use rightlink_tree::GroupId;

use crate::line::Line;
use crate::stage::Stage;
use crate::{Flop, Result, cast};

impl Stage {
    /// `accept-loss m1 m2 also=g7 => refused` gives up every group that is not serving, and any that is named too.
    /// The machines are those through which the command reaches the cluster. Without `waits`, it only begins.
    pub fn accept_loss(&mut self, line: &mut Line<'_>, waits: bool) -> Result<Option<String>> {
        let mut groups = stopped_groups(&self.world);
        groups.extend(line.option("also").map(|word| cast::group(word, &mut self.world)).transpose()?);
        if let Some(spared) = line.option("but") {
            let spared = cast::group(spared, &mut self.world)?;
            groups.retain(|&group| group != spared);
        }
        let machines = self.cast.machines(line, &mut self.world)?;
        self.world.begin_recovery(&groups, &machines);
        if !waits {
            return Ok(None);
        }
        let result = loop {
            match self.world.recovery_result() {
                Some(result) => break result.clone(),
                None => self.step()?,
            }
        };
        let (seen, reason) = match result {
            Ok(()) => ("recovered", String::new()),
            Err(Failure::Refused(reason)) => ("refused", reason),
            Err(Failure::Unfinished(reason)) => ("unfinished", reason),
        };
        if line.expectation().unwrap_or("recovered") != seen {
            return Err(Flop::Unmet(format!("the command ended as {seen}. {reason}")));
        }
        Ok(Some(seen.into()))
    }
}

/// The groups in which no replica is serving, of those that the machines which answer know of.
fn stopped_groups(world: &World) -> Vec<GroupId> {
    let answering =
        || world.machines().into_iter().filter(|&id| !world.is_paused(id)).filter_map(|id| world.machine(id));
    let replicas: Vec<_> = answering().flat_map(|machine| machine.status().replicas).collect();
    let serves = |group: &GroupId| replicas.iter().any(|replica| replica.group == *group && replica.serving);
    let roster = answering().map(|machine| machine.roster()).max_by_key(|roster| roster.edition);
    roster
        .into_iter()
        .flat_map(|roster| roster.groups.keys().copied())
        .filter(|group| !serves(group))
        .collect()
}
