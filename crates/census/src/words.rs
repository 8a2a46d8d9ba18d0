//! Numbers and lists as a person would write them.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt::Display;

/// "1 leaf", "12,000 leaves".
pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    let number = number.try_into().unwrap_or(u64::MAX);
    let noun = match noun {
        _ if number == 1 => noun.into(),
        "leaf" => "leaves".into(),
        "log entry" => "log entries".into(),
        _ => format!("{noun}s"),
    };
    format!("{} {noun}", indicatif::HumanCount(number))
}

/// "a, b and c", cut short if there are many.
pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    const SHOWN: usize = 8;
    let mut items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.len() > SHOWN + 1 {
        let more = items.split_off(SHOWN).len();
        items.push(format!("{more} more"));
    }
    match items.split_last() {
        Some((last, rest)) if !rest.is_empty() => format!("{} and {last}", rest.join(", ")),
        _ => items.concat(),
    }
}

/// Leaves out the repeats, as when all the shards of a node have the same thing to say.
pub fn distinct<T: Ord + Clone>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut seen = BTreeSet::new();
    items.into_iter().filter(|item| seen.insert(item.clone())).collect()
}

/// Returns a user's text in a form that can neither begin a line nor command a terminal.
pub fn one_line(text: &str) -> Cow<'_, str> {
    escape(text, char::is_control)
}

/// Writes the chosen control characters as JSON does, so text that was JSON still has the same meaning.
pub fn escape(text: &str, is_chosen: impl Fn(char) -> bool) -> Cow<'_, str> {
    if !text.contains(&is_chosen) {
        return text.into();
    }
    text.chars().map(|c| if is_chosen(c) { format!("\\u{:04x}", c as u32) } else { c.into() }).collect()
}
