//! What some of a replica's leaves would hold if it applied the rest of its log.
//!
//! A follower hears late of what is committed, so the end of its log may hold acknowledged writes, or the last copy of a
//! run that was handed over. A replica of a live group must not apply those entries on its own word. So they are applied
//! to a copy of its state, by the usual rules. The copy has only the nodes that are wanted and those that the entries name,
//! so its size does not depend on how many leaves the group has.

use rightlink_tree::{Fences, Level, Point};

use crate::base::raft::{Entry, Payload};
use crate::ops::{self, Command, Target, apply, leaves_records_alone};
use crate::roster::Settings;
use crate::state::{GroupState, Node, Nodes};
use crate::{Index, Limits};

/// Returns the state as it would be after the `unapplied` entries, which follow the one at `applied`. Only the leaves
/// within `keys`, and those that the entries name, are among its nodes.
pub fn leaves_after(
    keys: Option<&Fences>,
    applied: Index,
    unapplied: &[Entry],
    state: &GroupState,
    settings: &Settings,
    limits: &Limits,
) -> GroupState {
    let mut commands = Vec::new();
    for (at, entry) in (applied.next().0..).map(Index).zip(unapplied) {
        let Payload::Commands(encoded) = &entry.payload else { continue };
        commands.extend(ops::commands(encoded).map(|command| (at, command)));
    }
    let mut copy = GroupState { ledger: state.ledger.clone(), ..GroupState::empty(state.group(), settings) };
    let named = commands.iter().flat_map(|(_, command)| nodes_named_by(command, &state.nodes, limits));
    let wanted = keys.into_iter().flat_map(|keys| state.nodes.overlapping(Level::LEAF, keys));
    for node in wanted.chain(named) {
        if copy.nodes.get(&node.key()).is_none() {
            copy.nodes.insert(node.clone());
        }
    }
    for (at, command) in commands {
        apply(command, at, &mut copy, limits);
    }
    copy
}

/// Returns the nodes that decide what `command` does to other leaves, to the write ids, or to the handoffs.
#[deny(clippy::wildcard_enum_match_arm)]
fn nodes_named_by<'a>(command: &Command<'_>, nodes: &'a Nodes, limits: &Limits) -> Vec<&'a Node> {
    match command {
        Command::Logged(write) => match write.effect.target() {
            Target::Key(key) => nodes.covering(Level::LEAF, Point::At(key)).into_iter().collect(),
            Target::Range(fences) => {
                let is_bounded = matches!(write.effect, ops::WriteEffect::Clear(_));
                let most = if is_bounded { limits.leaves_a_clear } else { usize::MAX };
                nodes.overlapping(Level::LEAF, fences).take(most).collect()
            }
        },
        Command::LetGo(run, _) => nodes.overlapping(run.level, &run.fences).collect(),
        Command::Mend(mending) => nodes.overlapping(Level::LEAF, &mending.keys).collect(),
        Command::SealSegment(seal) => nodes.overlapping(Level::LEAF, &seal.fences).collect(),
        Command::Merge(merge) => {
            let (level, low) = merge.node();
            let points = [Point::below(Some(low)), Point::At(low)];
            points.into_iter().filter_map(|point| nodes.covering(*level, point)).collect()
        }
        Command::Expire(..) | Command::Revert(..) | Command::Purge(..) | leaves_records_alone!() => {
            Vec::new()
        }
    }
}
