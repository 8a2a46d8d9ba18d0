//! What the tests share.

pub mod bucket;
mod cluster;
mod http;
mod load;
mod program;
mod raw;
pub mod release;

use std::time::{Duration, Instant};

pub use cluster::{Cluster, move_edge, move_leaf};
pub use http::{fetch, fetch_with};
pub use load::{Load, Records, all_records, assert_holds_exactly, key, put_all, value_of};
pub use program::{BINARY, Ran, Service, limited, rightlink, run};
pub use raw::{RawConnection, forward};

/// Long enough for a busy machine with two cores.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Returns how many shards a node has unless its test says otherwise.
pub fn shards() -> u64 {
    std::env::var("RIGHTLINK_SHARDS").expect("Cargo sets it").parse().unwrap()
}

/// Tries until `attempt` gives something.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        assert!(Instant::now() < deadline, "it never came true that {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    eventually(what, async || holds().then_some(())).await;
}
