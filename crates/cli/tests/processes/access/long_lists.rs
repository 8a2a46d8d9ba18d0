//! Lists of depots and cursors that would take far more memory than their requests do.

use rightlink_client::Selection;
use rightlink_gateway::proto;
use rightlink_protocol::codec;
use rightlink_tree::Fences;

use super::intruder::Intruder;
use super::issue;
use crate::support::Cluster;

const OK: u8 = 0;
const INVALID_ARGUMENT: u8 = 3;

#[tokio::test]
async fn a_list_of_depots_beyond_the_limit_is_refused() {
    let cluster = Cluster::up(1, "--secure");
    let reader = issue(&cluster, "ann", "reader");
    let web = Intruder::new(&cluster, 0, Some(&reader)).connect_to_web().await.unwrap();
    for (runs, status) in [(10_000, OK), (10_001, INVALID_ARGUMENT), (200_000, INVALID_ARGUMENT)] {
        let depots = (0..runs).map(|run| (2 * run).to_string()).collect::<Vec<_>>().join(",");
        let selection =
            Some(proto::Selection { depots, end: Some(super::start_of(9)), ..Default::default() });
        let count = proto::CountRequest { selection: selection.clone(), ..Default::default() };
        assert_eq!(web.call("Count", &count).await.unwrap().0, status, "{runs}");
        let export = proto::ExportRequest { selection, ..Default::default() };
        assert_eq!(web.call("Export", &export).await.unwrap().0, status, "{runs}");
    }
}

/// No request would be made for any of them, so going through them would never yield the thread.
#[test]
fn a_selection_of_no_times_has_no_depots_to_go_through() {
    for (since, until) in
        [(Some(5), Some(5)), (Some(6), Some(5)), (None, Some(0)), (Some(u64::MAX), Some(u64::MAX))]
    {
        let selection = Selection { depots: "0-1000".parse().ok(), since, until, ..Selection::default() };
        assert_eq!(selection.ranges(), []);
    }
}

#[test]
fn the_last_depot_is_counted_from_a_time_beyond_every_date() {
    let cluster = Cluster::up(1, "");
    cluster.run("put --hex ffffffff200000000000000050 00").succeeds();
    for (since, count) in [(1 << 60, "1"), (u64::MAX, "0")] {
        let words = format!("count --depots {} --since {since} --time-unit us", u32::MAX);
        assert_eq!(cluster.run(&words).succeeds().split_whitespace().next(), Some(count));
    }
}

#[tokio::test]
async fn a_cursor_with_too_many_pieces_is_refused() {
    let cluster = Cluster::up(1, "--secure");
    let reader = issue(&cluster, "ann", "reader");
    let web = Intruder::new(&cluster, 0, Some(&reader)).connect_to_web().await.unwrap();
    for (pieces, status) in [(1000u32, OK), (100_001, INVALID_ARGUMENT)] {
        let low = |number: u32| if number == 0 { Vec::new() } else { number.to_be_bytes().to_vec() };
        let list: Vec<_> = (0..pieces).map(|number| (low(number), 0u64, None::<()>)).collect();
        let contents = [&b"rlcursor1"[..], &codec::encode(&(Fences::all(), None::<()>, list))].concat();
        let cursor = [&contents[..], &xxhash_rust::xxh3::xxh3_64(&contents).to_be_bytes()].concat().into();
        let request = proto::ChangesRequest { cursor, ..Default::default() };
        assert_eq!(web.call("Changes", &request).await.unwrap().0, status, "{pieces}");
    }
}

/// Bug 792: each takes four bytes of the cursor, and many times that once it is decoded.
#[tokio::test]
async fn a_cursor_with_millions_of_receipts_is_refused() {
    const RESOURCE_EXHAUSTED: u8 = 8;
    let cluster = Cluster::up(1, "--secure");
    let reader = issue(&cluster, "ann", "reader");
    let web = Intruder::new(&cluster, 0, Some(&reader)).connect_to_web().await.unwrap();
    let pieces = [(Vec::<u8>::new(), 0u64, None::<()>)];
    let (switches, lineages, receipts_follow) = ([0u8; 4], Vec::<u64>::new(), 0u8);
    let receipts = vec![[1u8, 0, 0, 0]; 3_000_000];
    let fields = (Fences::all(), None::<()>, &pieces[..], switches, lineages, receipts_follow, receipts);
    let contents = [&b"rlcursor1"[..], &codec::encode(&fields)].concat();
    let cursor = [&contents[..], &xxhash_rust::xxh3::xxh3_64(&contents).to_be_bytes()].concat().into();
    let request = proto::ChangesRequest { cursor, ..Default::default() };
    assert_eq!(web.call("Changes", &request).await.unwrap().0, RESOURCE_EXHAUSTED);
}
