//! A machine that is started wrongly says why and changes nothing. One that is started rightly needs nobody.

use std::fs;
use std::net::TcpListener;

use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::roster::Roster;
use rightlink_server::{Options, Server, ServerError};
use tempfile::{TempDir, tempdir};

use crate::harness::*;

fn rejection(options: Options) -> ServerError {
    let before = options.dir.is_dir().then(|| files(&options.dir));
    let error = Server::open(options.clone(), 0).err().expect("it should not start");
    assert!(error.is_bad_input(), "{error}");
    assert_eq!(options.dir.is_dir().then(|| files(&options.dir)), before);
    error
}

fn stopped_member() -> (TempDir, Options, Box<Roster>) {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let roster = new_roster(&node.applicants());
    node.connect().admin(&AdminRequest::Found(roster.clone())).unwrap();
    (dir, node.stop(), roster)
}

/// Removes the second copy of a stopped member's identity.
fn remove_mirror(options: &Options) {
    let mirror = files(&options.dir).into_keys().find(|path| path.ends_with("identity.mirror"));
    fs::remove_file(mirror.unwrap()).unwrap();
}

/// Makes every read of a file fail, whoever runs the test.
fn make_unreadable(path: &std::path::Path) {
    fs::remove_file(path).unwrap();
    fs::create_dir(path).unwrap();
}

#[test]
fn an_unreadable_identity_stops_a_start_only_if_its_mirror_is_lost_too() {
    let (_dir, options, roster) = stopped_member();
    make_unreadable(&options.dir.join("identity"));
    let node = Node::start(options);
    assert_eq!(node.cluster(), Some(roster.cluster));
    node.connect().ask(get(1).op);
    let options = node.stop();

    remove_mirror(&options);
    let error = Server::open(options, 0).err().expect("it should not start");
    assert!(!error.is_bad_input() && error.to_string().contains("read the identity file"), "{error}");
}

#[test]
fn a_port_in_use_is_reported_before_the_directory_is_made() {
    let parent = tempdir().unwrap();
    let options = options(&parent.path().join("new"));
    let _holder = TcpListener::bind(&options.listen).unwrap();
    assert!(matches!(rejection(options), ServerError::PortInUse(_)));
}

#[test]
fn addresses_that_cannot_work_are_rejected() {
    let parent = tempdir().unwrap();
    let good = options(&parent.path().join("new"));
    let everywhere = Options { listen: "0.0.0.0:7400".into(), ..good.clone() };
    assert!(matches!(rejection(everywhere), ServerError::NeedsAdvertise(_)));
    for bad in [
        Options { listen: "127.0.0.1".into(), ..good.clone() },
        Options { listen: "127.0.0.1:0".into(), ..good.clone() },
        Options { advertise: Some("0.0.0.0:7400".into()), ..good.clone() },
        Options { join: vec!["host:port".into()], ..good.clone() },
    ] {
        assert!(matches!(rejection(bad), ServerError::BadAddress { .. }));
    }
}

#[test]
fn beyond_loopback_it_listens_without_tls_only_if_told_to() {
    let parent = tempdir().unwrap();
    let good = options(&parent.path().join("new"));
    let anywhere = TcpListener::bind("0.0.0.0:0").unwrap().local_addr().unwrap();
    let exposed = Options { listen: anywhere.to_string(), advertise: Some(good.listen.clone()), ..good };
    assert!(matches!(rejection(exposed.clone()), ServerError::Exposed(_)));
    rightlink_server::Server::open(Options { insecure: true, ..exposed }, 0).unwrap();
}

#[test]
fn a_directory_is_locked_while_a_node_runs_in_it() {
    let dir = tempdir().unwrap();
    let first = Node::start(options(dir.path()));
    assert!(matches!(rejection(options(dir.path())), ServerError::Locked(_)));
    first.stop();
    Node::start(options(dir.path()));
}

#[test]
fn someone_elses_files_are_left_alone() {
    let dir = tempdir().unwrap();
    let file = dir.path().join("thesis.tex");
    fs::write(&file, "years of work").unwrap();
    assert!(matches!(rejection(options(dir.path())), ServerError::NotOurs { .. }));
    assert!(matches!(rejection(options(&file)), ServerError::BadDirectory { .. }));
}

#[test]
fn a_directory_belongs_to_its_address() {
    let (dir, ..) = stopped_member();
    assert!(matches!(rejection(options(dir.path())), ServerError::OtherAddress { .. }));
}

#[test]
fn a_directory_belongs_to_its_cluster() {
    let (_dir, options, _) = stopped_member();
    let stranger = stand_in_member(roster_of_strangers());
    let error = rejection(Options { join: vec![free_address(), stranger], ..options });
    assert!(matches!(error, ServerError::OtherCluster { .. }));
}

#[test]
fn a_restart_needs_none_of_its_seeds() {
    let (_dir, options, roster) = stopped_member();
    let (down, silent) = (free_address(), free_address());
    let _never_answers = TcpListener::bind(&silent).unwrap();
    let node = Node::start(Options { join: vec![down, silent], ..options });
    assert_eq!(node.cluster(), Some(roster.cluster));
    node.connect().ask(get(1).op);
}

#[test]
fn a_wiped_directory_waits_again() {
    let (dir, options, _) = stopped_member();
    fs::remove_dir_all(dir.path()).unwrap();
    assert_eq!(Node::start(options).applicants().len(), 1);
}

/// There may be nobody to ask, as when every machine has lost the file.
#[test]
fn a_lost_identity_is_restored_from_its_mirror() {
    let (dir, options, _) = stopped_member();
    let path = dir.path().join("identity");
    let identity = fs::read(&path).unwrap();
    for damage in [Some(&identity[1..]), None] {
        damage.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        let _node = Node::start(options.clone());
        eventually("the file is back", || fs::read(&path).ok().filter(|file| *file == identity));
    }
}

#[test]
fn a_lost_identity_is_asked_for_again() {
    let (dir, options, roster) = stopped_member();
    let path = dir.path().join("identity");
    let identity = fs::read(&path).unwrap();
    let options = Options { join: vec![stand_in_member(roster)], ..options };
    for damage in [Some(&identity[1..]), None] {
        damage.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        remove_mirror(&options);
        let _node = Node::start(options.clone());
        eventually("the file is back", || fs::read(&path).ok().filter(|file| *file == identity));
    }
}

#[test]
fn data_without_its_identity_goes_to_no_other_cluster_or_machine() {
    let (dir, own, roster) = stopped_member();
    fs::remove_file(dir.path().join("identity")).unwrap();
    remove_mirror(&own);
    let before = files(dir.path());

    let elsewhere = Node::start(joining(dir.path(), &stand_in_member(roster.clone())));
    assert!(matches!(elsewhere.await_failure(), ServerError::OtherAddress { .. }));

    let mut other = roster;
    other.cluster.0 ^= 1;
    let astray = Node::start(Options { join: vec![stand_in_member(other.clone())], ..own.clone() });
    assert!(matches!(astray.await_failure(), ServerError::OtherCluster { .. }));

    let refusal = Node::start(own).connect().admin(&AdminRequest::Found(other)).unwrap_err();
    assert!(refusal.message.contains("waiting to rejoin"), "{refusal:?}");
    assert_eq!(files(dir.path()), before);
}

/// The machine died after it had erased its data, and its identity still has the roster of a cluster of one.
#[test]
fn an_erasure_that_was_interrupted_is_finished_by_the_next_start() {
    let (dir, options, _) = stopped_member();
    let data =
        fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path()).find(|path| path.is_dir());
    let data = data.unwrap();
    fs::write(data.with_extension("drained"), "").and_then(|()| fs::remove_dir_all(data)).unwrap();
    let _node = Node::start(options);
    eventually("the directory is empty", || fs::read_dir(dir.path()).unwrap().next().is_none().then_some(()));
}

/// Putting another directory in the place of the node's does to the names what a mount does.
#[test]
fn a_waiting_node_saves_no_identity_on_a_volume_that_is_mounted_over_its_directory() {
    let ((volume, ..), parent) = (stopped_member(), tempdir().unwrap());
    let (dir, before) = (parent.path().join("node"), fs::read(volume.path().join("identity")).unwrap());
    let node = Node::start(options(&dir));
    let found = AdminRequest::Found(new_roster(&node.applicants()));
    fs::rename(&dir, parent.path().join("hidden")).and_then(|()| fs::rename(volume.path(), &dir)).unwrap();
    let mut wire = node.connect();
    wire.send(|out| rightlink_wire::Request { op: (&found).into(), ..get(1) }.encode_frame(out));
    wire.frame();
    assert!(fs::read(dir.join("identity")).unwrap() == before);
}

#[test]
fn an_address_that_is_not_up_yet_is_no_bad_input() {
    let parent = tempdir().unwrap();
    let late =
        Options { listen: "192.0.2.1:7400".into(), insecure: true, ..options(&parent.path().join("new")) };
    assert!(!Server::open(late, 0).err().expect("it should not start").is_bad_input());
}
