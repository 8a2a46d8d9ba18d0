//! An operator's request that the network holds up does not take effect after a later command.

use std::net::TcpListener;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use rightlink_client::{Client, Options};
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::codec;
use rightlink_wire::{Op, Outcome, Request, Response};
use rustix::process::{Pid, Signal, kill_process};

use crate::late_writes::start_relay_of_requests;
use crate::support::*;

/// Starts a relay to `address` that keeps back every change, and that poses as the cluster's one machine.
fn start_delaying(address: &str) -> (String, mpsc::Receiver<Request>) {
    let ((sender, delayed), own) = (mpsc::channel(), Arc::new(OnceLock::<String>::new()));
    let passes = move |request: &mut Request| {
        let is_change = match &request.op {
            Op::Admin(request) => !codec::decode::<AdminRequest>(request).unwrap().only_reads(),
            op => matches!(op, Op::Write { .. }),
        };
        is_change.then(|| sender.send(request.clone()).ok()).is_none()
    };
    let listed = own.clone();
    let pose = move |response: &mut Response| {
        if let Outcome::Admin(reply) = &response.outcome
            && let Ok(AdminReply::Roster(mut roster)) = codec::decode(reply)
        {
            roster.machines.values_mut().for_each(|entry| entry.address = listed.wait()[..].into());
            response.outcome = AdminReply::Roster(roster).into();
        }
    };
    (own.get_or_init(|| start_relay_of_requests(address.into(), passes, pose).to_string()).clone(), delayed)
}

/// Runs a command until it times out, and returns its request, which has yet to reach `address`.
async fn timed_out(cluster: &Cluster, address: &str, words: &str) -> Request {
    let (relay, delayed) = start_delaying(address);
    let words = format!("{words} --timeout 1s --cluster {relay}");
    until("the command was left in doubt", || cluster.run(&words).code == Some(4)).await;
    delayed.recv_timeout(PATIENCE).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_that_timed_out_removes_no_record_that_was_stored_since() {
    const KEY: &str = "17/2001-01-01T00:00:00Z/P";
    let cluster = Cluster::up(1, "");
    let (machine, proxy) = (cluster.local.address(0), cluster.proxy(0, None).await);
    let expire = "expire --depot 17 --before 2002-01-01T00:00:00Z";
    for (address, words) in [
        (&machine[..], expire),
        (proxy.address(), expire),
        (&machine, &format!("delete {KEY}")),
        (&machine, "set retention 1h --depots 17 --yes"),
    ] {
        let late = timed_out(&cluster, address, words).await;
        cluster.run(&format!("put {KEY} scanned")).succeeds();
        let outcome = RawConnection::open(address).deliver(&late).outcome;
        assert_eq!(cluster.run(&format!("get {KEY}")).code, Some(0), "{words}");
        assert!(cluster.status()["retention_ms"].is_null());
        assert!(matches!(&outcome, Outcome::Failed(failure) if failure.is_lapsed()), "{words}: {outcome:?}");
    }
}

/// The restart sets the cluster's clock back, to before the deadline.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deadline_from_before_a_restart_of_all_nodes_has_lapsed() {
    let cluster = Cluster::up(1, "");
    let (machine, proxy) = (cluster.local.address(0), cluster.proxy(0, None).await);
    for address in [&machine[..], proxy.address()] {
        let mut late = timed_out(&cluster, address, "put k given-up").await;
        // This stands for a long outage, during which the clock does not run.
        late.validity.not_after.as_mut().unwrap().0 += 300_000;
        cluster.local.kill(&[0]).and_then(|()| cluster.local.start(&[0])).unwrap();
        let later = format!("put k confirmed --cluster {address}");
        until("the later put is confirmed", || cluster.run(&later).code == Some(0)).await;
        let outcome = RawConnection::open(address).deliver(&late).outcome;
        assert_eq!(cluster.run("get k").succeeds().trim(), "confirmed");
        assert!(matches!(&outcome, Outcome::Failed(failure) if failure.is_lapsed()), "{outcome:?}");
    }
}

/// Starts a command by way of `env`, with an option that sets the actions of its signals. The tests may have inherited any.
fn spawn_with(option: &str, command: &Command) -> Child {
    let mut env = Command::new("env");
    env.arg(format!("{option}=HUP,INT,QUIT,TERM,ALRM")).arg(command.get_program()).args(command.get_args());
    env.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    env.stderr(Stdio::null()).spawn().unwrap()
}

#[test]
fn a_command_that_is_interrupted_waits_out_its_change() {
    let cluster = Cluster::up(1, "");
    let machine = cluster.local.address(0);
    for (words, signal) in [
        ("put k given-up", Signal::INT),
        ("set retention 1h --depots 17 --yes", Signal::TERM),
        ("delete --from 17 --to 18 --yes", Signal::HUP),
        ("delete k", Signal::QUIT),
        ("delete k", Signal::ALARM),
    ] {
        let (relay, delayed) = start_delaying(&machine);
        let words = format!("{words} --timeout 5s --cluster {relay}");
        let mut command = spawn_with("--default-signal", &cluster.command(&words));
        let late = delayed.recv_timeout(PATIENCE);
        kill_process(Pid::from_child(&command), signal).unwrap();
        let code = command.wait().unwrap().code();
        let outcome = RawConnection::open(&machine).deliver(&late.unwrap()).outcome;
        assert!(matches!(&outcome, Outcome::Failed(failure) if failure.is_lapsed()), "{words}: {outcome:?}");
        assert_eq!(code, Some(4));
    }
}

#[test]
fn a_command_that_was_started_with_signals_ignored_goes_on() {
    let cluster = Cluster::up(1, "");
    let (relay, delayed) = start_delaying(&cluster.local.address(0));
    let mut command = spawn_with("--ignore-signal", &cluster.command(&format!("put k v --cluster {relay}")));
    let mut attempts = std::iter::repeat_with(|| delayed.recv_timeout(PATIENCE).is_ok());
    let has_begun = attempts.next();
    for signal in [Signal::HUP, Signal::INT] {
        kill_process(Pid::from_child(&command), signal).unwrap();
    }
    // One more attempt may have been on its way.
    let goes_on = attempts.take(2).all(|came| came);
    command.kill().and_then(|()| command.wait()).unwrap();
    assert!(has_begun == Some(true) && goes_on);
}

#[test]
fn a_command_that_has_sent_nothing_ends_at_once() {
    let (cluster, mute) = (Cluster::up(1, ""), TcpListener::bind("127.0.0.1:0").unwrap());
    let words = format!("put k v --cluster {}", mute.local_addr().unwrap());
    let mut command = spawn_with("--default-signal", &cluster.command(&words));
    let _unanswered = mute.accept();
    kill_process(Pid::from_child(&command), Signal::TERM).unwrap();
    assert_eq!(command.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
}

/// Its time has not run out, and the later command finds nothing to change.
#[test]
fn a_command_that_was_killed_does_not_undo_the_next() {
    let cluster = Cluster::up(1, "");
    let machine = cluster.local.address(0);
    let (relay, delayed) = start_delaying(&machine);
    for (first, second) in
        [("set retention 1h --depots 17 --yes", "set retention off"), ("hold moves 1h", "hold moves 0s")]
    {
        let mut command =
            cluster.command(&format!("{first} --cluster {relay}")).stderr(Stdio::null()).spawn().unwrap();
        let late = delayed.recv_timeout(PATIENCE);
        command.kill().and_then(|()| command.wait()).unwrap();
        cluster.run(second).succeeds();
        let outcome = RawConnection::open(&machine).deliver(&late.unwrap()).outcome;
        assert!(cluster.status()["retention_ms"].is_null());
        assert!(
            matches!(&outcome, Outcome::Failed(failure) if failure.is_overtaken()),
            "{first}: {outcome:?}"
        );
    }
}

#[test]
fn a_command_waits_out_the_writes_of_one_that_was_killed_before_it() {
    let (cluster, other) = (Cluster::up(1, ""), Cluster::up(1, ""));
    let (machine, lines) = (cluster.local.address(0), cluster.dir().join("lines"));
    std::fs::write(&lines, "17,1,P,given up\n").unwrap();
    let import = format!("import {}", lines.display());
    for first in ["put 17/1/P given-up", "delete --from 17 --to 18 --yes", &import] {
        let (relay, delayed) = start_delaying(&machine);
        let words = format!("{first} --timeout 3s --cluster {relay}");
        let mut command = cluster.command(&words).stderr(Stdio::null()).spawn().unwrap();
        let late = delayed.recv_timeout(PATIENCE);
        command.kill().and_then(|()| command.wait()).unwrap();
        assert_eq!(other.run("put 17/1/P elsewhere").stderr, "");
        cluster.run("put 17/1/P confirmed").succeeds();
        let outcome = RawConnection::open(&machine).deliver(&late.unwrap()).outcome;
        assert!(matches!(&outcome, Outcome::Failed(failure) if failure.is_lapsed()), "{first}: {outcome:?}");
        assert_eq!(cluster.run("get 17/1/P").succeeds().trim(), "confirmed");
    }
}

/// Bug 827. Nobody waits for the first command to end.
#[test]
fn a_command_waits_for_one_that_is_still_waiting_out_an_interrupted_write() {
    let cluster = Cluster::up(1, "");
    let machine = cluster.local.address(0);
    let (relay, delayed) = start_delaying(&machine);
    let words = format!("put k given-up --timeout 5s --cluster {relay}");
    let mut command = spawn_with("--default-signal", &cluster.command(&words));
    let late = delayed.recv_timeout(PATIENCE);
    kill_process(Pid::from_child(&command), Signal::TERM).unwrap();
    cluster.run("put k confirmed").succeeds();
    RawConnection::open(&machine).deliver(&late.unwrap());
    command.wait().unwrap();
    assert_eq!(cluster.run("get k").succeeds().trim(), "confirmed");
}

/// Bug 770.
#[test]
fn atomic_and_rewind_wait_out_a_killed_command_and_are_waited_out() {
    let cluster = Cluster::up(1, "");
    let (machine, steps) = (cluster.local.address(0), cluster.dir().join("steps"));
    std::fs::write(&steps, r#"{"put": "k", "value": "atomic"}"#).unwrap();
    for words in ["table create t --key bytes --atomic", "put k old --table t"] {
        cluster.run(words).succeeds();
    }
    let snapshot = cluster.run("snapshot --table t").succeeds();
    let rewind = format!("rewind {} --yes --revert-writes SAVED", snapshot.trim());
    let start = |words: &str| {
        let saved = cluster.dir().join(rand::random::<u64>().to_string());
        let mut command =
            cluster.command(&format!("{} --table t", words.replace("SAVED", saved.to_str().unwrap())));
        command.stdin(std::fs::File::open(&steps).unwrap()).stderr(Stdio::null()).spawn().unwrap()
    };
    for (first, second) in [("atomic", &rewind[..]), (&rewind, "atomic")] {
        cluster.run("delete k --table t").succeeds();
        let (relay, delayed) = start_delaying(&machine);
        let mut command = start(&format!("{first} --timeout 3s --cluster {relay}"));
        let late = delayed.recv_timeout(PATIENCE);
        command.kill().and_then(|()| command.wait()).unwrap();
        assert!(start(second).wait().unwrap().success());
        let outcome = RawConnection::open(&machine).deliver(&late.unwrap()).outcome;
        assert!(matches!(&outcome, Outcome::Failed(failure) if failure.is_lapsed()), "{first}: {outcome:?}");
    }
}

/// A restore gives each write twelve timeouts, to outlast an outage.
#[test]
fn a_restore_that_was_killed_is_waited_out_for_one_timeout() {
    let cluster = Cluster::up(1, "");
    let (machine, backup) = (cluster.local.address(0), cluster.dir().join("backup"));
    for words in ["put k old", &format!("backup {}", backup.display()), "delete k"] {
        cluster.run(words).succeeds();
    }
    let (sender, delayed) = mpsc::channel();
    let keeps_writes = move |request: &mut Request| {
        matches!(request.op, Op::Write { .. }).then(|| sender.send(request.clone()).ok()).is_none()
    };
    let relay = start_relay_of_requests(machine.clone(), keeps_writes, |_| {});
    let words = format!("restore {} --timeout 3s --cluster {relay}", backup.display());
    let mut command = cluster.command(&words).stderr(Stdio::null()).spawn().unwrap();
    let late = delayed.recv_timeout(PATIENCE);
    command.kill().and_then(|()| command.wait()).unwrap();
    let said = cluster.run("delete k").stderr;
    let seconds = said.split(' ').find_map(|word| word.parse::<u64>().ok());
    assert!(seconds.unwrap_or(0) <= 4, "{said}");
    let outcome = RawConnection::open(&machine).deliver(&late.unwrap()).outcome;
    assert!(matches!(&outcome, Outcome::Failed(failure) if failure.is_lapsed()), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_came_too_late_is_sent_again_with_all_of_its_time() {
    const TIMEOUT: Duration = Duration::from_millis(200);
    let cluster = Cluster::up(1, "");
    let slowly = |request: &mut Request| {
        if matches!(request.op, Op::Write { .. }) {
            std::thread::sleep(2 * TIMEOUT);
        }
        true
    };
    let relay = start_relay_of_requests(cluster.local.address(0), slowly, |_| {}).to_string();
    let client = Client::connect(&[relay], Options { timeout: TIMEOUT, ..Options::default() }).await.unwrap();
    client.with_timeout(PATIENCE).put("k", "slow").await.unwrap();
    assert_eq!(cluster.run("get k").succeeds().trim(), "slow");
}

#[test]
fn a_command_does_not_wait_for_one_that_runs_or_has_ended_by_itself() {
    let cluster = Cluster::up(1, "");
    cluster.run("put k first").succeeds();
    let (relay, delayed) = start_delaying(&cluster.local.address(0));
    let mut running =
        cluster.command(&format!("put k slow --cluster {relay}")).stderr(Stdio::null()).spawn().unwrap();
    let has_sent = delayed.recv_timeout(PATIENCE).is_ok();
    let said = cluster.run("put k second").stderr;
    running.kill().and_then(|()| running.wait()).unwrap();
    assert!(has_sent && said.is_empty(), "{said}");
}

/// A machine outside the roster's group hears of no election there, and nothing that it refers comes back to it.
#[tokio::test]
async fn a_command_is_not_referred_to_a_former_leader_of_the_roster_for_ever() {
    let cluster = Cluster::up(6, "--cache-mb 8");
    let (client, outsider) = (cluster.client().await, cluster.local.address(5));
    let request = AdminRequest::CancelDrain(rightlink_protocol::MachineId(6));
    cluster.local.kill(&[0]).unwrap();
    client.admin(&outsider, request.clone()).await.unwrap();
    cluster.local.start(&[0]).unwrap();
    let leads = async |node| {
        let reply = client.admin(&cluster.local.address(node), AdminRequest::Status).await;
        matches!(reply, Ok(AdminReply::Status(status)) if status.replicas[0].serving)
    };
    let restarted = std::time::Instant::now();
    eventually("the first machine leads the roster's group again", async || {
        // Machines that keep running late hand over no lead, so theirs is taken by an election.
        for node in 1..5 {
            if restarted.elapsed() > Duration::from_secs(15) && leads(node).await {
                assert!(cluster.local.signal(node, rightlink_local::Signal::Pause));
                tokio::time::sleep(Duration::from_secs(3)).await;
                assert!(cluster.local.signal(node, rightlink_local::Signal::Resume));
            }
        }
        leads(0).await.then_some(())
    })
    .await;
    client.admin(&outsider, request).await.unwrap();
}
