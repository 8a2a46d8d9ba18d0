//! The audit trail names the true author of each act, by whichever way it came, and denials are logged.

use std::path::Path;

use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::audit::Announcement;
use rightlink_wire::{
    Attribution, Author, FailureKind, Op, Request, Response, SessionId, Validity, Write, WriteId,
};
use serde_json::Value;

use super::intruder::{Intruder, failure};
use super::{admin, cert, issue, log_of, start_of};
use crate::support::{Cluster, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_act_is_listed_once_under_its_true_author_and_a_flood_of_denials_takes_few_lines() {
    let cluster = Cluster::up(3, "--secure");
    let [janitor, reader, office] = [
        ("janitor", "scanner:17-19+erase"),
        ("viewer", "reader"),
        ("office", "proxy+erase --host 127.0.0.1"),
    ]
    .map(|(name, role)| issue(&cluster, name, role));
    let (proxy, backup) = (cluster.proxy(0, Some(&office)).await, cluster.dir().join("backup"));
    let (proxy, backup) = (proxy.address(), backup.display());
    for words in [
        "put 17/5/P scanned",
        &format!("backup {backup}"),
        &format!("expire --depot 17 --before 6 --cluster {proxy} --tls {}", janitor.display()),
        &format!("restore {backup} --merge --cluster {proxy}"),
        "set repair-after 7m",
        "set repair-after 7m",
    ] {
        cluster.run(words).succeeds();
    }
    cluster.client().await.clear(start_of(20), None).await.unwrap();

    let connect = |who: &Path, at: &str| Intruder::new(&cluster, 0, Some(who)).calling(at).connect().unwrap();
    let clear = |depot| Op::Write {
        id: None,
        write: Write::Clear { from: start_of(depot), to: Some(start_of(depot + 1)) },
    };
    let node = cluster.local.address(0);
    for (depot, at) in [(18, &node[..]), (19, proxy)] {
        let attribution =
            Some(Box::new(Attribution { author: Some(Author::new("admin", None)), command: None }));
        let validity = Validity { attribution, ..Validity::default() };
        let (group, caller, time_left, seen) = Default::default();
        let forged = Request {
            id: 1,
            group,
            any_replica: false,
            wants_neighbours: false,
            caller,
            time_left,
            seen,
            validity,
            scope: Default::default(),
            op: clear(depot),
        };
        let mut line = connect(&janitor, at);
        line.write(|out| forged.encode_frame(out)).and_then(|()| line.frame()).unwrap();
    }
    let mut line = connect(&reader, &node);
    for op in [clear(17), admin(&AdminRequest::Announce { command: 1, act: Announcement::RotateAuthority })] {
        line.send(&op, 200).unwrap();
        for _ in 0..200 {
            assert_eq!(failure(&Response::decode(line.frame().unwrap()).unwrap()), Some(FailureKind::Denied));
        }
    }
    let is_denial =
        |line: &&str| line.contains("denied: `viewer` (reader) may not") && line.contains("127.0.0.66");
    let denials = || log_of(&cluster, 0).lines().filter(is_denial).count();
    until("both denials are logged", || denials() >= 2).await;
    assert!(denials() < 20);
    cert(&cluster, "revoke janitor");

    let brief = |line: &str| {
        let entry: Value = serde_json::from_str(line).unwrap();
        assert!(
            humantime::parse_rfc3339(entry["time"].as_str().unwrap()).unwrap().elapsed().unwrap().as_secs()
                < 3600
        );
        Vec::from_iter(["who", "via", "action", "from"].iter().filter_map(|field| entry[field].as_str()))
            .join(" ")
    };
    let listed = cluster.run(&format!("audit --json --tls {}", reader.display())).succeeds();
    let expected = [
        "admin cert-issue",
        "admin cert-issue",
        "admin cert-issue",
        "janitor office expire 17",
        "admin office restore ",
        "admin set",
        "admin set",
        "admin delete-range 20",
        "janitor delete-range 18",
        "janitor office delete-range 19",
        "admin cert-revoke",
    ];
    assert_eq!(Vec::from_iter(listed.lines().map(brief)), expected);
    assert!(
        cluster.run("audit").succeeds().contains("janitor at 127.0.0.66 via office  delete-range  19..20")
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_delete_that_erases_again_is_listed_whatever_numbers_it_reuses() {
    let cluster = Cluster::up(3, "--secure");
    let janitor = issue(&cluster, "janitor", "scanner:17+erase");
    let mut line = Intruder::new(&cluster, 0, Some(&janitor)).connect().unwrap();
    // The last two begin a little later each, as the steps of one delete would.
    for (session, number) in [(1, 1), (2, 1), (2, 2), (2, 3)] {
        cluster.run("put 17/2027-01-01T08:00:00Z/parcel value").succeeds();
        let stamp = line.call(&Op::Locate { key: start_of(17) }).unwrap().stamp.unwrap();
        let id = Some(WriteId { session: SessionId(session), number, stamp, settled_below: 0 });
        let from = [&start_of(17)[..], &vec![0; number as usize]].concat().into();
        let attribution = Some(Box::new(Attribution { author: None, command: Some(7) }));
        let request = Request {
            validity: Validity { attribution, ..Validity::default() },
            ..Request::new(1, Op::Write { id, write: Write::Clear { from, to: Some(start_of(18)) } })
        };
        line.write(|out| request.encode_frame(out)).and_then(|()| line.frame()).unwrap();
        assert_eq!(cluster.run("count").succeeds().trim(), "0");
    }
    let listed = cluster.run("audit").succeeds();
    assert_eq!(listed.matches("janitor at").count(), 4, "{listed}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_delete_through_a_chain_of_proxies_is_listed_with_all_of_them() {
    let cluster = Cluster::up(3, "--secure");
    let [hub, depot] = ["hub", "depot"].map(|name| issue(&cluster, name, "proxy+erase --host 127.0.0.1"));
    let proxy = cluster.proxy(0, Some(&hub)).await;
    let mut line = Intruder::new(&cluster, 0, Some(&depot)).calling(proxy.address()).connect().unwrap();
    // The hub numbers both in its own session, and they have the same end.
    for first in [17, 18] {
        let write = Write::Clear { from: start_of(first), to: Some(start_of(20)) };
        let attribution =
            Some(Box::new(Attribution { author: Some(Author::new("ann", None)), command: None }));
        let request = Request {
            validity: Validity { attribution, ..Validity::default() },
            ..Request::new(1, Op::Write { id: None, write })
        };
        line.write(|out| request.encode_frame(out)).and_then(|()| line.frame()).unwrap();
    }
    let listed = cluster.run("audit").succeeds();
    for range in ["17..20", "18..20"] {
        assert!(
            listed.lines().any(|line| line.contains("ann via depot>hub") && line.ends_with(range)),
            "{listed}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_hold_is_listed_once_and_status_says_that_it_stops_expiry() {
    let cluster = Cluster::up(3, "--secure");
    cluster.run("set retention 30d --depots 17 --yes").succeeds();
    let holds = ["moves 1h", "moves 0s", "moves 1h"];
    for hold in holds {
        cluster.run(&format!("hold {hold}")).succeeds();
        assert_eq!(cluster.run("status").succeeds().contains("Expiry is held"), hold != "moves 0s");
    }
    let listed = cluster.run("audit").succeeds();
    assert_eq!(
        Vec::from_iter(listed.lines().filter_map(|line| Some(line.split_once(" hold ")?.1.trim()))),
        holds
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_certificate_is_listed_even_if_its_path_cannot_be_printed() {
    let cluster = Cluster::up(3, "--secure");
    let authority = cluster.local.authority_dir();
    let mut command =
        cluster.command(&format!("cert issue second --role admin --dir {}", authority.display()));
    command.stdout(std::fs::File::create("/dev/full").unwrap());
    assert!(!command.output().unwrap().status.success());
    assert!(cluster.run("audit").succeeds().contains("second (admin)"));
}
