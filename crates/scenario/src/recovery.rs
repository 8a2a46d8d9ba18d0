//! The commands by which a script's operator accepts a loss.

use rightlink_census::diagnosis::{Advice, advice, problems};
use rightlink_protocol::MachineId;
use rightlink_protocol::recovery::Failure;
use rightlink_sim::world::World;
use rightlink_tree::GroupId;

use crate::line::Line;
use crate::stage::Stage;
use crate::{Flop, Result, cast, malformed};

impl Stage {
    /// `note-advice => WORDS` runs `status`, which must advise accepting a loss, in a sentence with those words. The
    /// command that it gives is kept for `accept-loss advised=true`.
    pub fn note_advice(&mut self, line: &mut Line<'_>) -> Result<()> {
        let (census, words) = (self.world.status(World::run_for)?, line.expectation().unwrap_or_default());
        for advice in advice(&census).into_iter().filter(|advice| advice.describe(&census).contains(words)) {
            if let Advice::AcceptLoss { groups, machines } = advice {
                self.advised = Some((groups, machines));
                return Ok(());
            }
        }
        Err(Flop::Unmet(format!("status says: {}", problems(&census).join(" "))))
    }

    /// The groups and machines of `accept-loss m1 m2 also=g7`, which gives up every group that is not serving, and any
    /// that is named too. The machines are those through which the command reaches the cluster.
    fn arguments(&mut self, line: &mut Line<'_>) -> Result<(Vec<GroupId>, Vec<MachineId>)> {
        if line.option_or("advised", false)? {
            return self.advised.clone().ok_or_else(|| malformed("`note-advice` must come first"));
        }
        let mut groups = stopped_groups(&self.world);
        groups.extend(line.option("also").map(|word| cast::group(word, &mut self.world)).transpose()?);
        if let Some(spared) = line.option("but") {
            let spared = cast::group(spared, &mut self.world)?;
            groups.retain(|&group| group != spared);
        }
        Ok((groups, self.cast.machines(line, &mut self.world)?))
    }

    /// Runs the command beside any that is under way, and returns how it ended. Without `waits`, it only begins.
    pub fn accept_loss(&mut self, line: &mut Line<'_>, waits: bool) -> Result<Option<String>> {
        let (groups, machines) = self.arguments(line)?;
        self.world.begin_rival_recovery(&groups, &machines);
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
