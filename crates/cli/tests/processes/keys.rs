//! Keys of any bytes on the command line: plain text, `--hex`, and the bound from which a scan resumes.

use std::process::Command;

use bytes::Bytes;
use rightlink_client::ScanKey;

use crate::support::*;

fn with_args(mut command: Command, args: &[&str]) -> Ran {
    run(command.args(args), "")
}

#[tokio::test]
async fn every_key_that_a_scan_prints_can_be_typed_back() {
    let cluster = Cluster::up(1, "");
    cluster.run("put hello world").succeeds();
    assert_eq!(cluster.run("scan").succeeds(), "hello\tworld\n");
    assert_eq!(cluster.run("get 68656c6c6f --hex").succeeds(), "776f726c64\n");
    cluster.run("put 17 text").succeeds();
    cluster.run("put --hex 00000011 00ff").succeeds();
    assert_eq!(cluster.run("scan --from 17 --to 18").succeeds(), "\\x00\\x00\\x00\\x11\t\\x00\\xff\n");

    let odd: [&[u8]; 7] = [b"", b"-x", b"a/b", b"it's\n\\x41", &[0; 12], &[0xff; 7], b"a key of some length"];
    put_all(
        &cluster.client().await,
        &odd.map(|key| (Bytes::from(key), Bytes::from(hex::encode(key)))).into(),
    )
    .await;
    let (exported, records) = (cluster.run("scan --json").succeeds(), all_records(&cluster).await);
    for flags in ["", "--hex"] {
        let printed = cluster.run(&format!("scan {flags}")).succeeds();
        assert_eq!(printed.lines().count(), 10);
        for line in printed.lines() {
            let key = line.split_once('\t').unwrap().0;
            let from_there = with_args(cluster.command(&format!("scan {flags} --limit 1")), &["--from", key]);
            assert_eq!(from_there.succeeds(), format!("{line}\n"));
            with_args(cluster.command(&format!("get {flags}")), &[key]).succeeds();
            with_args(cluster.command(&format!("delete {flags}")), &[key]).succeeds();
        }
        assert_eq!(cluster.run("scan").succeeds(), "");
        run(&mut cluster.command("import"), &exported).succeeds();
        assert_holds_exactly(&cluster, &records).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_scan_that_meets_a_range_that_is_down_resumes_exactly_there() {
    let cluster = Cluster::up(6, "--leaf-records 4");
    cluster.run("hold balance 1h").succeeds();
    // These keys end inside the time of a parcel scan's key, and each fence between them is a key itself.
    let key = |n: u64| ScanKey::bound(7, Some((1 << 50) + (n << 16))).slice(..10);
    let client = cluster.client().await;
    put_all(&client, &(0..40).map(|n| (key(n), Bytes::new())).collect()).await;
    // A leaf splits after the writes that filled it are acknowledged. A move before that would take all the keys.
    eventually("the middle leaf has split", async || {
        let leaf = client.locate(key(20)).await.unwrap().path.pop().unwrap().fences;
        ((0..40).filter(|&n| leaf.contains(&key(n))).count() <= 4).then_some(())
    })
    .await;
    let victims = cluster.move_leaf_apart(&key(20)).await;
    let variants = ["", "--reverse", "--hex", "--hex --reverse", "--reverse --limit 30"];
    let whole = variants.map(|flags| cluster.run(&format!("scan {flags}")).succeeds());

    cluster.local.kill(&victims).unwrap();
    let begun = variants.map(|flags| cluster.run(&format!("scan {flags}")).fails(3, "has skipped nothing"));
    cluster.local_command("up").succeeds();
    for ((flags, whole), begun) in variants.into_iter().zip(whole).zip(begun) {
        let advice = begun.stderr.split_once("Resume with ").expect(&begun.stderr).1.replace('\'', "");
        let flags = flags.trim_end_matches(" --limit 30");
        let rest =
            cluster.run(&format!("scan {flags} {}", advice.trim_end().trim_end_matches('.'))).succeeds();
        assert!(!begun.stdout.is_empty() && begun.stdout + &rest == whole, "{flags} {advice}");
    }
}

#[test]
fn a_delete_of_scans_does_not_end_at_a_word_unless_that_is_escaped() {
    let cluster = Cluster::up(1, "");
    for key in ["18/2027-01-05T08:00:00Z/1Z9", "apple"] {
        cluster.run(&format!("put {key} v")).succeeds();
    }
    cluster.run("put --hex 00000011 00").succeeds();
    cluster.run("delete --from 17 --to null --yes").fails(2, "Nothing was removed");
    cluster.run("delete --hex 00000011").succeeds();
    for bounds in ["--from 17 --to null", "--from 17/2027-01-01 --to undefined", "--to None"] {
        cluster.run(&format!("delete {bounds} --yes")).fails(2, "Nothing was removed");
    }
    cluster.run("delete --from a --to null --yes").succeeds();
    assert_eq!(cluster.run("scan").succeeds().lines().count(), 1);
    cluster.run(r"delete --from 17 --to \x6eull --yes").succeeds();
    assert_eq!(cluster.run("scan").succeeds(), "");
}

#[test]
fn a_bound_that_reads_as_a_date_or_as_depots_erases_nothing() {
    let cluster = Cluster::up(1, "");
    cluster.run("put 18/2027-01-05T08:00:00Z/1Z9 v").succeeds();
    for bound in
        ["2027-01-02", "2027-01-02T08:00:00Z", "02.01.2027", "2027/01/02", "20270102", "3,17", "40-49"]
    {
        cluster.run(&format!("delete --from 17 --to {bound} --yes")).fails(2, "DEPOT/DATE");
        cluster.run(&format!("count --from {bound}")).fails(2, "DEPOT/DATE");
    }
    assert_eq!(cluster.run("count --to 20270102/").succeeds().trim(), "1");
    cluster.run("put 2027-01-02 text").succeeds();
    assert_eq!(cluster.run(r"scan --from \x32027-01-02").succeeds().trim(), "\\x32027-01-02\ttext");
}
