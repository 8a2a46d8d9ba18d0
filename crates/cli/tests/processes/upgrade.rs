//! `rightlink upgrade`, and the files of formats 9 and 10. `tools/release/rolling-upgrade` runs those releases themselves.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::time::Duration;

use rightlink_disk::fs::OsFs;
use rightlink_protocol::admin::{AdminRequest, UpgradeRequest};
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_protocol::{ClusterId, Format, Start};
use rightlink_wire::{Hello, Versions};

use crate::support::*;

/// Returns the format in the superblock of each node.
fn formats_on_disk(cluster: &Cluster) -> [u32; 4] {
    [0, 1, 2, 3].map(|node| {
        let data = cluster.local.data_dir(node).join(format!("data-{}-m{}", cluster.id(), node + 1));
        rightlink_disk::check_format(&OsFs, &data).unwrap().unwrap().number()
    })
}

/// Kills every node, and checks the records and the progress of the upgrade once they are back.
fn assert_outlasts_a_crash(cluster: &Cluster, format: u32, can_go_back: bool) {
    cluster.local.kill(&[0, 1, 2, 3]).unwrap();
    cluster.local_command("up").succeeds();
    release::assert_whole(cluster, format);
    assert_eq!(cluster.run("upgrade status --json").json()["can_go_back"], can_go_back);
}

#[tokio::test]
async fn the_directories_of_format_9_keep_every_record_through_each_step_of_an_upgrade() {
    upgrade_in_steps(release::FORMAT_9, 9).await;
}

#[tokio::test]
async fn the_directories_of_format_10_keep_every_record_through_each_step_of_an_upgrade() {
    upgrade_in_steps(release::FORMAT_10, 10).await;
}

async fn upgrade_in_steps(archive: &str, format: u32) {
    let cluster = Cluster::of_release(archive);
    release::assert_whole(&cluster, format);
    let old =
        cluster.run("scan --json --hex --from 00 --limit 1").json()["key_hex"].as_str().unwrap().to_owned();
    let revision = cluster.run(&format!("get --hex {old} --json")).json()["revision"].clone();

    cluster.run("upgrade finalize").fails(2, "add --yes");
    cluster.local.kill(&[2]).unwrap();
    cluster.run("upgrade finalize --yes").fails(3, &format!("{} gives no report", cluster.local.address(2)));
    assert_outlasts_a_crash(&cluster, format, true);
    assert!(!cluster.run("status").succeeds().contains("An upgrade has not been finished"));
    assert_eq!(formats_on_disk(&cluster), [format; 4]);

    let (client, first) = (cluster.client().await, cluster.local.address(0));
    let ask = async |request| client.admin(&first, AdminRequest::Upgrade(request)).await;
    let refusal = ask(UpgradeRequest::Activate(Format::NEWEST)).await.unwrap_err();
    assert!(refusal.reason().contains("has not sealed"), "{refusal}");
    ask(UpgradeRequest::Seal(Format::NEWEST)).await.unwrap();
    assert_eq!(formats_on_disk(&cluster)[0], 11);
    until("its peers have sealed their directories too", || formats_on_disk(&cluster) == [11; 4]).await;
    assert_outlasts_a_crash(&cluster, format, false);
    assert!(cluster.run("upgrade status").succeeds().contains("Run it again"));
    assert!(cluster.run("status").succeeds().contains("! An upgrade has not been finished"));

    cluster.run("upgrade finalize --yes").succeeds();
    assert_eq!(cluster.run("upgrade status --json").json()["finalized"], true);
    assert!(cluster.run("upgrade finalize").stderr.contains("in format 11 already"));
    assert_outlasts_a_crash(&cluster, 11, false);
    let put = format!("put --hex {old} 00 --if-revision {}", revision.as_str().unwrap());
    cluster.run(&put).succeeds();
    cluster.run(&put).fails(1, "condition failed");
    cluster.run("put key value").succeeds();
    assert_eq!(cluster.run("get key").succeeds().trim(), "value");
    cluster.check();
}

/// The earlier release could accept that loss and keep the cluster's id, so the way back must stay open.
#[tokio::test]
async fn finalize_seals_nothing_while_the_rosters_group_is_lost() {
    let (cluster, emptied) = (Cluster::of_release(release::FORMAT_9), [0, 1, 2]);
    cluster.local.kill(&emptied).unwrap();
    emptied.into_iter().try_for_each(|node| std::fs::remove_dir_all(cluster.local.data_dir(node))).unwrap();
    cluster.local.start(&emptied).unwrap();
    until("they are back", || cluster.status()["nodes_up"] == 4).await;
    cluster.run("upgrade finalize --yes --timeout 5s").fails(3, "roster's group is not serving");
    assert_eq!(formats_on_disk(&cluster), [9; 4]);
}

#[test]
fn the_backup_of_format_9_is_continued_before_and_after_finalize_and_then_restored() {
    continue_and_restore(release::FORMAT_9);
}

#[test]
fn the_backup_of_format_10_is_continued_before_and_after_finalize_and_then_restored() {
    continue_and_restore(release::FORMAT_10);
}

fn continue_and_restore(archive: &str) {
    let files = release::unpack(archive);
    let backup = files.path().join("backup").display().to_string();
    let cluster = Cluster::of_release(archive);
    let increment = || cluster.run(&format!("backup {backup} --incremental")).succeeds();
    cluster.run("put 12/1/1Z1 new").succeeds();
    cluster.run("delete empty").succeeds();
    increment();
    cluster.run("delete large").succeeds();
    cluster.run("upgrade finalize --yes").succeeds();
    cluster.run("put 12/2/1Z1 newer").succeeds();
    cluster.run("delete 12/1/1Z1").succeeds();
    increment();
    let mut expected = release::copy_after(&cluster.run("scan --json --hex").succeeds());
    drop(cluster);

    let cluster = Cluster::up(1, "");
    cluster.run(&format!("restore {backup}")).succeeds();
    // A backup keeps what retention has removed, which is the year 2020 of depot 9.
    let expired = cluster.run("scan --json --hex --from 00000009 --to 000000090006").succeeds();
    assert_eq!(expired.lines().count(), 100);
    expected.extend(release::copy_after(&expired));
    assert!(release::copy_after(&cluster.run("scan --json --hex").succeeds()) == expected);
    release::assert_same_tables(&cluster, files.path());
}

/// That release could not decode it.
#[tokio::test]
async fn a_roster_of_the_newest_format_is_not_sent_to_a_machine_of_an_earlier_release() {
    assert_nothing_is_sent(10, "does not know this request").await;
    assert_nothing_is_sent(9, "does not know this request").await;
    assert_nothing_is_sent(7, "rightlink-49cb1986 upgrade finalize").await;
}

async fn assert_nothing_is_sent(newest: u32, why: &str) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let machine = std::thread::spawn(move || {
        let format = Some(rightlink_wire::Format { writes: 7, reads: Versions { oldest: 7, newest } });
        let (mut stream, mut greeting, mut received) = (listener.accept().unwrap().0, Vec::new(), Vec::new());
        Hello { format, ..Hello::new(None) }.encode_frame(&mut greeting);
        stream.write_all(&greeting).and_then(|()| stream.read_to_end(&mut received)).unwrap();
        received
    });
    let founder = Applicant { address: (*address).into(), zone: String::new(), start: Start(1) };
    let found = AdminRequest::Found(Box::new(Roster::found(ClusterId(1), Default::default(), &[founder])));
    let refusal = rightlink_client::admin(&address, found, Duration::from_secs(60), None).await.unwrap_err();
    assert!(refusal.reason().contains(why), "{refusal}");
    let mut only_the_greeting = Vec::new();
    Hello { has_checksums: true, ..Hello::new(None) }.encode_frame(&mut only_the_greeting);
    assert_eq!(machine.join().unwrap(), only_the_greeting);
}

/// Bugs 743 and 748.
#[tokio::test]
async fn status_lists_reserved_keys_and_nothing_advises_deleting_one_that_no_table_takes() {
    let cluster = Cluster::of_release(release::FORMAT_9);
    let (short, long) = ("ff".repeat(9), "ff".repeat(8) + &"61".repeat(1012));
    let advice = || {
        let listed = cluster.run("upgrade status --json").json()["obstacles"][0].as_str().unwrap().to_owned();
        cluster.run("upgrade finalize --yes").fails(3, &listed);
        listed
    };
    cluster.run("set parcel-index off").succeeds();
    until("the index has let go of its keys", || {
        cluster.run(&format!("put --hex {short} 00")).code == Some(0)
    })
    .await;
    assert!(advice().contains("rightlink delete"));
    cluster.run(&format!("put --hex {long} 00")).succeeds();
    let advice = advice();
    assert!(advice.contains(&long) && !advice.contains("rightlink delete"), "{advice}");
}
