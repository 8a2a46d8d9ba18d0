//! The commands by which a script's operator accepts a loss, or forks.

use std::collections::BTreeSet;
use std::time::Duration;

use rightlink_census::diagnosis::{Advice, advice, problems};
use rightlink_census::{Census, Presence};
use rightlink_protocol::MachineId;
use rightlink_protocol::recovery::{Doubtful, Failure, Waivers};
use rightlink_sim::world::World;
use rightlink_tree::GroupId;

use crate::line::Line;
use crate::stage::Stage;
use crate::{Flop, Result, cast, malformed};

/// A machine that has just returned hears of the recovery within this time.
const TIME_TO_REPORT: Duration = Duration::from_secs(2);

impl Stage {
    /// `note-advice => WORDS` runs `status`, which must advise accepting a loss, in a sentence with those words. The
    /// command that it gives is kept for `accept-loss advised=true`.
    pub fn note_advice(&mut self, line: &mut Line<'_>) -> Result<()> {
        let (census, words) = (self.world.status(World::run_for)?, line.expectation().unwrap_or_default());
        for advice in advice(&census).into_iter().filter(|advice| advice.describe(&census).contains(words)) {
            match advice {
                Advice::AcceptLoss { groups, machines, waivers } => {
                    self.advised = Some((groups, machines, waivers))
                }
                Advice::Vouch { .. } if words.starts_with("rightlink vouch") => {}
                Advice::Fork { .. } if words.starts_with("rightlink fork") => {}
                _ => continue,
            }
            return Ok(());
        }
        Err(Flop::Unmet(format!("status says: {}", problems(&census).join(" "))))
    }

    /// `problem => WORDS` and `note => WORDS` run `status`, which must have those words in that `list`.
    pub fn expect_status(&mut self, list: fn(&Census) -> Vec<String>, line: &mut Line<'_>) -> Result<()> {
        let said = list(&self.world.status(World::run_for)?).join(" ");
        let words = line.expectation().ok_or_else(|| malformed("an expectation is missing"))?;
        said.contains(words).then_some(()).ok_or_else(|| Flop::Unmet(format!("status says: {said}")))
    }

    /// `save-remains => N` saves every unsalvaged replica that `status` lists. They must have N different keys, and
    /// with `deletes=M` know of so many deletes.
    pub fn save_remains(&mut self, line: &mut Line<'_>) -> Result<String> {
        self.world.run_for(TIME_TO_REPORT)?;
        let keys: BTreeSet<_> = self.world.save_remains()?.into_iter().map(|(key, _)| key).collect();
        let deletes = self.world.saved_deletes().len();
        if line.option_or("deletes", deletes)? != deletes {
            return Err(Flop::Unmet(format!("{deletes} deletes were saved")));
        }
        if line.expectation() != Some(&keys.len().to_string()) {
            return Err(Flop::Unmet(format!("{} keys were saved", keys.len())));
        }
        Ok(format!("{} saved", keys.len()))
    }

    /// `discard-history m4` empties machines that `status` says have stood aside.
    pub fn discard_history(&mut self, line: &mut Line<'_>) -> Result<()> {
        let census = self.world.status(World::run_for)?;
        for machine in self.cast.machines(line, &mut self.world)? {
            let presence = census.machines.get(&machine).or(census.keepers.get(&machine));
            if !matches!(presence, Some(Presence::StandsAside)) {
                return Err(Flop::Unmet(format!("status does not say that {machine} stands aside")));
            }
            self.world.discard_rival_history(machine)?;
        }
        Ok(())
    }

    /// The groups and machines of `accept-loss m1 m2 also=g7`, which gives up every group that is not serving, and any
    /// that is named too. The machines are those through which the command reaches the cluster.
    fn arguments(&mut self, line: &mut Line<'_>) -> Result<(Vec<GroupId>, Vec<MachineId>, Waivers)> {
        if line.option_or("advised", false)? {
            return self.advised.clone().ok_or_else(|| malformed("`note-advice` must come first"));
        }
        let mut groups = stopped_groups(&self.world);
        groups.extend(line.option("also").map(|word| cast::group(word, &mut self.world)).transpose()?);
        if let Some(spared) = line.option("but") {
            let spared = cast::group(spared, &mut self.world)?;
            groups.retain(|&group| group != spared);
        }
        let is_attested = line.option_or("stopped", true)?;
        let waivers = if is_attested { self.world.all_are_stopped() } else { Waivers::default() };
        Ok((groups, self.cast.machines(line, &mut self.world)?, waivers))
    }

    /// Runs the command beside any that is under way, and returns how it ended. Without `waits`, it only begins.
    pub fn accept_loss(&mut self, line: &mut Line<'_>, waits: bool) -> Result<Option<String>> {
        let (groups, machines, mut waivers) = self.arguments(line)?;
        waivers.doubtful = match line.option("doubtful") {
            None | Some("keep") => Some(Doubtful::Keep),
            Some("drop") => Some(Doubtful::Drop),
            Some("unsaid") => None,
            Some(_) => return Err(malformed("`doubtful` is `keep`, `drop` or `unsaid`")),
        };
        self.world.withhold_word(waivers.doubtful.is_none());
        self.world.begin_rival_recovery(&groups, &machines, waivers);
        self.await_run(line, waits)
    }

    /// Runs `fork m3 spares=2`, which first restarts those machines with `--leave-cluster`.
    pub fn fork(&mut self, line: &mut Line<'_>, waits: bool) -> Result<Option<String>> {
        let (spares, machines) = (line.option_or("spares", 0)?, self.cast.machines(line, &mut self.world)?);
        self.world.begin_fork(&machines, spares, Waivers::default())?;
        self.await_run(line, waits)
    }

    fn await_run(&mut self, line: &mut Line<'_>, waits: bool) -> Result<Option<String>> {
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
