//! The snapshots that end with the calls which have opened them.
//!
//! Each has a task from before its opening is sent. The task renews it, and ends it however the call ends.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use rightlink_tree::Fences;
use rightlink_wire::{Nonce, SnapshotId, SnapshotWish};
use tokio::sync::{mpsc, oneshot};

use crate::Client;

/// A client's own snapshot is kept for this long, and that is renewed at this interval. So it outlasts a killed process only by minutes.
pub const LEASE: Duration = Duration::from_secs(300);
const RENEWAL: Duration = Duration::from_secs(60);
const TIME_TO_END: Duration = Duration::from_secs(1);

/// The leases of one client and its clones.
#[derive(Debug, Default)]
pub struct Leases {
    tasks: Mutex<slab::Slab<mpsc::WeakUnboundedSender<Order>>>,
    has_none: Condvar,
}

/// Dropping it ends the snapshot.
#[derive(Debug)]
pub struct Lease(mpsc::UnboundedSender<Order>);

#[derive(Debug)]
enum Order {
    Hold(SnapshotId),
    /// The snapshot is its caller's to keep or release from now on.
    Leave,
    /// The sender is dropped once the snapshot has been ended.
    End(Option<oneshot::Sender<()>>),
}

/// Counts a task for as long as it exists.
struct Entry(Arc<Leases>, usize);

impl Leases {
    fn tasks(&self) -> MutexGuard<'_, slab::Slab<mpsc::WeakUnboundedSender<Order>>> {
        self.tasks.lock().expect("nothing panics under this lock")
    }

    /// Ends all the snapshots, and those that are being opened. It blocks for up to a second while there are any, so the client's
    /// runtime must be on another thread.
    pub fn end_all(&self) {
        let tasks = self.tasks();
        tasks.iter().filter_map(|(_, task)| task.upgrade()).for_each(|task| _ = task.send(Order::End(None)));
        drop(self.has_none.wait_timeout_while(tasks, TIME_TO_END, |tasks| !tasks.is_empty()));
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let mut tasks = self.0.tasks();
        tasks.remove(self.1);
        if tasks.is_empty() {
            self.0.has_none.notify_all();
        }
    }
}

impl Lease {
    /// Begins the lease of what the opening with this nonce is about to make.
    pub fn begin(client: &Client, keys: &Fences, nonce: Nonce) -> Lease {
        let (sender, mut orders) = mpsc::unbounded_channel();
        let entry = Entry(client.leases.clone(), client.leases.tasks().insert(sender.downgrade()));
        let (client, keys) = (client.clone(), keys.clone());
        tokio::spawn(async move {
            let (_entry, mut held) = (entry, None);
            let _waiter = loop {
                match (tokio::time::timeout(RENEWAL, orders.recv()).await, held) {
                    (Ok(Some(Order::Hold(id))), _) => held = Some(id),
                    (Ok(Some(Order::Leave)), _) => return,
                    (Ok(Some(Order::End(waiter))), _) => break waiter,
                    (Ok(None), _) => break None,
                    // A renewal that fails is made again long before the time is up, and a read says so if all have failed.
                    (Err(_), Some(id)) => _ = client.keep_snapshot(id, &keys, LEASE).await,
                    (Err(_), None) => {}
                }
            };
            match held {
                Some(id) => _ = client.release_snapshot(id, &keys).await,
                None => _ = client.wish(&keys, SnapshotWish::Withdraw, nonce).await,
            }
        });
        Lease(sender)
    }

    pub fn hold(&self, id: SnapshotId) {
        _ = self.0.send(Order::Hold(id));
    }

    pub fn leave(self) {
        _ = self.0.send(Order::Leave);
    }

    /// Ends the snapshot, and waits for that.
    pub async fn release(&self) {
        let (waiter, ended) = oneshot::channel();
        _ = self.0.send(Order::End(Some(waiter)));
        _ = ended.await;
    }
}
