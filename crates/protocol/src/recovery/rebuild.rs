//! Closing the gaps that the lost groups left in the tree, from the leaves up.
//!
//! A *gap* is a range of one level that no live group serves. A gap among the leaves is filled with what can be
//! [salvaged](super::salvage). A gap on a higher level is filled from the level below, which by then is whole, so no
//! interior node needs to have survived. Each new node is complete when the successor adopts it, and serves at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use rightlink_tree::{Fact, Fences, GroupId, Header, High, Key, Level, RangeSet, Records, Revision, Version};
use rightlink_wire::Address;

use super::link::{Attempt, Call, Link, unexpected};
use super::salvage::{Salvage, SalvagedLeaf, Source, TIME_TO_REREAD};
use super::{
    Adoption, Contents, Fenced, GroupRequest, Listing, NewNode, Progress, RecoveryReply, RecoveryRequest,
};
use crate::admin::merge::{Cutoff, Rebuilt};
use crate::admin::recovery::overhead;
use crate::admin::{AdminReply, AdminRequest, Position};
use crate::roster::{Finding, Ranges, Recovery, Roster};
use crate::{Format, TimeOfDay};

/// A new interior node goes into the log in one command, with those that one more page of children completes. With the
/// longest keys this is still over 100 children.
const MAX_PARENT_BYTES: usize = 256 << 10;
/// With the longest keys, so many runs take about 256 KiB.
const RUNS_PER_REQUEST: usize = 128;
/// A leaf is unreadable after so many readings in a row have gained nothing. They are spread over [`TIME_TO_REREAD`], since
/// a machine holds a page only briefly once it has managed to read it.
const REREADINGS: u32 = 10;

/// What the rebuilding works with. Every group in it is fenced, and no handoff among them is open.
pub struct Rebuild<'a> {
    pub link: &'a Link,
    pub machines: &'a [Address],
    pub recovery: &'a Recovery,
    pub successor: GroupId,
    /// The roster from before this run, and one that has recorded it.
    pub rosters: [&'a Roster; 2],
    pub groups: &'a BTreeMap<GroupId, Fenced>,
    /// The operator gives up the leaves that an earlier run has reported as unreadable, if they still are.
    pub may_give_up: bool,
    pub fanout: usize,
    pub began: TimeOfDay,
    pub piece_bytes: usize,
}

/// The extents that the live groups serve on one level, by their low keys.
type Extents = BTreeMap<Key, Fact>;

/// What has come of the gaps among the leaves.
#[derive(Default)]
struct Tally {
    records: u64,
    /// The runs of leaves that were adopted, with the versions that they had.
    adopted: Vec<(Fences, Version)>,
    /// Until the last reading, the keys that are left to a later one.
    to_reread: Option<RangeSet>,
    unreadable: RangeSet,
    /// The keys for which no leaf was found. They are gaps until the roster knows of them.
    unfound: RangeSet,
    /// Some of the unreadable leaves were not given up, and are still gaps.
    has_gaps: bool,
}

impl Tally {
    fn note_adopted(&mut self, keys: &Fences, version: Version) {
        match self.adopted.last_mut() {
            Some((run, own)) if *own == version && run.high.is(&keys.low) => run.high = keys.high.clone(),
            _ => self.adopted.push((keys.clone(), version)),
        }
    }
}

/// Where the tree ends.
#[derive(Clone, Copy)]
enum Root {
    /// A live group has the root, on this level.
    Live(Level),
    /// The root was lost, and the new one must be on this level or above.
    Lost(Level),
}

impl Rebuild<'_> {
    /// Makes the tree whole. `heard_of` is the highest level of which any machine knows.
    pub async fn fill_every_level(&self, sources: &[Source], heard_of: Level) -> Attempt<()> {
        let mut below = self.extents(Level::LEAF).await?;
        // What earlier runs have rebuilt is no longer a gap, but has lost just as much.
        let untouched = below.values().filter(|extent| !self.recovery.successors.contains(&extent.group));
        let at_risk = gaps(untouched);
        self.link.tell(Progress::AtRisk(at_risk.clone())).await;
        self.note(Finding::AtRisk(Ranges::covering(at_risk))).await?;
        let mut tally = Tally::default();
        if let Err(obstacle) = self.fill_gaps_among_leaves(&below, sources, &mut tally).await {
            _ = self.keep_progress(&tally, &below).await;
            return Err(obstacle);
        }
        self.announce_adopted(&tally).await;
        self.fill_with_nothing(tally.unfound.iter().collect(), &below).await?;
        self.link.tell(Progress::Salvaged { records: tally.records }).await;
        self.note_unreadable(&tally).await?;
        if tally.has_gaps {
            return Err(
                "some leaves could not be read. They stay on their disks, and their keys are still refused"
                    .into(),
            );
        }

        let (mut root, mut level) = (self.root(heard_of), Level::LEAF);
        while !matches!(root, Root::Live(top) if top <= level) {
            below = self.extents(level).await?;
            level = level.above();
            let extents = self.extents(level).await?;
            let may_be_root = matches!(root, Root::Lost(lowest) if lowest <= level);
            for gap in gaps(extents.values()) {
                if self.fill_with_parents(level, &gap, &extents, &below, may_be_root).await? {
                    root = Root::Live(level);
                }
            }
        }
        Ok(())
    }

    /// A new root goes above every live node. It is never a leaf, since only interior nodes announce themselves, and
    /// never below a level that some machine's copies speak of.
    fn root(&self, heard_of: Level) -> Root {
        match self.groups.values().filter_map(|group| group.top).max() {
            Some((level, true)) => Root::Live(level),
            top => Root::Lost(top.map_or(Level::LEAF, |(level, _)| level).above().max(heard_of)),
        }
    }

    /// Asks every live group what it serves on one level.
    async fn extents(&self, level: Level) -> Attempt<Extents> {
        let mut unread: Vec<_> = self.groups.keys().map(|&group| (group, Key::first())).collect();
        let mut extents = Extents::new();
        while !unread.is_empty() {
            let call = |(group, low): &(GroupId, Key)| {
                self.list(*group, Listing::Extents(level, Fences::new(low, None)))
            };
            let replies = self.link.insist(&unread.iter().map(call).collect::<Vec<_>>()).await?;
            for ((group, _), reply) in std::mem::take(&mut unread).into_iter().zip(replies) {
                let (facts, next) = page_of_facts(reply)?;
                extents.extend(facts.into_iter().map(|fact| (fact.fences.low.clone(), fact)));
                unread.extend(next.map(|next| (group, next)));
            }
        }
        Ok(extents)
    }

    /// Reads all the gaps, and then the leaves that could not be read, for as long as that gains any. They share each wait.
    async fn fill_gaps_among_leaves(
        &self,
        extents: &Extents,
        sources: &[Source],
        tally: &mut Tally,
    ) -> Attempt<()> {
        let fill = async |gaps: Vec<Fences>, tally: &mut Tally| -> Attempt<()> {
            for gap in gaps {
                self.fill_with_leaves(&gap, extents, sources, tally).await?;
            }
            Ok(())
        };
        tally.to_reread = Some(RangeSet::default());
        let mut outcome = fill(gaps(extents.values()), tally).await;
        let mut in_vain = 0;
        while in_vain < REREADINGS
            && let Some(rest) = tally.to_reread.clone().filter(|rest| rest.iter().next().is_some())
        {
            let due_at = self.link.now() + TIME_TO_REREAD / REREADINGS;
            while self.link.now() < due_at {
                self.link.wait().await;
            }
            if let Err(obstacle) = fill(rest.iter().collect(), tally).await {
                outcome = outcome.and(Err(obstacle));
                break;
            }
            in_vain = if tally.to_reread == Some(rest) { in_vain + 1 } else { 0 };
        }
        let rest = Vec::from_iter(tally.to_reread.take().unwrap_or_default().iter());
        // Even if a source has failed, since the reads of these leaves may be what has stalled it.
        outcome.and(fill(rest, tally).await)
    }

    /// Fills a gap among the leaves, but for the keys that have no leaf, or whose latest cannot be read and is not given up.
    async fn fill_with_leaves(
        &self,
        gap: &Fences,
        extents: &Extents,
        sources: &[Source],
        tally: &mut Tally,
    ) -> Attempt<()> {
        let mut salvage = Salvage::new(self.link, self.machines, sources, gap);
        let (mut nodes, mut bytes) = (Vec::new(), 0);
        let end = loop {
            let leaf = match salvage.next_leaf().await {
                Ok(Some(leaf)) => leaf,
                end => break end.map(drop),
            };
            let SalvagedLeaf { ref fences, ref records, ref unreadable_in, is_found, .. } = leaf;
            let is_damaged = !unreadable_in.is_empty();
            let is_passed_over = match &mut tally.to_reread {
                Some(keys) if is_damaged => {
                    keys.insert(fences);
                    true
                }
                Some(keys) => {
                    keys.remove(fences);
                    false
                }
                None => is_damaged && !self.gives_up(fences, unreadable_in.clone(), tally).await?,
            };
            if !is_found && !is_passed_over {
                if is_damaged && salvage.read_sound_parts(fences).await {
                    continue;
                }
                tally.unfound.insert(fences);
            }
            let stays_a_gap = is_passed_over || !is_found;
            let size = overhead(fences) + records.bytes();
            // The nodes of one adoption are neighbours.
            if bytes > 0 && (stays_a_gap || bytes + size > self.piece_bytes) {
                self.adopt_leaves(std::mem::take(&mut nodes), extents, tally).await?;
                bytes = 0;
            }
            if stays_a_gap {
                continue;
            }
            (bytes, tally.records) = (bytes + size, tally.records + records.len() as u64);
            nodes.push(leaf);
        };
        // Even if a source has failed, so that the next run need not read these leaves again.
        let adopted = if nodes.is_empty() { Ok(()) } else { self.adopt_leaves(nodes, extents, tally).await };
        end.and(adopted)
    }

    /// Makes empty leaves for the keys that have none. The roster is told first, so that a replica which returns with a
    /// leaf for them is kept, even if this run gets no further.
    async fn fill_with_nothing(&self, unfound: Vec<Fences>, extents: &Extents) -> Attempt<()> {
        if !unfound.is_empty() {
            let version = self.recovery.number.first_version();
            self.note(Finding::Unfound(version, Ranges::covering(unfound.clone()))).await?;
        }
        for fences in unfound {
            self.adopt(vec![self.leaf(&fences, Arc::default(), Some(Cutoff::default()), extents)]).await?;
        }
        Ok(())
    }

    /// Reports an unreadable leaf, and returns whether it is given up. That takes the word of an operator who has been
    /// shown it, since the error may pass.
    async fn gives_up(&self, keys: &Fences, groups: Vec<GroupId>, tally: &mut Tally) -> Attempt<bool> {
        let is_waived = self.may_give_up && self.recovery.unreadable.encloses(keys);
        tally.unreadable.insert(keys);
        tally.has_gaps |= !is_waived;
        self.link.tell(if is_waived { Progress::GivenUp } else { Progress::Unreadable }(keys.clone())).await;
        if is_waived {
            // No replica of those groups may be dropped now, since any of them may yet be able to read the leaf.
            let read = groups.into_iter().map(|group| (group, Position::default())).collect();
            self.link
                .call(Call::new(self.machines, RecoveryRequest::NoteSalvage(read, Default::default())))
                .await?;
        }
        Ok(is_waived)
    }

    /// Fills a gap on an interior level with parents for the nodes below it. Returns whether that made the root.
    ///
    /// A child may split or merge after it has been listed. It then posts its new facts, as it would to any parent.
    async fn fill_with_parents(
        &self,
        level: Level,
        gap: &Fences,
        extents: &Extents,
        below: &Extents,
        may_be_root: bool,
    ) -> Attempt<bool> {
        let parent = |children: Vec<Fact>| {
            let (low, high) =
                (children[0].fences.low.clone(), children[children.len() - 1].fences.high.clone());
            let mut header = self.header(level, Fences { low, high }, extents);
            header.is_root = may_be_root && header.fences == Fences::all();
            NewNode::new(header, Contents::Children(children))
        };
        let (mut children, mut bytes, mut cursor) = (Vec::new(), 0, Some(gap.low.clone()));
        while let Some(low) = cursor.take() {
            let page = self.children_from(Fences { low, high: gap.high.clone() }, below).await?;
            let reached = page.last().and_then(|child| child.fences.high.key());
            cursor = reached.filter(|key| gap.contains(key)).cloned();
            // A busy edge splits all the while, so each round trip must gain on it.
            let mut full = Vec::new();
            for child in page {
                if children.len() >= self.fanout || bytes >= MAX_PARENT_BYTES {
                    full.push(parent(std::mem::take(&mut children)));
                    bytes = 0;
                }
                bytes += overhead(&child.fences);
                children.push(child);
            }
            if !full.is_empty() {
                self.adopt(full).await?;
            }
        }
        let last = parent(children);
        let is_root = last.header.is_root;
        self.adopt(vec![last]).await.map(|_| is_root)
    }

    /// The facts of some neighbouring nodes at the beginning of `keys`, on the level of the `extents`.
    async fn children_from(&self, keys: Fences, extents: &Extents) -> Attempt<Vec<Fact>> {
        let extent =
            extents.range(..=keys.low.clone()).next_back().and_then(|(_, extent)| extent.clip(&keys));
        let extent = extent.ok_or("a range that was rebuilt has no owner")?;
        let listing = Listing::Nodes(extent.level, extent.fences);
        let (facts, _) = page_of_facts(self.link.call(self.list(extent.group, listing)).await?)?;
        if facts.first().is_none_or(|first| first.fences.low != keys.low) {
            return Err(format!("group {} no longer serves keys that it reported", extent.group));
        }
        Ok(facts)
    }

    /// The header of a new node. Its right neighbour is either the first node of a live extent, or new as well.
    fn header(&self, level: Level, fences: Fences, extents: &Extents) -> Header {
        let version = self.recovery.number.first_version();
        let own = rightlink_tree::Link { version, group: self.successor };
        let right = match &fences.high {
            High::Key(high) => Some(extents.get(high).map_or(own, Fact::link)),
            High::End => None,
        };
        Header { level, fences, version, right, is_root: false }
    }

    /// Returns a new leaf. From format 10 on it says which writes its records show, for a later [merge](super::merge).
    fn leaf(
        &self,
        keys: &Fences,
        records: Arc<Records>,
        cutoff: Option<Cutoff>,
        extents: &Extents,
    ) -> NewNode {
        let mut leaf =
            NewNode::new(self.header(Level::LEAF, keys.clone(), extents), Contents::Records(records));
        let [before, now] = self.rosters;
        let resumed_at = now.revision_base();
        // Damaged pages may have had any write.
        let cutoff = cutoff.unwrap_or(Cutoff { newest: resumed_at, ..Cutoff::default() });
        let has_lost_before = before.was_at_risk(keys)
            || self.recovery.successors.iter().any(|group| self.recovery.lost.contains(group));
        let earlier_loss_below = if has_lost_before { before.revision_base() } else { Revision::NONE };
        leaf.ext.rebuilt = (now.format() >= Format::V10).then_some(Rebuilt {
            cutoff,
            resumed_at,
            earlier_loss_below,
            began: self.began,
        });
        leaf
    }

    async fn adopt_leaves(
        &self,
        leaves: Vec<SalvagedLeaf>,
        extents: &Extents,
        tally: &mut Tally,
    ) -> Attempt<()> {
        let node = |leaf: &SalvagedLeaf| self.leaf(&leaf.fences, leaf.records.clone(), leaf.cutoff, extents);
        self.adopt(leaves.iter().map(node).collect()).await?;
        for SalvagedLeaf { fences, version, .. } in &leaves {
            version.iter().for_each(|version| tally.note_adopted(fences, version.of_run()));
        }
        Ok(())
    }

    /// Tells the machines what has been adopted.
    async fn announce_adopted(&self, tally: &Tally) {
        for runs in tally.adopted.chunks(RUNS_PER_REQUEST) {
            // A machine that misses this only keeps a needless stash.
            let request = AdminRequest::Recover(RecoveryRequest::Adopted(runs.into()));
            self.link.ask(self.machines.iter().map(|to| (to.clone(), request.clone())).collect()).await;
        }
    }

    async fn adopt(&self, nodes: Vec<NewNode>) -> Attempt<AdminReply> {
        let adopt = GroupRequest::Adopt(Adoption { recovery: self.recovery.number, nodes });
        self.link.call(Call::to_group(self.machines, self.successor, adopt)).await
    }

    async fn note(&self, finding: Finding) -> Attempt<()> {
        self.link
            .call(Call::new(self.machines, RecoveryRequest::Note(self.recovery.run, finding)))
            .await
            .map(drop)
    }

    /// Makes lasting what a run that fails has done about unreadable leaves. Their reads may be what stalls a disk, and
    /// then no run gets further until they are given up and no longer read.
    async fn keep_progress(&self, tally: &Tally, extents: &Extents) -> Attempt<()> {
        let unfound_part =
            |keys: Fences| tally.unfound.iter().filter_map(move |unfound| unfound.intersect(&keys));
        self.fill_with_nothing(tally.unreadable.iter().flat_map(unfound_part).collect(), extents).await?;
        self.announce_adopted(tally).await;
        if tally.has_gaps { self.note_unreadable(tally).await } else { Ok(()) }
    }

    async fn note_unreadable(&self, tally: &Tally) -> Attempt<()> {
        self.note(Finding::Unreadable(Ranges::covering(tally.unreadable.iter().collect()))).await
    }

    fn list(&self, group: GroupId, listing: Listing) -> Call<'_> {
        Call::to_group(self.machines, group, GroupRequest::List(listing))
    }
}

/// The ranges that none of the extents covers.
fn gaps<'a>(extents: impl Iterator<Item = &'a Fact>) -> Vec<Fences> {
    let mut uncovered = RangeSet::default();
    uncovered.insert(&Fences::all());
    extents.for_each(|extent| uncovered.remove(&extent.fences));
    uncovered.iter().collect()
}

fn page_of_facts(reply: AdminReply) -> Attempt<(Vec<Fact>, Option<Key>)> {
    let AdminReply::Recovery(RecoveryReply::Facts { facts, next }) = reply else { return unexpected() };
    Ok((facts, next))
}
