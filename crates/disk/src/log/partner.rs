//! The thread that writes the watermark while the log's own thread writes the frame.
//!
//! `io_uring` would save this thread. But many containers forbid it, and its writes can land after their process has been
//! killed and its lock released. `journal/one-wait-for-the-disk.md` compares the two.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::AcqRel;
use std::sync::mpsc::{self, Receiver, Sender};

use rightlink_protocol::storage::{DiskEvent, LogBatch, LogSeq};

use super::copy::CopyKey;
use crate::context::Context;
use crate::error::Result;
use crate::identity::watermark::Watermark;

/// The log's handle on the thread, which ends when this is dropped.
pub(super) struct Partner {
    jobs: Sender<(Watermark, CopyKey, Arc<Commit>)>,
    finished: Receiver<Watermark>,
    /// It has the watermark, which must be closed before the disk is.
    is_at_work: bool,
}

/// A frame that both threads are writing.
pub(super) struct Commit {
    batches: Vec<LogBatch>,
    is_half_done: AtomicBool,
}

impl Commit {
    /// Notes that one of the files is synced. Whichever thread is the later reports the frame, so that neither waits to be woken.
    pub fn finish_half(&self, context: &Context) {
        if self.is_half_done.swap(true, AcqRel) {
            context.report(DiskEvent::Logged(self.newest().seq));
        }
    }

    fn first(&self) -> LogSeq {
        self.batches[0].seq
    }

    fn newest(&self) -> &LogBatch {
        self.batches.last().expect("a frame has a batch")
    }
}

impl Partner {
    pub fn start(context: &Arc<Context>) -> Result<Partner> {
        let ((jobs, queue), (finish, finished)) = (mpsc::channel(), mpsc::channel());
        let (partner, shared) = (Partner { jobs, finished, is_at_work: false }, context.clone());
        let work = move || {
            for (mut watermark, key, commit) in queue {
                let copy = key.copy(commit.first(), commit.batches.iter().map(|batch| &batch.bytes[..]));
                if let Err(error) = watermark.save(commit.newest().mark.clone(), Some(copy)) {
                    // Before the channel closes, which ends the log's thread without a word.
                    shared.fail(error);
                    break;
                }
                commit.finish_half(&shared);
                drop(finish.send(watermark));
            }
            Ok(())
        };
        context.spawn("watermark", work).map(|_| partner)
    }

    /// Begins to save the last batch's mark, with a copy of all these. Every earlier batch must be synced in the log.
    pub fn begin(&mut self, watermark: Watermark, key: CopyKey, batches: &[LogBatch]) -> Arc<Commit> {
        let commit = Arc::new(Commit { batches: batches.to_vec(), is_half_done: false.into() });
        self.is_at_work = self.jobs.send((watermark, key, commit.clone())).is_ok();
        commit
    }

    /// Waits until the watermark is synced. Returns `None` if that failed, which has been reported.
    pub fn finish(&mut self) -> Option<Watermark> {
        std::mem::take(&mut self.is_at_work).then(|| self.finished.recv().ok())?
    }
}

impl Drop for Partner {
    fn drop(&mut self) {
        self.finish();
    }
}
