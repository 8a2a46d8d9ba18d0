//! The end of a [halted](super::halt) replica's log, which it does not know to be committed.
//!
//! A follower hears late of what is committed, so acknowledged writes may be in no other place. The authors of the rest were told that
//! their outcome is unknown, so those may be applied too. The exception is a conditional write or a fill, whose retry the next leader may
//! have failed. This disk is the same either way, so such a write is applied for a recovery only on the operator's word.

use std::collections::BTreeMap;

use bytes::Bytes;
use rightlink_tree::{Key, Level, Point, Record};

use crate::Format;
use crate::admin::recovery::{Doubt, Doubtful, SOUND_PART_BYTES};
use crate::base::codec;
use crate::base::raft::Payload;
use crate::env::{Context, Env};
use crate::ops::{self, Command, WriteEffect};
use crate::recovery::RecoveryReply;
use crate::replica::{Core, Replica, apply};
use crate::state::Node;

impl Core {
    /// Returns what each conditional write beyond the committed entries gives its key. The last of a key's comes first.
    fn conditional_writes(&self) -> BTreeMap<Key, Vec<Option<Bytes>>> {
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for entry in self.consensus.entries_after(self.consensus.committed()) {
            let Payload::Commands(encoded) = &entry.payload else { continue };
            for command in ops::commands(encoded) {
                let Command::Logged(write) = command else { continue };
                let mut rows = if let WriteEffect::Fill { rows, .. } = write.effect { rows } else { &[] };
                let rows = std::iter::from_fn(|| {
                    Record::unpack(rows).inspect(|row| rows = &rows[row.packed_len()..])
                });
                for change in write.effect.changes().chain(rows).take_while(|_| write.may_have_failed()) {
                    writes
                        .entry(change.key.into())
                        .or_default()
                        .insert(0, change.value.map(Bytes::copy_from_slice));
                }
            }
        }
        writes
    }
}

impl Replica {
    /// Whether a recovery may read it only after [`Replica::settle`].
    pub fn awaits_word(&self, env: &Context) -> bool {
        env.roster.is_salvaging(self.core.state.group()) && !self.core.conditional_writes().is_empty()
    }

    /// Returns a page of the keys, from `from` on, that its conditional writes would change. There is none while it waits for the disk.
    pub fn read_doubts(&mut self, from: &Key, env: &mut Env) -> Option<RecoveryReply> {
        self.apply_committed(env)?;
        let (mut doubts, mut bytes) = (Vec::new(), 0);
        for (key, values) in self.core.conditional_writes().split_off(from) {
            let (pages, cache) = (&mut env.storage.pages, &mut env.storage.cache);
            let before = match self.core.state.nodes.fetch_key(&key, pages, cache).map(|(_, records)| records)
            {
                Some(Ok(records)) if bytes < SOUND_PART_BYTES => {
                    Some(records.get(&key).and_then(|it| it.value).map(Bytes::copy_from_slice))
                }
                Some(Err(unread)) if bytes < SOUND_PART_BYTES && pages.is_unreadable(unread) => None,
                // Its leaf comes with a handoff among those entries.
                None if bytes < SOUND_PART_BYTES => None,
                _ => return (bytes > 0).then_some(RecoveryReply::Doubts { doubts, next: Some(key) }),
            };
            bytes += key.len() + 16;
            if let Some(written) = values.into_iter().find(|value| Some(value) != before.as_ref()) {
                let before = before.flatten();
                bytes += written.iter().chain(&before).map(Bytes::len).sum::<usize>();
                doubts.push(Doubt { key, written, before });
            }
        }
        Some(RecoveryReply::Doubts { doubts, next: None })
    }

    /// Applies the rest of the log, with or without its conditional writes. If it `saves`, the leaves that the other choice would have
    /// given become a [stash](super::stash). It returns `None` while it waits for the disk, which must have that stash before
    /// the recovery goes on: no restart would make it again.
    pub fn settle(&mut self, word: Doubtful, saves: bool, env: &mut Env) -> Option<()> {
        self.apply_committed(env)?;
        let core = &mut self.core;
        let (committed, last) = (core.consensus.committed(), core.consensus.last());
        if committed == last.index {
            return core.stasher.is_durable().then_some(());
        }
        match word {
            Doubtful::Drop if saves => core.stash_log_from(committed.next(), env),
            Doubtful::Keep if saves => {
                let leaf_of = |key: &Key| core.state.nodes.covering(Level::LEAF, Point::At(key));
                let keys = core.conditional_writes();
                let mut leaves = Vec::<Node>::from_iter(keys.keys().filter_map(leaf_of).cloned());
                leaves.dedup_by_key(|leaf| leaf.key());
                core.stash_for_operator(leaves);
            }
            _ => {}
        }
        if env.format() >= Format::V10 {
            let ledger = &mut core.state.ledger;
            ledger.ext.committed = Some((committed, ledger.last_revision()));
        }
        // A restart must not take these entries for committed. Only a checkpoint with their effect keeps the choice.
        let last_change = core.last_change;
        core.consensus.learn_committed(last);
        while let Some((index, payload)) = core.consensus.next_committed() {
            let Payload::Commands(encoded) = payload else { continue };
            let mut chosen = Vec::new();
            let is_dropped = |command: &Command<'_>| {
                word == Doubtful::Drop && matches!(command, Command::Logged(write) if write.may_have_failed())
            };
            ops::commands(&encoded)
                .filter(|it| !is_dropped(it))
                .for_each(|it| codec::encode_into(&it, &mut chosen));
            apply::entry(index, if word == Doubtful::Drop { &chosen } else { &encoded }, core, env);
        }
        core.last_change = last_change;
        core.stasher.is_durable().then_some(())
    }

    /// Returns `None` unless the whole log is on the disk, so that the rest of it can be applied at once.
    fn apply_committed(&mut self, env: &mut Env) -> Option<()> {
        assert!(self.is_halted, "only a history that has ended may take its whole log for committed");
        apply::Stint::new(apply::Pace::AtOnce, &self.core, env).finish(
            &mut self.core,
            None,
            &self.snapshots,
            env,
        );
        let consensus = &self.core.consensus;
        (consensus.is_synced() && consensus.applied().index == consensus.committed()).then_some(())
    }
}
