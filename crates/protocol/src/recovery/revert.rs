//! Giving up pages that no current replica can read, without giving up anything that can be read.
//!
//! A leaf is a stack of pages, and each replica has stacked its own. So the writes in the pages beside a damaged one,
//! and those that are in no page yet, are gathered from every replica. A replica that needs a snapshot cannot repair a
//! leaf that has changed since it fell behind, because nobody can tell which of its records are still right. Yet it may
//! have the last copy of many, and the snapshot would erase that copy. So it is read too.
//!
//! Each leaf is then *reverted*: one log entry replaces its records with the newest that can be read, unless it has been
//! written to meanwhile. A run may be interrupted, since no snapshot ends while a leaf is left.

use std::slice;

use rightlink_tree::{Fences, GroupId, High, Records};
use rightlink_wire::{Address, MAX_CLIENT_FRAME};

use super::link::{Attempt, Call, Link, PATIENCE, unexpected};
use super::salvage::{Salvage, SalvagedLeaf, Source};
use super::{GroupRequest, Listing, Progress, RecoveryReply, RecoveryRequest, Reversion};
use crate::Index;
use crate::admin::AdminReply;
use crate::ops::recover::{SOUND_PART_BYTES, end_of_part};
use crate::state::SoundPart;

/// Bounds the older copy of one leaf, which is held in memory.
const MAX_LEAF_BYTES: usize = MAX_CLIENT_FRAME - (64 << 10);

/// Reverts the unreadable leaves of `group` within `keys` to what the `holders` and the `laggards` can read of them.
///
/// A leaf whose older copy cannot be read either is left as it is, since that error may pass, unless `may_give_up`.
pub async fn run(
    link: Link,
    group: GroupId,
    keys: Fences,
    holders: Vec<Address>,
    laggards: Vec<Address>,
    may_give_up: bool,
) -> Attempt<()> {
    let sources: Vec<_> = laggards.iter().map(|machine| Source::Laggard(machine.clone(), group)).collect();
    let mut copy = OlderCopy { salvage: Salvage::new(&link, &laggards, &sources, &keys), piece: None };
    let (mut cursor, mut kept, mut has_left_some) = (Some(keys.low.clone()), 0, false);
    let mut responsive: Vec<_> = laggards.iter().collect();
    while let Some(low) = cursor {
        let list = GroupRequest::List(Listing::Leaves(Fences { low, high: keys.high.clone() }));
        let reply = link.call(Call::to_group(&holders, group, list)).await?;
        let AdminReply::Recovery(RecoveryReply::Remnants { unreadable, next, .. }) = reply else {
            return unexpected();
        };
        for leaf in unreadable {
            let (mut records, is_whole) = copy.records_within(&leaf).await?;
            if !is_whole && may_give_up {
                link.tell(Progress::GivenUp(leaf.clone())).await;
                for laggard in std::mem::take(&mut responsive) {
                    // The operator has given these disks up, so one that has hung must not keep every leaf waiting.
                    let read = add_sound_parts(&link, laggard, group, &leaf, &mut records).await;
                    responsive.extend(read.is_ok().then_some(laggard));
                }
            } else if !is_whole {
                link.tell(Progress::Unreadable(leaf)).await;
                has_left_some = true;
                continue;
            }
            kept += revert_leaf(&link, group, leaf, &holders, &records).await?;
        }
        cursor = next;
    }
    link.tell(Progress::Salvaged { records: kept }).await;
    if has_left_some {
        let flags: String = laggards.iter().map(|machine| format!(" --without {machine}")).collect();
        return Err(format!(
            "the older copy of some leaves cannot be read either, so they were left as they are. Only if that disk will \
             never read them again, add{flags} to the command"
        ));
    }
    Ok(())
}

/// Adds what a laggard can read of its damaged leaves within `keys`, for the keys that `records` lack.
async fn add_sound_parts(
    link: &Link,
    laggard: &Address,
    group: GroupId,
    keys: &Fences,
    records: &mut Records,
) -> Attempt<()> {
    let mut rest = Some(keys.clone());
    while let Some(wanted) = rest {
        let read = Call::new(slice::from_ref(laggard), RecoveryRequest::SoundPart(group, wanted.clone()));
        let AdminReply::Recovery(RecoveryReply::SoundPart { keys, part, .. }) = link.call(read).await? else {
            break;
        };
        if let Some(mut sound) = part.older {
            part.newer.iter().chain(records.iter()).for_each(|change| sound.apply(change));
            *records = sound;
        }
        rest = wanted.without(&keys).next();
    }
    Ok(())
}

/// Reverts one leaf, in parts if it is too large for one entry, and returns how many records it keeps.
async fn revert_leaf(
    link: &Link,
    group: GroupId,
    leaf: Fences,
    holders: &[Address],
    older_copy: &Records,
) -> Attempt<u64> {
    let (mut rest, mut kept, mut deadline) = (Some(leaf), 0, link.now() + PATIENCE);
    while let Some(keys) = rest.clone() {
        let read =
            |holder| Call::new(slice::from_ref(holder), RecoveryRequest::SoundPart(group, keys.clone()));
        let (mut parts, mut read_keys) = (Vec::new(), keys.clone());
        for reply in link.insist(&holders.iter().map(read).collect::<Vec<_>>()).await? {
            match reply {
                AdminReply::Recovery(RecoveryReply::SoundPart { keys, changed_at, part }) => {
                    read_keys.high = High::min(read_keys.high, keys.high);
                    parts.push((changed_at, part));
                }
                AdminReply::Recovery(RecoveryReply::Outdated) => {}
                _ => return unexpected(),
            }
        }
        // No replica has the leaf if its handoff has ended, or it has expired.
        let Some(reversion) = combine(read_keys, parts, older_copy) else { break };
        let (done, records) = (reversion.keys.clone(), reversion.records.len() as u64);
        match link.call(Call::to_group(holders, group, GroupRequest::Revert(reversion))).await? {
            AdminReply::Done => {
                (rest, kept, deadline) = (keys.without(&done).next(), kept + records, link.now() + PATIENCE)
            }
            AdminReply::Recovery(RecoveryReply::Outdated) => {
                link.pause(deadline, "a leaf was written to each time that it had been read".into()).await?
            }
            _ => return unexpected(),
        }
    }
    Ok(kept)
}

/// Lays the writes that are known to be the latest over those that a damaged page may have replaced.
fn combine(mut keys: Fences, mut parts: Vec<(Index, SoundPart)>, older_copy: &Records) -> Option<Reversion> {
    parts.sort_by_key(|(changed_at, part)| (*changed_at, part.older.is_none()));
    let (changed_at, latest) = parts.last()?;
    let older = parts.iter().filter_map(|(_, part)| part.older.as_ref()).chain([older_copy]);
    let stack: Vec<_> = match latest.older {
        // That replica has read all of the leaf after all.
        None => vec![&latest.newer],
        Some(_) => older.chain(parts.iter().map(|(_, part)| &part.newer)).collect(),
    };
    let mut records = Records::default();
    stack.iter().flat_map(|changes| changes.within(&keys)).for_each(|change| records.apply(change));
    keys.high = end_of_part(&records, &keys, 2 * SOUND_PART_BYTES);
    Some(Reversion { records: records.clip(&keys).into(), keys, changed_at: *changed_at })
}

/// The laggards' records, which are cut at other keys than the group's leaves are now.
struct OlderCopy<'a> {
    salvage: Salvage<'a>,
    /// The piece that was read last, if it reaches beyond the last leaf.
    piece: Option<SalvagedLeaf>,
}

impl OlderCopy<'_> {
    /// Returns the records for a leaf, which must lie to the right of all earlier ones, and whether all could be read.
    async fn records_within(&mut self, leaf: &Fences) -> Attempt<(Records, bool)> {
        let (mut all, mut is_whole) = (Records::default(), true);
        loop {
            if self.piece.is_none() {
                self.piece = self.salvage.next_leaf().await?;
            }
            let Some(piece) = self.piece.take() else { return Ok((all, is_whole)) };
            piece.records.within(leaf).for_each(|record| _ = all.insert(record));
            is_whole &= piece.unreadable_in.is_empty() || !piece.fences.overlaps(leaf);
            if all.bytes() > MAX_LEAF_BYTES {
                return Err(
                    "the older copy of one leaf is too large to bring back. To go on without it, stop its machine, \
                     and ask `rightlink status` again"
                        .into(),
                );
            }
            if piece.fences.high >= leaf.high {
                self.piece = (piece.fences.high > leaf.high).then_some(piece);
                return Ok((all, is_whole));
            }
        }
    }
}
