//! A machine whose disk fails must stop, so that it confirms nothing and the others replace it.

use std::io::Read;
use std::process::{Child, Command, Stdio};

use rightlink_local::lease_ports;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::support::{BINARY, eventually, rightlink, until};

/// Kills its process when the test ends.
struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[tokio::test]
async fn a_machine_whose_log_cannot_be_written_stops_and_says_why() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), lease_ports(1).unwrap());
    let address = format!("127.0.0.1:{}", ports.base());
    // With this signal ignored, a write beyond the limit on file sizes returns an error, as on a broken disk.
    let mut command = Command::new("sh");
    command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh", BINARY, "node", "--listen", &address, "--dir"]);
    let mut node = Node(command.arg(dir.path()).stderr(Stdio::piped()).spawn().unwrap());
    let run = |words: &str| rightlink(&format!("{words} --cluster {address}"));
    until("the machine waits", || run("status").stderr.contains("in no cluster yet")).await;
    run("init --timeout 60s").succeeds();
    run("put 1/1/a saved --timeout 60s").succeeds();

    let nothing = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&node.0)), Resource::Fsize, nothing).unwrap();
    assert_ne!(run("put 1/2/a lost --timeout 1s").code, Some(0));

    let status = eventually("the process has stopped", async || node.0.try_wait().unwrap()).await;
    let mut log = String::new();
    node.0.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    assert!(status.code() == Some(1) && log.contains("the disk failed"), "{status}: {log}");
}
