//! A cluster of format 7 could grow from one machine, so a directory from when it had one may be an old image.

use std::path::Path;
use std::time::{Duration, Instant};

use rightlink_protocol::admin::{AdminReply, AdminRequest, MachineStatus, ProofStatus, ReplicaStatus};
use rightlink_protocol::roster::{Applicant, Change, Draft, Roster, Settings};
use rightlink_protocol::{ClusterId, Format, MachineId, Start};
use rightlink_server::Options;
use rightlink_wire::Outcome;
use tempfile::tempdir;

use crate::harness::*;

/// Founds a cluster of one in format 7, and stops it once it serves. Its options then name `seed`.
fn image(dir: &Path, seed: &str) -> (Options, Box<Roster>) {
    let node = Node::start(options(dir));
    let id = ClusterId(getrandom::u64().unwrap());
    let roster = Box::new(Roster::found_in(Format::V7, id, Settings::default(), &node.applicants()[..1]));
    assert_eq!(node.connect().admin(&AdminRequest::Found(roster.clone())), Ok(AdminReply::Done));
    eventually("it serves", || serves(&node).then_some(()));
    (Options { join: vec![seed.to_owned()], ..node.stop() }, roster)
}

fn serves(node: &Node) -> bool {
    matches!(node.connect().ask(get(1).op), Outcome::Value(_))
}

fn status(node: &Node) -> Box<MachineStatus> {
    match node.connect().admin(&AdminRequest::Status) {
        Ok(AdminReply::Status(status)) => status,
        other => panic!("not a status: {other:?}"),
    }
}

#[test]
fn an_image_from_a_cluster_of_one_in_format_7_waits_for_its_seeds() {
    for has_lost_its_disk in [false, true] {
        let (dir, seed_dir) = (tempdir().unwrap(), tempdir().unwrap());
        let seed = options(seed_dir.path());
        let (options, roster) = image(dir.path(), &seed.listen);
        std::fs::remove_file(rightlink_disk::mark_path(roster.cluster, MachineId(1)).unwrap()).unwrap();
        let bare_seed = has_lost_its_disk.then(|| Node::start(seed.clone()));

        let node = Node::start(options);
        let doubts = |replica: &ReplicaStatus| replica.proof == ProofStatus::MayBeImage;
        // An image that did not wait would serve a second after its start.
        let long_enough = Instant::now() + Duration::from_secs(2);
        eventually("it says why it waits", || {
            assert!(!serves(&node));
            (Instant::now() > long_enough && status(&node).replicas.iter().all(doubts)).then_some(())
        });
        // A seed that knows no better ends the wait.
        drop(bare_seed);
        stand_in_member_at(seed.listen, roster);
        eventually("it serves", || serves(&node).then_some(()));
    }
}

#[test]
fn a_machine_that_is_alone_in_format_7_goes_on_asking_its_seeds() {
    let (dir, seed) = (tempdir().unwrap(), free_address());
    let (options, mut roster) = image(dir.path(), &seed);
    let node = Node::start(options);
    eventually("it serves on its mark", || serves(&node).then_some(()));

    let applicant = Applicant { address: seed.as_str().into(), zone: String::new(), start: Start(1) };
    let mut draft = Draft::default();
    draft.apply(Change::Join(applicant), &mut roster);
    draft.publish(&mut roster);
    stand_in_member_at(seed, roster);
    eventually("it stands aside", || (!serves(&node)).then_some(()));
}
