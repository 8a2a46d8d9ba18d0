//! Giving up pages that no current replica can read, without giving up anything that can be read.
//!
//! A leaf is a stack of pages, and each replica has stacked its own. So the writes in the pages beside a damaged one,
//! and those that are in no page yet, are gathered from every replica. A replica that needs a snapshot cannot repair a
//! leaf that has changed since it fell behind, because nobody can tell which of its records are still right. Yet it may
//! have the last copy of many, and the snapshot would erase that copy. So it is read too.
//!
//! Each leaf is then *reverted*: one log entry replaces its records with those that are [known to be the
//! latest](super::sound_parts), unless it has been written to meanwhile. Any other record that can be read is *doubtful*.
//! To keep it may undo a write, and to drop it may lose one, so such a leaf waits until the operator has chosen.
//! A run may be interrupted, since no snapshot ends while a leaf is left.

use std::slice;

use rightlink_tree::{Fences, GroupId, High};
use rightlink_wire::{Address, node_address};

use super::Doubtful;
use super::link::{Attempt, Call, Link, PATIENCE, unexpected};
use super::salvage::TIME_TO_REREAD;
use super::sound_parts::SoundParts;
use super::{GroupRequest, Listing, Progress, RecoveryReply, RecoveryRequest, Reversion};
use crate::Time;
use crate::admin::AdminReply;
use crate::admin::recovery::{SOUND_PART_BYTES, end_of_part};
use crate::base::identity::history::History;

/// What the operator allows beyond giving up the damaged pages. A leaf that needs more is left as it is.
#[derive(Clone, Copy, Debug, Default)]
pub struct Consent {
    /// What the laggards cannot read of their older copy is given up too, although that error may pass.
    pub without_laggards: bool,
    pub doubtful: Option<Doubtful>,
}

/// Reverts the unreadable leaves of `group` within `keys` to what the `holders` and the `laggards` can read of them.
pub async fn run(
    link: Link,
    group: GroupId,
    keys: Fences,
    holders: Vec<Address>,
    laggards: Vec<Address>,
    consent: Consent,
) -> Attempt<()> {
    let machines = laggards.iter().map(|shard| node_address(shard).into()).collect();
    link.tell(Progress::Reading { machines, has_begun: false }).await;
    let history = latest_history(&link, group, &holders).await?;
    let mut run = Run { link, group, holders, laggards, history, consent, reread_until: None, kept: 0 };
    let (mut cursor, mut obstacle) = (Some(keys.low.clone()), None);
    while let Some(low) = cursor {
        let list = GroupRequest::List(Listing::Leaves(Fences { low, high: keys.high.clone() }));
        let reply = run.link.call(Call::to_group(&run.holders, group, list)).await?;
        let AdminReply::Recovery(RecoveryReply::Remnants { unreadable, next, .. }) = reply else {
            return unexpected();
        };
        for leaf in unreadable {
            obstacle = obstacle.max(run.revert_leaf(leaf).await?);
        }
        (cursor, run.reread_until) = (next, None);
    }
    run.link.tell(Progress::Salvaged { records: run.kept }).await;
    match obstacle {
        None => Ok(()),
        Some(Obstacle::DamagedOlderCopy) => Err(format!(
            "the older copy of some leaves cannot be read either, so they were left as they are. {}",
            advice_on(&run.laggards)
        )),
        Some(Obstacle::DoubtfulRecords) => Err(
            "some leaves were left as they are, since they have records that a damaged page may have replaced or deleted. \
             Add `--doubtful keep` to the command to serve those records again, although they may be out of date or \
             deleted. Or add `--doubtful drop` to give them up, so that `restore --merge` can fill their keys"
                .into(),
        ),
    }
}

/// Returns the history of the holder that has applied the latest term.
async fn latest_history(link: &Link, group: GroupId, holders: &[Address]) -> Attempt<History> {
    let ask = |holder| Call::new(slice::from_ref(holder), RecoveryRequest::History(group));
    let mut latest = History::default();
    for reply in link.insist(&holders.iter().map(ask).collect::<Vec<_>>()).await? {
        let AdminReply::Recovery(RecoveryReply::History(history)) = reply else { return unexpected() };
        latest = std::cmp::max_by_key(latest, history, History::term_began_at);
    }
    Ok(latest)
}

/// Why a leaf was left as it is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Obstacle {
    DoubtfulRecords,
    DamagedOlderCopy,
}

struct Run {
    link: Link,
    group: GroupId,
    holders: Vec<Address>,
    laggards: Vec<Address>,
    /// It tells the laggards how much of their logs is the group's.
    history: History,
    consent: Consent,
    /// Until when a laggard's damaged page is read again. It is set once for each page of the listing.
    reread_until: Option<Time>,
    /// How many records the reverted leaves have.
    kept: u64,
}

impl Run {
    /// Reverts one leaf, in parts if it is too large for one entry or an older copy is cut at other keys.
    async fn revert_leaf(&mut self, leaf: Fences) -> Attempt<Option<Obstacle>> {
        let (mut rest, mut deadline) = (Some(leaf), self.link.now() + PATIENCE);
        while let Some(wanted) = rest.clone() {
            let mut keys = wanted.clone();
            // No replica has the leaf if its handoff has ended, or it has expired.
            let Some(mut parts) = self.read_holders(&mut keys).await? else { break };
            let is_older_copy_whole =
                parts.are_complete() || self.read_laggards(&mut keys, &mut parts).await?;
            if !is_older_copy_whole && !self.consent.without_laggards {
                self.link.tell(Progress::Unreadable(wanted)).await;
                return Ok(Some(Obstacle::DamagedOlderCopy));
            }
            let (mut records, doubtful) = parts.records_within(&keys);
            let choice = self.consent.doubtful;
            if choice == Some(Doubtful::Keep) {
                doubtful.iter().for_each(|record| _ = records.insert(record));
            }
            keys.high = end_of_part(&records, &keys, 2 * SOUND_PART_BYTES);
            if !is_older_copy_whole {
                self.link.tell(Progress::GivenUp(keys.clone())).await;
            }
            if let doubtful @ 1.. = doubtful.within(&keys).count() as u64 {
                self.link.tell(Progress::Doubtful { keys: keys.clone(), records: doubtful, choice }).await;
                if choice.is_none() {
                    return Ok(Some(Obstacle::DoubtfulRecords));
                }
            }
            let (records, next) = (records.clip(&keys), wanted.without(&keys).next());
            let count = records.len() as u64;
            let revert = GroupRequest::Revert(Reversion {
                keys,
                changed_at: parts.changed_at(),
                records: records.into(),
            });
            match self.link.call(Call::to_group(&self.holders, self.group, revert)).await? {
                AdminReply::Recovery(RecoveryReply::Incomplete) if next.is_none() => {
                    return Err(Reversion::NOT_WHOLE.into());
                }
                AdminReply::Done | AdminReply::Recovery(RecoveryReply::Incomplete) => {
                    (rest, self.kept, deadline) = (next, self.kept + count, self.link.now() + PATIENCE)
                }
                AdminReply::Recovery(RecoveryReply::Outdated) => {
                    self.link
                        .pause(deadline, "a leaf was written to each time that it had been read".into())
                        .await?
                }
                _ => return unexpected(),
            }
        }
        Ok(None)
    }

    /// Reads the leaf at the start of `keys` from every holder, and narrows `keys` to what all the answers cover.
    async fn read_holders(&self, keys: &mut Fences) -> Attempt<Option<SoundParts>> {
        let read =
            |holder| Call::new(slice::from_ref(holder), RecoveryRequest::SoundPart(self.group, keys.clone()));
        let mut parts = Vec::new();
        for reply in self.link.insist(&self.holders.iter().map(read).collect::<Vec<_>>()).await? {
            match reply {
                AdminReply::Recovery(RecoveryReply::SoundPart { keys: read, changed_at, part }) => {
                    keys.high = High::min(keys.high.clone(), read.high);
                    parts.push((changed_at, part));
                }
                AdminReply::Recovery(RecoveryReply::Outdated) => {}
                _ => return unexpected(),
            }
        }
        Ok(SoundParts::of_holders(parts))
    }

    /// Adds the laggards' copies in the same way, and returns whether all of them could be read.
    async fn read_laggards(&mut self, keys: &mut Fences, parts: &mut SoundParts) -> Attempt<bool> {
        let mut is_whole = true;
        for laggard in self.laggards.clone() {
            let request = RecoveryRequest::OlderCopy(self.group, keys.clone(), self.history.clone());
            loop {
                match self.link.call(Call::new(slice::from_ref(&laggard), request.clone())).await {
                    Ok(AdminReply::Recovery(RecoveryReply::SoundPart { keys: read, part, .. })) => {
                        let now = self.link.now();
                        if !part.is_whole() && now < *self.reread_until.get_or_insert(now + TIME_TO_REREAD) {
                            self.link.wait().await;
                            continue;
                        }
                        keys.high = High::min(keys.high.clone(), read.high);
                        is_whole &= part.is_whole();
                        parts.add_older_copy(part);
                    }
                    Ok(_) => return unexpected(),
                    // The operator has given this disk up, so one that has hung must not keep every leaf waiting.
                    Err(_) if self.consent.without_laggards => {
                        self.laggards.retain(|other| *other != laggard);
                        self.link.tell(Progress::OlderCopyGivenUp(laggard)).await;
                    }
                    Err(reason) => return Err(format!("{reason}. {}", advice_on(&self.laggards))),
                }
                break;
            }
        }
        Ok(is_whole)
    }
}

fn advice_on(laggards: &[Address]) -> String {
    let flags: String = laggards.iter().map(|shard| format!(" --without {}", node_address(shard))).collect();
    format!("Only if that disk will never read its copy again, add{flags} to the command")
}

#[test]
fn the_advised_flag_names_a_node_and_not_its_shard() {
    assert!(advice_on(&["m1:7400/1".into()]).contains("--without m1:7400 to"));
}
