//! Snapshots, from the command line and the Rust client.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rightlink_client::{AtomicOutcome, AtomicStep, Fences, Scan};

use crate::support::*;

fn open(cluster: &Cluster, options: &str) -> String {
    cluster.run(&format!("snapshot {options}")).succeeds().trim().into()
}

fn import_scans(cluster: &Cluster, value: &str) {
    let line =
        |number| format!("{},2027-01-02T{:02}:00:00Z,P{number},{value}\n", number % 3 + 1, number % 24);
    run(&mut cluster.command("import"), &String::from_iter((0..300).map(line))).succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_at_a_snapshot_stay_the_same_whatever_is_done_to_the_records() {
    const FIRST: &str = "1/2027-01-02T00:00:00Z/P0";
    let cluster = Cluster::up(3, "--leaf-records 8");
    for words in ["set parcel-index on", "table create loads --key bytes", "put --table loads truck loaded"] {
        cluster.run(words).succeeds();
    }
    import_scans(&cluster, "old");
    let reads = [
        "scan",
        "scan --reverse --limit 70",
        "scan --since 2027-01-02T05:00:00Z --csv",
        "count --by hour",
        &format!("get {FIRST} --json"),
        "scan --table loads",
        "count --table loads",
    ];
    let before = reads.map(|words| cluster.run(words).succeeds());
    let id = open(&cluster, "");

    import_scans(&cluster, "new");
    for words in [
        &format!("delete {FIRST}"),
        "delete --from 2 --to 3 --yes",
        "expire --depot 3 --before 2027-01-02T12:00:00Z --yes",
        "put 4/2027-01-02T00:00:00Z/later v",
        "delete --table loads truck",
    ] {
        cluster.run(words).succeeds();
    }
    cluster.move_every_edge(4).await;
    cluster.local.kill(&[0, 1, 2]).unwrap();
    cluster.local_command("up").succeeds();
    let proxy = cluster.proxy(0, None).await;
    for way in [String::new(), format!("--cluster {}@{}", cluster.id(), proxy.address())] {
        assert_eq!(
            reads.map(|words| cluster.run(&format!("{words} --snapshot {id} {way}")).succeeds()),
            before
        );
        cluster.run(&format!("get 4/2027-01-02T00:00:00Z/later --snapshot {id} {way}")).fails(1, "not found");
        assert_eq!(cluster.run(&format!("count --consistent {way}")).succeeds(), "148\n");
    }
    cluster.check();

    cluster.run(&format!("snapshot keep {id} 5h")).succeeds();
    let listed = cluster.run("snapshot list --json").json();
    assert_eq!(listed["snapshot"], id, "those of the counts have been released");
    assert!(listed["seconds_left"].as_u64().unwrap() > 4 * 3600);
    cluster.run(&format!("snapshot release {id}")).succeeds();
    for words in reads {
        cluster.run(&format!("{words} --snapshot {id}")).fails(3, "too old");
    }
    cluster.run(&format!("snapshot release {id}")).fails(1, "not open");
    cluster.run("scan --snapshot yesterday").fails(2, "16 hexadecimal digits");
    cluster.run("set max-hold 0s").succeeds();
    cluster.run("snapshot --keep 2h").fails(2, "max-hold");
    cluster.run("count --consistent").succeeds();
    cluster.run("snapshot --from 5 --to 4").fails(2, "above its start");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_consistent_export_has_the_same_total_while_amounts_move() {
    const ACCOUNTS: u64 = 200;
    let cluster = Cluster::up(3, "--leaf-records 8");
    cluster.run("table create bank --key bytes --atomic").succeeds();
    let client = cluster.client().await.table("bank").await.unwrap();
    // Two accounts of one partition lie in different leaves, and far apart in an export.
    let name = |branch: u64, account: u64| format!("{branch}/{account:03}");
    let accounts = (0..4).flat_map(|branch| (0..ACCOUNTS).map(move |account| name(branch, account)));
    put_all(&client, &accounts.map(|key| (key.into(), "0".into())).collect()).await;

    let (is_over, moved) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicU64::new(0)));
    let tellers = Vec::from_iter((0..4).map(|branch| {
        let (client, is_over, moved) = (client.clone(), is_over.clone(), moved.clone());
        tokio::spawn(async move {
            for amount in (1..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                let from = amount % (ACCOUNTS / 2);
                let steps = [
                    AtomicStep::put(name(branch, from), format!("-{amount}")),
                    AtomicStep::put(name(branch, ACCOUNTS - 1 - from), format!("{amount}")),
                ];
                assert!(matches!(client.atomic(steps).await.unwrap(), AtomicOutcome::Written(_)));
                moved.fetch_add(1, Ordering::Relaxed);
            }
        })
    }));
    let mut seen = Vec::new();
    for round in 1..=5 {
        until("more has been moved", || moved.load(Ordering::Relaxed) > round * 100).await;
        let export = cluster.run("scan --table bank --consistent").succeeds();
        let amounts = export.lines().map(|line| line.split_once('\t').unwrap().1.parse::<i64>().unwrap());
        assert_eq!((amounts.clone().count(), amounts.sum::<i64>()), (4 * ACCOUNTS as usize, 0));
        seen.push(export);
    }
    assert_ne!(seen.first(), seen.last());
    is_over.store(true, Ordering::Relaxed);
    for teller in tellers {
        teller.await.unwrap();
    }
    assert_eq!(cluster.run("snapshot list").succeeds(), "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_that_is_down_is_a_named_gap_even_once_it_is_back() {
    let cluster = Cluster::up(6, "--leaf-records 8");
    cluster.run("hold balance 1h").succeeds();
    put_all(&cluster.client().await, &(100..200).map(|n| (format!("k{n}").into(), "v".into())).collect())
        .await;
    cluster.converged().await;
    let victims = cluster.move_leaf_apart(b"k150").await;
    cluster.local.kill(&victims).unwrap();
    let opened = cluster.run("snapshot --json --timeout 60s").fails(3, "lacks 1 range");
    let opened: serde_json::Value = serde_json::from_str(&opened.stdout).unwrap();
    let [id, from, to] = [&opened["snapshot"], &opened["gaps"][0]["from"], &opened["gaps"][0]["to"]]
        .map(|text| text.as_str().unwrap());
    assert!((from..to).contains(&"k150"), "{opened}");

    cluster.local_command("up").succeeds();
    cluster.run("put k150 later --timeout 60s").succeeds();
    cluster.run("delete k100").succeeds();
    assert_eq!(cluster.run(&format!("get k100 --snapshot {id}")).succeeds(), "v\n");
    assert_eq!(cluster.run(&format!("count --from k170 --snapshot {id}")).succeeds(), "30\n");
    cluster.run(&format!("get k150 --snapshot {id}")).fails(3, id);
    cluster.run(&format!("count --snapshot {id}")).fails(3, "No count is given");
    let scanned = cluster.run(&format!("scan --snapshot {id}")).fails(3, "cannot be read at this snapshot");
    assert!(scanned.stdout.starts_with("k100\tv\n") && !scanned.stdout.contains("k150"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_plain_scan_passes_in_one_page_what_was_deleted_under_a_snapshot() {
    let cluster = Cluster::up(1, "--leaf-records 8");
    cluster.run("hold balance 1h").succeeds();
    let client = cluster.client().await;
    put_all(&client, &(1000..7000).map(|n| (format!("k{n}").into(), "v".into())).collect()).await;
    assert!(cluster.converged().await["leaves"].as_u64().unwrap() > 600);
    open(&cluster, "");
    cluster.run("delete --from k1001 --to k6999 --yes").succeeds();
    client.put("k4000", "later").await.unwrap();
    for reverse in [false, true] {
        let page =
            client.scan_page(Scan { reverse, ..Scan::of(&Fences::new(b"k", Some(b"l"))) }).await.unwrap();
        let mut keys = Vec::from_iter(page.rows.iter().map(|(key, _)| key));
        keys.sort();
        assert_eq!((keys, &page.cursor), (vec![&b"k1000"[..], b"k4000", b"k6999"], &None));
    }
}

#[test]
fn a_table_that_has_taken_the_name_of_a_dropped_one_is_neither_read_at_a_snapshot_nor_rewound() {
    let cluster = Cluster::up(1, "");
    let make = |value: &str| {
        cluster.run("table create loads --key bytes").succeeds();
        cluster.run(&format!("put --table loads truck {value}")).succeeds();
        open(&cluster, "")
    };
    let first = make("first");
    cluster.run("table drop loads --yes").succeeds();
    let second = make("second");
    for read in ["get truck", "scan", "scan --reverse", "count"] {
        cluster
            .run(&format!("{read} --table loads --snapshot {first}"))
            .fails(3, "the table was made after it");
    }
    let saved = cluster.dir().join("reverted").display().to_string();
    cluster
        .run(&format!("rewind {first} --table loads --revert-writes {saved} --yes"))
        .fails(3, "made after it");
    for flag in [String::new(), format!("--snapshot {second}")] {
        assert_eq!(cluster.run(&format!("get truck --table loads {flag}")).succeeds(), "second\n");
    }
}

#[test]
fn a_role_opens_and_reads_only_snapshots_of_its_own_keys() {
    let cluster = Cluster::up(1, "--secure");
    cluster.run("table create loads --key bytes").succeeds();
    cluster.run("put --table loads truck loaded").succeeds();
    import_scans(&cluster, "v");
    let authority = cluster.local.authority_dir();
    let [scanner, planner] = [("belt", "scanner:2"), ("planner", "app:default=read")].map(|(name, role)| {
        let dir =
            cluster.run(&format!("cert issue {name} --role {role} --dir {}", authority.display())).succeeds();
        format!("--tls {}", dir.trim())
    });
    let whole = open(&cluster, "");
    cluster.run(&format!("snapshot {scanner}")).fails(3, "leaves its depots");
    cluster.run(&format!("count --snapshot {whole} {scanner}")).fails(3, "leaves its depots");
    cluster.run(&format!("snapshot list {scanner}")).fails(3, "may not");
    cluster.run(&format!("count --table loads --snapshot {whole} {planner}")).fails(3, "no right");
    for flag in ["--consistent", &format!("--snapshot {whole}")] {
        assert_eq!(cluster.run(&format!("count --depots 2 {flag} {scanner}")).succeeds(), "100\n");
    }
    let own = open(&cluster, &planner);
    assert_eq!(cluster.run(&format!("count --snapshot {own} {planner}")).succeeds(), "300\n");
    cluster.run(&format!("count --table loads --snapshot {own}")).fails(3, &own);
}

#[test]
fn snapshots_begin_with_format_10() {
    let cluster = Cluster::of_release(release::FORMAT_9);
    cluster.run("set retention off").succeeds();
    cluster.run("snapshot").fails(2, "upgrade finalize");
    let before = cluster.run("scan").succeeds();
    cluster.run("upgrade finalize --yes").succeeds();
    let id = open(&cluster, "");
    cluster.run("delete --from 0 --yes").succeeds();
    assert_eq!(cluster.run(&format!("scan --snapshot {id}")).succeeds(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshots_and_holds_are_ended_only_by_their_owners_and_admins() {
    let cluster = Cluster::up(1, "--secure");
    import_scans(&cluster, "v");
    let authority = cluster.local.authority_dir();
    let issue = |name: &str, role: &str| {
        let dir =
            cluster.run(&format!("cert issue {name} --role {role} --dir {}", authority.display())).succeeds();
        std::path::PathBuf::from(dir.trim())
    };
    let [belt, gate] = ["belt", "gate"].map(|name| format!("--tls {}", issue(name, "scanner:1,3").display()));
    let proxy = cluster.proxy(0, Some(&issue("hub", "proxy --host 127.0.0.1"))).await;
    for way in [String::new(), format!("--cluster {}@{}", cluster.id(), proxy.address())] {
        assert_eq!(cluster.run(&format!("count --depots 1,3 --consistent {belt} {way}")).succeeds(), "200\n");
        for ender in [format!("{belt} {way}"), belt.clone(), String::new()] {
            let id = open(&cluster, &format!("--from 1 --to 2 {belt} {way}"));
            let release = format!("snapshot release {id} --from 1 --to 2");
            cluster.run(&format!("{release} {gate} {way}")).fails(3, "only the caller that has opened");
            cluster.run(&format!("{release} {ender}")).succeeds();
        }
    }

    let mut clients = Vec::new();
    for name in ["nightly", "weekly"] {
        let tls = Some(rightlink_client::Credentials::load(&issue(name, "backup")).unwrap());
        let address = [format!("{}@{}", cluster.id(), cluster.local.address(0))];
        let options = rightlink_client::Options {
            tls,
            timeout: std::time::Duration::from_secs(60),
            ..Default::default()
        };
        clients.push(rightlink_client::Client::connect(&address, options).await.unwrap());
    }
    let start = rightlink_client::Revision::NONE;
    let place = Some(rightlink_protocol::roster::Place { unseen: start, aim: start });
    clients[0].place_hold("mine", place).await.unwrap();
    until("the hold is listed", || cluster.run("status --json").json()["holds"][0]["name"] == "mine").await;
    // Bug 858 is the second of these.
    for wish in [None, Some(rightlink_protocol::roster::Place::ENDED)] {
        assert!(clients[1].place_hold("mine", wish).await.unwrap_err().reason().contains("another caller's"));
    }
    clients[0].place_hold("mine", None).await.unwrap();
    let trail = cluster.run("audit").succeeds();
    assert!(trail.lines().any(|line| line.contains("nightly") && line.contains("release")), "{trail}");

    clients[0].place_hold("lapsed", place).await.unwrap();
    cluster.run("set max-hold 1s").succeeds();
    eventually("another name takes a hold that has lapsed", async || {
        clients[1].place_hold("lapsed", place).await.ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_consistent_read_that_is_dropped_or_interrupted_leaves_no_snapshot() {
    let cluster = Cluster::up(1, "");
    let client = cluster.client().await;
    put_all(&client, &(0..100).map(|n| (format!("k{n}").into(), vec![b'v'; 60_000].into())).collect()).await;
    let listed = || cluster.run("snapshot list --json").succeeds().lines().count();
    for _ in 0..10 {
        // Its first poll sends the opening, and it is dropped before its second.
        let keys = Fences::all();
        tokio::select! {
            biased;
            _ = client.at_own_snapshot(&keys) => {}
            () = async { std::thread::sleep(std::time::Duration::from_millis(20)) } => {}
        }
    }
    until("no snapshot is open", || listed() == 0).await;

    // Nothing reads its output, so it cannot end by itself.
    let mut scan = cluster.command("scan --consistent").stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(scan.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    std::process::Command::new("kill").arg(scan.id().to_string()).status().unwrap();
    scan.wait().unwrap();
    until("the scan's snapshot is released", || listed() == 0).await;
}
