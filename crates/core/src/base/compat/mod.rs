//! Tells whether a value is within format 7, so that the release which reads only that format would understand it.
//!
//! `format-7.txt` lists the types of that format, and a test keeps the source in step with it. They grow in two ways
//! only: by a variant at the end of an enum, and by a [tagged field](super::extension). So a value is within the format
//! unless it holds one of those.

mod search;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::Serialize;

/// The types of format 7, each with its fields or variants.
pub const FORMAT_7: &str = include_str!("format-7.txt");

/// The names of the variants of each enum. Serde names no module, so enums of the same name share an entry.
static VARIANTS: LazyLock<BTreeMap<&str, Vec<&str>>> = LazyLock::new(|| {
    let word = |text: &'static str| text.split(|c: char| !c.is_alphanumeric()).next().unwrap_or_default();
    let (mut variants, mut name) = (BTreeMap::<_, Vec<_>>::new(), "");
    for line in FORMAT_7.lines() {
        if let Some(variant) = line.strip_prefix("    | ") {
            variants.entry(name).or_default().push(word(variant));
        } else if let Some((_, rest)) = line.split_once("::").filter(|_| !line.starts_with(' ')) {
            name = word(rest);
        }
    }
    variants
});

/// A part of a value that format 7 does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Addition {
    #[error("the variant {0}::{1}")]
    Variant(&'static str, &'static str),
    #[error("a tagged field of {0}")]
    TaggedField(&'static str),
}

/// Returns the first part of `value` that format 7 does not have. It does not look into bytes that are encoded already.
pub fn find_addition<T: Serialize + ?Sized>(value: &T) -> Option<Addition> {
    value.serialize(search::Search::default()).err()
}

fn is_added_variant(name: &str, variant: &str) -> bool {
    /// Some enums have serde spell their variants in lower case, for JSON.
    fn letters(name: &str) -> impl Iterator<Item = u8> {
        name.bytes().filter(u8::is_ascii_alphanumeric).map(|letter| letter.to_ascii_lowercase())
    }
    VARIANTS.get(name).is_some_and(|variants| !variants.iter().any(|old| letters(old).eq(letters(variant))))
}

#[derive(Clone, Copy)]
enum Watch {
    Off,
    On,
    Found(Addition),
}

thread_local! {
    static WATCH: Cell<Watch> = const { Cell::new(Watch::Off) };
}

/// Runs `work`, and also returns the first addition to format 7 in all that it encodes. That covers the commands within
/// log entries and the items within streams, which the simulator would otherwise see only as bytes.
pub fn watch<T>(work: impl FnOnce() -> T) -> (T, Option<Addition>) {
    WATCH.set(Watch::On);
    let result = work();
    match WATCH.replace(Watch::Off) {
        Watch::Found(addition) => (result, Some(addition)),
        Watch::On | Watch::Off => (result, None),
    }
}

/// Shows a value that is being encoded to [`watch`], if that is running.
#[inline]
pub(super) fn note_encoded<T: Serialize + ?Sized>(value: &T) {
    if let Watch::On = WATCH.get() {
        examine(value);
    }
}

#[cold]
fn examine<T: Serialize + ?Sized>(value: &T) {
    WATCH.set(Watch::Off);
    WATCH.set(find_addition(value).map_or(Watch::On, Watch::Found));
}
