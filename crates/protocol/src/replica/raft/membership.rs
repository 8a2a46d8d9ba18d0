//! Bringing a group's membership into line with the roster, one machine at a time.
//!
//! A newcomer joins as a learner, and votes only once it is proven and has caught up. Nobody leaves until a newcomer has
//! taken its place, so a group never has fewer copies than it had. That holds for a silent member too,
//! since it may return when its vote is needed. Of several leavers, one that is silent or unproven goes first.
//!
//! The two change places in an [`Exchange`]. Before format 11 the newcomer becomes a fourth voter instead, and until the leaver
//! is removed, a host or a zone that has both of them can stop the group.
//!
//! A last entry that changes nobody closes the move, and only then is the roster told. That entry brings to a
//! majority's disks the news that the removal is committed, or after a power cut they would await the word of a
//! machine that has since left for good. It also bears the roster's edition, so that a later leader with an older
//! roster cannot take up a move that was called off.

use crate::base::raft::{Exchange, Membership, Payload};
use crate::env::{Context, Env, Network};
use crate::message::heartbeat::RejoinPhase;
use crate::replica::Core;
use crate::roster::REPLICAS;
use crate::{Format, Index, MachineId, Moment};

/// Whether every machine that the roster lists is a voter.
pub fn is_whole(core: &Core, env: &Context) -> bool {
    let voters = &core.consensus.membership().voters;
    env.roster.members_of(core.state.group()).iter().all(|member| voters.contains(member))
}

/// Whether a write would be acknowledged on one disk, although the cluster is large enough to promise two (Rule 6).
/// That is so while a cluster grows from one machine, and after a recovery that found only one. A machine that may
/// have missed the admission of the third takes it to have happened.
pub fn has_too_few_voters_to_write(core: &Core, env: &Env) -> bool {
    core.consensus.membership().voters.len() < 2
        && (env.roster.copies_due() == REPLICAS || env.identity.may_lack_edition)
}

/// The edition that the group has caught up with, if the roster is waiting to hear that.
pub fn newly_settled(core: &Core, env: &Context) -> Option<u64> {
    let (entry, present) = (env.roster.groups.get(&core.state.group())?, core.consensus.membership());
    let is_exact =
        present.is_closing && is_whole(core, env) && present.members().count() == entry.members.len();
    (is_exact && present.roster_edition >= entry.reseating.as_ref()?.edition).then_some(env.roster.edition)
}

pub fn follow_roster(core: &mut Core, env: &mut Network) {
    let (listed, present) = (env.roster.members_of(core.state.group()), core.consensus.membership());
    if listed.is_empty()
        || env.roster.edition < present.roster_edition
        || core.consensus.is_changing_membership()
    {
        return;
    }
    if let Some(next) = next_step(listed, core, env) {
        let next =
            Membership { generation: present.generation + 1, roster_edition: env.roster.edition, ..next };
        core.consensus.propose(Payload::Membership(Box::new(next)));
        env.moments |= Moment::MembershipProposed;
    }
}

fn next_step(listed: &[MachineId], core: &Core, env: &Network) -> Option<Membership> {
    let mut next = Membership { is_closing: false, ..core.consensus.membership().clone() };
    let is_proven =
        |member| core.mates.live(member, env).is_some_and(|mate| mate.ability == RejoinPhase::Proven);
    let is_ready = |member| {
        // Until it has acknowledged something, its standing may be that of a replica which it has dropped.
        let has_acknowledged = core.consensus.matched(member) > Index(0);
        member == env.me
            || (is_proven(member)
                && has_acknowledged
                && core.consensus.is_near(member, core.consensus.committed()))
    };
    // A leader that is to leave hands over first, and its successor removes it.
    let is_leaver = |voter: &MachineId| !listed.contains(voter) && *voter != env.me;
    let absent_leaver = next.voters.iter().position(|voter| is_leaver(voter) && !is_proven(*voter));
    if let Some(Exchange { leaver, newcomer }) = next.ext.exchange.take() {
        // The move may have been called off meanwhile.
        if let Some(unlisted) = [leaver, newcomer].into_iter().find(|voter| !listed.contains(voter)) {
            next.voters.remove(next.voters.iter().position(|voter| *voter == unlisted && is_leaver(voter))?);
        }
    } else if let Some(unwanted) = next.learners.iter().position(|learner| !listed.contains(learner)) {
        next.learners.remove(unwanted);
    } else if let Some(&newcomer) = listed.iter().find(|&&member| !next.includes(member)) {
        next.learners.push(newcomer);
    } else if let Some(ready) = next.learners.iter().position(|&learner| is_ready(learner)) {
        let newcomer = next.learners.remove(ready);
        if next.voters.len() == REPLICAS && core.state.ledger.format() >= Format::V11 {
            let unlisted = next.voters.iter().copied().filter(|voter| !listed.contains(voter));
            let is_absent = |voter| voter != env.me && !is_proven(voter);
            let leaver = unlisted.max_by_key(|&voter| (is_absent(voter), nearness(voter, newcomer, env)));
            next.ext.exchange = leaver.map(|leaver| Exchange { leaver, newcomer });
        }
        next.voters.push(newcomer);
    } else if next.learners.is_empty() && next.voters.len() == listed.len() {
        let reseating = env.roster.groups.get(&core.state.group())?.reseating.as_ref();
        reseating.filter(|_| newly_settled(core, env).is_none())?;
        next.is_closing = true;
    } else if next.learners.is_empty() {
        let leaver = absent_leaver.or_else(|| next.voters.iter().position(is_leaver))?;
        next.voters.remove(leaver);
    } else {
        return None;
    }
    next.has_majority(is_ready).then_some(next)
}

/// Says whether two machines share a host, and whether they share a zone.
fn nearness(one: MachineId, other: MachineId, env: &Context) -> (bool, bool) {
    let (domains, machines) = (env.roster.domains(), &env.roster.machines);
    machines.get(&one).zip(machines.get(&other)).map_or((false, false), |(one, other)| {
        (domains.host(one) == domains.host(other), domains.zone(one) == domains.zone(other))
    })
}
