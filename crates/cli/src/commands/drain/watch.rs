//! Following a drain to its end, and saying why if it is not getting on.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use indicatif::HumanBytes;
use rightlink_census::{Census, Fleet, Group, diagnosis};
use rightlink_protocol::MachineId;
use rightlink_protocol::roster::Stage;

use crate::failure::{Exit, Result};
use crate::output::{count, list, note};
use crate::wait;

const PROGRESS_EVERY: Duration = Duration::from_secs(1);
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);

/// What stands between the cluster and the end of the drain.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Remainder {
    machines: usize,
    groups: usize,
    bytes: u64,
}

fn unfinished<'a>(census: &'a Census, leaving: &BTreeSet<MachineId>) -> Vec<Group<'a>> {
    let mut groups = census.groups();
    groups.retain(|group| {
        group.entry.stage == Stage::Retiring || group.entry.holders().any(|m| leaving.contains(&m))
    });
    groups
}

impl Remainder {
    fn of(census: &Census, leaving: &BTreeSet<MachineId>) -> Remainder {
        let groups = unfinished(census, leaving);
        Remainder {
            machines: leaving.iter().filter(|machine| census.machines.contains_key(machine)).count(),
            groups: groups.len(),
            bytes: groups
                .iter()
                .map(|group| group.bytes().max(group.copied().1).saturating_sub(group.copied().0))
                .sum(),
        }
    }

    /// New writes add to the bytes all the time, so only a fall shows progress.
    fn has_shrunk_from(&self, before: &Remainder) -> bool {
        self.machines < before.machines || self.groups < before.groups || self.bytes < before.bytes
    }
}

pub async fn watch(fleet: &Fleet, leaving: &BTreeSet<MachineId>, patience: Duration) -> Result {
    let (mut last, mut moved_at, mut shown_at) = (Remainder::default(), Instant::now(), None::<Instant>);
    let give_up = |why: &str| {
        Exit::Unknown.because(format!(
            "the drain has not finished. {why}\nIt goes on by itself once it can. Run this command again to watch it, \
             or with --cancel to call it off."
        ))
    };
    loop {
        // Even if every machine is restarting, the drain goes on when they are back.
        let Ok(census) = Census::take(fleet).await else {
            if moved_at.elapsed() >= patience {
                return Err(give_up("No machine answers."));
            }
            wait::pause(100).await;
            continue;
        };
        if let Some(names) = cancelled(&census, leaving) {
            return Err(Exit::Negative.because(format!("the drain of {names} was cancelled.")));
        }
        let left = Remainder::of(&census, leaving);
        if left == Remainder::default() {
            return Ok(());
        }
        if left.has_shrunk_from(&std::mem::replace(&mut last, left)) {
            moved_at = Instant::now();
        }
        if moved_at.elapsed() >= patience {
            return Err(give_up(&why_stuck(&census, leaving)));
        }
        if shown_at.is_none_or(|at| at.elapsed() >= PROGRESS_EVERY) {
            shown_at = Some(Instant::now());
            let why =
                if moved_at.elapsed() >= EXPLAIN_AFTER { why_stuck(&census, leaving) } else { String::new() };
            note(
                format!("Left to move: {}, {}. {why}", count(left.groups, "group"), HumanBytes(left.bytes))
                    .trim_end(),
            );
        }
        // A census calls every machine twice while the roster is changing, and clients are being served meanwhile.
        wait::pause(100 + 4 * census.machines.len()).await;
    }
}

/// Names the machines that are to stay after all. Only the leader's roster is sure to show that their drain had begun.
fn cancelled(census: &Census, leaving: &BTreeSet<MachineId>) -> Option<String> {
    let roster = &census.roster;
    let is_latest =
        census.roster_is_serving() && census.up().all(|status| status.roster_edition <= roster.edition);
    let stays = |machine: &MachineId| roster.machines.get(machine).is_some_and(|entry| !entry.draining);
    let names = census.addresses(leaving.iter().copied().filter(stays));
    (is_latest && !names.is_empty()).then(|| list(names))
}

fn why_stuck(census: &Census, leaving: &BTreeSet<MachineId>) -> String {
    if !census.roster_is_serving() {
        return "The roster's group is not serving.".into();
    }
    let groups = unfinished(census, leaving);
    let stopped: Vec<_> =
        census.groups().into_iter().filter(Group::is_unavailable).map(|group| group.id).collect();
    let reason = |group: &Group| match diagnosis::obstacle(census, group) {
        Some(reason) => reason,
        None if group.is_unavailable() => format!("Group {} has no majority.", group.id),
        None if group.entry.stage == Stage::Retiring && !stopped.is_empty() => {
            format!("Group {} may need a word from group {}, which is not serving.", group.id, list(&stopped))
        }
        None if group.entry.stage == Stage::Retiring => {
            format!(
                "Group {} has yet to hand over its keys. Moves wait during a check, and for room.",
                group.id
            )
        }
        None if group.entry.reseating.is_some() => {
            format!("The new member of group {} has not caught up.", group.id)
        }
        None => {
            format!("Group {} is waiting for its turn, or for a machine that can take its seat.", group.id)
        }
    };
    groups
        .iter()
        .take(4)
        .map(reason)
        .chain(diagnosis::held_up_electorate(census))
        .collect::<Vec<_>>()
        .join(" ")
}
