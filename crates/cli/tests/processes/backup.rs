//! Backups and restores, under load, through failures, and with damaged files.

use std::fs;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use bytes::Bytes;
use rightlink_client::ScanKey;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::{NamedTempFile, TempDir};

use crate::support::*;

/// So that a few thousand records make a deep tree and a hundred parts.
pub const SMALL_NODES: &str = "--leaf-records 8 --fanout 8";

/// A command that runs while the test does something else to it.
pub struct Job {
    child: Child,
    stderr: NamedTempFile,
}

impl Job {
    pub fn start(cluster: &Cluster, words: &str) -> Job {
        Job::of(cluster.command(words))
    }

    pub fn of(mut command: Command) -> Job {
        let stderr = NamedTempFile::new().unwrap();
        let child = command.stdout(Stdio::null()).stderr(stderr.reopen().unwrap()).spawn();
        Job { child: child.unwrap(), stderr }
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn said(&mut self) -> String {
        let mut said = String::new();
        self.stderr.rewind().and_then(|()| self.stderr.read_to_string(&mut said)).unwrap();
        said
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn assert_running(&mut self) {
        assert!(self.is_running(), "{}", self.said());
    }

    /// Waits until it has said this, and fails if it ends first.
    pub async fn says(&mut self, words: &str) {
        until(words, || {
            self.assert_running();
            self.said().contains(words)
        })
        .await;
    }

    /// Waits for its end, and returns its exit code and what it said.
    pub fn ends(mut self) -> (Option<i32>, String) {
        (self.child.wait().unwrap().code(), self.said())
    }

    #[track_caller]
    pub fn succeeds(mut self) {
        assert!(self.child.wait().unwrap().success(), "{}", self.said());
    }
}

/// Kills it as `kill -9` does.
impl Drop for Job {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub fn parts_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "part")).collect()
}

/// Returns the file of the link with this number, if the backup has it.
pub fn link_in(dir: &Path, number: u64) -> Option<PathBuf> {
    let mut paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| path.to_string_lossy().ends_with(&format!("{number:010}.link")))
}

pub fn scans(count: u32) -> Records {
    (0..count).map(|n| key(1 + n % 8)).map(|key| (key.clone(), value_of(&key))).collect()
}

/// The ends of the key space, neighbours that differ in a zero byte, and the largest sizes.
fn odd_records() -> Records {
    let keys: [&[u8]; 8] = [b"", b"\0", b"\0\0", b"a", b"a\0", b"\n\xff/", &[0xfe; 1023], &[0xfe; 1024]];
    let values: [&[u8]; 3] = [b"", &[0; 65_536], b"\xff\xfe\n"];
    let pair = |(key, value): (&&[u8], &&[u8])| (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
    keys.iter().zip(values.iter().cycle()).map(pair).collect()
}

/// A backup has a part for each node on level 1, and those split only as the posts arrive.
pub async fn fill(cluster: &Cluster, records: &Records) {
    put_all(&cluster.client().await, records).await;
    cluster.converged().await;
}

async fn backup_of(records: &Records) -> TempDir {
    let (cluster, dir) = (Cluster::up(1, SMALL_NODES), TempDir::new().unwrap());
    fill(&cluster, records).await;
    // A part is made of each node above the leaves, and a converged tree may have yet to split those.
    until("no node has too many children", || cluster.check()["most_children"].as_u64().unwrap() <= 8).await;
    cluster.converged().await;
    cluster.run(&format!("backup {}", dir.path().display())).succeeds();
    dir
}

/// A backup that is frozen with some of its parts written. One that outruns the test is begun afresh.
async fn backup_caught_midway(cluster: &Cluster, dir: &Path) -> Job {
    eventually("a backup was caught midway", async || {
        let _ = fs::remove_dir_all(dir);
        let job = Job::start(cluster, &format!("backup {} --parallel 2", dir.display()));
        let began = std::time::Instant::now();
        while parts_in(dir).len() < 10 && began.elapsed() < PATIENCE {
            std::thread::yield_now();
        }
        job.signal(Signal::STOP);
        (parts_in(dir).len() < 50).then_some(job)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_under_load_outlasts_failures_and_its_own_death_and_fills_a_smaller_cluster() {
    let (source, scratch) = (Cluster::up(5, SMALL_NODES), TempDir::new().unwrap());
    let (dir, path) = (scratch.path().join("nightly"), format!("{}/nightly", scratch.path().display()));
    let mut promised = odd_records();
    put_all(&source.client().await, &promised).await;
    let load = Load::start(&source, 32, 8).await;
    load.advance(1_000).await;
    source.move_every_edge(8).await;
    until("edges have moved", || source.counter("handoffs") >= 8).await;
    load.advance(8_000).await;
    promised.extend(load.finish().await);

    let load = Load::start(&source, 32, 8).await;
    let job = backup_caught_midway(&source, &dir).await;
    source.run(&format!("backup {path}")).fails(2, "another backup is writing");
    drop(job);
    rightlink(&format!("backup --verify {path}")).fails(1, "is incomplete");
    source.run(&format!("restore {path}")).fails(2, "is incomplete");
    let earlier = parts_in(&dir);
    fs::write(&earlier[0], b"rot").unwrap();

    // The fences by which the first run cut its parts are stale by now.
    load.advance(1_000).await;
    let mut job = Job::start(&source, &format!("backup {path} --parallel 2"));
    until("it resumed", || job.said().contains("Kept")).await;
    for node in 0..3 {
        source.local.kill(&[node]).unwrap();
        load.advance(100).await;
        source.local_command("up").succeeds();
    }
    job.succeeds();
    assert!(earlier[1..].iter().all(|part| part.exists()), "finished work was done again");
    source.run(&format!("backup {path}")).fails(2, "already holds a finished backup");
    let meanwhile = load.finish().await;
    drop(source);

    let target = Cluster::up(3, "");
    target.run(&format!("restore {path}")).succeeds();
    let mut restored = all_records(&target).await;
    assert_eq!(target.check()["records"], restored.len());
    restored.retain(|key, value| meanwhile.get(key) != Some(value));
    assert!(restored == promised, "{} were promised, and {} restored", promised.len(), restored.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_waits_for_a_group_without_a_majority_and_never_skips_it() {
    let (cluster, scratch) = (Cluster::up(3, SMALL_NODES), TempDir::new().unwrap());
    let (dir, path) = (scratch.path(), scratch.path().display());
    fill(&cluster, &scans(8_000)).await;
    let mut job = backup_caught_midway(&cluster, dir).await;
    cluster.local.kill(&[0, 1]).unwrap();
    job.signal(Signal::CONT);
    until("it says that it waits", || job.said().contains("Waiting")).await;

    let other = TempDir::new().unwrap();
    let impatient = cluster.run(&format!("backup {} --timeout 300ms", other.path().display()));
    assert_eq!(impatient.code, Some(3), "{impatient:#?}");
    assert_eq!(rightlink(&format!("backup --verify {}", other.path().display())).code, Some(1));

    cluster.local_command("up").succeeds();
    job.succeeds();
    assert!(rightlink(&format!("backup --verify {path}")).succeeds().contains("8,000 records"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partial_backup_leaves_out_exactly_the_range_that_is_down_and_is_never_taken_for_whole() {
    let (source, scratch) = (Cluster::up(6, "--leaf-records 8"), TempDir::new().unwrap());
    let [whole, partial] = ["whole", "partial"].map(|name| format!("{}/{name}", scratch.path().display()));
    let (client, mut records) = (source.client().await, scans(200));
    source.run("hold balance 1h").succeeds();
    fill(&source, &records).await;
    let middle = records.keys().nth(100).unwrap().clone();
    let victims = source.move_leaf_apart(&middle).await;
    let down = client.locate(middle).await.unwrap().path.pop().unwrap().fences;
    // With nothing down, the flag changes nothing.
    source.run(&format!("backup {whole} --partial")).succeeds();
    records.insert("newer".into(), "than the whole backup".into());
    put_all(&client, &records).await;

    source.local.kill(&victims).unwrap();
    let gap = format!("leaves out 1 range:\n  {}\n", ScanKey::show_range(&down));
    assert_eq!(source.run(&format!("backup {partial} --partial")).fails(1, &gap).stdout, "");
    rightlink(&format!("backup {partial} --verify")).fails(1, &gap);
    drop(source);

    let target = Cluster::up(1, "");
    target.run(&format!("restore {partial}")).fails(2, &gap).fails(2, "Nothing was changed");
    let restored = target.run(&format!("restore {partial} --partial"));
    assert!(restored.code == Some(0) && restored.stderr.contains(&gap), "{restored:#?}");
    let mut saved = records.clone();
    saved.retain(|key, _| !down.contains(key));
    assert_holds_exactly(&target, &saved).await;
    // Filling the gap alone brings back nothing that was deleted beside it.
    let deleted = saved.range(..Bytes::copy_from_slice(&down.low)).next_back().unwrap().0;
    target.client().await.delete(deleted.clone()).await.unwrap();
    let (from, to) = (ScanKey::show(&down.low), ScanKey::show(down.high.key().unwrap()));
    let filled = target.run(&format!("restore {whole} --merge --from {from} --to {to}")).succeeds();
    assert!(filled.starts_with(&format!("Restored {} record", records.len() - saved.len())), "{filled}");
    assert!(target.run(&format!("restore {whole} --merge")).succeeds().starts_with("Restored 1 record "));
    assert_holds_exactly(&target, &records).await;
    target.run(&format!("restore {partial} --partial")).fails(2, "not empty");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partial_backup_leaves_out_no_healthy_keys_behind_a_range_that_stops_during_the_run() {
    let (source, scratch) = (Cluster::up(6, "--leaf-records 8"), TempDir::new().unwrap());
    let (dir, records) = (scratch.path().join("backup"), scans(200));
    source.run("hold balance 1h").succeeds();
    fill(&source, &records).await;
    let middle = records.keys().nth(100).unwrap().clone();
    let victims = source.move_leaf_apart(&middle).await;
    let down = source.client().await.locate(middle).await.unwrap().path.pop().unwrap().fences;

    // The command makes its directory once it has asked which groups serve. It is held there for two seconds.
    let mut backup = Command::new("strace");
    backup.args(["-o", "/dev/null", "-e", "inject=/^mkdir:delay_exit=2000000", BINARY, "backup"]).arg(&dir);
    backup.args(["--partial", "--timeout", "2s", "--cluster", &source.local.addresses().join(",")]);
    let backup = tokio::task::spawn_blocking(move || run(&mut backup, ""));
    until("it has made its directory", || dir.exists()).await;
    source.local.kill(&victims).unwrap();
    backup.await.unwrap().fails(1, &format!("leaves out 1 range:\n  {}\n", ScanKey::show_range(&down)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_that_is_larger_than_a_part_is_cut_with_nothing_lost_at_the_cut() {
    let (cluster, dir) = (Cluster::up(1, "--fanout 1024"), TempDir::new().unwrap());
    // Each key is the very next after the one before, so every cursor is itself a key.
    let large = |n: usize| (Bytes::from(vec![0; 4 + n]), Bytes::from(vec![n as u8; 50_000]));
    let records: Records = (0..500).map(large).collect();
    fill(&cluster, &records).await;
    cluster.run(&format!("backup {}", dir.path().display())).succeeds();
    assert_eq!((cluster.check()["depth"].as_u64(), parts_in(dir.path()).len()), (Some(2), 2));
    cluster.run("delete --from 0 --yes").succeeds();
    cluster.run(&format!("restore {}", dir.path().display())).succeeds();
    assert_holds_exactly(&cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_killed_can_be_run_again_while_machines_fail() {
    let records = scans(10_000);
    let backup = backup_of(&records).await;
    let cluster = Cluster::up(5, "--leaf-records 64");
    let (client, restore) = (cluster.client().await, format!("restore {}", backup.path().display()));
    let some_of = async |range| client.scan(range).next_page().await.unwrap();
    eventually("a restore was killed midway", async || {
        client.clear(Bytes::new(), None).await.unwrap();
        let job = Job::start(&cluster, &format!("{restore} --parallel 1 --timeout 10s"));
        eventually("it wrote something", async || some_of(Default::default()).await).await;
        drop(job);
        (all_records(&cluster).await.len() < records.len() / 2).then_some(())
    })
    .await;

    let mut job = Job::start(&cluster, &format!("{restore} --parallel 2"));
    until("it is writing", || job.said().contains("Restoring")).await;
    for node in 0..3 {
        cluster.local.kill(&[node]).unwrap();
        cluster.local_command("up").succeeds();
    }
    job.succeeds();
    assert_holds_exactly(&cluster, &records).await;
    assert!(cluster.run(&restore).succeeds().contains("Restored 0 records"));
    cluster.check();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flawed_backup_is_rejected_before_anything_is_written() {
    let records = scans(1_000);
    let (backup, twin) = (backup_of(&records).await, backup_of(&records).await);
    let (cluster, path) = (Cluster::up(1, ""), backup.path().display());
    let (parts, manifest) = (parts_in(backup.path()), backup.path().join("manifest"));
    let read = |file: &Path| fs::read(file).unwrap();
    let flipped = |file: &Path| {
        let mut bytes = read(file);
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        Some(bytes)
    };
    let flaws = [
        (&parts[0], flipped(&parts[0]), "is damaged"),
        (&parts[1], Some(read(&parts[1])[..40].to_vec()), "is damaged"),
        (&parts[2], Some(Vec::new()), "is damaged"),
        (&parts[3], None, "is missing"),
        (&parts[4], Some(read(&parts[5])), "was swapped"),
        (&parts[6], Some(read(&parts_in(twin.path())[0])), "was swapped"),
        (&manifest, flipped(&manifest), "is damaged"),
        (&manifest, Some(read(&twin.path().join("manifest"))), "is missing"),
        (&manifest, None, "holds no backup"),
    ];
    for (file, contents, complaint) in flaws {
        let sound = read(file);
        contents.map_or_else(|| fs::remove_file(file), |contents| fs::write(file, contents)).unwrap();
        rightlink(&format!("backup --verify {path}")).fails(1, complaint);
        cluster.run(&format!("restore {path}")).fails(2, complaint).fails(2, "Nothing was changed");
        assert_eq!(cluster.counter("writes"), 0);
        fs::write(file, sound).unwrap();
    }
    cluster.run(&format!("restore {path}")).succeeds();
    assert_holds_exactly(&cluster, &records).await;
}

/// Waits for the first record, so that the merge has found all the keys of its one part lacking. Then writes those that it
/// comes to last.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_merge_keeps_the_puts_that_are_acknowledged_while_it_runs() {
    let (cluster, dir, records) = (Cluster::up(1, ""), TempDir::new().unwrap(), scans(20_000));
    fill(&cluster, &records).await;
    cluster.run(&format!("backup {}", dir.path().display())).succeeds();
    let (client, first) = (cluster.client().await, records.keys().next().unwrap());
    let newer: Records = records.keys().rev().take(500).map(|key| (key.clone(), "newer".into())).collect();
    let job = eventually("a merge was caught midway", async || {
        client.clear(Bytes::new(), None).await.unwrap();
        let job = Job::start(&cluster, &format!("restore {} --merge", dir.path().display()));
        let began = std::time::Instant::now();
        while client.get(first.clone()).await.unwrap().is_none() && began.elapsed() < PATIENCE {}
        job.signal(Signal::STOP);
        client.get(newer.keys().last().unwrap().clone()).await.unwrap().is_none().then_some(job)
    })
    .await;
    put_all(&client, &newer).await;
    job.signal(Signal::CONT);
    job.succeeds();
    assert_holds_exactly(&cluster, &records.into_iter().chain(newer).collect()).await;
}

#[tokio::test]
async fn a_merge_says_where_it_kept_a_value_that_differs_from_the_backups() {
    let records = scans(100);
    let (backup, cluster) = (backup_of(&records).await, Cluster::up(1, ""));
    let restore = format!("restore {} --merge", backup.path().display());
    cluster.run(&restore).succeeds();
    assert!(!cluster.run(&restore).stderr.contains("differs"));
    let reverted: Records = records.keys().step_by(40).map(|key| (key.clone(), "reverted".into())).collect();
    put_all(&cluster.client().await, &reverted).await;
    let [first, last] =
        [reverted.keys().next(), reverted.keys().last()].map(|key| ScanKey::show_key(key.unwrap()));
    let said = cluster.run(&restore).stderr;
    assert!(
        said.contains(&format!("at 3 keys, from {first} to {last}, the cluster's value differs")),
        "{said}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_with_other_records_is_only_merged_into_and_keeps_its_own() {
    let mut records = scans(1_000);
    let backup = backup_of(&records).await;
    let (cluster, restore) = (Cluster::up(1, ""), format!("restore {}", backup.path().display()));
    let client = cluster.client().await;
    let (saved, unsaved) = (records.keys().nth(500).unwrap().clone(), key(3));
    for key in [&saved, &unsaved] {
        client.put(key.clone(), "newer").await.unwrap();
        cluster.run(&restore).fails(2, &ScanKey::show(key)).fails(2, "--merge");
        client.delete(key.clone()).await.unwrap();
        assert_holds_exactly(&cluster, &Records::new()).await;
    }
    let newer = Records::from([(saved, "newer".into()), (unsaved, "newer".into())]);
    put_all(&client, &newer).await;
    assert!(cluster.run(&format!("{restore} --merge")).succeeds().contains("Restored 999 records"));
    records.extend(newer);
    assert_holds_exactly(&cluster, &records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_speaks_of_retention_and_leaves_the_setting_alone() {
    let (cluster, scratch) = (Cluster::up(1, ""), TempDir::new().unwrap());
    let path = scratch.path().display();
    cluster.run("put 17/2001-01-01T00:00:00Z/old kept").succeeds();
    cluster.run("put 17/2901-01-01T00:00:00Z/new kept").succeeds();
    cluster.run("set retention 99years --depots 17 --yes").succeeds();
    cluster.run(&format!("backup {path}")).succeeds();

    cluster.run("set retention 1h --depots 17 --yes").succeeds();
    until("it expired", || cluster.run("scan").succeeds().lines().count() == 1).await;
    cluster.run(&format!("restore {path}")).fails(1, "Left out 1 record that had already expired");
    cluster.run("set retention off").succeeds();
    let said = cluster.run(&format!("restore {path}")).stderr;
    assert!(said.contains("had a retention of 99years"), "{said}");
    assert_eq!(cluster.run("get 17/2001-01-01T00:00:00Z/old").succeeds().trim(), "kept");
}

#[tokio::test]
async fn a_backup_leaves_a_directory_that_is_not_its_own_alone() {
    let (cluster, scratch) = (Cluster::up(1, SMALL_NODES), TempDir::new().unwrap());
    let (dir, backup) = (scratch.path(), format!("backup {}", scratch.path().display()));
    fs::write(dir.join("thesis.partial"), "years of work").unwrap();
    cluster.run(&backup).fails(2, "thesis.partial");
    assert_eq!(fs::read_dir(dir).unwrap().count(), 1);

    fill(&cluster, &scans(8_000)).await;
    drop((backup_caught_midway(&cluster, dir).await, cluster));
    Cluster::up(1, "").run(&backup).fails(2, "another cluster");
}

#[test]
fn a_reader_can_back_up_and_is_told_at_once_that_it_cannot_restore() {
    let (cluster, scratch) = (Cluster::up(1, "--secure"), TempDir::new().unwrap());
    let (certificates, path) = (cluster.local.authority_dir(), scratch.path().display());
    let certificates = certificates.display();
    rightlink(&format!("cert issue nightly --role reader --dir {certificates}")).succeeds();
    let run_as = |name: &str, words: &str| cluster.run(&format!("{words} --tls {certificates}/{name}"));
    run_as("admin", "put 17/1/P v").succeeds();
    run_as("nightly", &format!("backup {path}")).succeeds();
    run_as("admin", "delete 17/1/P").succeeds();
    let denied = run_as("nightly", &format!("restore {path}")).fails(3, "may not write");
    assert!(
        denied.stderr.contains("Nothing was changed") && !denied.stderr.contains("Waiting"),
        "{denied:#?}"
    );
    assert!(run_as("admin", &format!("restore {path}")).succeeds().contains("Restored 1 record"));
}
