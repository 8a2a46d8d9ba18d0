//! Rule 9: a replica takes part only with proof that its disk has forgotten nothing.
//!
//! A disk that was restored from a backup looks sound, but its replica may have voted or acknowledged since.
//! Usually the mark settles the matter at start-up (see [`crate::checkpoint::restart`]). Otherwise the replica
//! needs the others' word. Whatever it promised, it promised to one of them, so:
//!
//! 1. It asks every other voter for its term and its last position, and takes no part until all have said.
//!    Then it asks them all again, because only now can nobody still be counting its old promises.
//!    Unless it has inherited an incarnation, it claims one before these two rounds (see [`super::incarnation`]).
//! 2. It never again votes in a term up to the highest reported.
//! 3. It is proven once its log is as new as the newest reported, and has what they had applied. Until then it does not
//!    campaign or confirm reads, its acknowledgments commit nothing, and it votes only for a log that is that new.
//!
//! That is sound only while few enough voters have forgotten. A disk without a watermark that fits counts as one that has.
//! Such a voter no longer knows what it acknowledged, so a watermark excuses it no more than it excuses a silent one.
//!
//! While a voter is silent, [`super::trust`] or [`super::proven_half`] may let the replica go on with the reports that it has.

use std::collections::{BTreeMap, BTreeSet};

use rightlink_tree::GroupId;

use super::proven_half;
use super::trust::Trust;
use crate::admin::ProofStatus;
use crate::base::identity::incarnation::IncarnationDigest;
use crate::base::planted::planted;
use crate::base::raft::{Kind, Position, RaftMessage};
use crate::env::{Context, Env, Network};
use crate::message::Message;
use crate::message::heartbeat::RejoinPhase;
use crate::message::identity::{RejoinMessage, Report};
use crate::message::replica::ReplicaMessage;
use crate::persist::LogRecord;
use crate::replica::Core;
use crate::roster::GroupEntry;
use crate::storage::LogSeq;
use crate::{Index, MachineId, Moment, Time};

/// Whether a replica may take part in its group.
pub struct Rejoin {
    /// `None` once the disk is proven.
    inquiry: Option<Inquiry>,
}

struct Inquiry {
    number: u64,
    /// This replica knows that it has lost data.
    forgetful: bool,
    reports: BTreeMap<MachineId, Report>,
    /// Those that answered an earlier number, and so had dropped all that this replica's last start said.
    fenced: BTreeSet<MachineId>,
    /// Set once the reports suffice: the log that this replica must match.
    newest: Option<Position>,
    trust: Trust,
    /// The batch which records that a replica which may have forgotten has caught up, and the moment of its proof.
    recovered_in: Option<(LogSeq, Moment)>,
}

impl Report {
    pub fn blank(group: GroupId, env: &Context) -> Report {
        Report { may_have_forgotten: true, successors: holders(group, env), ..Report::default() }
    }

    fn of(core: &Core, may_have_forgotten: bool, env: &Context) -> Report {
        let consensus = &core.consensus;
        let (membership, coming) = (consensus.membership().clone(), consensus.coming_memberships().collect());
        Report {
            term: consensus.term(),
            leads: consensus.leads(),
            last: consensus.last(),
            applied: consensus.applied_prefix(),
            membership,
            coming,
            may_have_forgotten,
            successors: successors(core, env),
            ..Report::default()
        }
    }

    /// A replica with [another history](super::fork) can say no more of the group than an empty disk. But if its own disk
    /// is sound, then it has acknowledged nothing since the histories parted.
    fn of_kept(self, core: &Core, env: &Context) -> Report {
        let goal = (!self.may_have_forgotten).then(Position::default);
        Report { goal, ..Report::blank(core.state.group(), env) }
    }

    fn has_as_voter(&self, machine: MachineId) -> bool {
        self.coming.iter().chain([&self.membership]).any(|membership| membership.voters.contains(&machine))
    }
}

fn successors(core: &Core, env: &Context) -> Vec<MachineId> {
    let is_empty = core.consensus.membership().generation == 0;
    if is_empty { holders(core.state.group(), env) } else { Vec::new() }
}

fn holders(group: GroupId, env: &Context) -> Vec<MachineId> {
    env.roster.groups.get(&group).into_iter().flat_map(GroupEntry::holders).collect()
}

impl Rejoin {
    pub fn new(proven: bool, forgetful: bool, trust: Trust, env: &mut Network) -> Rejoin {
        assert!(!(forgetful && trust.fits_watermark), "no watermark speaks for a disk that has lost data");
        let number = env.rng.u64(..);
        let inquiry = (!proven && !planted!(VoteWithoutProof)).then(|| Inquiry {
            number,
            forgetful,
            reports: BTreeMap::new(),
            fenced: BTreeSet::new(),
            newest: None,
            trust,
            recovered_in: None,
        });
        Rejoin { inquiry }
    }

    pub fn ability(&self) -> RejoinPhase {
        match &self.inquiry {
            None => RejoinPhase::Proven,
            Some(Inquiry { newest: Some(_), .. }) => RejoinPhase::CatchingUp,
            Some(_) => RejoinPhase::Asking,
        }
    }

    pub fn is_forgetful(&self) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.forgetful)
    }

    /// Says whether the replica is unproven, and its watermark speaks for its disk.
    pub fn has_only_watermark(&self) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.trust.fits_watermark)
    }

    pub fn admits(&self, message: &RaftMessage) -> bool {
        let Some(inquiry) = &self.inquiry else { return true };
        inquiry.newest.is_some_and(|newest| match message.kind {
            Kind::Append | Kind::Heartbeat => true,
            // After a power cut there is no leader to catch up from, so one has to be elected first.
            Kind::PreVote | Kind::Vote | Kind::SuccessorVote => {
                message.position >= newest || planted!(VoteForOlderLog)
            }
            _ => false,
        })
    }

    pub fn handle(&mut self, from: MachineId, message: RejoinMessage, core: &mut Core, env: &mut Env) {
        let proven = self.ability() == RejoinPhase::Proven;
        match (message, &mut self.inquiry) {
            // Rule 12: a report also promises that this replica will never count on an older incarnation, even if it
            // loses power and is then vouched for.
            (RejoinMessage::Ask { .. }, _) if !core.incarnations.is_synced() => {}
            (RejoinMessage::Ask { number, .. }, _) => {
                let own = self.inquiry.as_ref().map(|inquiry| inquiry.own_report(core, env));
                let own = own.unwrap_or_else(|| Report::of(core, false, env));
                let report = Report { proven, ..own };
                let report = Box::new(if core.is_kept() { report.of_kept(core, env) } else { report });
                core.send(from, ReplicaMessage::Rejoin(RejoinMessage::Report(number, report)), env);
            }
            // Under load, a goal that moved with every report would never be reached.
            (RejoinMessage::Report(number, report), Some(inquiry))
                if number == inquiry.number && inquiry.wants_report_of(from) =>
            {
                inquiry.reports.insert(from, *report);
                inquiry.conclude(core, env);
            }
            (RejoinMessage::Receipt(term, index), _) => core.consensus.handle_receipt(from, term, index),
            // The rest are late reports, and an older release's messages about tokens.
            _ => {}
        }
    }

    /// A witness that starts again may have lost the unsynced end of the log that it reported. Ask it anew,
    /// or no log might ever be new enough.
    pub fn handle_restart(&mut self, peer: MachineId) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.reports.remove(&peer);
        }
    }

    /// Asks every witness afresh, now that this replica has a new incarnation. Until a witness has recorded that, it
    /// may still be counting on an earlier process of this machine that is alive.
    pub fn handle_claim(&mut self, core: &Core, env: &mut Network) {
        if let Some(inquiry) = self.inquiry.as_mut().filter(|inquiry| inquiry.trust.granted().is_none()) {
            inquiry.number = env.rng.u64(..);
            inquiry.ask(core, env);
            (inquiry.reports, inquiry.fenced) = Default::default();
        }
    }

    pub fn vouch(&mut self, now: Time) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.trust.vouch(now);
        }
    }

    /// Takes the disk for sound, and the log that it must match as known.
    pub fn set_goal(&mut self, goal: Position) {
        if let Some(inquiry) = &mut self.inquiry {
            (inquiry.newest, inquiry.trust.fits_watermark) = (inquiry.newest.max(Some(goal)), true);
        }
    }

    pub fn tick(&mut self, core: &mut Core, env: &mut Env) {
        let Some(inquiry) = &mut self.inquiry else { return };
        inquiry.ask(core, env);
        if inquiry.newest.is_none() {
            inquiry.conclude(core, env);
        } else {
            inquiry.give_up_unreachable_logs(core, env);
        }
    }

    pub fn poll(&mut self, core: &mut Core, env: &mut Env) {
        let Some(inquiry) = &mut self.inquiry else { return };
        if inquiry.newest.is_none_or(|newest| core.consensus.last_synced() < newest) {
            return;
        }
        if !inquiry.unmatched_witnesses(core, env).is_empty() {
            return;
        }
        let record = LogRecord::Forgetful { group: core.state.group(), forgetful: false };
        // A newcomer is promoted once it says that it is proven. If a crash could still undo that, it would
        // come back as a voter that may have forgotten. For the same reason, that batch's mark speaks for the disk.
        if inquiry.forgetful || !inquiry.trust.fits_watermark {
            let had_lost_data = std::mem::take(&mut inquiry.forgetful);
            let moment = if had_lost_data { Moment::ProvenAfterLoss } else { Moment::ProvenByWord };
            inquiry.recovered_in = Some((env.storage.log.append(&record), moment));
            inquiry.trust.fits_watermark = true;
        }
        if inquiry.recovered_in.is_none_or(|(batch, _)| batch <= env.storage.log.synced()) {
            env.moments |= inquiry.recovered_in.map_or(Moment::ProvenByWord, |(_, moment)| moment);
            self.inquiry = None;
            // The batch that holds this record also enters the group in the mark.
            core.consensus.record(&record, &mut env.storage.log);
            env.heartbeat_now = true;
        }
    }

    pub fn status(&self, core: &Core, env: &Env) -> ProofStatus {
        match &self.inquiry {
            None => ProofStatus::Proven,
            Some(inquiry) if inquiry.newest.is_some() => inquiry.catch_up_status(core, env),
            Some(inquiry) => inquiry.obstacle(core, env).unwrap_or_else(|| {
                // It is claiming an incarnation, and will then ask them all again.
                let from = inquiry.reports.keys().copied().collect();
                ProofStatus::AwaitingWord { from, forgetful: inquiry.may_have_forgotten() }
            }),
        }
    }
}

struct Witnesses {
    /// Without this replica.
    voters: BTreeSet<MachineId>,
    /// Those of them that are voters only by an entry which nobody has applied. It may never be committed.
    nominees: BTreeSet<MachineId>,
    is_voter: bool,
    /// How many voters may forget, with every committed entry still on another.
    tolerated: usize,
    /// A majority of the voters are proven, and no log has a later membership. So none has been committed.
    is_latest: bool,
    /// A move has left an even number of voters, and the [proven half](super::proven_half) can speak for all.
    has_proven_half: bool,
}

impl Witnesses {
    /// Whether this replica and those that have reported are a majority of the voters.
    fn has_majority_in(&self, reports: &BTreeMap<MachineId, Report>) -> bool {
        let heard = self.voters.iter().filter(|voter| reports.contains_key(voter)).count();
        let me = usize::from(self.is_voter);
        2 * (heard + me) > self.voters.len() + me
    }

    /// The log to catch up with. One that only a learner or a former member has could never be elected. A nominee whose
    /// own log does not promote it is such a learner: whatever was committed with its help came after that entry.
    fn newest_log(&self, reports: &BTreeMap<MachineId, Report>) -> Position {
        let counts = |voter: &MachineId, report: &Report| {
            self.voters.contains(voter) && (!self.nominees.contains(voter) || report.has_as_voter(*voter))
        };
        reports
            .iter()
            .filter(|(voter, report)| counts(voter, report))
            .map(|(_, report)| report.last)
            .max()
            .unwrap_or_default()
    }
}

impl Inquiry {
    fn may_have_forgotten(&self) -> bool {
        self.forgetful || !(self.trust.fits_watermark || planted!(UnmarkedDiskIsSound))
    }

    fn own_report(&self, core: &Core, env: &Network) -> Report {
        let may_be_image = self.trust.may_be_image(env);
        Report { may_be_image, goal: self.newest, ..Report::of(core, self.may_have_forgotten(), env) }
    }

    /// The voters of the newest membership that anyone has applied, and of any that may have followed it.
    fn witnesses(&self, core: &Core, env: &Context) -> Witnesses {
        let own = Report::of(core, self.may_have_forgotten(), env);
        let reports = || self.reports.values().chain([&own]);
        let newest =
            reports().map(|report| &report.membership).max_by_key(|membership| membership.generation);
        let newest = newest.expect("there is our own");
        let coming =
            reports().flat_map(|report| &report.coming).filter(|next| next.generation > newest.generation);
        let is_proven = |voter: &&MachineId| self.reports.get(voter).is_some_and(|report| report.proven);
        let is_latest = coming.clone().next().is_none()
            && 2 * newest.voters.iter().filter(is_proven).count() > newest.voters.len();
        let has_proven_half = proven_half::meets_every_majority(
            newest,
            coming.clone(),
            (env.roster.edition >= newest.roster_edition).then(|| holders(core.state.group(), env)),
            |voter| is_proven(&&voter),
        );
        let memberships = coming.chain([newest]).map(|membership| &membership.voters);
        let mut voters: BTreeSet<_> = memberships.clone().flatten().copied().collect();
        let nominees = voters.iter().copied().filter(|voter| !newest.voters.contains(voter)).collect();
        if voters.is_empty() {
            voters.extend(env.roster.members_of(core.state.group()));
        }
        let tolerated = tolerated_losses(memberships.map(Vec::len)).unwrap_or(voters.len() / 2);
        Witnesses {
            is_voter: voters.remove(&env.me),
            voters,
            nominees,
            tolerated,
            is_latest,
            has_proven_half,
        }
    }

    /// The sound voters that had applied what this log lacks. One with another history may look new enough without it.
    /// An operator who vouches for this disk has chosen its history over that of a voter which cannot lead it. One who drops
    /// a voter's replica has chosen likewise, and that voter's machine does not restart to show it.
    fn unmatched_witnesses(&self, core: &Core, env: &Network) -> Vec<MachineId> {
        let is_unmatched = |report: &Report| {
            !report.may_have_forgotten && !core.consensus.compare(report.applied).is_covered()
        };
        let is_emptied = |voter| {
            let mate = core.mates.live(voter, env);
            mate.is_some_and(|mate| {
                mate.ability == RejoinPhase::Asking && mate.applied.index < Index::FOUNDING
            })
        };
        let voters = self.witnesses(core, env).voters.into_iter();
        voters
            .filter(|&voter| self.reports.get(&voter).is_some_and(is_unmatched) && !is_emptied(voter))
            .filter(|&voter| !self.trust.is_vouched() || self.trust.waits_for(voter, core, env))
            .collect()
    }

    /// Why the reports do not suffice yet.
    fn obstacle(&self, core: &Core, env: &Env) -> Option<ProofStatus> {
        let witnesses = self.witnesses(core, env);
        if witnesses.is_voter && witnesses.has_proven_half {
            return None;
        }
        let (silent, forgetful) = (self.silent(&witnesses, core, env), self.may_have_forgotten());
        let Witnesses { voters, is_voter, tolerated, .. } = witnesses;
        let heard = || voters.iter().filter_map(|voter| self.reports.get(voter));
        let lossy = heard().filter(|report| report.may_have_forgotten).count();

        // A voter needs them all: the one that stays silent may be the one that holds its forgotten vote.
        // A newcomer has not voted, and needs only enough to meet every majority.
        let has_word = if is_voter {
            silent.is_empty()
        } else {
            !voters.is_empty() && silent.len() + lossy <= tolerated
        };
        if !has_word {
            return Some(ProofStatus::AwaitingWord { from: silent, forgetful });
        }
        // Its acknowledgments count once it is promoted, though, so the leader must have dropped them.
        let newest = heard().map(|report| (report.term, report.leads)).max();
        if !is_voter && !newest.is_some_and(|(_, leads)| leads) {
            return Some(ProofStatus::CatchingUp);
        }
        let own = self.own_report(core, env);
        // No voter could give away the image of a sole voter, but a seed that has joined since could.
        if own.may_be_image
            && voters.is_empty()
            && env.identity.roster_check.may_have_missed_growth(core.state.group(), &env.roster)
        {
            return Some(ProofStatus::MayBeImage);
        }
        let reports = || heard().chain(is_voter.then_some(&own));
        let forgotten = || reports().filter(|report| report.may_have_forgotten);
        // An entry that a lost disk acknowledged may have had its only other copy on a disk that is now an image. If either
        // of the two has a goal that some log meets, then that log has every such entry.
        let newest_log = reports().map(|report| report.last).max();
        let may_miss_entry = |report: &Report| report.goal.is_none() || report.goal > newest_log;
        let may_hide_image = forgotten().any(may_miss_entry)
            && reports().any(|report| report.may_be_image && may_miss_entry(report))
            && !planted!(WatermarkExcusesLostDisk);
        if forgotten().count() + usize::from(may_hide_image) <= tolerated {
            None
        } else if own.may_be_image && forgotten().count() <= tolerated {
            Some(ProofStatus::MayBeImage)
        } else {
            Some(ProofStatus::MajorityForgot { forgetful })
        }
    }

    /// The machines whose word matters, and that have not given it.
    fn silent(&self, witnesses: &Witnesses, core: &Core, env: &Context) -> Vec<MachineId> {
        let Witnesses { voters, is_voter, .. } = witnesses;
        let is_silent = |machine: &&MachineId| **machine != env.me && !self.reports.contains_key(machine);
        let mut silent: Vec<MachineId> = voters.iter().filter(is_silent).copied().collect();
        if *is_voter && voters.is_empty() {
            // A sole voter adds others on no word but its own, so it may have forgotten that it did.
            silent.extend(env.roster.members_of(core.state.group()).iter().filter(is_silent));
        }
        if witnesses.is_latest {
            return silent;
        }
        // If one of the voters has left the group since, they are those of an old disk, and the rest may lag.
        // That voter may be this machine.
        let own = if *is_voter { successors(core, env) } else { Vec::new() };
        let reported =
            voters.iter().filter_map(|voter| self.reports.get(voter)).flat_map(|report| &report.successors);
        let successors: BTreeSet<_> =
            reported.chain(&own).filter(|member| !voters.contains(member)).collect();
        silent.extend(successors.into_iter().filter(is_silent));
        silent
    }

    fn wants_report_of(&self, witness: MachineId) -> bool {
        self.newest.is_none() || !self.reports.contains_key(&witness)
    }

    fn ask(&self, core: &Core, env: &mut Network) {
        let mut witnesses = self.witnesses(core, env).voters;
        witnesses.extend(core.mates.all(core, env));
        witnesses.extend(&self.fenced);
        witnesses.extend(self.reports.values().flat_map(|report| &report.successors));
        witnesses.extend(successors(core, env));
        witnesses.remove(&env.me);
        witnesses.retain(|&witness| self.wants_report_of(witness));
        for witness in witnesses {
            core.send(
                witness,
                ReplicaMessage::Rejoin(RejoinMessage::Ask { number: self.number, has_token: true }),
                env,
            );
        }
    }

    fn conclude(&mut self, core: &mut Core, env: &mut Env) {
        // A sole voter's only witnesses are the members in its roster, so that must not be an old one.
        if env.identity.roster_check.awaits_callers() && self.witnesses(core, env).voters.is_empty() {
            return;
        }
        let trusted = self.review_trust(core, env);
        if trusted.is_some() {
            core.incarnations.inherit();
        } else if self.obstacle(core, env).is_some() {
            return;
        }
        if !core.incarnations.is_held() {
            // After a crash, a claim by a start that the mark does not name would look like one made on another computer.
            let is_marked = env.storage.log.is_start_marked() || planted!(ClaimBeforeMark);
            if is_marked || !self.trust.fits_watermark {
                core.incarnations.claim(core.state.group(), env);
            }
            return;
        }
        let is_fenced = self.reports.keys().all(|witness| self.fenced.contains(witness));
        if trusted.is_none() && self.newest.is_none() && !is_fenced {
            // Between one report and the next, a leader may have committed with a forgotten acknowledgment.
            // If it then lost its own copy, no report of this round shows the entry.
            self.fenced.extend(std::mem::take(&mut self.reports).into_keys());
            self.number = env.rng.u64(..);
            return self.ask(core, env);
        }
        env.moments |= trusted.unwrap_or(Moment::WordGiven);
        env.storage.log.touch(core.state.group());
        core.consensus
            .abstain_through(self.reports.values().map(|report| report.term).max().unwrap_or_default());
        self.newest = Some(self.witnesses(core, env).newest_log(&self.reports));
        if trusted.is_some() {
            self.leap(core);
        }
        env.heartbeat_now = true;
    }

    /// Makes the group's terms show that it has gone on by an operator's word. If that was wrong, a voter whose log was not
    /// waited for may have the only copy of a write, and it must know to [stash](super::stash) that.
    fn leap(&self, core: &mut Core) {
        let newest = core.consensus.last().max(self.newest.unwrap_or_default());
        core.consensus.abstain_through(newest.term.after_leap());
    }

    /// Returns the ground on which the disk is trusted, if there is one by now.
    fn review_trust(&mut self, core: &Core, env: &Env) -> Option<Moment> {
        let hears_majority = self.witnesses(core, env).has_majority_in(&self.reports);
        self.trust.review(hears_majority, env);
        self.trust.granted()
    }

    /// Lowers the goal to the newest log that a witness can still supply. Only a replica whose disk is trusted
    /// may do this, for the entries that it gives up might otherwise be some that it acknowledged and forgot.
    fn give_up_unreachable_logs(&mut self, core: &mut Core, env: &mut Env) {
        let Some(trusted) = self.review_trust(core, env) else { return };
        let mut reports = self.reports.clone();
        reports.retain(|&witness, _| self.trust.waits_for(witness, core, env));
        let reachable = Some(self.witnesses(core, env).newest_log(&reports));
        if reachable < self.newest {
            self.leap(core);
            self.newest = reachable;
            env.moments |= trusted;
        }
    }

    /// Names the witnesses whose log this replica waits for, if they are all silent and there is no leader.
    fn catch_up_status(&self, core: &Core, env: &Env) -> ProofStatus {
        let unmatched = self.unmatched_witnesses(core, env);
        if Some(core.consensus.last()) >= self.newest && unmatched.iter().any(|&witness| !env.hears(witness))
        {
            return ProofStatus::AwaitingWord { from: unmatched, forgetful: self.may_have_forgotten() };
        }
        let holders = self.reports.iter().filter(|(_, report)| Some(report.last) >= self.newest);
        let holders: Vec<MachineId> = holders.map(|(&witness, _)| witness).collect();
        // The only witness with that log may have returned without it. Then waiting will not help either.
        let has_no_source =
            holders.is_empty() && !core.consensus.leader().is_some_and(|leader| env.hears(leader));
        if has_no_source
            && Some(core.consensus.last()) < self.newest
            && let Some(obstacle) = self.obstacle(core, env)
        {
            return obstacle;
        }
        let mut sources = holders.iter().copied().chain(core.consensus.leader());
        if holders.is_empty() || sources.any(|source| env.hears(source)) {
            return ProofStatus::CatchingUp;
        }
        ProofStatus::AwaitingWord { from: holders, forgetful: self.may_have_forgotten() }
    }
}

/// How many voters may forget, if entries may have been committed under memberships of these sizes. Four voters
/// were three a moment ago, when two were a majority. Fewer than three came before any data, and have no say.
fn tolerated_losses(sizes: impl Iterator<Item = usize>) -> Option<usize> {
    sizes.filter(|&voters| voters >= 3).map(|voters| (voters - 1) / 2).min()
}

/// What [`without_weight`] takes out of an acknowledgment. The leader needs it to know what to send next: it would
/// otherwise repeat the first append of a long uncommitted tail for ever.
pub fn receipt_for(message: &RaftMessage) -> Option<RejoinMessage> {
    let is_acknowledgment = message.kind == Kind::AppendReply && message.rejected.is_none();
    (is_acknowledgment && message.position.index > message.committed.index)
        .then_some(RejoinMessage::Receipt(message.term, message.position.index))
}

/// An unproven replica's acknowledgment stops at what is committed already, so the leader can commit nothing on
/// the strength of it.
pub fn without_weight(mut message: RaftMessage) -> RaftMessage {
    if message.kind == Kind::AppendReply && message.rejected.is_none() {
        message.position.index = message.position.index.min(message.committed.index);
    }
    message
}

impl ReplicaMessage {
    /// A crash can take a group's voters back to before they applied a member's removal. They then need the word
    /// of a machine that has dropped its replica, and that word is what a wiped disk would give.
    ///
    /// A group that was removed gets no word. It has no successors to name, so an old disk could bring it back.
    pub fn answer_without_replica(
        self,
        from: MachineId,
        group: GroupId,
        digest: IncarnationDigest,
        env: &mut Network,
    ) {
        if let ReplicaMessage::Rejoin(RejoinMessage::Ask { number, .. }) = self
            && !env.roster.has_removed_group(group)
        {
            let report = RejoinMessage::Report(number, Box::new(Report::blank(group, env)));
            env.send(from, Message::Replica(group, digest, ReplicaMessage::Rejoin(report)));
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rightlink_tree::GroupId;

    use super::*;
    use crate::Start;
    use crate::base::ids::{Index, Term};
    use crate::base::raft::{Membership, Payload, Saved};
    use crate::consensus::Consensus;
    use crate::persist::Log;
    use crate::storage::LogSeq;

    const LEADER: MachineId = MachineId(1);
    const FOLLOWER: MachineId = MachineId(2);

    /// Two of three voters. The third is down.
    struct Pair([(MachineId, Consensus, Log); 2]);

    impl Pair {
        fn new() -> Pair {
            let voters = vec![LEADER, FOLLOWER, MachineId(3)];
            let saved = Saved::founded(Membership { voters, generation: 1, ..Membership::default() });
            let member = |id| {
                (
                    id,
                    Consensus::new(GroupId(1), id, Start(0), saved.clone(), &crate::Limits::default()),
                    Log::new(LogSeq(0), &[]),
                )
            };
            Pair([member(LEADER), member(FOLLOWER)])
        }

        fn leader(&mut self) -> &mut Consensus {
            &mut self.0[0].1
        }

        /// Syncs and delivers until all is quiet, passing what the follower says through `filter`.
        fn exchange(&mut self, filter: fn(RaftMessage) -> RaftMessage) {
            for side in (0..2).cycle().take(40) {
                let ((from, consensus, log), mut sent) = (&mut self.0[side], Vec::new());
                consensus.flush(log, |to, message| sent.push((*from, to, message)));
                if let Some(batch) = log.seal(Time::ZERO, Start(0), Vec::new) {
                    log.handle_logged(batch.seq, Time::ZERO);
                    consensus.handle_logged(batch.seq);
                }
                let (other, consensus, _) = &mut self.0[1 - side];
                for (from, _, message) in sent.into_iter().filter(|(_, to, _)| to == other) {
                    consensus.step(from, if from == FOLLOWER { filter(message) } else { message });
                }
            }
        }
    }

    /// A deposed leader's log may hold a promotion that was overwritten everywhere else.
    #[test]
    fn a_nominees_log_is_waited_for_only_if_it_holds_the_promotion() {
        let (nominee, at) = (MachineId(4), |index| Position { term: Term(4), index: Index(index) });
        let witnesses = Witnesses {
            voters: [LEADER, FOLLOWER, nominee].into(),
            nominees: [nominee].into(),
            is_voter: true,
            tolerated: 2,
            is_latest: false,
            has_proven_half: false,
        };
        let promotion =
            Membership { voters: vec![LEADER, FOLLOWER, MachineId(3), nominee], ..Membership::default() };
        let report = |index, coming| Report { last: at(index), coming, ..Report::default() };
        let mut reports = BTreeMap::from([
            (LEADER, report(20, vec![promotion.clone()])),
            (FOLLOWER, report(30, Vec::new())),
            (nominee, report(35, Vec::new())),
        ]);
        assert_eq!(witnesses.newest_log(&reports), at(30));

        reports.insert(nominee, report(35, vec![promotion]));
        assert_eq!(witnesses.newest_log(&reports), at(35));
    }

    #[test]
    fn a_fourth_voter_does_not_make_two_losses_tolerable() {
        let tolerated = |sizes: &[usize]| tolerated_losses(sizes.iter().copied());
        assert_eq!([&[3][..], &[3, 4], &[4], &[4, 5]].map(tolerated), [Some(1); 4]);
        assert_eq!([&[5][..], &[5, 6]].map(tolerated), [Some(2); 2]);
    }

    #[test]
    fn an_unproven_replica_receives_the_log_and_commits_none_of_it() {
        let mut pair = Pair::new();
        pair.leader().campaign();
        pair.exchange(|message| message);
        let index = pair.leader().propose(Payload::Commands(Bytes::from_static(b"x"))).unwrap();

        pair.exchange(without_weight);
        assert_eq!(pair.0[1].1.last_synced().index, index);
        assert!(pair.leader().committed() < index);

        pair.leader().ping();
        pair.exchange(|message| message);
        assert_eq!(pair.leader().committed(), index);
    }
}
