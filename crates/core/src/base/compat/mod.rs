//! Tells whether a value is within a released format, so that the release which reads no newer one would understand it.
//!
//! `format-N.txt` lists the types of format N, and a test keeps the source in step with it. They grow in two ways only:
//! by a variant at the end of an enum, and by a [tagged field](super::extension). A release cannot decode a newer variant or
//! the first tag of a struct, and silently drops any other unknown tag. So a value is within the format unless it holds
//! either, except for the tags of [`REPORTS`].

mod search;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use serde::Serialize;

use super::format::Format;

/// The released formats that are still served, and the types of each with their fields or variants.
pub const RELEASED: [(Format, &str); 2] =
    [(Format::V9, include_str!("format-9.txt")), (Format::V10, include_str!("format-10.txt"))];

const _: () = assert!(
    RELEASED.len() >= Format::NEWEST as usize - Format::OLDEST_SERVED as usize,
    "every format but the newest is released"
);

/// The extensions that only inform an operator. They may gain a tag in any format, since a tool can do without it.
const REPORTS: [&str; 4] = ["CountersExt", "MachineStatusExt", "NodeReportExt", "ReplicaStatusExt"];

static TYPES: LazyLock<BTreeMap<Format, Types>> =
    LazyLock::new(|| RELEASED.map(|(format, listing)| (format, Types::parse(listing))).into());

/// What one format has of the things that can grow.
#[derive(Default)]
struct Types {
    /// The names of the variants of each enum. Serde names no module, so enums of the same name share an entry.
    variants: BTreeMap<&'static str, Vec<&'static str>>,
    /// The names of the tagged fields of each extension.
    tagged: BTreeMap<&'static str, BTreeSet<&'static str>>,
    /// The structs that have an extension.
    extended: BTreeSet<&'static str>,
}

impl Types {
    fn parse(listing: &'static str) -> Types {
        let word = |text: &'static str| {
            text.split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap_or_default()
        };
        let (mut types, mut name) = (Types::default(), "");
        for line in listing.lines() {
            if let Some(variant) = line.strip_prefix("    | ") {
                let attributes = variant.strip_prefix("#[").and_then(|rest| rest.rsplit_once(")]"));
                types
                    .variants
                    .entry(name)
                    .or_default()
                    .push(word(attributes.map_or(variant, |(_, rest)| rest)));
            } else if let Some(extension) = line.strip_prefix("    #[serde(skip)]ext: ") {
                types.extended.insert(name);
                types.tagged.entry(extension).or_default();
            } else if let Some((_, field)) = line.split_once(" => ") {
                types.tagged.entry(name).or_default().insert(word(field));
            } else if let Some((_, rest)) = line.split_once("::").filter(|_| !line.starts_with(' ')) {
                name = word(rest);
            }
        }
        types
    }

    fn lacks_variant(&self, name: &str, variant: &str) -> bool {
        /// Some enums have serde spell their variants in lower case, for JSON.
        fn letters(name: &str) -> impl Iterator<Item = u8> {
            name.bytes().filter(u8::is_ascii_alphanumeric).map(|letter| letter.to_ascii_lowercase())
        }
        self.variants
            .get(name)
            .is_some_and(|known| !known.iter().any(|old| letters(old).eq(letters(variant))))
    }

    /// Says whether the release does not know this field of an extension.
    fn lacks_field(&self, name: &str, field: &str) -> bool {
        self.tagged.get(name).is_some_and(|known| !known.contains(field))
    }
}

/// A part of a value that a format does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Addition {
    #[error("the variant {0}::{1}")]
    Variant(&'static str, &'static str),
    #[error("a tagged field of {0}")]
    TaggedField(&'static str),
    #[error("the tagged field {0}::{1}")]
    Tag(&'static str, &'static str),
}

/// Returns the first part of `value` that `format` does not have. It does not look into bytes that are encoded already.
pub fn find_addition<T: Serialize + ?Sized>(format: Format, value: &T) -> Option<Addition> {
    let search = search::Search::within(TYPES.get(&format)?);
    during(Watch::Searching, || value.serialize(search).err())
}

/// Says whether the serializer is that of [`find_addition`], which must be shown tagged fields as values.
#[inline]
pub(super) fn is_searching() -> bool {
    matches!(WATCH.get(), Watch::Searching)
}

/// Returns the oldest format that has all of `value`.
pub fn format_of<T: Serialize + ?Sized>(value: &T) -> Format {
    TYPES.keys().copied().find(|&format| find_addition(format, value).is_none()).unwrap_or(Format::NEWEST)
}

#[derive(Clone, Copy)]
enum Watch {
    Off,
    On(Format),
    Searching,
    Found(Addition),
}

thread_local! {
    static WATCH: Cell<Watch> = const { Cell::new(Watch::Off) };
}

/// Runs `work`, and also returns the first addition to `format` in all that it encodes. That covers the commands within
/// log entries and the items within streams, which the simulator would otherwise see only as bytes.
pub fn watch<T>(format: Format, work: impl FnOnce() -> T) -> (T, Option<Addition>) {
    WATCH.set(Watch::On(format));
    let result = work();
    match WATCH.replace(Watch::Off) {
        Watch::Found(addition) => (result, Some(addition)),
        Watch::On(_) | Watch::Searching | Watch::Off => (result, None),
    }
}

/// Hides from [`watch`] what `work` encodes. It is for a tagged field, which is judged as a part of its struct.
#[inline]
pub(super) fn unwatched<T>(work: impl FnOnce() -> T) -> T {
    during(Watch::Off, work)
}

#[inline]
fn during<T>(watch: Watch, work: impl FnOnce() -> T) -> T {
    let before = WATCH.replace(watch);
    let result = work();
    WATCH.set(before);
    result
}

/// Shows a value that is being encoded to [`watch`], if that is running.
#[inline]
pub(super) fn note_encoded<T: Serialize + ?Sized>(value: &T) {
    if let Watch::On(format) = WATCH.get() {
        examine(format, value);
    }
}

#[cold]
fn examine<T: Serialize + ?Sized>(format: Format, value: &T) {
    if let Some(addition) = find_addition(format, value) {
        WATCH.set(Watch::Found(addition));
    }
}
