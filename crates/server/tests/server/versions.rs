//! A machine among callers of other releases.

use rightlink_wire::{FORMAT, Format, Hello, PeerHello, VERSIONS, Versions};
use tempfile::tempdir;

use crate::harness::*;

#[test]
fn a_later_client_is_answered_in_the_newest_version_that_both_speak() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let greet = |versions| Wire::open(node.address()).greet(Hello { versions, ..Hello::new(None) });
    let ours = VERSIONS.newest;
    let answer = greet(Versions { oldest: ours, newest: ours + 5 });
    assert_eq!((answer.versions, answer.error), (Versions { oldest: ours, newest: ours }, None));
    let refusal = greet(Versions { oldest: ours + 1, newest: ours + 5 }).error.unwrap();
    assert!(refusal.contains(&format!("{} to {}", ours + 1, ours + 5)), "{refusal}");
}

#[test]
fn a_peer_is_admitted_only_if_each_reads_what_the_other_writes() {
    let dir = tempdir().unwrap();
    let node = Node::start(options(dir.path()));
    let cluster = node.found_alone().0;
    let refusal_of = |format| {
        let peer =
            Some(PeerHello { from: 2, to: 1, address: free_address().into(), start: 1, checksum: None });
        Wire::open(node.address()).greet(Hello { format, peer, ..Hello::new(Some(cluster)) }).error
    };
    let (ours, unknown) = (FORMAT.reads.newest, FORMAT.reads.newest + 1);
    let format = |writes, oldest, newest| Some(Format { writes, reads: Versions { oldest, newest } });

    assert_eq!(refusal_of(format(ours, ours, unknown)), None);
    let (writes_the_unknown, cannot_read_ours) = (format(unknown, ours, unknown), format(ours, 0, ours - 1));
    for theirs in [writes_the_unknown, cannot_read_ours, None] {
        let refusal = refusal_of(theirs).expect("it is refused");
        assert!(
            refusal.contains(&format!("writes format {ours} and reads {}", FORMAT.reads))
                && refusal.contains("one release at a time"),
            "{refusal}"
        );
    }
}
