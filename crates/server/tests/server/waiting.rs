//! How a machine gets into a cluster.

use rightlink_protocol::Start;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::Applicant;
use rightlink_server::Options;
use rightlink_wire::{FailureKind, Hello, PeerHello, Versions};
use tempfile::tempdir;

use crate::harness::*;

#[test]
fn a_waiting_machine_says_what_to_do_and_writes_nothing() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let mut wire = node.connect();
    wire.send(|out| get(1).encode_frame(out));
    let failure = wire.failure();
    assert_eq!(failure.kind, FailureKind::Busy);
    assert!(failure.message.contains("rightlink init"), "{failure:?}");
    assert_eq!(node.cluster(), None);
    assert!(files(dir.path()).is_empty());
}

#[test]
fn it_lists_itself_once_and_then_those_who_asked_to_join_it() {
    let dirs = [tempdir().unwrap(), tempdir().unwrap()];
    let own = options(dirs[0].path());
    let name = free_address();
    let join = vec![own.listen.clone(), name.clone()];
    let seed = Node::start(Options { join, advertise: Some(name.clone()), ..own });
    let other = Node::start(Options { zone: "east".into(), ..joining(dirs[1].path(), seed.address()) });

    let listed = eventually("the other has asked", || Some(seed.applicants()).filter(|all| all.len() > 1));
    assert_eq!(*listed[0].address, name);
    assert_eq!(listed[1..], other.applicants());
    assert_eq!(listed[1].zone, "east");
}

#[test]
fn it_founds_only_a_cluster_that_lists_it_and_then_serves_no_earlier_connection() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let mut wire = node.connect();
    let refusal = wire.admin(&AdminRequest::Found(roster_of_strangers())).unwrap_err();
    assert_eq!(refusal.kind, FailureKind::Invalid);
    assert!(files(dir.path()).is_empty());

    let cluster = node.found_alone();
    assert_eq!(node.cluster(), Some(cluster));
    // This client has not heard which cluster the machine is in now, and may belong to another.
    assert_eq!(wire.admin(&AdminRequest::Roster).unwrap_err().kind, FailureKind::Busy);
    assert_eq!(wire.frame(), None);
    assert!(matches!(node.connect().admin(&AdminRequest::Roster), Ok(AdminReply::Roster(_))));
}

#[test]
fn it_founds_no_cluster_whose_roster_could_displace_that_of_a_running_one() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let mut forged = new_roster(&node.applicants());
    forged.edition = 1_000_000;
    assert_eq!(node.connect().admin(&AdminRequest::Found(forged)).unwrap_err().kind, FailureKind::Invalid);
    assert!(files(dir.path()).is_empty());
}

#[test]
fn a_machine_with_no_seeds_joins_through_a_peer_that_calls_and_then_answers_it() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let roster = new_roster(&node.applicants());
    let peer = PeerHello {
        from: 2,
        to: 1,
        address: stand_in_member(roster.clone()).into(),
        start: 1,
        checksum: None,
    };
    let hello = Hello { peer: Some(peer), ..Hello::of_machine(Some(roster.cluster.0)) };

    let answer = Wire::open(node.address()).greet(hello);
    assert_eq!((answer.cluster, answer.error), (Some(roster.cluster.0), None));
    assert_eq!(answer.peer.map(|peer| peer.from), Some(1));
}

/// The seed stands for a cluster that cannot admit anyone just now. It goes on answering with a roster that lacks the spare.
#[test]
fn a_spare_that_is_asking_to_join_a_cluster_founds_no_other() {
    let dir = tempdir().unwrap();
    let seed = stand_in_member(roster_of_strangers());
    let spare = Node::start(joining(dir.path(), &seed));
    eventually("it has heard from its seed", || spare.connect().admin(&AdminRequest::Roster).err());

    let founder = Applicant { address: spare.address().into(), zone: String::new(), start: Start(1) };
    let refusal = spare.connect().admin(&AdminRequest::Found(new_roster(&[founder]))).unwrap_err();
    assert!(refusal.message.contains("founds no other"), "{refusal:?}");
    assert_eq!(spare.cluster(), None);
}

#[test]
fn a_cluster_of_one_admits_nobody() {
    let dirs = [tempdir().unwrap(), tempdir().unwrap()];
    let member = Node::start(options(dirs[0].path()));
    member.found_alone();
    let error = Node::start(joining(dirs[1].path(), member.address())).await_failure();
    assert!(error.is_bad_input() && error.to_string().contains("`rightlink restore`"), "{error}");
    assert!(files(dirs[1].path()).is_empty());

    let applicant = Applicant { address: free_address().into(), zone: String::new(), start: Start(1) };
    assert_eq!(
        member.connect().admin(&AdminRequest::Join(applicant)).unwrap_err().kind,
        FailureKind::Invalid
    );
}

/// Such a call is meant for a removed machine that had this address.
#[test]
fn a_call_from_a_cluster_that_does_not_list_it_is_no_invitation() {
    let dirs = [tempdir().unwrap(), tempdir().unwrap()];
    let [member, node] = dirs.each_ref().map(|dir| Node::start(options(dir.path())));
    let cluster = member.found_alone();
    let peer = PeerHello { from: 1, to: 2, address: member.address().into(), start: 1, checksum: None };
    let mut wire = Wire::open(node.address());
    wire.send(|out| Hello { peer: Some(peer), ..Hello::new(Some(cluster.0)) }.encode_frame(out));
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(node.cluster(), None);
}

#[test]
fn a_member_turns_away_other_versions_other_clusters_and_calls_for_other_machines() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let cluster = node.found_alone().0;
    let call = |to| Some(PeerHello { from: 2, to, address: free_address().into(), start: 1, checksum: None });
    for (hello, reason) in [
        (Hello { versions: Versions { oldest: 99, newest: 99 }, ..Hello::new(None) }, "version"),
        (Hello::new(Some(cluster ^ 1)), "in cluster"),
        (Hello { peer: call(1), ..Hello::of_machine(Some(cluster ^ 1)) }, "in cluster"),
        (Hello { peer: call(1), ..Hello::of_machine(None) }, "must name its cluster"),
        (Hello { peer: call(3), ..Hello::of_machine(Some(cluster)) }, "not m3"),
    ] {
        let mut wire = Wire::open(node.address());
        let error = wire.greet(hello).error.unwrap();
        assert!(error.contains(reason), "{error}");
        assert_eq!(wire.frame(), None);
    }
}
