//! The releases before the last. Their backups restore directly, and their directories come over by way of 49cb1986.
//!
//! The ignored tests need the program of 49cb1986 in `PREVIOUS_PROGRAM`. `tools/release/build-release` builds it.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use rightlink_protocol::Format;
use rightlink_protocol::admin::{AdminRequest, UpgradeRequest};

use crate::support::*;

const ADVICE: &str = "`rightlink-49cb1986 upgrade finalize`";
const NODES: [usize; 4] = [0, 1, 2, 3];

/// Runs a node that must exit. One that accepted its directory or its cluster would run for ever.
fn run_node(dir: &Path, address: &str, more: &[&str]) -> Ran {
    let mut node = Command::new("timeout");
    run(node.args(["60", BINARY, "node", "--listen", address, "--dir"]).arg(dir).args(more), "")
}

fn assert_refused_untouched(dir: &Path, address: &str) {
    let before = release::files_under(dir);
    run_node(dir, address, &[]).fails(2, ADVICE);
    assert!(release::files_under(dir) == before, "the directory was changed");
}

#[test]
fn a_directory_of_format_7_or_8_is_refused_untouched_with_the_way_to_bring_it_over() {
    for (archive, address) in [(release::FORMAT_7, "127.0.0.1:19701"), (release::FORMAT_8, "127.0.0.1:19731")]
    {
        let files = release::unpack(archive);
        let (_ports, dir) = (release::pose_as_their_computer(files.path()), files.path().join("node-0"));
        assert_refused_untouched(&dir, address);
        for lost in ["stamp", "identity", "identity.mirror"] {
            let paths = release::files_under(&dir).into_keys().filter(|path| path.ends_with(lost));
            paths.for_each(|path| fs::remove_file(path).unwrap());
            assert_refused_untouched(&dir, address);
        }
    }
}

#[test]
fn the_backup_of_every_release_is_restored() {
    let lines = |text: &str| Vec::from_iter(text.lines().map(String::from));
    for (archive, expired) in release::ALL.into_iter().zip([0, 0, 0, 100, 100, 100]) {
        let (cluster, files) = (Cluster::up(1, ""), release::unpack(archive));
        cluster.run(&format!("restore {}/backup", files.path().display())).succeeds();
        // A continued backup keeps what retention has removed, which is the year 2020 of depot 9.
        let in_2020 = lines(&cluster.run("scan --json --from 9 --to 9/2021-01-01T00:00:00Z").succeeds());
        let mut restored = lines(&cluster.run("scan --json").succeeds());
        if expired > 0 {
            assert_eq!(in_2020.len(), expired, "{archive}");
            restored.retain(|line| !in_2020.contains(line));
        }
        release::assert_same_records(&restored.join("\n"), files.path());
        release::assert_same_tables(&cluster, files.path());
    }
}

#[tokio::test]
#[ignore = "needs the last release"]
async fn the_directories_of_format_7_keep_every_record_through_both_upgrades() {
    upgrade_twice(release::FORMAT_7).await;
}

#[tokio::test]
#[ignore = "needs the last release"]
async fn the_directories_of_format_8_keep_every_record_through_both_upgrades() {
    upgrade_twice(release::FORMAT_8).await;
}

async fn upgrade_twice(archive: &str) {
    let program = env::var("PREVIOUS_PROGRAM").expect("PREVIOUS_PROGRAM names the program of 49cb1986");
    let cluster = Cluster::of_release_run_by(&program, archive);
    let previous = |words: &str| {
        let mut command = Command::new(&program);
        command.env("RIGHTLINK_CLUSTER", format!("{}@{}", cluster.id(), cluster.local.addresses().join(",")));
        run(command.args(words.split_whitespace()), "").succeeds()
    };
    let (first, dir) = (cluster.local.address(0), cluster.dir().display());
    cluster.run("status").fails(3, ADVICE);
    let (newcomer, port) = (tempfile::tempdir().unwrap(), rightlink_local::lease_ports(1).unwrap());
    let watermarks = format!("--watermark-dir={}", newcomer.path().join("watermarks").display());
    let address = format!("127.0.0.1:{}", port.base());
    run_node(&newcomer.path().join("data"), &address, &["--join", &first, &watermarks]).fails(2, ADVICE);

    // An interrupted `finalize` leaves a stamp of format 9 beside a roster of the old format.
    let seal = AdminRequest::Upgrade(UpgradeRequest::Seal(Format::V9));
    cluster.client().await.admin(&first, seal).await.unwrap();
    cluster.local.kill(&NODES).unwrap();
    assert_refused_untouched(&cluster.local.data_dir(0), &first);

    previous(&format!("local up --dir {dir}"));
    previous("upgrade finalize --yes --shut-out-callers --timeout 60s");
    release::assert_same_records(&previous("scan --json --timeout 60s"), cluster.dir());
    cluster.local.kill(&NODES).unwrap();
    cluster.local_command("up").succeeds();
    release::assert_whole(&cluster, 9);
    cluster.run(&format!("backup {dir}/backup --incremental")).fails(2, "before format 9");

    // The way back is still open.
    cluster.local.kill(&NODES).unwrap();
    previous(&format!("local up --dir {dir}"));
    release::assert_same_records(&previous("scan --json --timeout 60s"), cluster.dir());
    cluster.local.kill(&NODES).unwrap();
    cluster.local_command("up").succeeds();
    cluster.run("upgrade finalize --yes").succeeds();

    // A machine that keeps only its identity must not be taken for one of the format in which it was admitted.
    cluster.local.kill(&NODES).unwrap();
    let data = cluster.local.data_dir(0).join(format!("data-{}-m1", cluster.id()));
    fs::remove_dir_all(data).unwrap();
    cluster.local_command("up").succeeds();
    cluster.at_rest(4).await;
    release::assert_whole(&cluster, 11);
}
