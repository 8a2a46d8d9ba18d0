//! `rightlink demo`, with a terminal and without.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};

use rightlink_local::LocalCluster;
use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::tcgetattr;
use tempfile::TempDir;

use crate::support::{BINARY, fetch, rightlink, until};

const ARGS: [&str; 7] = ["demo", "--nodes", "3", "--rate", "500", "--duration", "10m"];

struct Demo {
    process: Child,
    temp: TempDir,
    output: Arc<Mutex<Vec<u8>>>,
}

impl Demo {
    fn start(command: &mut Command, mut source: impl Read + Send + 'static) -> Demo {
        let (temp, output) = (tempfile::tempdir().unwrap(), Arc::<Mutex<Vec<u8>>>::default());
        let (sink, mut chunk) = (output.clone(), [0; 4096]);
        std::thread::spawn(move || {
            while let Ok(len @ 1..) = source.read(&mut chunk) {
                sink.lock().unwrap().extend(&chunk[..len]);
            }
        });
        Demo { process: command.args(ARGS).env("TMPDIR", temp.path()).spawn().unwrap(), temp, output }
    }

    fn without_terminal() -> Demo {
        let (source, sink) = io::pipe().unwrap();
        Demo::start(Command::new(BINARY).stdout(sink.try_clone().unwrap()).stderr(sink), source)
    }

    fn on_terminal(keyboard: &File, terminal: &OwnedFd) -> Demo {
        let (mut command, end) = (Command::new("setsid"), || terminal.try_clone().unwrap());
        command.args(["--ctty", BINARY]).stdin(end()).stdout(end()).stderr(end());
        Demo::start(&mut command, keyboard.try_clone().unwrap())
    }

    fn output(&self) -> String {
        String::from_utf8_lossy(&self.output.lock().unwrap()).into()
    }

    async fn says(&self, words: &str) {
        until(&format!("the demo says `{words}`"), || self.output().contains(words)).await;
    }

    fn cluster(&self) -> LocalCluster {
        let dir = fs::read_dir(self.temp.path()).unwrap().next().unwrap().unwrap().path();
        LocalCluster::open(&dir, BINARY.as_ref()).unwrap()
    }

    /// Returns the exit code, having seen that nothing is left behind.
    fn end(&mut self, by: impl FnOnce(Pid)) -> Option<i32> {
        let cluster = self.cluster();
        let pids: Vec<u32> = cluster.nodes().iter().filter_map(|&node| cluster.pid(node)).collect();
        by(Pid::from_child(&self.process));
        let code = self.process.wait().unwrap().code();
        assert_eq!(fs::read_dir(self.temp.path()).unwrap().count(), 0);
        assert!(pids.len() >= 2 && pids.iter().all(|pid| !fs::exists(format!("/proc/{pid}")).unwrap()));
        code
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        if self.process.try_wait().unwrap().is_none() {
            ctrl_c(Pid::from_child(&self.process));
            let _ = self.process.wait();
        }
    }
}

fn open_terminal() -> (File, OwnedFd) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let keyboard = File::from(openpt(flags).unwrap());
    unlockpt(&keyboard).unwrap();
    let terminal = ioctl_tiocgptpeer(&keyboard, flags).unwrap();
    (keyboard, terminal)
}

fn ctrl_c(pid: Pid) {
    kill_process(pid, Signal::INT).unwrap();
}

#[tokio::test]
async fn without_a_terminal_it_kills_by_itself_loses_nothing_and_cleans_up_on_ctrl_c() {
    let mut demo = Demo::without_terminal();
    demo.says("after the kill: 0 lost").await;
    let output = demo.output();
    assert!(output.contains("0 wrong") && !output.contains('\x1b'), "{output}");

    let console = output.split_once("http://").unwrap().1.split_once('/').unwrap().0;
    until("the console answers", || fetch(console, "/").is_some_and(|(_, page)| page.contains("<title>")))
        .await;
    assert_eq!(demo.end(ctrl_c), Some(0), "{}", demo.output());
}

#[tokio::test]
async fn a_record_that_is_really_gone_is_counted_as_lost() {
    let mut demo = Demo::without_terminal();
    demo.says("read back").await;
    let cluster = format!("--cluster {} --timeout 60s", demo.cluster().addresses().join(","));
    // Its insert may not be acknowledged yet, but it will be.
    let first_two = || rightlink(&format!("scan --from 1 --limit 2 {cluster}")).succeeds();
    until("there are records", || first_two().lines().count() == 2).await;
    rightlink(&format!("delete {} {cluster}", first_two().split_whitespace().next().unwrap())).succeeds();

    demo.says("; 1 lost of").await;
    assert_eq!(demo.end(ctrl_c), Some(1));
}

#[tokio::test]
async fn on_a_terminal_a_key_kills_a_machine_and_another_gives_the_terminal_back() {
    let (keyboard, terminal) = open_terminal();
    let modes = tcgetattr(&terminal).unwrap().local_modes;
    let mut demo = Demo::on_terminal(&keyboard, &terminal);
    let press = |key| (&keyboard).write_all(&[key]).unwrap();

    demo.says("all read back").await;
    press(b'k');
    for words in ["kill -9", "DOWN", "after the kill: 0 lost", "restarted"] {
        demo.says(words).await;
    }
    assert_eq!(demo.end(|_| press(b'q')), Some(0));
    demo.says("1 kill. The last audit").await;
    assert_eq!(tcgetattr(&terminal).unwrap().local_modes, modes);
}

#[tokio::test]
async fn a_visitor_who_kills_a_majority_is_told_why_requests_fail() {
    let (mut keyboard, terminal) = open_terminal();
    let demo = Demo::on_terminal(&keyboard, &terminal);
    demo.says("all read back").await;
    keyboard.write_all(b"kk").unwrap();
    demo.says("No majority in 6 groups").await;
}
