//! What a backup does to the file system: where it writes, who may read it, and when it is on the disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::support::*;

/// Runs `rightlink backup DIR` under `strace` with these options, and returns the trace.
fn traced_backup(cluster: &Cluster, dir: &Path, options: &str) -> (Ran, String) {
    let trace = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new("strace");
    command.args(["-f", "-y", "-o"]).arg(trace.path()).args(options.split_whitespace());
    command.args([BINARY, "backup", "--timeout", "60s", "--cluster", &cluster.local.address(0)]).arg(dir);
    (run(command.env_remove("RIGHTLINK_TLS"), ""), fs::read_to_string(trace).unwrap())
}

fn names_in(dir: &Path) -> Vec<String> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn each_file_is_synced_before_it_gets_its_name_and_each_name_before_the_manifest_lists_it() {
    let (cluster, scratch) = (Cluster::up(1, ""), TempDir::new().unwrap());
    cluster.run("put 17/1/P v").succeeds();
    let (ran, trace) = traced_backup(&cluster, &scratch.path().join("new"), "-e trace=/sync,/^rename");
    ran.succeeds();
    let step = |line: &str| {
        let call =
            ["sync(", "rename"].into_iter().find(|call| line.contains(call) && !line.contains("resumed"))?;
        let file = [".part.", "begun", "manifest", "/new"].into_iter().find(|file| line.contains(file));
        Some(format!("{} {}", call.trim_end_matches('('), file.unwrap_or("parent").trim_matches(['.', '/'])))
    };
    let begun = ["sync new", "sync begun", "rename begun", "sync new"];
    let manifest = ["sync new", "sync manifest", "rename manifest", "sync new"];
    let expected = [&["sync parent"][..], &begun, &["sync part", "rename part"], &manifest].concat();
    assert_eq!(trace.lines().filter_map(step).collect::<Vec<_>>(), expected, "{trace}");
}

#[test]
fn a_resumed_backup_keeps_no_part_of_another_backup() {
    let (cluster, scratch) = (Cluster::up(1, ""), TempDir::new().unwrap());
    let [monday, tuesday] = ["monday", "tuesday"].map(|name| scratch.path().join(name));
    cluster.run("put 17/1/old v").succeeds();
    cluster.run(&format!("backup {}", monday.display())).succeeds();
    cluster.run("put 17/2/new v").succeeds();
    // The third sync follows the file `begun`, so the backup has begun and has no part.
    fs::create_dir(&tuesday).unwrap();
    traced_backup(&cluster, &tuesday, "-e inject=fsync:error=EIO:when=3").0.fails(1, "cannot write");
    assert_eq!(names_in(&tuesday), ["begun"]);

    let part = names_in(&monday).into_iter().find(|name| name.ends_with(".part")).unwrap();
    fs::copy(monday.join(&part), tuesday.join(&part)).unwrap();
    let said = cluster.run(&format!("backup {}", tuesday.display())).succeeds();
    assert!(said.contains("holds 2 records"), "{said}");
}

/// Returns a cluster and the place of its backup, which has its one part and lacks its manifest.
fn interrupted_backup() -> (Cluster, String) {
    let cluster = Cluster::up(1, "");
    let dir = cluster.dir().join("backup");
    cluster.run("put 17/1/corrected first").succeeds();
    cluster.run("put 17/2/deleted v").succeeds();
    fs::create_dir(&dir).unwrap();
    traced_backup(&cluster, &dir, "-e inject=fsync:error=EIO:when=4").0.fails(1, "cannot write");
    assert!(names_in(&dir).iter().any(|name| name.ends_with(".part")) && !dir.join("manifest").exists());
    cluster.run("put 17/1/corrected second").succeeds();
    cluster.run("delete 17/2/deleted").succeeds();
    cluster.run("put 17/3/added v").succeeds();
    (cluster, dir.display().to_string())
}

fn assert_restores_all_of(cluster: &Cluster, path: &str) {
    let target = Cluster::up(1, "");
    target.run(&format!("restore {path}")).succeeds();
    assert_eq!(target.run("scan").succeeds(), cluster.run("scan").succeeds());
}

#[test]
fn a_resumed_backup_has_all_that_was_acknowledged_before_its_last_run() {
    for flags in ["", "--incremental", "--partial"] {
        let (cluster, path) = interrupted_backup();
        cluster.run(&format!("backup {path} {flags}")).succeeds();
        assert_restores_all_of(&cluster, &path);
        cluster.run(&format!("backup {path}")).fails(2, "already holds a finished backup");
    }
}

#[test]
fn a_resumed_backup_that_stops_before_its_increment_is_finished_by_the_same_command() {
    let (cluster, path) = interrupted_backup();
    cluster.run(&format!("backup {path}")).succeeds();
    for name in names_in(path.as_ref()).iter().filter(|name| name.contains("0000000001") || *name == "latest")
    {
        fs::remove_file(format!("{path}/{name}")).unwrap();
    }
    cluster.run("put 17/4/later v").succeeds();
    cluster.run(&format!("backup {path}")).succeeds();
    assert_restores_all_of(&cluster, &path);
}

#[test]
fn a_resumed_backup_removes_neither_a_part_that_it_failed_to_read_nor_a_strangers_file() {
    let (cluster, scratch) = (Cluster::up(1, ""), TempDir::new().unwrap());
    let dir = scratch.path();
    cluster.run("put 17/1/P v").succeeds();
    // The fourth sync of the main thread comes before the final manifest.
    traced_backup(&cluster, dir, "-e inject=fsync:error=EIO:when=4").0.fails(1, "cannot write");
    let part = dir.join(names_in(dir).into_iter().find(|name| name.ends_with(".part")).unwrap());
    fs::write(dir.join("thesis.partial"), "years of work").unwrap();
    // The cluster can no longer supply the part's record.
    cluster.run("delete 17/1/P").succeeds();

    let failing_reads = format!("-P {} -e inject=read:error=EIO", part.display());
    traced_backup(&cluster, dir, &failing_reads).0.fails(2, "cannot be read");
    let said = cluster.run(&format!("backup {}", dir.display())).succeeds();
    assert!(said.contains("holds 1 record"), "{said}");
    assert!(dir.join("thesis.partial").exists());
}

#[test]
fn a_backup_is_private_and_goes_only_to_a_directory_or_a_bucket() {
    let (cluster, scratch) = (Cluster::up(1, ""), TempDir::new().unwrap());
    let run_here = |words: &str| run(cluster.command(words).current_dir(scratch.path()), "");
    for target in ["gs://bucket/monday", "file:///monday", "me@vault:monday", "-"] {
        run_here(&format!("backup {target}")).fails(2, "is not understood");
        run_here(&format!("restore {target}")).fails(2, "is not understood");
    }
    run(cluster.command("backup s3://bucket/monday").env_clear(), "").fails(2, "AWS_ACCESS_KEY_ID");
    assert_eq!(names_in(scratch.path()), [""; 0]);

    run_here("backup ./08:00").succeeds();
    let dir = scratch.path().join("08:00");
    for path in names_in(&dir).iter().map(|name| dir.join(name)).chain([dir.clone()]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

/// Copies the backup of the first format, whose one part holds 2 records of 42 bytes in all. The copy's manifest has a sound
/// checksum, and lists that part once for each of these counts of records and bytes.
fn backup_that_claims(counts: &[(u64, u64)]) -> TempDir {
    let (original, copy) = (Path::new("tests/backup-format-1"), TempDir::new().unwrap());
    for name in names_in(original) {
        fs::copy(original.join(&name), copy.path().join(&name)).unwrap();
    }
    let sound = fs::read(original.join("manifest")).unwrap();
    let (head, list) = sound[..sound.len() - size_of::<u128>()].split_at(39);
    let [1, low, high, 2, 42, part @ ..] = list else { panic!("the list is not where it was: {list:?}") };
    let mut forged = [head, &[counts.len() as u8]].concat();
    for count in counts {
        forged.extend([low, high]);
        rightlink_protocol::codec::encode_into(count, &mut forged);
        forged.extend(part);
    }
    forged.extend(xxhash_rust::xxh3::xxh3_128(&forged).to_be_bytes());
    fs::write(copy.path().join("manifest"), forged).unwrap();
    copy
}

#[test]
fn a_manifest_whose_totals_overflow_is_refused() {
    for counts in [[(u64::MAX, 42), (2, 42)], [(2, u64::MAX), (2, 42)]] {
        let backup = backup_that_claims(&counts);
        let (dir, complaint) = (backup.path().display(), "more records or bytes than any backup can hold");
        rightlink(&format!("backup --verify {dir}")).fails(1, complaint);
        rightlink(&format!("restore {dir}")).fails(2, complaint);
    }
}

#[test]
fn a_manifest_that_miscounts_a_part_is_refused() {
    let cluster = Cluster::up(1, "");
    for count in [(1, 42), (u64::MAX, 42), (2, 43)] {
        let backup = backup_that_claims(&[count]);
        let (dir, complaint) = (backup.path().display(), "does not hold what the manifest says");
        cluster.run(&format!("restore {dir}")).fails(2, complaint);
        rightlink(&format!("backup --verify {dir}")).fails(1, complaint);
    }
    let truthful = backup_that_claims(&[(2, 42)]);
    let said = cluster.run(&format!("restore {}", truthful.path().display())).succeeds();
    assert!(said.contains("Restored 2 records") && !said.contains("already had"), "{said}");
}

/// Bug 852.
#[test]
fn a_backup_and_a_restore_make_do_with_few_open_files() {
    let (cluster, target) = (Cluster::up(3, ""), Cluster::up(3, ""));
    let value = "v".repeat(60_000);
    let lines = String::from_iter((0..1200).map(|n| format!("{},{n},p,{value}\n", n % 20)));
    run(&mut cluster.command("import"), &lines).succeeds();
    let path = cluster.dir().join("saved");
    for (cluster, verb) in [(&cluster, "backup"), (&target, "restore")] {
        let command = cluster.command(&format!("{verb} {}", path.display()));
        run(&mut limited("ulimit -n 40", &command), "").succeeds();
    }
    assert_eq!(target.run("count").succeeds().replace(',', ""), "1200\n");
}
