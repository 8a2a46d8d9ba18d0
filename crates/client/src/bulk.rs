//! Many lookups or writes in one call. Each has the whole timeout from when it is begun, so no more are begun than the link and
//! the cluster can answer in good time.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rightlink_wire::{FailureKind, Op, Seen, Write};
use tokio::time::Instant;

use crate::{Client, Error, KeyAnswer};

/// What an operation and its answer take on the link, besides the key and the value.
const FRAMING_BYTES: usize = 64;
const FIRST_WINDOW_BYTES: usize = 8 << 10;
const MAX_WINDOW_BYTES: usize = 4 << 20;
const MAX_UNDER_WAY: usize = 4096;
const MAX_GROWTH: f64 = 4.0;
/// The last operation of a window should wait this long behind the others, or a round trip if that is longer, but at most a
/// quarter of the timeout.
const QUEUE: Duration = Duration::from_millis(500);
/// Until a call has been answered, it takes each value to be this large.
const FIRST_VALUE_BYTES: usize = 512;

/// Makes calls of many operations, which are not atomic. Keep one for each client, since it learns what the link can carry.
#[derive(Clone, Debug)]
pub struct Bulk {
    client: Client,
    upload: Arc<Mutex<Window>>,
    download: Arc<Mutex<Window>>,
}

impl Bulk {
    pub fn new(client: Client) -> Bulk {
        let window = || Arc::new(Mutex::new(Window::new(client.timeout())));
        Bulk { upload: window(), download: window(), client }
    }

    /// Returns the values in the order of the keys, or the first error that comes.
    pub async fn get_many(&self, keys: Vec<Bytes>) -> Result<Vec<Option<Bytes>>, Error> {
        let mut values = vec![None; keys.len()];
        let keep =
            |place: usize, answer: Result<KeyAnswer, Error>| answer.map(|found| values[place] = found.value);
        self.run(&self.download, keys.into_iter().map(|key| Op::Get { key }).enumerate(), keep).await?;
        Ok(values)
    }

    /// Returns the keys of the puts that failed, in order, each with its error. The others were made.
    pub async fn put_many(&self, records: Vec<(Bytes, Bytes)>) -> Vec<(Bytes, Error)> {
        self.write_many(records.into_iter().map(|(key, value)| Write::Put { key, value })).await
    }

    /// Does the same for deletes. Each succeeds whether or not its key was there.
    pub async fn delete_many(&self, keys: Vec<Bytes>) -> Vec<(Bytes, Error)> {
        self.write_many(keys.into_iter().map(|key| Write::Delete { key })).await
    }

    async fn write_many(&self, writes: impl Iterator<Item = Write>) -> Vec<(Bytes, Error)> {
        let mut failures = Vec::new();
        let ops = writes.map(|write| (write.key().clone(), Op::Write { id: None, write }));
        let keep = |key: Bytes, answer: Result<KeyAnswer, Error>| {
            failures.extend(answer.err().map(|error| (key, error)));
            Ok::<(), Infallible>(())
        };
        let Ok(()) = self.run(&self.upload, ops, keep).await;
        failures.sort_by(|(one, _), (other, _)| one.cmp(other));
        failures
    }

    /// Gives each operation's tag and answer to `keep`, and stops if that fails.
    async fn run<T, E>(
        &self,
        window: &Mutex<Window>,
        mut ops: impl Iterator<Item = (T, Op)>,
        mut keep: impl FnMut(T, Result<KeyAnswer, Error>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut under_way, mut bytes_under_way) = (FuturesUnordered::new(), 0);
        let (mut room, mut largest_value) = (lock(window).bytes, None);
        for answered in 1usize.. {
            while bytes_under_way < room
                && under_way.len() < MAX_UNDER_WAY
                && let Some((tag, op)) = ops.next()
            {
                let bytes = weigh(&op, largest_value.unwrap_or(FIRST_VALUE_BYTES));
                bytes_under_way += bytes;
                let begun = (tag, bytes, bytes_under_way, Instant::now());
                under_way.push(self.client.pass_on(op, Seen::default()).map(move |answer| (begun, answer)));
            }
            let Some(((tag, bytes, behind, began), answer)) = under_way.next().await else { break };
            bytes_under_way -= bytes;
            room = lock(window).adjust(bytes, behind, began.elapsed(), answer.as_ref().err());
            let value = answer.as_ref().ok().and_then(|answer| answer.value.as_ref());
            largest_value = largest_value.max(Some(value.map_or(0, Bytes::len)));
            keep(tag, answer)?;
            // Answers may come as fast as they are taken, and the caller's thread has other work.
            if answered % MAX_UNDER_WAY == 0 {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }
}

/// Returns about how many bytes the operation puts on the link, if a lookup finds a value of this size.
fn weigh(op: &Op, found_bytes: usize) -> usize {
    FRAMING_BYTES
        + match op {
            Op::Write { write, .. } => write.key().len() + write.value().map_or(0, Bytes::len),
            Op::Get { key } => key.len() + found_bytes,
            _ => 0,
        }
}

fn lock(window: &Mutex<Window>) -> MutexGuard<'_, Window> {
    window.lock().expect("nothing panics under this lock")
}

/// How many bytes one call may have under way in one direction.
#[derive(Debug)]
struct Window {
    bytes: usize,
    timeout: Duration,
    /// The time of an answer that waited behind no other. If even that is slow, a smaller window would not help.
    quickest: Duration,
}

impl Window {
    fn new(timeout: Duration) -> Window {
        Window { bytes: FIRST_WINDOW_BYTES, timeout, quickest: Duration::ZERO }
    }

    /// Notes the end of an operation of so many `bytes`, which was the last of `behind` bytes under way. Returns the new size.
    fn adjust(&mut self, bytes: usize, behind: usize, took: Duration, error: Option<&Error>) -> usize {
        self.bytes = match error {
            None => {
                self.quickest = if behind == bytes { took } else { self.quickest.min(took) };
                let queue = QUEUE.max(self.quickest).min(self.timeout / 4);
                let growth = (self.quickest + queue).div_duration_f64(took).min(MAX_GROWTH);
                let fitting = (behind as f64 * growth) as usize;
                if growth >= 1.0 { self.bytes.max(fitting) } else { self.bytes.min(fitting) }
            }
            // A range that is down takes as long to refuse a few operations as many, and the healthy keys come after them.
            Some(Error::Refused {
                kind: None | Some(FailureKind::Unavailable | FailureKind::Busy), ..
            }) => MAX_WINDOW_BYTES,
            Some(Error::Refused { kind: Some(FailureKind::Overloaded), .. } | Error::Unknown { .. }) => {
                self.bytes.min(behind / 2)
            }
            Some(_) => self.bytes,
        }
        .clamp(FIRST_WINDOW_BYTES, MAX_WINDOW_BYTES);
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 30 full windows over a link, and returns the last one's size and the longest that an answer took.
    fn settle(round_trip: Duration, bytes_a_second: f64, record_bytes: usize) -> (usize, Duration) {
        let (mut window, mut longest) = (Window::new(Duration::from_secs(10)), Duration::ZERO);
        for _ in 0..30 {
            for behind in (record_bytes..window.bytes + record_bytes).step_by(record_bytes) {
                let took = round_trip + Duration::from_secs_f64(behind as f64 / bytes_a_second);
                longest = longest.max(took);
                window.adjust(record_bytes, behind, took, None);
            }
        }
        (window.bytes, longest)
    }

    #[test]
    fn a_window_fills_a_wide_link_however_long_it_is() {
        for round_trip in [1, 600, 3000].map(Duration::from_millis) {
            for record_bytes in [200, 64 << 10] {
                assert_eq!(settle(round_trip, 100e6, record_bytes).0, MAX_WINDOW_BYTES);
            }
        }
    }

    #[test]
    fn a_window_does_not_flood_a_narrow_link() {
        let (bytes, longest) = settle(Duration::from_millis(50), 32e3, 1024);
        assert!(bytes > FIRST_WINDOW_BYTES && longest < Duration::from_secs(1), "{bytes} bytes, {longest:?}");
    }
}
