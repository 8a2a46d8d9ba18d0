//! Pins what the entries of format 7 do to the groups of the tree, as [`crate::roster`] does for its own.
//!
//! The file holds whole logs from the simulator of the release 53923e61, with that release's digest of the group's state
//! after each entry. It is never written again. `journal/rolling-upgrade.md` says how it was made.

use std::collections::BTreeSet;

use rightlink_tree::GroupId;
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::Xxh3;

use super::{apply, commands};
use crate::roster::Settings;
use crate::state::GroupState;
use crate::{Index, Limits, codec};

/// An entry's place, its commands, and the digest of the state after them.
type Entry = (Index, ByteBuf, u16);
/// A group, its cluster's settings, its `leaves_a_clear` and `forwarding_facts_kept`, and its entries.
type Log = (GroupId, Settings, (usize, usize), Vec<Entry>);

#[test]
fn every_entry_of_format_7_does_to_a_group_what_it_did_in_that_release() {
    let logs: Vec<Log> = codec::decode(&std::fs::read("tests/logs-of-format-7").unwrap()).unwrap();
    let mut kinds = BTreeSet::new();
    for (group, settings, (leaves_a_clear, forwarding_facts_kept), entries) in logs {
        let limits = Limits { leaves_a_clear, forwarding_facts_kept, ..Limits::default() };
        let mut state = GroupState::empty(group, &settings);
        state.found(None);
        for (at, encoded, expected) in entries {
            let mut rest = &encoded[..];
            for command in commands(&encoded) {
                kinds.insert(rest[0]);
                codec::decode_next::<super::Command<'_>>(&mut rest).unwrap();
                apply(command, at, &mut state, &limits);
            }
            state.end_entry();
            assert!(
                digest(&state) == expected,
                "Replicas of two releases would differ after this entry. See rule 3 of docs/design/formats.md.\n{:?}",
                commands(&encoded).collect::<Vec<_>>()
            );
        }
    }
    assert_eq!(kinds.len(), 23, "only the roster's command is left out");
}

/// Digests all that a snapshot would carry, without regard to how a leaf lays out its records.
fn digest(state: &GroupState) -> u16 {
    let mut hasher = Xxh3::new();
    hasher.update(&codec::encode(&state.ledger));
    for node in state.nodes.iter() {
        let node = node.clone().map_leaf(|leaf| {
            let records = leaf.image().expect("nothing is evicted").iter();
            codec::encode(&records.map(|record| (record.key, record.value)).collect::<Vec<_>>())
        });
        assert_eq!(node.ext, Default::default());
        let crate::state::Node {
            header,
            duties,
            leaving,
            changed_at,
            undated,
            body,
            ext: _,
            is_unsaved: _,
            is_deferred: _,
        } = node;
        hasher.update(&codec::encode(&(header, duties, leaving, changed_at, undated, body)));
    }
    hasher.digest() as u16
}
