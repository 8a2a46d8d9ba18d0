//! Writing many records at once, for `import` and `restore`.
//!
//! Both send ascending records in batches, which a group takes where it has no records yet. What is left goes in single puts.

use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use rightlink_client::{Client, Error, FailureKind, LoadedDepots, Scan, ScanRange};
use rightlink_tree::{Fences, Key, RowsBuilder};
use rightlink_wire::Fill;

use crate::failure::Result;
use crate::output::count;

/// Less than this is not worth an extent of its own. Balance can move as much in one step.
const WORTH_SCATTERING_BYTES: usize = 1 << 20;
/// The writes that one client has in flight, by number and by size.
pub const WINDOW: usize = 1024;
const WINDOW_BYTES: usize = 4 << 20;
/// The window begins at this size and grows while writes are answered within [`PROMPT`]. Otherwise it is halved, so that no
/// write outlasts its deadline in the queue of a slow link.
const FIRST_WINDOW_BYTES: usize = 16 << 10;
const PROMPT: Duration = Duration::from_secs(1);
/// They all go into one leaf, which grows until its split has been committed.
const BATCHES_AT_ONCE: usize = 16;

/// A machine takes up to two seconds to place edges, and may first have to finish with another load's.
const PLACING_TIMEOUT: Duration = Duration::from_secs(5);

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
        if error.why() == rightlink_client::Reason::Expired { Ok(Fate::Expired) } else { Err(error) }
    }
}

/// Says that so many records were [too old](Fate::Expired), and how to store them.
pub fn describe_expired(records: u64) -> String {
    format!(
        "Left out {} that had already expired under this cluster's retention. To store such records, lengthen it or run \
         `rightlink set retention off` or `rightlink table set NAME --retention off`, and repeat this command.",
        count(records, "record")
    )
}

/// Returns the first of these keys that has a record.
pub async fn first_key(keys: &Fences, client: &Client) -> std::result::Result<Option<Key>, Error> {
    let Scan { from, to, .. } = Scan::of(keys);
    let rows = client.scan(ScanRange { from, to, ..ScanRange::default() }.limit(1)).next_page().await;
    Ok(rows.map_err(|stop| stop.error)?.and_then(|rows| rows.iter().next().map(|(key, _)| key.into())))
}

/// Spreads a load over the machines: call this before writing these records to a range that is theirs alone. If
/// it fails, they only land where the range already is.
pub async fn scatter(client: &Client, range: &Fences, records: &[Record<'_>]) {
    if records.iter().map(size).sum::<usize>() >= WORTH_SCATTERING_BYTES {
        let _ = client.scatter(&range.low, range.high.key().map(|high| &high[..])).await;
    }
}

/// Has the right edges of a finished load's depots spread over the machines. If that fails, they move once they are busy.
pub async fn place_edges(client: &Client, depots: LoadedDepots) {
    if let Err(error) = client.with_timeout(PLACING_TIMEOUT).place_edges(depots).await {
        let reason = error.reason();
        crate::output::note(format!(
            "The depots' right edges were not placed, and will spread only under load: {reason}"
        ));
    }
}

/// Divides ascending records into the batches that [`fill_all`] sends. A record that is alone in its batch is left out.
/// Each key grows by `prefix_bytes` when it is sent.
pub fn batches(records: &[Record<'_>], prefix_bytes: usize) -> Vec<Range<usize>> {
    let (mut batches, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (index, &(key, value)) in records.iter().enumerate() {
        let row_bytes = rightlink_tree::Record::new(key, Some(value)).packed_len() + prefix_bytes;
        if bytes + row_bytes > Fill::MAX_BYTES {
            batches.push(start..index);
            (start, bytes) = (index, 0);
        }
        bytes += row_bytes;
    }
    batches.push(start..records.len());
    batches.retain(|batch| batch.len() > 1);
    batches
}

/// Calls `fill` with the number and the rows of each batch, and tells `stored` how many records each success has.
/// Returns the indexes of the records that are not known to be stored, and the failure that must stop the job, if there is one.
pub async fn fill_all<F: Future<Output = std::result::Result<bool, Error>>>(
    records: &[Record<'_>],
    batches: &[Range<usize>],
    fill: impl Fn(usize, Fill) -> F,
    mut stored: impl FnMut(u64),
) -> (Vec<usize>, Option<Error>) {
    let send = |number: usize| {
        let mut rows = RowsBuilder::default();
        records[batches[number].clone()].iter().for_each(|(key, value)| rows.push(key, value));
        fill(number, Fill::new(rows.finish())).map(|outcome| match outcome {
            // The cluster or a proxy is too old for batches, or objects to some record. The puts will tell which.
            Err(
                Error::Invalid { .. }
                | Error::Refused { kind: Some(FailureKind::Denied | FailureKind::Invalid), .. },
            ) => Ok(false),
            outcome => outcome,
        })
    };
    let (mut is_left, mut failure) = (vec![true; records.len()], None::<Error>);
    let ended = |number: usize, outcome| match outcome {
        Ok(true) => {
            is_left[batches[number].clone()].fill(false);
            stored(batches[number].len() as u64);
        }
        Ok(false) => {}
        // An unknown outcome outranks a refusal, which would say that nothing was changed.
        Err(error @ Error::Unknown { .. }) => failure = Some(error),
        Err(error) => _ = failure.get_or_insert(error),
    };
    send_all(
        batches.len(),
        FIRST_WINDOW_BYTES..=WINDOW_BYTES,
        |_| WINDOW_BYTES / BATCHES_AT_ONCE,
        send,
        ended,
    )
    .await;
    ((0..records.len()).filter(|&index| is_left[index]).collect(), failure)
}

/// Calls `put` with the position in `indexes` of each of those records, and tells `ended` the outcomes. Their keys must differ.
pub async fn put_all<T, F: Future<Output = Result<T>>>(
    records: &[Record<'_>],
    indexes: &[usize],
    put: impl Fn(usize) -> F,
    ended: impl FnMut(usize, Result<T>),
) {
    send_all(
        indexes.len(),
        FIRST_WINDOW_BYTES..=WINDOW_BYTES,
        |position| size(&records[indexes[position]]),
        put,
        ended,
    )
    .await
}

/// Calls `send` with each number below `count`, and tells `ended` the outcomes, both in order. So sorted records arrive as at
/// an edge, and leave their leaves nearly full.
///
/// After a failure nothing more is sent, but what was sent is awaited, to learn whether it was written.
async fn send_all<T, E, F: Future<Output = std::result::Result<T, E>>>(
    count: usize,
    window_bytes: RangeInclusive<usize>,
    bytes_of: impl Fn(usize) -> usize,
    send: impl Fn(usize) -> F,
    mut ended: impl FnMut(usize, std::result::Result<T, E>),
) {
    let (mut window, mut bytes, mut sent, mut has_failed) = (FuturesOrdered::new(), 0, 0, false);
    let (least, most) = window_bytes.into_inner();
    let mut room = least;
    for number in 0..count {
        while !has_failed && window.len() < WINDOW && bytes < room && sent < count {
            let began = Instant::now();
            window.push_back(send(sent).map(move |outcome| (outcome, began.elapsed())));
            (sent, bytes) = (sent + 1, bytes + bytes_of(sent));
        }
        let Some((outcome, took)) = window.next().await else { return };
        bytes -= bytes_of(number);
        room = if took < PROMPT { most.min(room + bytes_of(number)) } else { least.max(room / 2) };
        has_failed |= outcome.is_err();
        ended(number, outcome);
    }
}

fn size((key, value): &Record) -> usize {
    key.len() + value.len()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn after_a_failure_what_was_sent_is_awaited_and_no_more_is_sent() {
        let events = RefCell::new(Vec::new());
        let send = |number: usize| {
            events.borrow_mut().push(format!("put{number}"));
            std::future::ready(if number == 1 { Err(()) } else { Ok(()) })
        };
        let ended = |number, _| events.borrow_mut().push(format!("end{number}"));
        send_all(5, WINDOW_BYTES..=WINDOW_BYTES, |_| WINDOW_BYTES / 2, send, ended).now_or_never().unwrap();
        assert_eq!(events.into_inner().join(" "), "put0 put1 end0 put2 end1 end2");
    }

    #[test]
    fn the_records_of_declined_batches_and_those_too_large_for_one_are_left_for_puts() {
        let value = |kib: usize| &[7; 64 << 10][..kib << 10];
        let records = [30, 30, 64, 30, 30, 20, 20, 20].map(|kib| (&b"key"[..], value(kib)));
        let (batches, mut stored) = (batches(&records, 0), 0);
        assert_eq!(batches, [0..2, 3..5, 5..8]);
        let fill = |number, _| std::future::ready(Ok(number != 1));
        let left = fill_all(&records, &batches, fill, |count| stored += count).now_or_never().unwrap();
        assert_eq!((left, stored), ((vec![2, 3, 4], None), 5));
    }
}
