//! A command that removes many records asks first, and no command reports a success that it has not had.

use std::fs::{self, File};
use std::io::Write;
use std::time::Duration;

use rightlink_protocol::admin::{AdminReply, AdminRequest, Setting};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::support::*;

fn count(cluster: &Cluster) -> usize {
    cluster.run("scan").succeeds().lines().count()
}

/// Runs a command at a terminal on which `answer` is typed, and returns its exit code.
fn answering(cluster: &Cluster, words: &str, answer: &str) -> Option<i32> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut keyboard = File::from(openpt(flags).unwrap());
    unlockpt(&keyboard).unwrap();
    let terminal = ioctl_tiocgptpeer(&keyboard, flags).unwrap();
    keyboard.write_all(answer.as_bytes()).unwrap();
    cluster.command(words).stdin(terminal).output().unwrap().status.code()
}

#[tokio::test]
async fn a_range_delete_and_a_retention_show_what_they_would_remove_and_ask() {
    let cluster = Cluster::up(1, "");
    let times = ["1798761600000", "2001-01-01T00:00:00Z", "2002-01-01T00:00:00Z", "2901-01-01T00:00:00Z"];
    let rows =
        [1, 2, 3, 4_000_000_000_u32].map(|depot| times.map(|time| format!("{depot},{time},P,v\n")).concat());
    run(&mut cluster.command("import --time-unit us"), &rows.concat()).succeeds();
    let (delete, retain) = ("delete --from 1 --to 2", "set retention 30d --depots 3-4294967295");
    let deleted = "removes 4 records now, from 1/1970-01-21T19:39:21.6Z/P to 1/2901-01-01T00:00:00Z/P.";
    let expired =
        "removes 4 records now, from 3/2001-01-01T00:00:00Z/P to 4000000000/2002-01-01T00:00:00Z/P.";
    for (words, preview) in [(delete, deleted), (retain, expired)] {
        run(&mut cluster.command(words), "yes\n").fails(2, preview).fails(2, "Nothing was changed");
        for answer in ["\n", "no\n", "\x04"] {
            assert_eq!(answering(&cluster, words, answer), Some(2), "{answer:?}");
        }
    }
    assert!(count(&cluster) == 16 && cluster.status()["retention_ms"].is_null());

    assert_eq!([delete, retain].map(|words| answering(&cluster, words, "y\n")), [Some(0); 2]);
    assert_eq!(cluster.status()["retention_depots"], "3-4294967295");
    until("what was shown has expired", || count(&cluster) <= 8).await;
    assert_eq!(count(&cluster), 8);
}

#[test]
fn expire_asks_at_a_terminal_and_without_one_needs_consent_only_for_the_future() {
    let cluster = Cluster::up(1, "");
    let rows = [2001, 2002, 2003].map(|year| format!("17,{year}-01-01T00:00:00Z,P,v\n"));
    run(&mut cluster.command("import"), &rows.concat()).succeeds();
    let before = |year: u32| format!("expire --depot 17 --before {year}-01-01T00:00:00Z");
    cluster.run(&before(2972)).fails(2, "IN THE FUTURE").fails(2, "removes 3 records now").fails(2, "--yes");
    assert_eq!((answering(&cluster, &before(2002), "\n"), count(&cluster)), (Some(2), 3));
    assert_eq!((answering(&cluster, &before(2002), "y\n"), count(&cluster)), (Some(0), 2));
    assert_eq!((cluster.run(&before(2003)).code, count(&cluster)), (Some(0), 1));
    assert_eq!((cluster.run(&(before(2972) + " --yes")).code, count(&cluster)), (Some(0), 0));
}

/// The simulator moves the clocks themselves. To a machine, it is the same if the retention's anchor is a year old.
#[tokio::test]
async fn stopped_expiry_shows_in_the_log_the_metrics_and_the_status_whose_command_resumes_it() {
    let cluster = Cluster::up(3, "");
    let (client, address) = (cluster.client().await, cluster.local.address(0));
    cluster.run("set retention 1h30m --depots 1-3,7 --yes").succeeds();
    let Ok(AdminReply::Roster(roster)) = client.admin(&address, AdminRequest::Roster).await else { panic!() };
    let mut retention = roster.settings.retention.unwrap();
    retention.anchor.time_of_day = retention.anchor.time_of_day.earlier_by(Duration::from_secs(365 * 86_400));
    client.admin(&address, AdminRequest::Set(Setting::Retention(Some(retention)))).await.unwrap();

    let is_alarmed =
        |node| fetch(&cluster.local.address(node), "/metrics").unwrap().1.contains("expiry_stopped 1");
    let is_logged =
        |node| fs::read_to_string(cluster.local.log_path(node)).unwrap().contains("expiry_stopped");
    until("a machine says so", || (0..3).any(|node| is_alarmed(node) && is_logged(node))).await;
    cluster.run("put 7/2001-01-01T00:00:00Z/P v").succeeds();
    let status = cluster.status();
    assert!(status["expiry_delay_ms"].as_u64() > Some(364 * 86_400_000), "{status}");
    let mut problems = status["problems"].as_array().unwrap().iter().map(|problem| problem.as_str().unwrap());
    let problem =
        problems.find(|problem| problem.contains("jumped ahead by 11months")).expect("status says so");
    let command = problem.split('`').nth(1).unwrap().strip_prefix("rightlink ").unwrap();
    cluster.run(command).fails(2, "removes 1 record now");
    assert_eq!(answering(&cluster, command, "y\n"), Some(0));
    until("expiry resumed", || count(&cluster) == 0 && cluster.status()["expiry_stopped"] == false).await;
}

#[test]
fn a_change_that_finds_nothing_to_change_says_so() {
    let cluster = Cluster::up(1, "--secure");
    let certificates = cluster.local.authority_dir();
    cluster.run(&format!("cert issue gate-4 --role reader --dir {}", certificates.display())).succeeds();
    cluster.run("cert revoke gate4").fails(2, "no record of a certificate named `gate4`");
    cluster.run("cert reinstate gate-4").fails(1, "was not revoked");
    assert_eq!(cluster.run("cert revoked").succeeds(), "");
    cluster.run("cert revoke gate4 --force").succeeds();
    assert_eq!(cluster.run("cert revoked").succeeds(), "gate4\n");

    let cancelled = cluster.run(&format!("drain --cancel {}", cluster.local.address(0)));
    assert!(cancelled.stderr.contains("was not being drained"), "{cancelled:#?}");
    let as_reader = format!("hold moves 1s --tls {}", certificates.join("gate-4").display());
    cluster.run(&as_reader).fails(3, "Nothing was changed");
}

#[test]
fn a_setting_names_the_machines_that_still_obey_the_old_one() {
    let cluster = Cluster::up(3, "");
    cluster.local.kill(&[2]).unwrap();
    let ran = cluster.run("set retention off");
    let warning = format!("Not yet confirmed by {}", cluster.local.address(2));
    assert!(ran.code == Some(0) && ran.stderr.contains(&warning), "{ran:#?}");
}
