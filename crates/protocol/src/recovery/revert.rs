//! Giving up leaves that no current replica can read, without giving up what an older replica still holds of them.
//!
//! A replica that needs a snapshot cannot repair a leaf that has changed since it fell behind, because nobody can tell
//! which of its records are still right. Yet it may have the last copy of many. If the leaf were simply emptied, the
//! snapshot could be sent at last, and would erase that copy. So each leaf is *reverted*: one log entry replaces its
//! records with the newest that can be read. A run may be interrupted, since no snapshot ends while a leaf is left.

use rightlink_tree::{Fences, GroupId, Records};
use rightlink_wire::{Address, MAX_CLIENT_FRAME};

use super::link::{Attempt, Call, Link, unexpected};
use super::salvage::{Salvage, SalvagedLeaf, Source};
use super::{GroupRequest, Listing, Progress, RecoveryReply};
use crate::admin::AdminReply;

/// The records of one leaf go into the log in one command.
const MAX_LEAF_BYTES: usize = MAX_CLIENT_FRAME - (64 << 10);

/// Reverts the unreadable leaves of `group` within `keys` to what the `laggards` hold. The newest of those comes first.
///
/// A leaf whose older copy cannot be read either is left as it is, since that error may pass, unless `may_give_up`.
pub async fn run(
    link: Link,
    group: GroupId,
    keys: Fences,
    laggards: Vec<Address>,
    may_give_up: bool,
) -> Attempt<()> {
    let sources: Vec<_> = laggards.iter().map(|machine| Source::Laggard(machine.clone(), group)).collect();
    let mut copy = OlderCopy { salvage: Salvage::new(&link, &laggards, &sources, &keys), piece: None };
    let (mut cursor, mut kept, mut has_left_some) = (Some(keys.low.clone()), 0, false);
    while let Some(low) = cursor {
        let list = GroupRequest::List(Listing::Leaves(Fences { low, high: keys.high.clone() }));
        let reply = link.call(Call::to_group(&laggards, group, list)).await?;
        let AdminReply::Recovery(RecoveryReply::Remnants { unreadable, next, .. }) = reply else {
            return unexpected();
        };
        for leaf in unreadable {
            let (records, is_whole) = copy.records_within(&leaf).await?;
            if !is_whole && may_give_up {
                link.tell(Progress::GivenUp(leaf.clone())).await;
            } else if !is_whole {
                link.tell(Progress::Unreadable(leaf)).await;
                has_left_some = true;
                continue;
            }
            kept += records.len() as u64;
            link.call(Call::to_group(&laggards, group, GroupRequest::Revert(leaf, records.into()))).await?;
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
