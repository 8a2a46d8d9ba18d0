//! Lets the generator's threads drive a store whose client is asynchronous.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use rightlink_bench::{Cause, Completion, Driver, Failed, Ticket};
use rightlink_tree::{Key, Rows};
use rightlink_wire::{Op, Outcome, Page, Scan, Write};
use tokio::runtime::Handle;

/// The same as `tools/compare/run` gives Rightlink.
pub const TIMEOUT: Duration = Duration::from_secs(5);

/// The three operations of the workload. A read must show every write that was acknowledged before it began.
pub trait Store: Send + Sync + 'static {
    fn put(&self, key: Bytes, value: Bytes) -> impl Future<Output = Result<()>> + Send;
    fn get(&self, key: Bytes) -> impl Future<Output = Result<Option<Bytes>>> + Send;
    /// The first `limit` rows in `[from, to)`, or all if there are fewer.
    fn scan(&self, from: Bytes, to: Bytes, limit: u32) -> impl Future<Output = Result<Rows>> + Send;
}

pub struct StoreDriver<S> {
    runtime: Handle,
    store: Arc<S>,
    /// Bounded by the generator, which limits the requests that it has under way.
    completed: Sender<Completion>,
    completions: Receiver<Completion>,
}

impl<S: Store> StoreDriver<S> {
    pub fn new(runtime: &Handle, store: &Arc<S>) -> StoreDriver<S> {
        let (completed, completions) = mpsc::channel();
        StoreDriver { runtime: runtime.clone(), store: store.clone(), completed, completions }
    }
}

impl<S: Store> Driver for StoreDriver<S> {
    /// All clients share the store's connections.
    fn submit(&mut self, _: Instant, _client: usize, ticket: Ticket, op: Op) {
        let (store, completed) = (self.store.clone(), self.completed.clone());
        self.runtime.spawn(async move {
            let answer = tokio::time::timeout(TIMEOUT, perform(&*store, op)).await;
            let result = answer.unwrap_or_else(|_| Err(anyhow!("no answer within the timeout")));
            let result = result.map_err(|error| Failed::Unknown(format!("{error:#}"), Cause::Other));
            // Nobody listens once the run has given up.
            let _ = completed.send(Completion { ticket, result, hops: 1, root_restarts: 0, group: None });
        });
    }

    fn wait(&mut self, deadline: Instant, completions: &mut Vec<Completion>) {
        let first = self.completions.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        completions.extend(first.into_iter().chain(self.completions.try_iter()));
    }

    fn disconnect(&mut self) {
        unreachable!("--reconnect-every is refused at the start")
    }
}

async fn perform(store: &impl Store, op: Op) -> Result<Outcome> {
    Ok(match op {
        Op::Write { write: Write::Put { key, value }, .. } => {
            store.put(key, value).await?;
            Outcome::Written
        }
        Op::Get { key } => Outcome::Value(store.get(key).await?),
        Op::Scan(Scan { from, to: Some(to), reverse: false, max_rows, .. }) => {
            let rows = store.scan(from, to, max_rows).await?;
            // Without a cursor the page would claim that no key follows, and the checker would hold it to that.
            let last_of_full_page = rows.iter().nth(max_rows as usize - 1);
            let cursor = last_of_full_page.map(|(key, _)| Bytes::copy_from_slice(&Key::after(key)));
            Outcome::Page(Page { rows, cursor })
        }
        other => bail!("{other:?} is not part of the workload"),
    })
}
