//! A group's part in a [recovery](crate::recovery) from the loss of other groups (Rule 11).
//!
//! A live group logs a fence, lists what it serves, and resumes its handoffs when the roster shows that the recovery
//! is over. The successor is a live group too, and also adopts the nodes that the recovery builds. A replica of a
//! lost group only lists its leaves.

use std::sync::Arc;

use rightlink_tree::{Fact, Fences, High, LeafRevisions, Level, Point, Revision};
use rightlink_wire::{FailureKind, Outcome};

use super::{mend, preview};
use crate::admin::AdminReply;
use crate::admin::merge::Cutoff;
use crate::admin::recovery::{RemnantExt, SOUND_PART_BYTES, SoundPart, end_of_part};
use crate::base::dated::TimeOfDay;
use crate::base::identity::history::History;
use crate::consensus::Consensus;
use crate::env::{Context, Env, Storage};
use crate::ops::records::revisions;
use crate::ops::travel::{self, Event};
use crate::ops::tree::{handoff, split};
use crate::ops::{Applied, Command, Proposals, index};
use crate::persist::{Pages, Unread};
use crate::recovery::{
    Adoption, Contents, Fence, Fenced, GroupRequest, Listing, NewNode, RecoveryReply, Remnant, Reversion,
    overhead,
};
use crate::roster::{IndexBuild, RecoveryNumber};
use crate::state::{
    Body, Cause, Duties, GroupMeta, GroupState, HangSearch, Leaf, Node, Nodes, Staged, read_ahead_by,
};
use crate::storage::segment::ReadAhead;
use crate::{Format, Index, Moment};

/// With the longest keys, so many facts take about 256 KiB.
const FACTS_PER_PAGE: usize = 128;
/// How many leaves one page may ask the disk for.
const LEAVES_PER_PAGE: usize = 64;
/// The disk begins no read while a few more than this hang.
const MAX_HUNG_READS: usize = 1024;

/// Stops the group's dealings with the lost groups for good, and its own handoffs until the recovery is over.
///
/// A handoff that is open towards a lost group is *stranded*. It is not taken back, because the lost group may have
/// taken it and passed it on. Its nodes stay, out of service, only so that their records can be salvaged.
pub fn fence(fence: &Fence, state: &mut GroupState) -> Applied {
    let handoffs = &mut state.ledger.handoffs;
    if !handoffs.pause(fence.recovery, fence.edition) {
        return superseded();
    }
    // A group that is newer than that roster is the successor of a later run.
    let is_unlisted = |group: &_| fence.spent.contains(*group) && fence.live.binary_search(group).is_err();
    for lost in handoffs.partners().filter(is_unlisted).chain(fence.barred.clone()).collect::<Vec<_>>() {
        handoffs.bar(lost);
    }
    let stranded =
        handoffs.outgoing().iter().filter(|open| handoffs.is_barred(open.forwarding.group)).count();
    let (moving, is_sealed) = (handoffs.outgoing().len() - stranded, handoffs.is_sealed());
    if stranded > 0 {
        state.nodes.note(Moment::HandoffStranded);
    }
    // In a fork, the group itself may lack the end of its log.
    revisions::leap_past(state.ledger.last_revision(), &mut state.ledger);
    state.nodes.note(Moment::Fenced);
    reply(RecoveryReply::Fenced(Fenced { moving, stranded, is_sealed, top: top(&state.nodes) }))
}

/// The highest level on which the group serves a node, and whether that node is the root.
fn top(nodes: &Nodes) -> Option<(Level, bool)> {
    let level = (0..nodes.count_by_level().len() as u8)
        .map(Level)
        .rfind(|&level| nodes.extents_within(level, &Fences::all()).next().is_some())?;
    Some((level, nodes.serving(level, Point::At(&[])).is_some_and(|node| node.header.is_root)))
}

/// Makes the successor the home of nodes that the recovery has built.
pub fn adopt(adoption: Adoption, at: Index, state: &mut GroupState) -> Applied {
    let Adoption { recovery, nodes } = adoption;
    travel::follow(Event::Adopting(recovery), state);
    if !state.ledger.handoffs.is_paused_by(recovery) {
        return superseded();
    }
    for (position, NewNode { header, contents, ext }) in nodes.into_iter().enumerate() {
        let is_above_root = top(&state.nodes).is_some_and(|(top, is_root)| is_root && top < header.level);
        if is_above_root || state.nodes.overlapping(header.level, &header.fences).next().is_some() {
            if state
                .nodes
                .extent(header.level, header.fences.top())
                .is_some_and(|own| own.encloses(&header.fences))
            {
                // This request was sent twice, and the node may have been written to since.
                continue;
            }
            return superseded();
        }
        state.nodes.note(if header.is_root { Moment::RootRebuilt } else { Moment::NodeRebuilt });
        let duties =
            Duties { unposted: !header.is_root, unlinked: position == 0 && !header.fences.low.is_empty() };
        travel::follow(Event::Adopted(&header.fences, ext.rebuilt), state);
        let node = build(header, contents, ext.rebuilt.is_some(), at, &mut state.ledger);
        state.nodes.insert(Node { duties, ..node });
    }
    Applied::Done(AdminReply::Done.into())
}

/// Makes a node of what was salvaged. Its records may be older than some that clients have seen, so they get a new revision.
/// If a merge `may_replace` them, it is one that no write has.
fn build(
    header: rightlink_tree::Header,
    contents: Contents,
    may_replace: bool,
    at: Index,
    ledger: &mut GroupMeta,
) -> Node {
    match contents {
        Contents::Children(children) => Node::new(header, Body::Interior(children.into()), at),
        Contents::Records(records) => {
            if records.newest_revision() != Default::default() {
                ledger.ext.activate(Format::V8);
                revisions::leap_past(records.newest_revision(), ledger);
            }
            let revision =
                if may_replace { ledger.next_revision_of_salvage() } else { ledger.next_revision() };
            let body = Body::Leaf(Leaf::new(records.with_revision(revision).into()));
            let mut leaf = Node::new(header, body, at).with_revisions(LeafRevisions::of_erasure(revision));
            let undated = records.iter().filter(|record| TimeOfDay::of_key(record.key).is_none());
            undated.for_each(|record| leaf.note_undated(record.key));
            leaf
        }
    }
}

/// Puts a later `leaf` in the place of what a halted replica has of its keys.
pub fn lay_over(leaf: &Node, nodes: &mut Nodes) {
    cut_at(leaf.fences(), nodes);
    nodes.remove_overlapping(Level::LEAF, leaf.fences());
    nodes.insert(leaf.clone().map_leaf(Leaf::detached));
}

/// Splits the leaves of a halted replica that reach over a bound of these `keys`.
pub(super) fn cut_at(keys: &Fences, nodes: &mut Nodes) {
    for bound in keys.bounds() {
        let cut = nodes.covering(Level::LEAF, Point::At(bound)).filter(|old| old.fences().low != *bound);
        if let Some((old, at)) = cut.map(|old| (old.key(), old.changed_at)) {
            split::half_split(&old, std::slice::from_ref(bound), at, nodes);
        }
    }
}

/// Whether `request` is to revert leaves that have been repaired or reverted since the operator saw them.
pub fn is_needless_revert(request: &GroupRequest, nodes: &Nodes, pages: &Pages) -> bool {
    let GroupRequest::Revert(Reversion { keys, .. }) = request else { return false };
    !nodes.overlapping(Level::LEAF, keys).any(|leaf| leaf.is_unreadable(pages))
}

/// Gives a leaf other records, unless that would undo a write. It stays in its handoff if it is in one.
///
/// A leaf that is too large for one entry is split. One in a handoff cannot be, so its parts are gathered until the last.
pub fn revert(mut reversion: Reversion, at: Index, state: &mut GroupState) -> Applied {
    travel::follow(Event::GivingUp { keys: &reversion.keys, salvages: true }, state);
    let GroupState { nodes, ledger, .. } = state;
    let leaf = nodes.covering(Level::LEAF, Point::At(&reversion.keys.low));
    let Some(leaf) = leaf
        .filter(|leaf| leaf.changed_at == reversion.changed_at && leaf.fences().encloses(&reversion.keys))
    else {
        return reply(RecoveryReply::Outdated);
    };
    let is_of_leaf =
        |begun: &mut Reversion| begun.changed_at == leaf.changed_at && begun.keys.low == leaf.fences().low;
    if let Some(begun) = ledger.partial_reversion.take_if(is_of_leaf) {
        reversion = reversion.joined_to(&begun);
    }
    if leaf.fences().low != reversion.keys.low {
        return Applied::Done(Outcome::failed(FailureKind::Invalid, Reversion::NOT_WHOLE));
    }
    let (key, is_partial) = (leaf.key(), reversion.keys.high < leaf.fences().high);
    if is_partial && leaf.leaving {
        ledger.partial_reversion = Some(reversion);
        return reply(RecoveryReply::Incomplete);
    }
    if let Some(cut) = reversion.keys.high.key().filter(|_| is_partial) {
        split::half_split(&key, std::slice::from_ref(cut), at, nodes);
    }
    let Node { header, duties, leaving, .. } = nodes.remove(&key);
    let reverted = build(header, Contents::Records(reversion.records), false, at, ledger);
    travel::follow(Event::GivenUp(reverted.fences()), state);
    state.nodes.insert(Node { duties, leaving, ..reverted });
    Applied::Done(AdminReply::Done.into())
}

/// Reads what is sound of the leaf at the start of `keys`, as far as it fits into one answer.
pub fn read_sound_part(
    keys: &Fences,
    search: HangSearch,
    nodes: &Nodes,
    pages: &mut Pages,
) -> Result<RecoveryReply, Unread> {
    let node = nodes.covering(Level::LEAF, Point::At(&keys.low));
    let Some((node, mut keys)) = node.and_then(|node| Some((node, node.fences().intersect(keys)?))) else {
        return Ok(RecoveryReply::Outdated);
    };
    let leaf = node.leaf().expect("the lowest level");
    if node.is_read_by_parts(pages) {
        keys = leaf
            .first_alike(&keys, search, pages)
            .inspect_err(|_| look_for_sound_parts(&keys, search, nodes, pages))?;
    }
    let mut part = leaf.sound_part(&keys, node.changed_at, pages)?;
    keys.high = end_of_part(&part.changes(), &keys, SOUND_PART_BYTES);
    part.deltas.iter_mut().for_each(|delta| delta.changes = delta.changes.clip(&keys));
    Ok(RecoveryReply::SoundPart { keys, changed_at: node.changed_at, part })
}

/// Begins to read the parts of the next damaged leaves from `keys` on, since a truncated file leaves thousands of them.
fn look_for_sound_parts(keys: &Fences, search: HangSearch, nodes: &Nodes, pages: &mut Pages) {
    for node in nodes.overlapping(Level::LEAF, &Fences::new(&keys.low, None)).take(LEAVES_PER_PAGE) {
        if let Some(leaf) = node.leaf().filter(|_| !node.is_segment() && node.is_unreadable(pages)) {
            _ = leaf.first_alike(node.fences(), search, pages);
        }
    }
}

/// The leader's half of resuming. A roster that has not heard of the recovery cannot say that it is over.
pub fn resume_if_over(state: &GroupState, proposals: &mut Proposals, env: &Context) {
    if let Some(recovery) = state.ledger.handoffs.paused_by()
        && env.roster.recoveries() >= recovery
        && env.roster.recovery().is_none()
    {
        proposals.push(&Command::Resume(recovery));
    }
}

/// Lets the group give nodes away again, and drops the stranded ones, whose keys all have an owner by now.
pub fn resume(recovery: RecoveryNumber, state: &mut GroupState) -> Applied {
    if state.ledger.handoffs.is_paused_by(recovery) {
        state.ledger.handoffs.resume();
        let barred = state.ledger.handoffs.barred().clone();
        handoff::drop_nodes(state, Moment::StrandedDropped, |open| barred.contains(&open.forwarding.group));
    }
    Applied::Nothing
}

/// Reads one page of a listing. The leaves that it names as unreadable may be given up. If it `is_salvage`, it has what is sound
/// of a damaged leaf. Otherwise it names that whole, since a leaf is reverted from its first key to its last.
pub fn list(
    listing: &Listing,
    is_salvage: bool,
    state: &mut GroupState,
    env: &mut Env,
) -> Result<Outcome, Unread> {
    let (group, nodes) = (state.group(), &state.nodes);
    let reply = match listing {
        Listing::Extents(level, keys) => {
            let first_node = |extent: &Fences| nodes.serving(*level, Point::At(&extent.low));
            let fact = |extent| first_node(&extent).expect("it is served").header.fact(group).about(extent);
            page_of_facts(nodes.extents_within(*level, keys).map(fact))
        }
        Listing::Nodes(level, keys) => {
            let served = nodes.overlapping(*level, keys).filter(|node| !node.leaving);
            page_of_facts(served.filter_map(|node| node.header.fact(group).clip(keys)))
        }
        Listing::Roster => {
            return Ok(match &state.ledger.roster {
                Some(roster) => AdminReply::Roster(Box::new(roster.without_receipt_key())).into(),
                None => Outcome::failed(
                    rightlink_wire::FailureKind::Invalid,
                    "that group does not keep the roster",
                ),
            });
        }
        Listing::ForMerge { keys, with_records } => mend::read(keys, *with_records, state, &mut env.storage)?,
        Listing::Leaves(keys) => {
            let is_lost = |pages: &Pages, unread| pages.is_unreadable(unread) && !pages.may_be_sound(unread);
            match page_of_leaves(keys, is_salvage, is_lost, state, env) {
                Err(unread) if env.storage.pages.is_unreadable(unread) => return Ok(stalled()),
                page => page?,
            }
        }
    };
    Ok(AdminReply::Recovery(reply).into())
}

/// Reads one page of leaves for an operator who saves them. That gives nothing up, so it waits for no disk that has stalled.
pub fn list_for_saving(keys: &Fences, state: &mut GroupState, env: &mut Env) -> Result<Outcome, Unread> {
    let mut page = page_of_leaves(keys, true, Pages::is_unreadable, state, env)?;
    if let RecoveryReply::Remnants { remnants, unreadable, next } = &mut page
        && env.format() >= Format::V10
        && let Some(end) = mend::add_deletes(remnants, &state.ledger)
    {
        unreadable.retain(|keys| keys.low < end);
        *next = Some(end);
    }
    Ok(AdminReply::Recovery(page).into())
}

fn stalled() -> Outcome {
    Outcome::failed(
        FailureKind::Busy,
        "a read hangs, and the machine's disk has not been seen to write and read a page since, so the leaf may be \
         sound. See that the disk has room, restart that node, and run the command again",
    )
}

/// Does as [`read_sound_part`] for a replica that is behind, with the leaf as it would be after the
/// [rest of its log](preview). For keys of which it has no leaf, the part has no delta.
///
/// Entries that the group's `history` has replaced are left out. They were never committed, and their indices would make
/// the copy seem newer than pages with writes that it lacks. A leaf that an unfinished copy has fetched takes the place of older ones.
pub fn read_older_copy(
    keys: &Fences,
    history: &History,
    consensus: &Consensus,
    state: &GroupState,
    env: &mut Env,
) -> Result<RecoveryReply, Unread> {
    let mut keys = keys.clone();
    if let Some(first) = state.nodes.overlapping(Level::LEAF, &keys).next() {
        keys.high = keys.high.min(first.fences().high.clone());
    }
    let applied = consensus.applied().index;
    let unapplied: Vec<_> = consensus.unapplied_entries_of(history).collect();
    let GroupState { mut nodes, ledger, .. } =
        preview::leaves_after(Some(&keys), applied, &unapplied, state, &env.roster.settings, &env.limits);
    for fetched in state.staged.fetched_leaves().filter(|leaf| leaf.fences().overlaps(&keys)) {
        if nodes.overlapping(Level::LEAF, fetched.fences()).all(|own| own.changed_at < fetched.changed_at) {
            lay_over(fetched, &mut nodes);
        }
    }
    match nodes.overlapping(Level::LEAF, &keys).next().map(|first| &first.fences().low) {
        Some(low) if *low <= keys.low => {
            let reply = read_sound_part(&keys, HangSearch::Thorough, &nodes, &mut env.storage.pages)?;
            // The index may have been turned off since this replica fell behind.
            return Ok(without_index_entries(reply, &ledger, &state.staged, env.roster.parcel_index()));
        }
        Some(low) => keys.high = High::Key(low.clone()),
        None => {}
    }
    Ok(RecoveryReply::SoundPart { keys, changed_at: Index::default(), part: SoundPart::default() })
}

/// Takes the entries of the parcel index out of a sound part.
pub fn without_index_entries(
    mut reply: RecoveryReply,
    ledger: &GroupMeta,
    staged: &Staged,
    latest: IndexBuild,
) -> RecoveryReply {
    if let RecoveryReply::SoundPart { keys, part, .. } = &mut reply {
        for delta in &mut part.deltas {
            delta.changes = index::records_among(&delta.changes, keys, ledger, staged, latest);
        }
    }
    reply
}

fn page_of_facts(mut all: impl Iterator<Item = Fact>) -> RecoveryReply {
    let facts = all.by_ref().take(FACTS_PER_PAGE).collect();
    RecoveryReply::Facts { facts, next: all.next().map(|fact| fact.fences.low) }
}

/// Reads leaves until the page is full. One that `is_lost` is only named. The page ends early at
/// one that is still being read, and within one that is too large for it. Entries of the parcel index are left out.
fn page_of_leaves(
    keys: &Fences,
    is_salvage: bool,
    is_lost: fn(&Pages, Unread) -> bool,
    GroupState { nodes, ledger, staged, .. }: &mut GroupState,
    env: &mut Env,
) -> Result<RecoveryReply, Unread> {
    // A run needs a page from every lost group before it can name any leaf. Reading ahead for them all must not stall the disk.
    let spare_reads = MAX_HUNG_READS.saturating_sub(env.storage.pages.unfinished_reads());
    let ahead = (LEAVES_PER_PAGE * spare_reads).div_ceil(MAX_HUNG_READS);
    read_ahead_by(ahead, nodes.overlapping(Level::LEAF, keys), &mut env.storage.pages);
    let (mut remnants, mut room, mut rest) = (Vec::new(), env.limits.piece_bytes, Some(keys.clone()));
    let (mut unreadable, has_cutoffs) = (Vec::new(), env.format() >= Format::V10);
    for passed in 0..LEAVES_PER_PAGE {
        let Some(open) = rest.as_ref().filter(|_| room > 0) else { break };
        let Some(mut fences) =
            nodes.overlapping(Level::LEAF, open).find_map(|leaf| leaf.fences().intersect(open))
        else {
            rest = None;
            break;
        };
        let Storage { pages, cache, .. } = &mut env.storage;
        let (low, node) = (fences.low.clone(), nodes.covering(Level::LEAF, Point::At(&fences.low)));
        let damaged = node.filter(|node| is_salvage && node.is_unreadable(pages));
        let read = if let Some((node, leaf)) = damaged.zip(damaged.and_then(Node::leaf)) {
            let alike = leaf
                .first_alike(&fences, HangSearch::Brief, pages)
                .inspect_err(|_| look_for_sound_parts(&fences, HangSearch::Brief, nodes, pages));
            alike.and_then(|alike| {
                fences = alike;
                let part = leaf.read_part(&fences, Point::At(&low), ReadAhead::default(), pages, cache)?;
                fences = part.fences;
                Ok((node, part.records))
            })
        } else {
            let (node, read) = nodes.fetch(Point::At(&low), pages, cache).expect("the leaf is here");
            read.map(|records| (node, records.clone()))
        };
        match read {
            Ok((leaf, records)) => {
                fences.high = end_of_part(&records, &fences, room);
                let records = Arc::new(index::records_among(
                    &records,
                    &fences,
                    ledger,
                    staged,
                    env.roster.parcel_index(),
                ));
                room = room.saturating_sub(overhead(&fences) + records.bytes());
                let ext = RemnantExt {
                    cutoff: has_cutoffs.then(|| cutoff_of(leaf, ledger)),
                    ..RemnantExt::default()
                };
                remnants.push(Remnant { fences: fences.clone(), version: leaf.header.version, records, ext });
            }
            Err(unread) if is_lost(&env.storage.pages, unread) => unreadable.push(fences.clone()),
            Err(unread) if passed == 0 => return Err(unread),
            Err(_) => break,
        }
        rest = fences.high.key().and_then(|low| keys.intersect(&Fences::new(low, None)));
    }
    Ok(RecoveryReply::Remnants { remnants, unreadable, next: rest.map(|rest| rest.low) })
}

/// Returns which writes a leaf has that is read for a salvage.
fn cutoff_of(leaf: &Node, ledger: &GroupMeta) -> Cutoff {
    let (index, committed) = ledger.ext.committed.unwrap_or((leaf.changed_at, ledger.last_revision()));
    let newest = leaf.ext.revisions.newest;
    let complete_to = if ledger.ext.removals.within(Cause::GiveUp, leaf.fences()).next().is_some() {
        Revision::NONE
    } else if leaf.leaving || leaf.changed_at > index {
        // Another group may have written its keys since, by a counter that has passed only the leaf's own revisions.
        committed.min(newest)
    } else {
        committed
    };
    Cutoff { complete_to, newest: newest.max(complete_to), lineage: Some(ledger.ext.descent.lineage()) }
}

pub(super) fn reply(reply: RecoveryReply) -> Applied {
    Applied::Done(AdminReply::Recovery(reply).into())
}

fn superseded() -> Applied {
    Applied::Done(Outcome::failed(
        FailureKind::Invalid,
        "another run of the recovery has taken over from this one",
    ))
}

#[cfg(test)]
mod tests {
    use rightlink_tree::{GroupId, Header, Record, Records};

    use super::*;
    use crate::base::ids::HandoffNumber;
    use crate::ops::records::expire::Expiry;
    use crate::roster::{Settings, SpentGroups};

    const LOST: GroupId = GroupId(2);
    const LIVE: GroupId = GroupId(3);
    const OWN: GroupId = GroupId(4);

    /// Returns a group that has no nodes, and that the first run of a recovery has fenced.
    fn fenced_group() -> (GroupState, RecoveryNumber) {
        let mut state = GroupState::empty(OWN, &Settings::default());
        let recovery = RecoveryNumber::default().next();
        fence_for(recovery, &mut state);
        (state, recovery)
    }

    fn fence_for(recovery: RecoveryNumber, state: &mut GroupState) {
        let spent = SpentGroups::below(GroupId(OWN.0 + 1));
        fence(&Fence { recovery, edition: 1, barred: [LOST].into(), live: vec![LIVE, OWN], spent }, state);
    }

    /// Adopts one leaf for all keys. Its only record has a key without a date.
    fn adopt_a_leaf(recovery: RecoveryNumber, state: &mut GroupState) {
        let mut records = Records::default();
        records.insert(Record::new(b"undated", Some(b"")));
        let leaf = NewNode::new(Header::root(Level::LEAF), Contents::Records(records.into()));
        adopt(Adoption { recovery, nodes: vec![leaf] }, Index(10), state);
    }

    fn record_count(state: &GroupState) -> usize {
        state.nodes.iter().filter_map(Node::leaf).map(|leaf| leaf.size().records).sum()
    }

    #[test]
    fn a_fenced_group_never_again_takes_a_handoff_from_a_lost_group() {
        let (mut state, recovery) = fenced_group();
        let first = HandoffNumber::default().next();
        assert!(!state.ledger.handoffs.take(LOST, first));
        resume(recovery, &mut state);
        assert!(!state.ledger.handoffs.take(LOST, first));
        assert!(state.ledger.handoffs.take(LIVE, first));
    }

    /// Only an edition that was lost with the roster listed that group, so the recovery rebuilds its keys too.
    #[test]
    fn a_fence_also_bars_a_partner_that_the_surviving_roster_does_not_list() {
        let (unlisted, later_successor) = (GroupId(1), GroupId(OWN.0 + 1));
        let (mut state, first) =
            (GroupState::empty(OWN, &Settings::default()), HandoffNumber::default().next());
        let partners = [unlisted, LIVE, later_successor];
        assert_eq!(partners.map(|partner| state.ledger.handoffs.take(partner, first)), [true; 3]);
        let recovery = RecoveryNumber::default().next();
        fence_for(recovery, &mut state);
        resume(recovery, &mut state);
        assert_eq!(
            partners.map(|partner| state.ledger.handoffs.take(partner, first.next())),
            [false, true, true]
        );
        assert!(!state.ledger.handoffs.take(unlisted, first));
    }

    #[test]
    fn a_fenced_group_gives_nothing_away_until_the_recovery_is_over() {
        let (mut state, recovery) = fenced_group();
        assert!(!state.ledger.handoffs.may_give(LIVE));
        resume(recovery, &mut state);
        assert!(state.ledger.handoffs.may_give(LIVE) && !state.ledger.handoffs.may_give(LOST));
    }

    /// The later run has found those keys without an owner, and gives them to a successor of its own.
    #[test]
    fn a_successor_adopts_nothing_more_once_a_later_run_has_fenced_it() {
        let (mut state, first_run) = fenced_group();
        fence_for(first_run.next(), &mut state);
        adopt_a_leaf(first_run, &mut state);
        assert_eq!(record_count(&state), 0);
    }

    #[test]
    fn expiry_spares_a_salvaged_key_that_has_no_date() {
        let (mut state, recovery) = fenced_group();
        adopt_a_leaf(recovery, &mut state);
        Expiry::Range(Fences::all()).apply(Index(11), &mut state);
        assert_eq!(record_count(&state), 1);
    }
}
