//! What users write is read as they meant it, and cannot command the terminal of whoever reads it.

use std::fs::File;
use std::io::{BufRead, BufReader};

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use crate::support::*;

#[test]
fn a_bound_in_another_unit_is_refused_until_the_unit_is_named() {
    let cluster = Cluster::up(1, "");
    let seconds = "17,1798876800,early,v\n17,1798876802,late,v\n";
    run(&mut cluster.command("import"), seconds).fails(2, "--time-unit s,").fails(2, "Nothing was imported");
    run(&mut cluster.command("import --time-unit s"), seconds).succeeds();
    for command in [
        "scan --from 17/",
        "delete --yes --to 17/",
        "restore d --merge --to 17/",
        "expire --depot 17 --before ",
    ] {
        cluster.run(&format!("{command}1798876801000")).fails(2, "--time-unit ms,");
        cluster.run(&format!("{command}1798876801000000000")).fails(2, "--time-unit ns,");
    }
    let late = "17/2027-01-02T08:00:02Z/late\tv\n";
    assert_eq!(cluster.run("scan --from 17/1798876801000 --time-unit ms").succeeds(), late);
    assert_eq!(cluster.run("scan --from 17/1798876801000 --time-unit us").succeeds().lines().count(), 2);
    cluster.run("expire --depot 17 --before 1798876801 --time-unit s").succeeds();
    assert_eq!(cluster.run("scan").succeeds(), late);
}

#[test]
fn a_terminal_gets_no_command_from_a_bad_line_or_a_value() {
    let cluster = Cluster::up(1, "");
    run(&mut cluster.command("import"), "17,\"\x1b[2J\nImported\",p,v")
        .fails(2, r"`\u001b[2J\u000aImported`");
    let value = "\x1b]0;title\x07\u{9b}2J";
    cluster.run(&format!("put key {value}")).succeeds();
    assert_eq!(cluster.run("get key").succeeds(), format!("{value}\n"));
    assert!(cluster.run("scan --json").succeeds().contains(r"\u001b]0;title\u0007\u009b2J"));

    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let screen = File::from(openpt(flags).unwrap());
    unlockpt(&screen).unwrap();
    let mut get = cluster.command("get key");
    assert!(get.stdout(ioctl_tiocgptpeer(&screen, flags).unwrap()).status().unwrap().success());
    assert_eq!(BufReader::new(screen).lines().next().unwrap().unwrap(), r"\x1b]0;title\x07\xc2\x9b2J");
}

#[tokio::test]
async fn a_zone_forges_no_line_of_status() {
    let cluster = Cluster::waiting(1);
    cluster.local.kill(&[0]).unwrap();
    let mut start = cluster.command(&format!("local start --node 0 --dir {}", cluster.dir().display()));
    run(start.env("RIGHTLINK_ZONE", "a\x1b[2J\nforged"), "").succeeds();
    until("the cluster is founded", || cluster.run("init").code == Some(0)).await;
    assert!(cluster.run("status").succeeds().contains(r"a\u001b[2J\u000aforged"));
}
