//! Readers of `rightlink changes` that stop before the end.

use std::io::Read;
use std::process::{Command, Stdio};
use std::time::Duration;

use rightlink_client::{Until, Update};

use crate::support::*;

/// A reader that goes on from a first cursor empties every range, and last the one after the default table.
const LAST_LINES: &str = concat!("put\tb\tv\nreplace\t", r"\xff\xff\xff\xff\xff\xff\xff\xff", "\t\n");

fn arguments(cluster: &Cluster) -> Vec<String> {
    let address = format!("{}@{}", cluster.id(), cluster.local.address(0));
    let cursor = cluster.dir().join("cursor").display().to_string();
    ["changes", "--cluster", &address, "--cursor", &cursor].map(String::from).into()
}

#[tokio::test]
async fn a_reader_that_applied_more_than_its_cursor_says_is_told_of_deletes() {
    let cluster = Cluster::up(1, "");
    let client = cluster.client().await;
    cluster.run("put kept v").succeeds();
    cluster.run("put gone v").succeeds();
    let (mut copy, mut cursor) = (std::collections::BTreeSet::<Vec<u8>>::new(), None);
    for records in [2, 1] {
        let mut feed = client.changes(b"", None, cursor.as_deref(), Until::CaughtUp).unwrap();
        cursor = Some(feed.cursor());
        while let Some(update) = feed.next_update().await.unwrap() {
            let Update::Page(page) = update else { panic!("{update:?}") };
            copy.retain(|key| !page.replaced.iter().any(|keys| keys.contains(key)));
            copy.extend(page.entries().map(|(key, ..)| key.to_vec()));
        }
        assert_eq!(copy.len(), records);
        cluster.run("delete gone").succeeds();
    }
}

#[test]
fn lines_that_were_left_in_a_pipe_are_printed_again() {
    let cluster = Cluster::up(1, "");
    cluster.run("put a v").succeeds();
    cluster.run("put b v").succeeds();
    let mut feed = Command::new(BINARY).args(arguments(&cluster)).stdout(Stdio::piped()).spawn().unwrap();
    feed.stdout.as_mut().unwrap().read_exact(&mut [0; "put\ta\tv\n".len()]).unwrap();
    // A command that does not wait for its reader has saved its cursor by now.
    std::thread::sleep(Duration::from_secs(1));
    drop(feed.stdout.take());
    feed.wait().unwrap();
    let again = || rightlink(&arguments(&cluster).join(" ")).succeeds();
    assert!(again().ends_with(LAST_LINES));
    assert_eq!(again(), "");
}

/// Node.js, for one, gives its children sockets in place of pipes.
#[test]
fn lines_that_were_left_in_a_socket_are_printed_again() {
    let cluster = Cluster::up(1, "");
    cluster.run("put a v").succeeds();
    cluster.run("put b v").succeeds();
    let start = || {
        let (reader, output) = std::os::unix::net::UnixStream::pair().unwrap();
        let output = std::os::fd::OwnedFd::from(output);
        (Command::new(BINARY).args(arguments(&cluster)).stdout(output).spawn().unwrap(), reader)
    };
    let (mut feed, mut reader) = start();
    reader.read_exact(&mut [0; "put\ta\tv\n".len()]).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    drop(reader);
    feed.wait().unwrap();
    let again = || {
        let (mut feed, reader) = start();
        let lines = std::io::read_to_string(reader).unwrap();
        assert!(feed.wait().unwrap().success());
        lines
    };
    assert!(again().ends_with(LAST_LINES));
    assert_eq!(again(), "");
}

#[test]
fn lines_in_a_file_are_synced_before_the_cursor_passes_them() {
    let cluster = Cluster::up(1, "");
    cluster.run("put a v").succeeds();
    let lines = std::fs::File::create(cluster.dir().join("lines")).unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-fy", "-e", "trace=/^(write|f(data)?sync|rename.*)$", BINARY]).args(arguments(&cluster));
    let calls = String::from_utf8(strace.stdout(lines).output().unwrap().stderr).unwrap();
    let calls: Vec<_> = calls.lines().collect();
    let last = |name, file| calls.iter().rposition(|call| call.contains(name) && call.contains(file));
    let order = [last("write(", "/lines>"), last("sync(", "/lines>"), last("rename", "/cursor\"")];
    assert!(order[0].is_some() && order.is_sorted(), "{calls:#?}");
}
