//! Puts, deletes and checks of several keys of one partition, as one write.

use bytes::Bytes;
use rightlink_tree::{Fences, Key, Record, Revision};
use serde::{Deserialize, Serialize};

use super::{Access, Condition, Cost, Declaration, Keys, Server, Write};
use crate::{KeyKind, partition_of, split_table};

/// What an [`Atomic`] write does to one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step<B = Bytes> {
    pub key: B,
    pub action: Action<B>,
    /// If it does not hold, no step is made.
    pub condition: Option<Condition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action<B = Bytes> {
    Put(B),
    Delete,
    /// It changes nothing, and is there for its condition.
    Check,
}

impl Step {
    pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Step {
        Step { key: key.into(), action: Action::Put(value.into()), condition: None }
    }

    pub fn delete(key: impl Into<Bytes>) -> Step {
        Step { key: key.into(), action: Action::Delete, condition: None }
    }

    pub fn check(key: impl Into<Bytes>, condition: Condition) -> Step {
        Step { key: key.into(), action: Action::Check, condition: Some(condition) }
    }

    pub fn only_if(self, condition: Condition) -> Step {
        Step { condition: Some(condition), ..self }
    }
}

/// The bits of the byte that begins a packed step. A [`Record`] follows, with the revision that the condition names.
const CONDITION_BITS: u8 = 3;
const IS_CHECK: u8 = 4;

impl<B: AsRef<[u8]>> Step<B> {
    /// Returns the value that it stores.
    pub fn value(&self) -> Option<&[u8]> {
        if let Action::Put(value) = &self.action { Some(value.as_ref()) } else { None }
    }

    /// Returns what it does to its key.
    pub fn access(&self) -> Access {
        match (&self.action, self.condition) {
            (Action::Check, _) => Access::Read,
            (Action::Put(_), Some(Condition::Absent | Condition::AddsOnly)) => Access::Add,
            (Action::Put(_) | Action::Delete, _) => Access::Replace,
        }
    }

    fn pack_into(&self, out: &mut Vec<u8>) {
        let (condition, revision) = match self.condition {
            None => (0, Revision::NONE),
            Some(Condition::Absent) => (1, Revision::NONE),
            Some(Condition::Revision(revision)) => (2, revision),
            Some(Condition::AddsOnly) => (3, Revision::NONE),
        };
        out.push(condition | if matches!(self.action, Action::Check) { IS_CHECK } else { 0 });
        Record { key: self.key.as_ref(), value: self.value(), revision }.pack_into(out);
    }
}

impl<'a> Step<&'a [u8]> {
    /// Returns the steps that are `packed`, up to the first that is malformed.
    pub fn all_in(mut packed: &'a [u8]) -> impl Iterator<Item = Step<&'a [u8]>> + Clone {
        std::iter::from_fn(move || Step::take_from(&mut packed))
    }

    /// Returns the record or the deletion that it makes.
    pub fn change(self) -> Option<Record<'a>> {
        match self.action {
            Action::Put(value) => Some(Record::new(self.key, Some(value))),
            Action::Delete => Some(Record::new(self.key, None)),
            Action::Check => None,
        }
    }

    #[inline]
    fn take_from(packed: &mut &'a [u8]) -> Option<Step<&'a [u8]>> {
        let (&kind, rest) = packed.split_first()?;
        let record = Record::unpack(rest)?;
        let action = match (kind & !CONDITION_BITS, record.value) {
            (0, Some(value)) => Action::Put(value),
            (0, None) => Action::Delete,
            (IS_CHECK, None) => Action::Check,
            _ => return None,
        };
        let condition = match (kind & CONDITION_BITS, record.revision) {
            (2, revision) => Some(Condition::Revision(revision)),
            (_, Revision(1..)) => return None,
            (0, _) => None,
            (1, _) => Some(Condition::Absent),
            _ => Some(Condition::AddsOnly),
        };
        *packed = &rest[record.packed_len()..];
        Some(Step { key: record.key, action, condition })
    }
}

/// Steps that are made all together or not at all, with one revision.
///
/// Their keys ascend, and are of one [partition](partition_of), so that one group has them all. The answer is
/// [`Revised`](crate::Outcome::Revised), or [`Unmet`](crate::Outcome::Unmet) if a condition does not hold.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
pub struct Atomic {
    packed: Bytes,
    first_key: Bytes,
    last_key: Bytes,
    has_condition: bool,
    /// It can destroy no record.
    only_adds: bool,
}

impl Atomic {
    pub const MAX_STEPS: usize = 1000;
    /// The keys, as their table's users know them, and the values.
    pub const MAX_BYTES: usize = 512 << 10;

    /// Takes steps in any order. The error says which limit they are beyond.
    pub fn new<B: AsRef<[u8]>>(steps: impl IntoIterator<Item = Step<B>>) -> Result<Atomic, String> {
        let mut steps = Vec::from_iter(steps);
        let bytes = check_sizes(steps.iter().map(|step| (step.key.as_ref(), step.value())))?;
        steps.sort_unstable_by(|one, other| one.key.as_ref().cmp(other.key.as_ref()));
        let mut packed = Vec::with_capacity(bytes + 32 * steps.len());
        steps.iter().for_each(|step| step.pack_into(&mut packed));
        Ok(Bytes::from(packed).try_into()?)
    }

    #[inline(always)]
    pub(super) fn declaration(&self) -> Declaration<'_> {
        Declaration {
            name: "an atomic write",
            keys: Keys::Steps(self),
            access: if self.only_adds { Access::Add } else { Access::Replace },
            cost: Cost::Slight,
            is_load: true,
            server: Server::Leader,
            format: 10,
        }
    }

    pub fn steps(&self) -> impl Iterator<Item = Step<&[u8]>> + Clone {
        Step::all_in(&self.packed)
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.steps().map(|step| step.key)
    }

    pub fn packed(&self) -> &Bytes {
        &self.packed
    }

    pub fn first_key(&self) -> &Bytes {
        &self.first_key
    }

    /// Returns the keys from the first step's to the last step's.
    pub fn range(&self) -> Fences {
        Fences::new(&self.first_key, Some(&Key::after(&self.last_key)))
    }

    pub fn has_condition(&self) -> bool {
        self.has_condition
    }

    /// Gives each put that has no condition the one under which a role may make it that `only_adds` to its key.
    pub fn restrict_to_adding(&mut self, only_adds: impl Fn(&Bytes) -> bool) {
        let is_restricted = |step: &Step<&[u8]>| {
            step.condition.is_none() && step.value().is_some() && only_adds(&self.packed.slice_ref(step.key))
        };
        if !self.steps().any(|step| is_restricted(&step)) {
            return;
        }
        let mut packed = Vec::with_capacity(self.packed.len());
        for step in self.steps() {
            let condition = step.condition.or(is_restricted(&step).then_some(Condition::AddsOnly));
            Step { condition, ..step }.pack_into(&mut packed);
        }
        *self = Bytes::from(packed).try_into().expect("it has the same steps");
    }

    /// Puts the table's prefix before each key.
    pub(super) fn enter(&mut self, table: crate::TableId) {
        let mut packed = Vec::with_capacity(2 * self.packed.len());
        for step in self.steps() {
            Step { key: &table.key(step.key)[..], ..step }.pack_into(&mut packed);
        }
        *self = Bytes::from(packed).try_into().expect("it has the same steps");
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        check_sizes(self.steps().map(|step| (step.key, step.change().and_then(|change| change.value))))?;
        let partition = partition_of(&self.first_key)
            .ok_or("an atomic write needs a table that was created with --atomic")?;
        let show = |key| match KeyKind::of(key).timed() {
            Some((series, micros, id)) => format!("`{series}/{micros}/{}`", id.escape_ascii()),
            None => format!("`{}`", split_table(key).1.escape_ascii()),
        };
        let mut previous = None;
        for Step { key, action, condition } in self.steps() {
            let problem = match (action, condition) {
                _ if partition_of(key) != Some(partition) => &format!(
                    "is not in the partition of {}. The keys of an atomic write must agree up to their first slash, or have one series",
                    show(&self.first_key)
                ),
                _ if previous == Some(key) => "is named twice",
                _ if previous > Some(key) => "is out of order",
                (Action::Check, None) => "is checked without a condition",
                (_, Some(Condition::Revision(Revision::NONE))) => "needs a revision above zero",
                _ => {
                    previous = Some(key);
                    continue;
                }
            };
            return Err(format!("the key {} {problem}", show(key)));
        }
        Ok(())
    }
}

/// Returns the size of these keys and values, unless they are beyond a limit.
fn check_sizes<'a>(records: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Result<usize, String> {
    let (mut count, mut bytes) = (0, 0);
    for (key, value) in records {
        let value = value.unwrap_or_default();
        Write::validate_record(key, value)?;
        (count, bytes) = (count + 1, bytes + split_table(key).1.len() + value.len());
    }
    if !(1..=Atomic::MAX_STEPS).contains(&count) {
        Err(format!("an atomic write takes from 1 to {} keys, and this has {count}", Atomic::MAX_STEPS))
    } else if bytes > Atomic::MAX_BYTES {
        Err(format!("the keys and values have {bytes} bytes, and the limit is {}", Atomic::MAX_BYTES))
    } else {
        Ok(bytes)
    }
}

impl TryFrom<Bytes> for Atomic {
    type Error = &'static str;

    fn try_from(packed: Bytes) -> Result<Atomic, &'static str> {
        let (mut rest, mut ends, mut has_condition, mut only_adds) = (&packed[..], None, false, true);
        while !rest.is_empty() {
            let step = Step::take_from(&mut rest).ok_or("a step is malformed")?;
            ends = Some((ends.map_or(step.key, |(first, _)| first), step.key));
            has_condition |= step.condition.is_some();
            only_adds &= step.access() != Access::Replace;
        }
        let (first, last) = ends.ok_or("an atomic write has no step")?;
        let (first_key, last_key) = (packed.slice_ref(first), packed.slice_ref(last));
        Ok(Atomic { packed, first_key, last_key, has_condition, only_adds })
    }
}

impl From<Atomic> for Bytes {
    fn from(atomic: Atomic) -> Bytes {
        atomic.packed
    }
}

impl std::fmt::Debug for Atomic {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let owned = |step: Step<&[u8]>| Step {
            key: self.packed.slice_ref(step.key),
            action: match step.action {
                Action::Put(value) => Action::Put(self.packed.slice_ref(value)),
                Action::Delete => Action::Delete,
                Action::Check => Action::Check,
            },
            condition: step.condition,
        };
        f.debug_list().entries(self.steps().map(owned)).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{TableId, TableKind};

    const LOADS: TableId = TableId::new(TableKind { is_timed: false, is_atomic: true }, 1);

    fn key(key: &str) -> Vec<u8> {
        LOADS.key(key.as_bytes())
    }

    fn problem(steps: impl IntoIterator<Item = Step>) -> String {
        Atomic::new(steps).and_then(|atomic| atomic.validate()).err().unwrap_or_default()
    }

    #[test]
    fn steps_come_back_in_the_order_of_their_keys() {
        let seen = Condition::Revision(Revision(41));
        let steps = [
            Step::put(key("17/c"), "").only_if(Condition::Absent),
            Step::check(key("17/a"), seen),
            Step::delete(key("17/b")),
        ];
        let atomic = Atomic::new(steps.clone()).unwrap();
        assert_eq!(format!("{atomic:?}"), format!("{:?}", [&steps[1], &steps[2], &steps[0]]));
        assert_eq!(atomic.range(), Fences::new(&key("17/a"), Some(&key("17/c\0"))));
        for len in 0..atomic.packed.len() {
            let cut = Atomic::try_from(atomic.packed.slice(..len));
            assert!(cut.is_err() || cut.unwrap().steps().count() < 3);
        }
    }

    #[test]
    fn steps_of_two_partitions_or_beyond_a_limit_are_refused() {
        let puts = |count, len| (0..count).map(move |n| Step::put(key(&format!("1/{n:06}")), vec![0; len]));
        assert_eq!([problem(puts(1000, 1)), problem(puts(8, (64 << 10) - 8))], ["", ""]);
        let plain = TableId::new(TableKind::default(), 2).key(b"17/a");
        for (found, expected) in [
            (problem(puts(0, 1)), "this has 0"),
            (problem(puts(1001, 1)), "this has 1001"),
            (problem(puts(8, (64 << 10) - 7)), "the limit is 524288"),
            (problem(puts(1, (64 << 10) + 1)), "the value has"),
            (problem(["17/a", "170/a"].map(key).map(Step::delete)), "`170/a` is not in the partition"),
            (problem(["17", "17/a"].map(key).map(Step::delete)), "`17/a` is not in the partition"),
            (problem(["17/a", "17/a"].map(key).map(Step::delete)), "`17/a` is named twice"),
            (problem([Step::delete(plain)]), "--atomic"),
            (problem([Step::delete("17/a")]), "--atomic"),
            (problem([Step::check(key("17/a"), Condition::Revision(Revision::NONE))]), "above zero"),
        ] {
            assert!(found.contains(expected), "{found}");
        }
    }

    #[test]
    fn only_a_write_that_can_destroy_nothing_passes_for_an_addition() {
        let access = |step: Step| {
            let mut atomic = Atomic::new([Step::check(key("1/a"), Condition::Absent), step]).unwrap();
            atomic.restrict_to_adding(|_| true);
            atomic.declaration().access
        };
        assert_eq!(access(Step::put(key("1/b"), "v")), Access::Add);
        assert_eq!(access(Step::delete(key("1/b"))), Access::Replace);
        assert_eq!(
            access(Step::put(key("1/b"), "v").only_if(Condition::Revision(Revision(2)))),
            Access::Replace
        );
    }
}
