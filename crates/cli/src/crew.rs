//! Long jobs that come in many independent pieces, shared among threads.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rand::seq::SliceRandom;
use rightlink_client::{Client, Error, FailureKind};

use crate::failure::{Failure, Result};
use crate::files;
use crate::patience::Patience;
use crate::runtime::block_on_threads;
use crate::target::Target;

/// Beside a socket for each machine, a worker has those of its runtime, and a file with its directory.
const FILES_OF_A_WORKER: usize = 5;
const OTHER_FILES: usize = 12;

/// Each worker has a thread and a client of its own, so it may block on a file between its requests.
pub struct Crew<'a> {
    target: &'a Target,
    workers: usize,
    patience: Patience,
}

impl<'a> Crew<'a> {
    pub fn new(target: &'a Target, workers: u16) -> Crew<'a> {
        Crew { target, workers: workers.into(), patience: Patience::new(target.timeout) }
    }

    /// Does with fewer workers if the process cannot open the files that they need in a cluster of so many machines.
    pub fn among(self, machines: usize) -> Crew<'a> {
        // The command's own thread has a client too.
        let threads = files::most().saturating_sub(OTHER_FILES) / (FILES_OF_A_WORKER + machines);
        Crew { workers: self.workers.min(threads.saturating_sub(1)).max(1), ..self }
    }

    /// Does every piece, and returns the results in no order. After a failure no further piece is begun.
    pub fn work<P: Sync, T: Send>(
        &self,
        pieces: &[P],
        work: impl AsyncFn(&Client, &P) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        self.share(pieces, |shift| {
            block_on_threads(0, async {
                let (client, mut results) = (self.target.client().await?, Vec::new());
                for piece in shift {
                    results.push(work(&client, piece).await?);
                }
                Ok(results)
            })
        })
    }

    /// The same, for work that needs no cluster.
    pub fn work_offline<P: Sync, T: Send>(
        &self,
        pieces: &[P],
        work: impl Fn(&P) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        self.share(pieces, |shift| shift.map(&work).collect())
    }

    fn share<P: Sync, T: Send>(
        &self,
        pieces: &[P],
        worker: impl Fn(&mut dyn Iterator<Item = &P>) -> Result<Vec<T>> + Sync,
    ) -> Result<Vec<T>> {
        // Neighbouring keys tend to share a group. In order, all the workers would crowd onto one machine.
        let mut pieces: Vec<&P> = pieces.iter().collect();
        if self.workers > 1 {
            pieces.shuffle(&mut rand::rng());
        }
        let (taken, failure) = (AtomicUsize::new(0), OnceLock::<Failure>::new());
        let next = || pieces.get(taken.fetch_add(1, Relaxed)).copied().filter(|_| failure.get().is_none());
        let run = || worker(&mut std::iter::from_fn(next)).map_err(|error| failure.set(error));
        let results = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.workers.min(pieces.len())).map(|_| scope.spawn(run)).collect();
            let results = threads.into_iter().flat_map(|thread| thread.join().expect("a worker panicked"));
            results.flatten().collect()
        });
        failure.into_inner().map_or(Ok(results), Err)
    }

    /// Returns how long an outage the job waits out.
    pub fn patience(&self) -> Duration {
        self.patience.span()
    }

    /// Repeats a request through an outage that is longer than its timeout. A write whose outcome is unknown is not
    /// repeated, since that would be a second write: give it [`Crew::patience`] as its timeout.
    pub async fn insist<T>(&self, request: impl AsyncFn() -> std::result::Result<T, Error>) -> Result<T> {
        self.retry(request).await.map_err(Crew::failure)
    }

    /// Does as [`Crew::insist`], for a caller that looks at the last error itself.
    pub async fn retry<T>(
        &self,
        request: impl AsyncFn() -> std::result::Result<T, Error>,
    ) -> std::result::Result<T, Error> {
        self.patience
            .retry(|kind| !matches!(kind, Some(FailureKind::Denied | FailureKind::Invalid)), || request())
            .await
    }

    /// Keeps only the reason of an error. What the client says of changes is true of one request, not of the job.
    pub fn failure(error: Error) -> Failure {
        Failure { message: format!("{}.", error.reason()), ..error.into() }
    }
}
