//! Writing many records at once, for `import` and `restore`.

use std::collections::HashSet;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use rightlink_client::{Client, Error};
use rightlink_tree::Fences;

use crate::failure::Result;
use crate::output::count;

/// Less than this is not worth an extent of its own. Balance can move as much in one step.
const WORTH_SCATTERING_BYTES: usize = 1 << 20;
/// The writes that one client has in flight, by number and by size.
pub const WINDOW: usize = 1024;
const WINDOW_BYTES: usize = 4 << 20;

/// A key and its value.
pub type Record<'a> = (&'a [u8], &'a [u8]);

/// What became of a record whose put does not stop the job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Stored,
    /// Its key had a record, which was kept.
    Present,
    /// The cluster refused it as older than its retention.
    Expired,
}

impl Fate {
    /// Returns the fate of a record whose put ended in `error`, or the error if it must stop the job.
    pub fn after(error: Error) -> std::result::Result<Fate, Error> {
        // If an earlier attempt went unanswered the outcome is unknown, but the record would not stay in any case.
        if error.reason().contains(rightlink_wire::EXPIRED) { Ok(Fate::Expired) } else { Err(error) }
    }
}

/// Says that so many records were [too old](Fate::Expired), and how to store them.
pub fn describe_expired(records: u64) -> String {
    format!(
        "Left out {} that had already expired under this cluster's retention. To store such records, lengthen it or run \
         `rightlink set retention off`, and repeat this command.",
        count(records, "record")
    )
}

/// Spreads a load over the machines: call this before writing these records to a range that is theirs alone. If
/// it fails, they only land where the range already is.
pub async fn scatter(client: &Client, range: &Fences, records: &[Record<'_>]) {
    if records.iter().map(size).sum::<usize>() >= WORTH_SCATTERING_BYTES {
        let _ = client.scatter(&range.low, range.high.key().map(|high| &high[..])).await;
    }
}

/// Calls `put` with the index of each record, and tells `ended` the outcomes, both in order. So sorted records
/// arrive as at an edge, and leave their leaves nearly full.
///
/// After a failure nothing more is sent, but what was sent is awaited, to learn whether it was written.
pub async fn put_all<T, F: Future<Output = Result<T>>>(
    records: &[Record<'_>],
    put: impl Fn(usize) -> F,
    mut ended: impl FnMut(usize, Result<T>),
) {
    let (mut window, mut keys, mut bytes) = (FuturesOrdered::new(), HashSet::new(), 0);
    let (mut sent, mut has_failed) = (0, false);
    for (index, oldest) in records.iter().enumerate() {
        while !has_failed
            && window.len() < WINDOW
            && bytes < WINDOW_BYTES
            && let Some(record) = records.get(sent)
            // Writes in flight may be applied in any order, so a repeated key waits for its earlier write.
            && keys.insert(record.0)
        {
            window.push_back(put(sent));
            (sent, bytes) = (sent + 1, bytes + size(record));
        }
        let Some(outcome) = window.next().await else { return };
        keys.remove(oldest.0);
        bytes -= size(oldest);
        has_failed |= outcome.is_err();
        ended(index, outcome);
    }
}

fn size((key, value): &Record) -> usize {
    key.len() + value.len()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::FutureExt;

    use super::*;
    use crate::failure::Exit;

    /// Each letter is a key, and the write of `!` fails. Returns the sendings and the endings, in order.
    fn events(keys: &str) -> String {
        let records: Vec<Record> = keys.as_bytes().chunks(1).map(|key| (key, key)).collect();
        let events = RefCell::new(Vec::new());
        let put = |index: usize| {
            events.borrow_mut().push(format!("put{index}"));
            std::future::ready(if records[index].0 == b"!" { Err(Exit::Refused.because("")) } else { Ok(()) })
        };
        let ended = |index, _| events.borrow_mut().push(format!("end{index}"));
        put_all(&records, put, ended).now_or_never().unwrap();
        events.into_inner().join(" ")
    }

    #[test]
    fn a_repeated_key_waits_for_its_earlier_write() {
        assert_eq!(events("abac"), "put0 put1 end0 put2 put3 end1 end2 end3");
    }

    #[test]
    fn after_a_failure_what_was_sent_is_awaited_and_no_more_is_sent() {
        assert_eq!(events("!aab"), "put0 put1 end0 end1");
    }
}
