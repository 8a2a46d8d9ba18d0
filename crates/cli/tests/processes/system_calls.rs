//! What a node really asks of the operating system, as `strace` shows it.
//!
//! Tests on a file system in memory prove that the right syncs are requested in the right order. Only this shows
//! that each request becomes a system call.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rightlink_client::{Client, Options};
use rightlink_local::lease_ports;
use rightlink_tree::GroupId;

use crate::support::{BINARY, Cluster, PATIENCE, eventually, key, move_edge, rightlink};

const PUTS: usize = 20;
const TRACED: &str = "trace=/^(mkdir|mkdirat|openat|rename|renameat|renameat2|unlink|unlinkat|rmdir|pwrite64|write|fsync|fdatasync)$";

struct KilledOnDrop(Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The lines of a trace, in which each file descriptor is followed by its path in angle brackets.
struct Trace(Vec<String>);

impl Trace {
    fn read(path: &Path) -> Trace {
        Trace(fs::read_to_string(path).unwrap().lines().map(str::to_owned).collect())
    }

    /// Runs a command to its end, and returns what its main thread did, or with `-f` among the options all its threads.
    fn of(options: &[&str], words: &str) -> Trace {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut strace = Command::new("strace");
        strace.args(options).args(["-y", "-s", "0", "-e", TRACED, "-o"]).arg(file.path());
        let output = strace.arg(BINARY).args(words.split(' ')).output().unwrap();
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        Trace::read(file.path())
    }

    /// Returns the positions of the calls whose name contains `call` and that mention `path`.
    fn find(&self, call: &str, path: &Path) -> Vec<usize> {
        let mentions = [format!("<{}>", path.display()), format!("\"{}\"", path.display())];
        let matches = |line: &str| {
            let (name, arguments) = line.split_once('(').unwrap_or_default();
            name.contains(call) && mentions.iter().any(|mention| arguments.contains(mention))
        };
        (0..self.0.len()).filter(|&at| matches(&self.0[at])).collect()
    }

    /// Says whether `path` was synced somewhere between these two positions.
    fn syncs_between(&self, path: &Path, after: usize, before: usize) -> bool {
        self.find("sync", path).iter().any(|at| (after..before).contains(at))
    }
}

/// Returns `dir` and everything beneath it.
fn tree(dir: &Path) -> Vec<PathBuf> {
    let inside = fs::read_dir(dir).into_iter().flatten().flat_map(|entry| tree(&entry.unwrap().path()));
    inside.chain([dir.to_owned()]).collect()
}

async fn traced_node(shards: usize, address: &str, dir: &Path, trace_path: &Path) -> KilledOnDrop {
    // With -D the node itself is the child, and the tracer ends when it does.
    let mut strace = Command::new("strace");
    strace.args(["-D", "-f", "-y", "-s", "0", "-e", TRACED, "-o"]).arg(trace_path);
    strace
        .args([BINARY, "node", "--shards", &shards.to_string(), "--listen", address, "--dir"])
        .arg(dir)
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    let node = KilledOnDrop(strace.spawn().unwrap());
    eventually("the node listens", async || TcpStream::connect(address).ok()).await;
    node
}

#[tokio::test]
async fn every_shard_syncs_its_log_before_it_acknowledges_a_put() {
    const SHARDS: usize = 3;
    let (root, ports) = (tempfile::tempdir().unwrap(), lease_ports(1).unwrap());
    let root = root.path().canonicalize().unwrap();
    let (dir, trace_path, address) =
        (root.join("node"), root.join("trace"), format!("127.0.0.1:{}", ports.base()));
    let _node = traced_node(SHARDS, &address, &dir, &trace_path).await;
    let command = |words: &str| rightlink(&format!("{words} --cluster {address} --timeout 60s"));
    let named = command("init").succeeds().lines().last().unwrap().to_owned();
    command("hold balance 1h").succeeds();
    let client =
        Client::connect(&[named], Options { timeout: PATIENCE, ..Options::default() }).await.unwrap();

    let mut used = BTreeSet::new();
    let status: serde_json::Value = serde_json::from_str(&command("status --json").succeeds()).unwrap();
    for group in status["group_details"].as_array().unwrap() {
        let group = group["group"].as_u64().unwrap() as u32;
        move_edge(&client, 1, GroupId(group)).await;
        let (before, value) = (Trace::read(&trace_path).0.len(), format!("a scan for group {group}"));
        client.put(key(1), value.clone()).await.unwrap();
        let trace = Trace::read(&trace_path);
        let mut logs = tree(&dir).into_iter().filter(|path| path.ends_with("log"));
        let has_value = |log: &PathBuf| String::from_utf8_lossy(&fs::read(log).unwrap()).contains(&value);
        let log = logs.find(has_value).expect("the put was logged");
        let written = trace.find("write", &log).into_iter().find(|&at| at >= before).unwrap();
        assert!(trace.syncs_between(&log, written, usize::MAX), "{} was not synced", log.display());
        used.insert(log);
    }
    assert_eq!(used.len(), SHARDS);
}

#[tokio::test]
async fn a_node_syncs_its_files_and_their_names_and_keeps_them_private() {
    // `.ci/run` installs it. A developer's machine may lack it.
    if Command::new("strace").arg("-V").output().is_err() {
        return eprintln!("skipped: strace is not installed");
    }
    let (root, ports) = (tempfile::tempdir().unwrap(), lease_ports(1).unwrap());
    let root = root.path().canonicalize().unwrap();
    let (parent, trace_path) = (root.join("parent"), root.join("trace"));
    let (dir, address) = (parent.join("node"), format!("127.0.0.1:{}", ports.base()));
    let _node = traced_node(1, &address, &dir, &trace_path).await;

    let command = |words: &str| rightlink(&format!("{words} --cluster {address} --timeout 60s"));
    command("init").succeeds();
    let log = tree(&dir).into_iter().find(|path| path.ends_with("log")).unwrap();
    for nth in 0..PUTS {
        let before = Trace::read(&trace_path).0.len();
        command(&format!("put 1/{nth}/parcel scanned")).succeeds();
        let trace = Trace::read(&trace_path);
        let written =
            trace.find("write", &log).into_iter().find(|&at| at >= before).expect("the put was logged");
        assert!(trace.syncs_between(&log, written, usize::MAX), "a put was acknowledged without a sync");
    }

    let (trace, draft) = (Trace::read(&trace_path), dir.join("identity.new"));
    let (written, renamed) = (trace.find("write", &draft)[0], trace.find("rename", &draft)[0]);
    assert!(trace.syncs_between(&draft, written, renamed), "the identity was not synced");
    // The founder's draft comes first, and then its identity. It uses the log again only as a member.
    let first_batch = trace.find("write", &log)[0];
    assert!(trace.syncs_between(&log, first_batch, renamed), "the draft was not synced before the identity");
    let first_as_member = trace.find("write", &log).into_iter().find(|&at| at > renamed).unwrap();

    for path in tree(&parent) {
        let mode = fs::metadata(&path).unwrap().permissions().mode() & 0o777;
        assert_eq!(mode, if path.is_dir() { 0o700 } else { 0o600 }, "the mode of {}", path.display());
        if path.ends_with("ballast") {
            continue;
        }
        let named =
            ["mkdir", "rename", "open"].iter().find_map(|call| trace.find(call, &path).first().copied());
        let is_identity = path.ends_with("identity") || path.ends_with("identity.mirror");
        let used = if is_identity { first_as_member } else { first_batch };
        let is_durable = trace.syncs_between(path.parent().unwrap(), named.unwrap(), used);
        assert!(is_durable, "the name of {} was not synced before the log was used", path.display());
        if let Some(&written) = trace.find("write", &path).last() {
            let is_synced =
                async || Trace::read(&trace_path).syncs_between(&path, written, usize::MAX).then_some(());
            eventually(&format!("{} was synced", path.display()), is_synced).await;
        }
    }

    // The scrub follows each checkpoint, and restores the identity from memory.
    let identity = dir.join("identity");
    let sound = fs::read(&identity).unwrap();
    fs::write(&identity, "damaged").unwrap();
    eventually("the identity is restored", async || (fs::read(&identity).ok()? == sound).then_some(())).await;
}

/// The service manager does not restart a node that exits with code 2, which stands for bad input.
#[test]
fn a_call_on_the_directory_that_fails_once_is_not_taken_for_bad_input() {
    if Command::new("strace").arg("-V").output().is_err() {
        return eprintln!("skipped: strace is not installed");
    }
    let (dir, ports) = (tempfile::tempdir().unwrap(), lease_ports(1).unwrap());
    for fault in ["fsync:error=EIO", "fsync:error=ENOSPC", "flock:error=ENOLCK"] {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-o", "/dev/null", "-e", &format!("inject={fault}:when=1"), BINARY, "node"]);
        strace.args(["--listen", &format!("127.0.0.1:{}", ports.base()), "--dir"]).arg(dir.path());
        let output = strace.output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{fault}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn each_key_and_certificate_is_synced_before_it_replaces_the_old_one() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().canonicalize().unwrap().join("authority");
    for words in ["init", "issue gate --role reader", "rotate"] {
        let trace = Trace::of(&["-f"], &format!("cert {words} --dir {}", dir.display()));
        let mut replaced = 0;
        for draft in tree(&dir).iter().map(|path| path.with_extension("new")).collect::<BTreeSet<_>>() {
            for renamed in trace.find("rename", &draft) {
                let written = trace.find("write", &draft).into_iter().rfind(|&at| at < renamed).unwrap();
                assert!(trace.syncs_between(&draft, written, renamed), "{words}: {}", draft.display());
                assert!(
                    trace.syncs_between(draft.parent().unwrap(), renamed, usize::MAX),
                    "{words}: its name"
                );
                replaced += 1;
            }
        }
        assert!(replaced >= 2, "{words} replaced {replaced} files");
    }
}

/// After a power cut, the note must be there for as long as anything else of the machine is.
#[test]
fn a_removed_machine_syncs_its_directory_between_the_steps_of_erasing_it() {
    let cluster = Cluster::up(1, "");
    cluster.local_command("down").succeeds();
    let dir = cluster.local.data_dir(0).canonicalize().unwrap();
    let data =
        tree(&dir).into_iter().find(|path| path.ends_with("log")).unwrap().parent().unwrap().to_owned();
    let note = PathBuf::from(format!("{}.drained", data.display()));
    fs::write(&note, "").unwrap();

    let trace =
        Trace::of(&["-f"], &format!("node --listen {} --dir {}", cluster.local.address(0), dir.display()));
    let noted = trace.find("open", &note)[0];
    let begun = trace.find("unlink", &data)[0];
    let [erased, ended] =
        [&dir.join("identity"), &note].map(|path| *trace.find("unlink", path).last().unwrap());
    for (after, before) in [(noted, begun), (erased, ended), (ended, usize::MAX)] {
        assert!(trace.syncs_between(&dir, after, before), "no sync follows {}", trace.0[after]);
    }
    assert_eq!(tree(&dir), [dir]);
}

#[test]
fn the_settings_of_a_local_cluster_are_synced() {
    let cluster = Cluster::up(1, "");
    cluster.local_command("down").succeeds();
    let dir = cluster.dir().canonicalize().unwrap();
    fs::remove_dir_all(&dir).unwrap();

    let port = cluster.local.address(0).rsplit_once(':').unwrap().1.to_owned();
    let trace = Trace::of(&[], &format!("local up --nodes 1 --base-port {port} --dir {}", dir.display()));
    let settings = dir.join("local.json");
    assert!(trace.syncs_between(&settings, *trace.find("write", &settings).last().unwrap(), usize::MAX));
}
