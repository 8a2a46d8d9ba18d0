//! Those of the twelve rules that one command can break, checked around each in builds with debug assertions.
//!
//! These checks share no code with the commands, and would cost a write two more lookups. Rules 6 and 11 concern whole entries, and
//! are asserted in every build by `replica/apply.rs`. Rule 7 holds because [`apply`](super::apply) is given no clock. The others
//! are about what waits for what, and who may vote, so only the simulator can see them broken.

use rightlink_tree::{Fences, Level, Point, Revision};
use rightlink_wire::{WriteId, divides_partition, partition_keys};

use super::index::{IndexCommand, entry};
use super::records::digest;
use super::{Applied, Command, Target};
use crate::Format;
use crate::message::leaves::Run;
use crate::state::{GroupState, Node};

/// What held just before a command was applied.
pub struct Before {
    revision: Revision,
    format: Format,
    subject: Subject,
}

enum Subject {
    /// A write of format 7 has no `id` here, since other rules tell its retries.
    Write {
        id: Option<(WriteId, Vec<u8>)>,
        was_served: bool,
        was_applied: bool,
    },
    Split {
        level: Level,
        fences: Fences,
        was_root: bool,
    },
    /// The run, and whether it has a part of a partition that the group has whole.
    LetGo(Run, bool),
    /// Entries of the parcel index, and whether each points to a scan's key.
    Entries(bool),
    Other,
}

impl Before {
    pub fn of(command: &Command<'_>, state: &GroupState) -> Before {
        let split = |node: Option<&Node>| {
            node.map_or(Subject::Other, |Node { header, .. }| Subject::Split {
                level: header.level,
                fences: header.fences.clone(),
                was_root: header.is_root,
            })
        };
        let subject = match command {
            Command::Logged(write) => {
                let first = match write.effect.target() {
                    Target::Key(key) => key,
                    Target::Range(keys) => &keys.low,
                };
                let id = write
                    .attempt
                    .via
                    .map(|_| (write.attempt.id, digest::whole_key(&write.effect).into_owned()));
                let was_served = state.nodes.serving(Level::LEAF, Point::At(first)).is_some();
                Subject::Write { was_applied: is_remembered(&id, state) == Some(true), id, was_served }
            }
            Command::Split(command) => split(state.nodes.get(&command.node)),
            Command::Cut(key) => split(state.nodes.serving(Level::LEAF, Point::At(key))),
            Command::LetGo(run, _) => {
                let is_whole = |keys| {
                    state.nodes.extent(run.level, run.fences.top()).is_some_and(|own| own.encloses(&keys))
                };
                let mut inside =
                    run.fences.bounds().filter(|bound| run.level == Level::LEAF && divides_partition(bound));
                Subject::LetGo(run.clone(), inside.any(|bound| partition_keys(bound).is_some_and(is_whole)))
            }
            // Before format 11, a machine of an earlier release may send others.
            Command::Index(IndexCommand::StorePacked(_, entries)) if state.ledger.format() >= Format::V11 => {
                Subject::Entries(
                    entries.iter().all(|entry| entry.is_empty() || entry::record_of(entry).is_some()),
                )
            }
            _ => Subject::Other,
        };
        Before { revision: state.ledger.last_revision(), format: state.ledger.format(), subject }
    }

    /// Says which rule the command has broken, if any.
    pub fn check(self, applied: &Applied, state: &GroupState) -> Result<(), &'static str> {
        let require = |holds: bool, rule| if holds { Ok(()) } else { Err(rule) };
        require(state.ledger.last_revision() >= self.revision, "the counter of revisions has gone back")?;
        require(state.ledger.format() >= self.format, "the group's format has gone back")?;
        let (has_written, has_reshaped) =
            (state.ledger.last_revision() > self.revision, matches!(applied, Applied::Reshaped(_)));
        match self.subject {
            Subject::Write { id, was_served, was_applied } => {
                let is_sent_on = matches!(applied, Applied::Elsewhere) && !has_written;
                require(was_served || is_sent_on, "Rule 1: a write was judged outside the group's leaves")?;
                require(!(was_applied && has_written), "Rule 8: a write took effect again")?;
                require(
                    !has_written || is_remembered(&id, state) != Some(false),
                    "Rule 8: a write's id was not kept",
                )
            }
            Subject::Split { level, fences, was_root } if has_reshaped => {
                let parts = || state.nodes.overlapping(level, &fences);
                let are_served = state
                    .nodes
                    .extent(level, Point::At(&fences.low))
                    .is_some_and(|extent| extent.encloses(&fences));
                require(
                    are_served && parts().all(|part| fences.encloses(part.fences())),
                    "Rule 2: a split has changed which keys are served",
                )?;
                require(
                    was_root || parts().all(|part| part.duties.unposted),
                    "Rule 2: a split has left no duty to post it",
                )
            }
            Subject::LetGo(Run { level, fences }, divides) if has_reshaped => {
                require(!divides, "a handoff has divided a partition")?;
                let is_leaving = state.nodes.overlapping(level, &fences).all(|node| node.leaving);
                require(is_leaving, "Rule 10: the group still serves keys that it has let go of")
            }
            Subject::Entries(are_of_scans) => {
                require(are_of_scans, "an entry of the index points to no scan of the default table")
            }
            Subject::Split { .. } | Subject::LetGo(..) | Subject::Other => Ok(()),
        }
    }
}

fn is_remembered(write: &Option<(WriteId, Vec<u8>)>, state: &GroupState) -> Option<bool> {
    write.as_ref().map(|(id, key)| state.ledger.sessions.may_have_applied(id, key))
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use rightlink_tree::GroupId;
    use rightlink_wire::{Outcome, SessionId, Stamp, Via};

    use super::*;
    use crate::base::planted::Bug;
    use crate::ops::{LoggedWrite, WriteEffect, apply};
    use crate::roster::{FIRST_GROUP, Settings};
    use crate::state::Attempt;
    use crate::{Index, Limits};

    fn founded() -> GroupState {
        let mut state = GroupState::empty(FIRST_GROUP, &Settings::default());
        state.found(None);
        state.ledger.ext.activate(Format::NEWEST);
        state
    }

    fn put() -> Command<'static> {
        let id = WriteId { session: SessionId(7), number: 1, stamp: Stamp(1), settled_below: 1 };
        let attempt = Attempt::new(id, Some(Via::DIRECT));
        Command::Logged(LoggedWrite {
            attempt,
            effect: WriteEffect::Put { key: b"k", value: b"v" },
            is_conditional: false,
            digest: None,
        })
    }

    fn let_go() -> Command<'static> {
        Command::LetGo(Run { level: Level::LEAF, fences: Fences::all() }, GroupId(9))
    }

    fn checked(command: Command<'_>, state: &mut GroupState) -> Result<(), &'static str> {
        Before::of(&command, state).check(&apply(command, Index(5), state, &Limits::default()), state)
    }

    #[test]
    fn a_write_to_a_leaf_that_has_left_breaks_rule_1_unless_it_is_sent_on() {
        let mut state = founded();
        assert_eq!([let_go(), put()].map(|command| checked(command, &mut state)), [Ok(()); 2]);
        let broken = Bug::WriteIgnoresFences.plant_during(|| checked(put(), &mut state));
        assert!(broken.unwrap_err().starts_with("Rule 1:"));
    }

    #[test]
    fn a_split_that_nobody_will_post_breaks_rule_2() {
        let (mut state, cut) = (founded(), |key: &[u8]| Command::Cut(key.into()));
        assert_eq!([cut(b"a"), cut(b"b")].map(|command| checked(command, &mut state)), [Ok(()); 2]);
        let broken = Bug::ForgetPost.plant_during(|| checked(cut(b"c"), &mut state));
        assert!(broken.unwrap_err().starts_with("Rule 2:"));
    }

    #[test]
    fn a_write_that_is_made_without_its_id_or_made_again_breaks_rule_8() {
        let made_anyway = |state: &mut GroupState| {
            let before = Before::of(&put(), state);
            state.ledger.next_revision();
            before.check(&Applied::Done(Outcome::Written), state)
        };
        let mut state = founded();
        assert_eq!(made_anyway(&mut state), Err("Rule 8: a write's id was not kept"));
        assert_eq!([put(), put()].map(|command| checked(command, &mut state)), [Ok(()); 2]);
        assert_eq!(made_anyway(&mut state), Err("Rule 8: a write took effect again"));
    }

    #[test]
    fn a_handoff_that_leaves_its_run_served_breaks_rule_10() {
        let state = founded();
        let broken = Before::of(&let_go(), &state)
            .check(&Applied::Reshaped(|counters| &mut counters.handoffs), &state);
        assert!(broken.unwrap_err().starts_with("Rule 10:"));
    }
}
