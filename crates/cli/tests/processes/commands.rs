//! Each command's output and exit code.

use std::io::Write;
use std::process::{Command, Stdio};

use rightlink_protocol::admin::{AdminReply, AdminRequest};
use serde_json::json;

use crate::support::*;

fn csv(rows: impl Iterator<Item = (u32, u64, u64)>) -> String {
    rows.map(|(depot, micros, value)| format!("{depot},{micros},P,{value}\n")).collect()
}

fn values(cluster: &Cluster, options: &str) -> Vec<u64> {
    let rows = cluster.run(&format!("scan {options}")).succeeds();
    rows.lines().map(|row| row.split_once('\t').unwrap().1.parse().unwrap()).collect()
}

#[test]
fn a_record_is_put_read_located_and_deleted() {
    let cluster = Cluster::up(3, "");
    let (key, same_key) = ("17/2027-01-01T00:00:00Z/1Z9", "17/1798761600000000/1Z9");
    assert_eq!(cluster.run(&format!("get {key}")).fails(1, "not found").stdout, "");
    assert_eq!(cluster.run(&format!("put {key} belt-4")).succeeds(), "");
    assert_eq!(cluster.run(&format!("get {same_key}")).succeeds(), "belt-4\n");
    assert_eq!(cluster.run("scan").succeeds(), format!("{key}\tbelt-4\n"));
    let row = json!({"depot": 17, "micros": 1_798_761_600_000_000_u64, "parcel": "1Z9", "value": "belt-4"});
    assert_eq!(cluster.run("scan --json").succeeds(), format!("{row}\n"));

    let place = cluster.run(&format!("locate {key} --json")).json();
    let replicas = place["replicas"].as_array().unwrap();
    assert!(replicas.len() == 3 && replicas.contains(&place["leader"]), "{place}");
    assert_eq!(place["path"].as_array().unwrap().last().unwrap()["group"], place["group"]);

    cluster.run(&format!("delete {key}")).succeeds();
    cluster.run(&format!("get {key}")).fails(1, "not found");
    cluster.run(&format!("delete {key}")).succeeds();
}

#[test]
fn scans_and_expiry_keep_to_their_bounds() {
    let cluster = Cluster::up(3, "--leaf-records 8");
    let rows = [1, 2, u32::MAX]
        .into_iter()
        .zip(1..)
        .flat_map(|(depot, n)| (0..100).map(move |t| (depot, t, 100 * n + t)));
    assert_eq!(run(&mut cluster.command("import"), &csv(rows)).succeeds(), "Imported 300 records.\n");
    assert_eq!(values(&cluster, ""), Vec::from_iter(100..400));
    assert_eq!(values(&cluster, "--from 2 --to 3"), Vec::from_iter(200..300));
    assert_eq!(values(&cluster, "--from 1/98 --to 2/1/P"), [198, 199, 200]);
    assert_eq!(values(&cluster, "--to 2/50 --reverse --limit 3"), [249, 248, 247]);
    assert!(values(&cluster, "--from 2 --to 1").is_empty() && values(&cluster, "--limit 0").is_empty());

    cluster.run("expire --depot 2 --before 60").succeeds();
    cluster.run("expire --depot 4294967295 --before 2027-01-01T00:00:00Z").succeeds();
    assert_eq!(values(&cluster, ""), Vec::from_iter((100..200).chain(260..300)));
    assert_eq!(cluster.check()["records"], 140);
}

#[test]
fn an_import_keeps_the_last_line_for_each_key_and_reads_what_scan_prints() {
    let cluster = Cluster::up(3, "--leaf-records 8");
    let file = cluster.dir().join("scans.csv");
    std::fs::write(&file, csv((0..5_000).map(|line| (1, line % 250, line)))).unwrap();
    cluster.run(&format!("import {}", file.display())).succeeds();
    assert_eq!(values(&cluster, ""), Vec::from_iter(4_750..5_000));

    let exported = cluster.run("scan --json").succeeds();
    cluster.run("expire --depot 1 --before 250").succeeds();
    assert!(values(&cluster, "").is_empty());
    let mut import = cluster.command("import").stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    import.stdin.take().unwrap().write_all(exported.as_bytes()).unwrap();
    assert!(import.wait().unwrap().success());
    assert_eq!(cluster.run("scan --json").succeeds(), exported);
}

#[test]
fn a_shuffled_import_goes_in_batches_and_replaces_the_records_that_it_meets() {
    const LINES: u64 = 30_011;
    let cluster = Cluster::up(3, "");
    cluster.run("put 1/15000/P 999999").succeeds();
    let shuffled = csv((0..LINES).map(|line| line * 7_919 % LINES).map(|time| (1, time, time)));
    assert_eq!(run(&mut cluster.command("import"), &shuffled).succeeds(), "Imported 30,011 records.\n");
    assert_eq!(values(&cluster, ""), Vec::from_iter(0..LINES));
    let writes = cluster.counter("writes");
    assert!(writes < LINES / 3, "it took {writes} writes");
    assert_eq!(cluster.check()["records"], LINES);
}

#[test]
fn an_import_of_several_stretches_at_once_still_keeps_the_last_line() {
    let cluster = Cluster::up(6, "--cache-mb 16");
    let (file, bulky) = (cluster.dir().join("scans.csv"), "x".repeat(20_000));
    let ascending = (0..3_000).map(|time| format!("1,{time},P,{bulky}\n"));
    let again = (0..3_000).step_by(100).map(|time| format!("1,{time},P,again\n"));
    std::fs::write(&file, ascending.chain(again).collect::<String>()).unwrap();
    assert_eq!(
        cluster.run(&format!("import {}", file.display())).succeeds(),
        "Imported 3,000 records from 3,030 lines. 30 lines replaced an earlier one with the same key and a different value, as line \
 3001 did line 1.\n"
    );
    for time in (0..3_000).step_by(100) {
        assert_eq!(cluster.run(&format!("get 1/{time}/P")).succeeds(), "again\n");
    }
    assert_eq!(cluster.check()["records"], 3_000);
}

#[test]
fn a_check_names_the_replicas_that_it_could_not_verify() {
    let cluster = Cluster::up(3, "--shards 1");
    let whole = cluster.check();
    assert!(whole["complete"] == true && whole["unverified"].is_null(), "{whole}");
    assert!(cluster.run("check").succeeds().ends_with("\nThe tree is sound.\n"));

    cluster.local.kill(&[2]).unwrap();
    let gap =
        format!("Not verified: 6 replicas on {}, of group 1, 2, 3, 4, 5 and 6.", cluster.local.address(2));
    let text = cluster.run("check --settle 60s").succeeds();
    assert!(text.contains(&gap) && !text.contains("The tree is sound."), "{text}");
    let ran = cluster.run("check --json --settle 60s");
    assert!(ran.code == Some(0) && ran.stderr.contains(&gap), "{ran:?}");
    let partial = ran.json();
    assert!(partial["ok"] == true && partial["complete"] == false, "{partial}");
    assert!(partial["unverified"].as_str().unwrap().starts_with(&gap), "{partial}");
}

/// A script takes exit code 1 to mean that there is no such record, or that the tree or the backup is unsound.
#[test]
fn output_that_cannot_be_written_is_no_negative_answer() {
    let cluster = Cluster::up(1, "");
    cluster.run("put 17/1/P stored").succeeds();
    let backup = cluster.dir().join("backup").display().to_string();
    for words in ["get 17/1/P", "check", &format!("backup {backup}"), &format!("backup --verify {backup}")] {
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        run(cluster.command(words).stdout(full), "").fails(4, "cannot write the output");
    }
}

/// Rust's own `Stdout` reports success for a descriptor that is not open for writing.
#[test]
fn output_to_a_file_that_is_only_open_for_reading_is_no_success() {
    let cluster = Cluster::up(1, "");
    cluster.run("put 17/1/P stored").succeeds();
    for words in ["get 17/1/P", "scan"] {
        let read_only = std::fs::File::open("/dev/null").unwrap();
        run(cluster.command(words).stdout(read_only), "").fails(4, "cannot write the output");
    }
}

/// Rust's runtime opens `/dev/null` in the place of a closed stdout.
#[test]
fn output_to_a_closed_descriptor_is_no_success() {
    let cluster = Cluster::up(1, "");
    cluster.run("put 17/1/P stored").succeeds();
    for words in ["get 17/1/P", "scan"] {
        let redirected = |redirection: &str| {
            let address = cluster.local.address(0);
            let script = format!("\"$0\" {words} --cluster {address} --timeout 60s {redirection}");
            run(Command::new("sh").args(["-c", &script, BINARY]), "")
        };
        redirected(">&-").fails(4, "cannot write the output");
        redirected("1<> /dev/null").succeeds();
    }
}

#[test]
fn an_import_from_a_closed_descriptor_is_no_success() {
    let cluster = Cluster::up(1, "");
    let import = |rest: &str| {
        let script = format!("\"$0\" import --cluster {} --timeout 60s {rest}", cluster.local.address(0));
        run(Command::new("sh").args(["-c", &script, BINARY]), "")
    };
    import("<&-").fails(2, "cannot read stdin");
    import("- <&-").fails(2, "cannot read stdin");
    import("< /dev/null").succeeds();
    import("/dev/null <&-").succeeds();
}

#[test]
fn a_reader_that_leaves_early_is_no_error() {
    let cluster = Cluster::up(3, "");
    cluster.run("put 1/1/P v").succeeds();
    for words in ["scan", "get 1/1/P", "status", "check", "locate 1"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let ran = run(cluster.command(words).stdout(writer), "");
        assert_eq!((ran.code, &ran.stderr[..]), (Some(0), ""), "{words}");
    }
}

#[tokio::test]
async fn a_cluster_is_founded_once_on_the_machines_that_wait() {
    let cluster = Cluster::waiting(3);
    cluster.run("status").fails(3, "rightlink init");
    cluster.run("put 1/1/P v --timeout 1s").fails(3, "rightlink init");
    let first = cluster.local.address(0);
    eventually("the others have asked to join the first", async || {
        let reply = rightlink_client::admin(&first, AdminRequest::Roster, PATIENCE, None).await;
        matches!(reply, Ok(AdminReply::Waiting(all)) if all.len() == 3).then_some(())
    })
    .await;
    assert!(cluster.run(&format!("init --fanout 64 --cluster {first}")).succeeds().contains("3 machines"));
    cluster.run("put 1/1/P v").succeeds();

    cluster.run("init").fails(3, "only once");
    assert_eq!(cluster.run("get 1/1/P").succeeds(), "v\n");
    assert_eq!(cluster.check()["fanout"], 64);
    assert!(cluster.run("status").succeeds().contains("All is well"));
    cluster.run("set repair-after 5s").succeeds();
    until("the setting has spread", || cluster.status()["repair_after_ms"] == 5_000).await;
}

#[test]
fn no_cluster_is_founded_on_two_machines() {
    let cluster = Cluster::waiting(2);
    cluster.run("init").fails(2, "three machines or more");
    cluster.run("status").fails(3, "in no cluster yet");
    let dir = cluster.dir().join("other");
    rightlink(&format!("local up --nodes 2 --dir {}", dir.display())).fails(2, "three machines or more");
    assert!(!dir.exists());
}

#[test]
fn one_machine_is_a_cluster_too_with_a_warning() {
    let cluster = Cluster::waiting(1);
    let ran = cluster.run("init");
    assert!(ran.code == Some(0) && ran.stderr.contains("fewer than three"), "{ran:?}");
    cluster.run("put 1/1/P v").succeeds();

    cluster.local_command("down").succeeds();
    assert_eq!(cluster.local.pid(0), None);
    for words in ["get 1/1/P", "put 1/1/P w", "scan", "status", "check", "init", "set repair-after 1s"] {
        cluster.run(&format!("{words} --timeout 300ms")).fails(3, "Nothing was changed");
    }
    cluster.local_command("up").succeeds();
    assert_eq!(cluster.run("get 1/1/P").succeeds(), "v\n");
}

#[test]
fn a_cluster_without_tls_makes_the_shell_forget_an_earlier_certificate() {
    let cluster = Cluster::up(1, "");
    let export = format!("export RIGHTLINK_CLUSTER={}@{}", cluster.id(), cluster.local.address(0));
    assert_eq!(cluster.local_command("up").succeeds(), format!("{export}\n"));
    assert_eq!(cluster.local_command("up --tls earlier").succeeds(), format!("{export} RIGHTLINK_TLS=''\n"));
}

/// A machine that greets, takes the request and never answers may be carrying it out.
#[test]
fn a_write_that_is_never_answered_has_an_unknown_outcome() {
    use rightlink_wire::{Hello, Op, Outcome, Request, Response, Stamp, frame};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let serve = |mut stream: std::net::TcpStream| -> std::io::Result<()> {
        let (mut inbox, mut out, mut is_greeted) = (bytes::BytesMut::new(), Vec::new(), false);
        Hello::of_machine(Some(1)).encode_frame(&mut out);
        loop {
            stream.write_all(&std::mem::take(&mut out))?;
            let mut byte = [0];
            std::io::Read::read_exact(&mut stream, &mut byte)?;
            inbox.extend(byte);
            let Some(payload) = frame::split(&mut inbox, 1 << 20).unwrap() else { continue };
            if std::mem::replace(&mut is_greeted, true)
                && let Ok(Request { id, op: Op::Locate { .. } | Op::Get { .. }, .. }) =
                    Request::decode(payload)
            {
                let located = Response::plain(id, Outcome::Located { path: Vec::new() });
                Response { stamp: Some(Stamp(1)), ..located }.encode_frame(&mut out);
            }
        }
    };
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|s| drop(std::thread::spawn(move || serve(s))))
    });
    rightlink(&format!("put 1/1/P v --cluster {address} --timeout 3s")).fails(4, "outcome unknown");
}

#[test]
fn import_says_how_many_lines_replaced_a_different_value() {
    let cluster = Cluster::up(1, "");
    let import = |lines: &str| run(&mut cluster.command("import"), lines).succeeds();
    let line = |second: u32, value: &str| format!("17,2027-01-01T08:00:{second:02}Z,1Z9,{value}\n");
    assert_eq!(
        import(&[line(1, "a"), line(1, "a")].concat()),
        "Imported 1 record from 2 lines. The others repeat a key with the same value.\n"
    );
    // The repeats follow more lines in order than one stretch holds.
    let in_order: String = (0..300)
        .map(|parcel| format!("16,2027-01-01T08:00:00Z,{parcel:03}P,{}\n", "v".repeat(60_000)))
        .collect();
    let repeats = [line(2, "a"), "16,2027-01-01T08:00:00Z,000P,other\n".into(), line(2, "b"), line(2, "b")];
    assert_eq!(
        import(&(in_order + &repeats.concat())),
        "Imported 301 records from 304 lines. 2 lines replaced an earlier one with the same key and a different value, as line \
         302 did line 1.\n"
    );
    assert_eq!(cluster.run("count").succeeds(), "302\n");
}

#[test]
fn bench_reports_the_standard_figures() {
    let cluster = Cluster::up(3, "");
    let ran = cluster.run("bench --rate 500 --clients 16 --duration 1s --preload 1000 --json");
    assert!(ran.code == Some(0) && ran.stderr.contains("measuring"), "{ran:?}");
    let report = ran.json();
    assert!(report["operations"].as_u64() > Some(0) && report["wrong_answers"] == 0, "{report}");
}

#[test]
fn bench_writes_beside_real_records_only_if_it_is_told_to() {
    let cluster = Cluster::up(1, "");
    let bench = |flags: &str| cluster.run(&format!("bench --preload 3000 --duration 0s {flags}"));
    cluster.run("put 21/2020-01-01T08:00:00Z/1Z9 real").succeeds();
    bench("--depots 21").fails(2, "such as 21/2020-01-01T08:00:00Z/1Z9");
    assert_eq!(cluster.run("count").succeeds(), "1\n");

    bench("--depots 20").succeeds();
    bench("--depots 20").succeeds();
    cluster.run("put 1/2999-01-01T08:00:00Z/1Z9 real").succeeds();
    bench("--depots 20").fails(2, "--beside-real-records");
    bench("--depots 21 --beside-real-records").succeeds();
    assert_eq!(cluster.run("count").succeeds(), "9002\n");
}

/// Bug 829.
#[test]
fn bench_takes_any_record_of_a_table_of_bytes_for_a_real_one() {
    let cluster = Cluster::up(1, "");
    let bench = || cluster.run("bench --table t --preload 10 --duration 0s");
    cluster.run("table create t --key bytes").succeeds();
    bench().succeeds();
    bench().succeeds();
    cluster.run("put customer real --table t").succeeds();
    bench().fails(2, "has real records, such as customer");
}

/// Bug 785.
#[test]
fn bench_finds_one_real_record_amid_its_own() {
    let cluster = Cluster::up(1, "");
    let bench = || cluster.run("bench --preload 3000 --duration 0s --depots 1");
    bench().succeeds();
    let scans = cluster.run("scan").succeeds();
    let (depot_and_time, _) = scans.lines().nth(1500).unwrap().split_once("Z/").unwrap();
    cluster.run(&format!("put {depot_and_time}Z/1Z9 real")).succeeds();
    bench().fails(2, "have real records");
}

#[test]
fn bench_does_not_succeed_if_its_requests_fail() {
    use std::io::{BufRead, BufReader};
    use std::process::Stdio;

    let cluster = Cluster::up(3, "");
    let mut command = cluster.command("bench --rate 100 --clients 4 --duration 8s --timeout 10s --json");
    let mut bench = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(bench.stderr.take().unwrap()).lines();
    assert!(notes.any(|line| line.unwrap() == "measuring"));
    cluster.local.kill(&[1, 2]).unwrap();
    let output = bench.wait_with_output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["errors"].as_u64() > Some(0), "{report}");
    assert_eq!(output.status.code(), Some(4));
}

#[test]
fn vouch_and_hold_do_not_take_one_machine_for_another() {
    let cluster = Cluster::up(3, "");
    cluster.local.kill(&[2]).unwrap();
    let (living, dead) = (cluster.local.address(0), cluster.local.address(2));
    // The dead machine's address now leads to a mate of its.
    let target = living.clone();
    forward(std::net::TcpListener::bind(&dead).unwrap(), move || target.clone());
    cluster.run(&format!("vouch {dead}")).fails(3, &format!("which the cluster knows as {living}"));
    cluster.run("hold moves 1m").fails(4, &format!("not confirmed by {dead}"));
}
