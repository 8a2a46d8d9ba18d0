//! Spreading a bulk load over the machines as it is written.

use rightlink_client::Client;
use rightlink_tree::Fences;

/// Less than this is not worth an extent of its own. Balance can move as much in one step.
const WORTH_BYTES: usize = 1 << 20;

/// Call this before writing so many bytes to the range. If it fails, they only land where the range already is.
pub async fn scatter(client: &Client, range: &Fences, bytes: usize) {
    if bytes >= WORTH_BYTES {
        let _ = client.scatter(&range.low, range.high.key().map(|high| &high[..])).await;
    }
}
