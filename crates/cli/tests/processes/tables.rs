//! Tables, from the command line and the Rust client.

use std::time::UNIX_EPOCH;

use rightlink_client::{Reason, ScanRange};

use crate::support::*;

/// The prefix of a cluster's first table, if that has keys of bytes and is not atomic.
const FIRST_PREFIX: &str = "ffffffffffffffff80000001";

fn hours_ago(hours: u64) -> u64 {
    (UNIX_EPOCH.elapsed().unwrap().as_secs() - hours * 3600) * 1_000_000
}

fn import(cluster: &Cluster, table: &str, text: &str) {
    run(&mut cluster.command(&format!("import --table {table}")), text).succeeds();
}

fn loads(count: usize) -> String {
    (0..count).map(|number| format!("17/truck-{number:04},loaded\n")).collect()
}

fn stored_records(cluster: &Cluster) -> u64 {
    cluster.run("check --json").json()["records"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_command_keeps_to_its_table_also_through_a_proxy() {
    let cluster = Cluster::up(1, "--leaf-records 8");
    for words in
        ["table create loads --key bytes", "table create next --key bytes", "table create temps --key timed"]
    {
        cluster.run(words).succeeds();
    }
    cluster.run("set parcel-index on").succeeds();
    cluster.run("put 17/2027-01-02T08:00:00Z/1Z9 scan").succeeds();
    cluster.run("put --table next 17/truck-0001 other").succeeds();
    import(&cluster, "loads", &loads(100));
    import(
        &cluster,
        "temps",
        "series,time,id,value\n17,2027-01-02T08:00:00Z,1Z9,3.5\n18,2027-01-02T09:10:00Z,b,4\n",
    );

    let proxy = cluster.proxy(0, None).await;
    let through_proxy =
        |words: &str| cluster.run(&format!("{words} --cluster {}@{}", cluster.id(), proxy.address()));
    let callers: [&dyn Fn(&str) -> Ran; 2] = [&|words| cluster.run(words), &through_proxy];
    for (number, call) in callers.into_iter().enumerate() {
        assert_eq!(call("get --table loads 17/truck-0001").succeeds(), "loaded\n");
        assert_eq!(call("scan --table loads --reverse --limit 1").succeeds(), "17/truck-0099\tloaded\n");
        assert_eq!(call("scan --table loads --from 17/truck-0098 --csv").succeeds().lines().count(), 3);
        assert_eq!(
            call("count --table temps --by hour --since 2027-01-02T09:00:00Z").succeeds(),
            "18\t2027-01-02T09:00:00Z\t1\n"
        );
        for (table, records) in [("default", 1), ("loads", 100), ("next", 1), ("temps", 2)] {
            let feed = format!("changes --cursor {}/{table}-{number}", cluster.dir().display());
            for words in ["scan", "scan --reverse", &feed] {
                assert_eq!(
                    call(&format!("{words} --table {table}")).succeeds().lines().count(),
                    records,
                    "{words} {table}"
                );
            }
            assert_eq!(call(&format!("count --table {table}")).succeeds(), format!("{records}\n"));
            assert_eq!(call(&format!("{feed} --table {table}")).succeeds(), "");
        }
        call("get --table nothing k").fails(2, "there is no table `nothing`");
    }
    assert_eq!(cluster.run("where 1Z9").succeeds().lines().count(), 1);
    cluster
        .run(&format!("changes --table next --cursor {}/loads-0", cluster.dir().display()))
        .fails(2, "another table");

    // The default table has no such keys, whatever is stored under them.
    let raw = format!("{FIRST_PREFIX}{}", hex::encode("17/truck-0001"));
    cluster.run(&format!("put --hex {raw} 00")).fails(2, "reserved");
    cluster.run(&format!("delete --hex {raw}")).fails(2, "reserved");
    cluster.run(&format!("get --hex {raw}")).fails(1, "not found");
    assert_eq!(cluster.run(&format!("scan --hex --from {FIRST_PREFIX}")).succeeds(), "");

    for words in [
        &format!("delete --hex --from {FIRST_PREFIX} --yes"),
        "delete --from 0 --yes",
        "set parcel-index off",
        "delete --table loads --from 17/truck-0050 --yes",
        "expire --table temps --series 17 --before 2027-02-01 --yes",
    ] {
        cluster.run(words).succeeds();
    }
    let counts = ["default", "loads", "next", "temps"]
        .map(|table| cluster.run(&format!("count --table {table}")).succeeds());
    assert_eq!(counts.concat(), "0\n50\n1\n1\n");
    cluster.check();
}

#[test]
fn what_does_not_suit_a_table_is_bad_input() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create loads --key bytes --atomic").succeeds();
    cluster.run("table create temps --key timed --retention 7d").succeeds();
    for (words, complaint) in [
        ("table create loads --key timed", "already"),
        ("table create Loads --key bytes", "small letters"),
        ("table drop default --yes", "always exists"),
        ("table create other --key bytes --retention 1d", "--key timed"),
        ("table set loads --retention 1d --yes", "--key timed"),
        ("table drop loads", "add --yes"),
        ("put --table temps hello v", "SERIES/TIME/ID"),
        ("put --table temps --hex 00 00", "SERIES/TIME/ID"),
        (&format!("put --table loads {} v", "k".repeat(1013)), "1012"),
        ("count --table loads --by depot", "needs timed keys"),
    ] {
        cluster.run(words).fails(2, complaint);
    }
    cluster.run(&format!("put --table loads {} v", "k".repeat(1012))).succeeds();
    cluster.run("put --table temps 4/2001-01-01T00:00:00Z/a v").fails(3, "table's retention of 7d");
    let listed = cluster.run("table list --json").succeeds();
    let settings = listed.lines().map(|line| {
        let table: serde_json::Value = serde_json::from_str(line).unwrap();
        ["name", "key", "atomic", "retention"]
            .map(|field| table[field].to_string().replace('"', ""))
            .join(" ")
    });
    assert_eq!(
        Vec::from_iter(settings),
        ["default scans false null", "loads bytes true null", "temps timed false 7d"]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_table_expires_by_its_own_retention() {
    let cluster = Cluster::up(1, "--leaf-records 8");
    let tables = ["default", "short", "long", "plain"];
    for words in ["short --key timed", "long --key timed --retention 30d", "plain --key bytes"] {
        cluster.run(&format!("table create {words}")).succeeds();
    }
    let client = cluster.client().await;
    let key =
        |number: u64| rightlink_client::ScanKey::new(number as u32 % 2, hours_ago(number), "p").encode();
    for table in tables {
        put_all(
            &client.table(table).await.unwrap(),
            &(0..100).map(|number| (key(number), "v".into())).collect(),
        )
        .await;
    }
    cluster.run("set retention 2970m --depots 0-4294967295 --yes").succeeds();
    let preview = cluster.run("table set short --retention 570m").fails(2, "add --yes");
    assert!(preview.stderr.contains("removes 90 records"), "{}", preview.stderr);
    cluster.run("table set short --retention 570m --yes").succeeds();
    let counts = || tables.map(|table| cluster.run(&format!("count --table {table}")).succeeds()).concat();
    until("the old records have gone", || counts() == "50\n10\n100\n100\n").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dropped_table_is_purged_and_its_clients_never_reach_the_next_of_its_name() {
    let cluster = Cluster::up(1, "--leaf-records 8");
    for table in ["before", "loads", "after"] {
        cluster.run(&format!("table create {table} --key bytes")).succeeds();
        import(&cluster, table, &loads(if table == "loads" { 3000 } else { 3 }));
    }
    let old = cluster.client().await.table("loads").await.unwrap();
    cluster.run("table drop loads --yes").succeeds();
    cluster.run("table create loads --key bytes").succeeds();
    assert_eq!(old.put("late", "v").await.unwrap_err().why(), Reason::NoSuchTable);
    assert_eq!(
        old.scan(ScanRange::default()).next_page().await.unwrap_err().error.why(),
        Reason::NoSuchTable
    );
    assert_eq!(cluster.run("count --table loads").succeeds(), "0\n");
    until("its records have gone", || stored_records(&cluster) == 6).await;
    assert!(cluster.run("audit").succeeds().contains("table-drop"));
}

/// Bug 822: in format 10 no group logs a drop, so machines that have missed one would take the new table's puts into the old one.
#[test]
fn in_format_10_no_name_is_used_again_while_a_group_may_have_missed_a_drop() {
    let cluster = Cluster::of_release(release::FORMAT_10);
    cluster.run("table create remade --key bytes").succeeds();
    cluster.run("table drop remade --yes").succeeds();
    cluster.local.kill(&[2, 3]).unwrap();
    cluster.run("table create remade --key bytes").fails(3, "may still serve it");
    cluster.local_command("up").succeeds();
    cluster.run("table create remade --key bytes").succeeds();
}

/// Returns the tables with their settings and records.
fn contents(cluster: &Cluster, tables: &[&str]) -> String {
    let scans = tables.iter().map(|table| cluster.run(&format!("scan --json --table {table}")).succeeds());
    scans.chain([cluster.run("table list").succeeds()]).collect()
}

#[test]
fn a_backup_carries_the_tables_and_restores_them_by_name() {
    let (source, tables) = (Cluster::up(1, "--leaf-records 8"), ["default", "loads", "temps", "empty"]);
    let backup = source.dir().join("backup").display().to_string();
    for words in ["loads --key bytes --atomic", "temps --key timed --retention 7d", "gone --key bytes"] {
        source.run(&format!("table create {words}")).succeeds();
    }
    source.run("set parcel-index on").succeeds();
    source.run("put 17/2027-01-02T08:00:00Z/1Z9 scan").succeeds();
    source.run(&format!("put --table temps 4/{}/probe 3.5", hours_ago(1))).succeeds();
    ["loads", "gone"].into_iter().for_each(|table| import(&source, table, &loads(50)));
    source.run(&format!("backup {backup} --incremental")).succeeds();
    let earlier = jiff::Timestamp::now();
    for words in [
        "table drop gone --yes",
        "table create empty --key bytes",
        "delete --table loads 17/truck-0007",
        "put --table loads 18/new v",
        "set parcel-index off",
        &format!("backup {backup} --incremental"),
    ] {
        source.run(words).succeeds();
    }

    // Here the first numbers are spent, and another table has one of them.
    let copy = Cluster::up(1, "");
    copy.run("table create other --key bytes --atomic").succeeds();
    copy.run("table create temps --key bytes").succeeds();
    copy.run(&format!("restore {backup}")).fails(2, "`temps` is of another kind");
    copy.run("table drop temps --yes").succeeds();
    copy.run("put --table other k v").succeeds();
    copy.run(&format!("restore {backup}")).fails(2, "k of the table `other`");
    copy.run(&format!("restore {backup} --table loads")).succeeds();
    assert_eq!(copy.run("scan --table other").succeeds() + &copy.run("scan").succeeds(), "k\tv\n");
    copy.run("table drop other --yes").succeeds();
    copy.run(&format!("restore {backup}")).succeeds();
    assert_eq!(contents(&copy, &tables), contents(&source, &tables));

    source.run(&format!("restore {backup} --table gone")).fails(2, "no table `gone`");
    source.run(&format!("restore {backup} --table gone --at {earlier}")).succeeds();
    assert_eq!(source.run("count --table gone").succeeds(), "50\n");
    source.run("delete --table loads --from 17/ --yes").succeeds();
    source.run(&format!("restore {backup} --merge --table loads --from 17/truck-0040")).succeeds();
    assert_eq!(source.run("count --table loads").succeeds(), "11\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_keeps_what_a_table_has_expired_and_its_restore_removes_nothing() {
    let (source, copy) = (Cluster::up(1, ""), Cluster::up(1, ""));
    let backup = source.dir().join("backup").display().to_string();
    source.run("table create temps --key timed").succeeds();
    import(&source, "temps", &[1, 50].map(|hours| format!("4,{},probe,v\n", hours_ago(hours))).concat());
    source.run(&format!("backup {backup} --incremental")).succeeds();
    source.run("table set temps --retention 1d --yes").succeeds();
    until("the old record has gone", || source.run("count --table temps").succeeds() == "1\n").await;
    source.run(&format!("backup {backup} --incremental")).succeeds();
    let restored = copy.run(&format!("restore {backup}"));
    assert!(restored.stderr.contains("rightlink table set temps --retention 1d"), "{}", restored.stderr);
    assert_eq!(copy.run("count --table temps").succeeds(), "2\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reserved_keys_of_format_9_are_named_by_finalize_and_restore_and_can_be_moved_as_they_say() {
    let cluster = Cluster::of_release(release::FORMAT_9);
    let backup = cluster.dir().join("own-backup").display().to_string();
    let keys = ["ffffffffffffffff00", &format!("{FIRST_PREFIX}61"), "ffffffffffffffffff"];
    cluster.run("set parcel-index off").succeeds();
    cluster.run("table create loads --key bytes").fails(2, "upgrade finalize");
    keys.iter().for_each(|key| drop(cluster.run(&format!("put --hex {key} 76")).succeeds()));
    cluster.run(&format!("backup {backup}")).succeeds();
    let feed = format!("changes --hex --cursor {}", cluster.dir().join("cursor").display());
    assert!(cluster.run(&feed).succeeds().contains(keys[2]));

    let advice = cluster.run("upgrade finalize --yes").fails(3, &keys.join("\n  ")).stderr;
    assert_eq!(cluster.run("upgrade status --json").json()["can_go_back"], true);
    for line in advice.lines().filter_map(|line| line.strip_prefix("  rightlink ")) {
        let asks = line.starts_with("delete") || line.starts_with("upgrade");
        let (mut shell, model) = (std::process::Command::new("sh"), cluster.command(""));
        shell
            .arg("-c")
            .arg(format!("{BINARY} {line}{}", if asks { " --yes" } else { "" }))
            .current_dir(cluster.dir());
        run(shell.envs(model.get_envs().filter_map(|(name, value)| Some((name, value?)))), "").succeeds();
    }
    let moved: String = keys.iter().map(|key| format!("{key}\t76\n")).collect();
    assert_eq!(cluster.run("scan --hex --table reserved").succeeds(), moved);
    let changes = cluster.run(&feed).succeeds();
    let replaced = changes.lines().filter_map(|line| line.strip_prefix("replace\t")?.split_once('\t'));
    let is_replaced =
        |key: &&str| replaced.clone().any(|(from, to)| from <= *key && (to.is_empty() || *key < to));
    assert!(keys.iter().all(is_replaced) && !changes.contains("put\tffffffffffffffff"), "{changes}");
    assert_eq!(cluster.run(&feed).succeeds(), "");

    let copy = Cluster::up(1, "");
    copy.run("table create first --key bytes").succeeds();
    copy.run(&format!("restore {backup}")).fails(2, keys[1]);
    copy.run(&format!("restore {backup} --reserved-into old")).succeeds();
    assert_eq!(copy.run("scan --hex --table old").succeeds(), moved);
    assert_eq!(copy.run("count --table first").succeeds(), "0\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_benchmark_runs_in_a_table_whose_records_status_does_not_take_for_entries_of_the_index() {
    let cluster = Cluster::up(1, "");
    for words in ["table create temps --key timed", "put 9/5/1Z9 belt", "set parcel-index on"] {
        cluster.run(words).succeeds();
    }
    cluster
        .run("bench --table temps --preload 2000 --depots 4 --rate 500 --clients 8 --duration 1s")
        .succeeds();
    let records: u64 = cluster.run("count --table temps").succeeds().trim().parse().unwrap();
    assert!(records > 2000 && cluster.run("count").succeeds() == "1\n");
    import(&cluster, "default", &String::from_iter((0..3000).map(|parcel| format!("9,6,P{parcel},belt\n"))));
    until("status counts the records of both tables", || cluster.status()["records"] == records + 3001).await;
}

/// Bug 705.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_of_bytes_refuses_a_selection_by_depot_or_time() {
    use rightlink_client::{Error, Grouping, Selection};
    let cluster = Cluster::up(1, "");
    cluster.run("table create loads --key bytes").succeeds();
    cluster.run("put --table loads 17/truck-7 loaded").succeeds();
    let loads = cluster.client().await.table("loads").await.unwrap();
    let all = Selection::default;
    for selection in [Selection { depots: "17".parse().ok(), ..all() }, Selection { since: Some(5), ..all() }]
    {
        assert!(matches!(loads.count(selection.clone()).await, Err(Error::Invalid { .. })));
        assert!(loads.export(selection).next_page().await.is_err());
    }
    assert!(matches!(loads.count_by(all(), Grouping::Depot).await, Err(Error::Invalid { .. })));
    assert_eq!(loads.count(all()).await.unwrap(), 1);
}

/// Bug 715.
#[test]
fn the_audit_trail_names_the_table_of_a_range_delete_after_it_has_been_dropped() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create temps --key timed").succeeds();
    cluster.run("delete --table temps --from 17 --to 18 --yes").succeeds();
    cluster.run("table drop temps --yes").succeeds();
    let trail = cluster.run("audit").succeeds();
    assert!(trail.contains("17..18 of the table `temps`"), "{trail}");
}

/// Bug 715.
#[test]
fn a_list_of_snapshots_names_their_tables() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create loads --key bytes").succeeds();
    cluster.run("snapshot --table loads --from 17/ --to 170").succeeds();
    cluster.run("snapshot --table default").succeeds();
    let list = cluster.run("snapshot list").succeeds();
    assert!(list.contains("17/..170 of the table `loads`"), "{list}");
    assert!(list.contains("all keys of the default table"), "{list}");
}

/// Bug 854. To the machine that is left, this is the small side of a partition.
#[test]
fn a_list_of_tables_that_cannot_be_confirmed_says_so() {
    let cluster = Cluster::up(3, "");
    cluster.run("table create loads --key bytes").succeeds();
    cluster.local.kill(&[1, 2]).unwrap();
    assert!(cluster.run("table list --timeout 4s").fails(3, "may be out of date").stdout.contains("loads"));
}

/// Bugs 857 and 860.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_said_of_a_snapshot_beside_a_range_that_is_down_names_its_table() {
    let cluster = Cluster::up(6, "--leaf-records 8");
    cluster.run("hold balance 1h").succeeds();
    cluster.run("table create loads --key bytes").succeeds();
    import(&cluster, "loads", &loads(100));
    cluster.converged().await;
    let key = [hex::decode(FIRST_PREFIX).unwrap(), b"17/truck-0050".into()].concat();
    let victims = cluster.move_leaf_apart(&key).await;
    let (client, all) = (cluster.client().await, rightlink_client::Fences::all());
    let id = client.open_snapshot(&all, std::time::Duration::from_secs(3600)).await.unwrap().snapshot.id;
    cluster.local.kill(&victims).unwrap();
    until("the range is found to be down", || {
        let said = cluster.run("snapshot list").stderr;
        said.contains("partial: 17/truck-00") && said.contains("of the table `loads`")
    })
    .await;
    let error = client.release_snapshot(id, &all).await.unwrap_err();
    assert!(matches!(error, rightlink_client::Error::Unknown { .. }), "{error}");
}
