//! The client over real sockets. The retry rules themselves are tested on a virtual clock, with the router.

mod machine;

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{FutureExt, TryStreamExt};
use machine::Machine;
use rightlink_client::*;
use rightlink_core::admin::{AdminReply, AdminRequest};
use rightlink_tree::Fences;

/// For calls that should succeed, however busy the computer is.
const AMPLE: Duration = Duration::from_secs(60);
/// For calls that cannot.
const BRIEF: Duration = Duration::from_millis(300);

fn key(n: u64) -> Bytes {
    ScanKey::new(17, n, "p").encode()
}

fn numbers(pages: &[Rows]) -> Vec<u64> {
    pages.iter().flat_map(Rows::iter).map(|(key, _)| ScanKey::decode(key).unwrap().micros).collect()
}

async fn start(records: u64, max_in_flight: usize) -> (Machine, Client) {
    let machine = Machine::start(1).await;
    let client =
        Client::connect(&[&machine.address], Options { timeout: AMPLE, max_in_flight, ..Options::default() })
            .await
            .unwrap();
    try_join_all((0..records).map(|n| client.put(key(n), n.to_string()))).await.unwrap();
    (machine, client)
}

async fn scan(client: &Client, range: ScanRange) -> Vec<u64> {
    numbers(&client.scan(range).into_stream().try_collect::<Vec<_>>().await.unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn pipelined_calls_get_their_own_answers_while_connections_keep_breaking() {
    let (machine, client) = start(0, 500).await;
    machine.state().hang_up_every = Some(4001);
    let tasks = (0..20_000).map(|n| {
        let client = client.clone();
        tokio::spawn(async move {
            client.put(key(n), n.to_string()).await.unwrap();
            assert_eq!(client.get(key(n)).await.unwrap().unwrap(), n.to_string());
        })
    });
    try_join_all(tasks).await.unwrap();
    let state = machine.state();
    assert_eq!((state.records.len(), state.applied.len()), (20_000, 20_000));
    assert!(state.repeats > 0, "no write was ever retried");
}

#[tokio::test]
async fn a_call_is_not_tried_again_once_its_principal_has_lost_its_rights() {
    /// It loses them when the machine has had one request.
    struct Revoked(Machine);
    impl Principal for Revoked {
        fn has_rights(&self) -> bool {
            self.0.state().requests == 0
        }
    }
    let (machine, client) = start(0, 1).await;
    // The first request of a new client's write only fetches a stamp.
    let client = client.on_behalf_of(std::sync::Arc::new(Revoked(machine.clone())));
    assert!(matches!(client.put(key(1), "forged").await, Err(Error::Refused { .. })));
    assert!(machine.state().records.is_empty());
}

#[tokio::test]
async fn more_bytes_than_a_socket_holds_get_through() {
    let (_machine, client) = start(0, 1000).await;
    let value = |n: u64| Bytes::from(vec![n as u8; 64 * 1024]);
    try_join_all((0..500).map(|n| client.put(key(n), value(n)))).await.unwrap();
    let values = try_join_all((0..500).map(|n| client.get(key(n)))).await.unwrap();
    assert!(values.into_iter().eq((0..500).map(|n| Some(value(n)))));
}

#[tokio::test]
async fn scans_follow_cursors_both_ways_up_to_their_limit() {
    let (_machine, client) = start(10, 100).await;
    client.delete(key(4)).await.unwrap();
    assert_eq!(client.get(key(4)).await, Ok(None));
    assert_eq!(scan(&client, ScanRange::default()).await, [0, 1, 2, 3, 5, 6, 7, 8, 9]);
    assert_eq!(scan(&client, ScanRange::default().reversed().limit(7)).await, [9, 8, 7, 6, 5, 3, 2]);
    assert_eq!(scan(&client, ScanRange::between(key(2), key(8)).reversed()).await, [7, 6, 5, 3, 2]);
    assert_eq!(scan(&client, ScanRange::between(key(8), key(2))).await, [0; 0]);
    assert_eq!(scan(&client, ScanRange::default().limit(0)).await, [0; 0]);
}

#[tokio::test]
async fn a_scan_goes_on_after_a_page_that_is_empty() {
    let (machine, client) = start(12, 100).await;
    machine.state().hidden = Some(Fences::new(&key(2), Some(&key(10))));
    assert_eq!(scan(&client, ScanRange::default()).await, [0, 1, 10, 11]);
    assert_eq!(scan(&client, ScanRange::default().reversed()).await, [11, 10, 1, 0]);
}

#[tokio::test]
async fn a_scan_that_meets_a_refused_range_says_so_and_can_carry_on() {
    let (machine, client) = start(10, 100).await;
    machine.state().dead = Some(Fences::new(&key(3), None));
    let mut pages = client.scan(ScanRange::default().limit(8));
    assert_eq!(numbers(&[pages.next_page().await.unwrap().unwrap()]), [0, 1, 2]);
    let error = pages.next_page().await.unwrap_err();
    assert_eq!(
        error.to_string(),
        "refused: 17/1970-01-01T00:00:00.000003Z/p..: group 12 has 1 of 3 replicas.\n\
         Nothing was changed. See `rightlink status` for the ranges that are refused.\n\
         The scan is incomplete."
    );
    assert_eq!(error.rest.cursor(), Some(&key(3)));
    machine.state().dead = None;
    assert_eq!(scan(&client, *error.rest).await, [3, 4, 5, 6, 7]);
}

#[tokio::test]
async fn a_clear_that_stops_halfway_does_not_claim_to_have_changed_nothing() {
    let (machine, client) = start(10, 100).await;
    machine.state().dead = Some(Fences::new(&key(4), None));
    assert!(matches!(client.clear(key(5), None).await, Err(Error::Refused { .. })));
    assert!(matches!(client.clear(key(1), Some(key(9))).await, Err(Error::Unknown { .. })));
    machine.state().dead = None;
    client.clear(key(1), Some(key(9))).await.unwrap();
    assert_eq!(scan(&client, ScanRange::default()).await, [0, 9]);
}

#[tokio::test]
async fn silence_leaves_a_write_unknown_and_holds_back_the_calls_behind_it() {
    let (machine, client) = start(1, 1).await;
    machine.state().mute = true;
    let (patient, hasty) = (client.with_timeout(10 * BRIEF), client.with_timeout(BRIEF));
    let (first, second) = tokio::join!(biased; patient.put(key(1), "v"), hasty.put(key(2), "v"));
    assert!(matches!(first, Err(Error::Unknown { .. })), "{first:?}");
    assert!(matches!(second, Err(Error::Refused { .. })), "{second:?}");
    assert!(!machine.state().records.contains_key(&key(2)));
}

#[tokio::test]
async fn a_call_that_is_dropped_while_it_waits_is_never_sent() {
    let (machine, client) = start(1, 1).await;
    let (first, dropped, last) = tokio::join!(
        biased;
        client.put(key(1), "v"),
        async { client.put(key(2), "v").now_or_never() },
        client.put(key(3), "v"),
    );
    assert_eq!((first, dropped, last), (Ok(()), None, Ok(())));
    assert!(!machine.state().records.contains_key(&key(2)));
}

#[tokio::test]
async fn a_write_that_reaches_nobody_is_refused() {
    // It accepts connections, as a frozen machine's kernel does, but never answers a Hello.
    let frozen = machine::listen();
    let addresses = [frozen.local_addr().unwrap().to_string(), "127.0.0.1:1".into()];
    let client = Client::connect(&addresses, Options { timeout: BRIEF, ..Options::default() }).await.unwrap();
    assert!(matches!(client.put(key(1), "v").await, Err(Error::Refused { kind: None, .. })));
    for address in &addresses {
        assert!(matches!(client.admin(address, AdminRequest::Vouch).await, Err(Error::Refused { .. })));
    }
}

#[tokio::test]
async fn bad_input_is_invalid() {
    let (machine, client) = start(0, 1).await;
    assert!(matches!(client.put(key(1), vec![0; 70_000]).await, Err(Error::Invalid { .. })));
    assert_eq!(machine.state().requests, 0);
    for addresses in [&[][..], &["no-port"], &[":7400"], &["host:70000"]] {
        assert!(matches!(Client::connect(addresses, Options::default()).await, Err(Error::Invalid { .. })));
    }
}

#[tokio::test]
async fn a_route_into_another_cluster_is_not_followed() {
    let ((ours, client), theirs) = (start(0, 1).await, Machine::start(2).await);
    ours.state().leader = Some(theirs.address.clone());
    for n in 0..100 {
        client.put(key(n), "v").await.unwrap();
    }
    assert_eq!((ours.state().records.len(), theirs.state().requests), (100, 0));
}

#[tokio::test(start_paused = true)]
async fn machines_of_two_clusters_are_invalid_together() {
    // A paused clock stands still while a blocking task runs, so `connect` waits for both greetings.
    let (_hold_clock, held) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || held.recv());
    let machines = [Machine::start(1).await, Machine::start(2).await];
    let addresses = [&machines[0].address, &machines[1].address];
    let error = Client::connect(&addresses, Options::default()).await.unwrap_err();
    assert!(error.reason().ends_with("are in different clusters"), "{error}");
}

#[tokio::test]
async fn locate_and_admin_reach_their_machine() {
    let (machine, client) = start(1, 1).await;
    assert_eq!(*client.locate(key(1)).await.unwrap().route.leader, machine.address);
    assert_eq!(client.admin(&machine.address, AdminRequest::Status).await, Ok(AdminReply::Done));
    machine.state().hang_up_every = Some(1);
    assert!(matches!(client.admin(&machine.address, AdminRequest::Status).await, Err(Error::Refused { .. })));
    // A command is sent only once its ticket has been drawn.
    assert!(matches!(client.admin(&machine.address, AdminRequest::Vouch).await, Err(Error::Refused { .. })));
    machine.state().requests = 0;
    machine.state().hang_up_every = Some(2);
    assert!(matches!(client.admin(&machine.address, AdminRequest::Vouch).await, Err(Error::Unknown { .. })));
}

#[tokio::test]
async fn a_clone_with_its_own_limit_does_not_queue_behind_the_others() {
    let (machine, client) = start(1, 1).await;
    machine.state().mute = true;
    for (n, client) in [(1, client.clone()), (2, client.with_own_limit(1))] {
        tokio::spawn(async move { client.put(key(n), "never answered").await });
        let arrival = async {
            while !machine.state().records.contains_key(&key(n)) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(AMPLE / 2, arrival).await.unwrap();
    }
}

#[tokio::test]
async fn an_operators_request_takes_any_timeout() {
    let closed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = closed.local_addr().unwrap().to_string();
    std::thread::spawn(move || closed.incoming().for_each(drop));
    assert!(admin(&address, AdminRequest::Status, Duration::MAX, None).await.is_err());
}

#[tokio::test]
async fn an_export_of_a_span_of_time_does_not_look_into_a_dead_range_after_that() {
    let (machine, client) = start(0, 1).await;
    let wanted = ScanKey::new(18, 1, "p").encode();
    client.put(wanted.clone(), "v").await.unwrap();
    machine.state().dead = Some(Fences::new(&key(50), Some(&key(200))));
    let mut export = client.export(Selection { until: Some(10), ..Selection::between(&key(100), None) });
    let rows = export.next_page().await.unwrap().unwrap();
    assert_eq!(rows.iter().map(|(key, _)| key).collect::<Vec<_>>(), [&wanted[..]]);
}

/// Bug 791.
#[tokio::test]
async fn a_feed_of_many_ranges_asks_for_few_pages_at_once_unless_those_do_not_come() {
    const PAGE_BYTES: usize = 1024;
    let (machine, client) = start(1, 1000).await;
    machine.state().mute = true;
    let ranges = Vec::from_iter((0..200).map(|n| Fences::new(&key(2 * n), Some(&key(2 * n + 1)))));
    let mut feed =
        client.changes_in(&ranges, None, Until::CaughtUp).unwrap().with_page_bytes(PAGE_BYTES as u32);
    assert!(feed.next_update().now_or_never().is_none());
    assert_eq!(feed.bytes_in_flight(), 32 * PAGE_BYTES);
    let deadline = std::time::Instant::now() + AMPLE;
    while feed.bytes_in_flight() < ranges.len() * PAGE_BYTES {
        assert!(std::time::Instant::now() < deadline, "the other ranges are not asked");
        _ = tokio::time::timeout(BRIEF, feed.next_update()).await;
    }
}

/// Bug 709: a gateway can ask only its own machine, so it must not take that one's refusal for a gap.
#[tokio::test]
async fn a_page_of_a_lookup_passes_on_the_refusal_of_a_machine_that_may_be_cut_off() {
    let (_machine, client) = start(0, 10).await;
    let request = rightlink_wire::Where { parcel: "1Z9".into(), ..Default::default() };
    let refusal = client.where_page_at_once(&request, Default::default()).await.unwrap_err();
    assert!(refusal.may_be_cut_off(), "{refusal}");
}

/// Bug 802.
#[tokio::test]
async fn an_operators_request_outlasts_a_machines_patience_for_a_greeting() {
    let machine = Machine::start(1).await;
    machine.state().turns_out_after = Some(Duration::from_secs(5));
    let reply = admin(&machine.address, AdminRequest::Status, Duration::from_secs(120), None).await;
    assert!(matches!(reply, Ok(AdminReply::Done)), "{reply:?}");
}
