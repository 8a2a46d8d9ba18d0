//! A group's dealings with its [outside witnesses](crate::cluster::identity::witness).
//!
//! The leader sends them receipts. A replica that starts without a mark asks for them back, and is proven only once its log
//! has what they name, whatever its peers or an operator have said. Nor does it vote for a log that lacks it, since that
//! leader would overwrite the last copy when its holder returns.
//!
//! The roster is a receipt of its own group, and the restart check brings the newest that a majority of the machines has.
//! So that group cannot go back past a recovery or a revocation, whichever of its members and witnesses are silent.
//!
//! Two images boot no slower than the witnesses do. So a replica that may be one, and that its group needs, waits until two
//! witnesses have answered. An operator's word ends that wait, and so does [`LONGEST_WAIT`], since the witnesses may be dead.
//!
//! A group whose witnesses were all silent may have gone on without a write. Its members could then never be proven
//! again. So each new leader asks every witness what it holds, however long that takes. If the leader's log lacks that
//! entry, it raises the alarm and has everyone drop the receipt.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::identity::receipt::CommitReceipt;
use crate::base::planted::planted;
use crate::base::raft::{Kind, Position, RaftMessage};
use crate::cluster::identity::witness::witnesses_of;
use crate::consensus::Consensus;
use crate::env::{Context, Env, Network};
use crate::message::Message;
use crate::message::heartbeat::RejoinPhase;
use crate::message::receipts::ReceiptMessage;
use crate::ops::{Probe, Proposals};
use crate::replica::{Core, Replica};
use crate::{Index, MachineId, Time};

const SEND_EVERY: Duration = Duration::from_millis(200);
/// How long a replica waits for a silent witness, once it has been [cleared](super::clearance). Until then most machines may be away.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a replica that may be an image, while fewer than [`ENOUGH_ANSWERS`] have come.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// One witness may have missed the last receipt, or have gone back itself.
const ENOUGH_ANSWERS: usize = 2;

/// Returns a receipt that covers every change in a state that came from a checkpoint or a snapshot.
pub fn receipt_of_restored(consensus: &Consensus) -> Option<CommitReceipt> {
    (consensus.applied().index > Index::FOUNDING)
        .then(|| CommitReceipt { position: consensus.applied(), prefix: consensus.applied_prefix() })
}

impl Core {
    fn receipt_to_keep(&self) -> Option<CommitReceipt> {
        self.last_change
            .into_iter()
            .chain(self.restored.filter(|_| !planted!(CheckpointHasNoReceipt)))
            .max_by_key(|receipt| receipt.position)
    }

    fn covers(&self, receipt: &CommitReceipt) -> bool {
        self.consensus.compare(receipt.prefix).is_covered()
    }

    fn holds_roster(&self, env: &Context) -> bool {
        self.state.group() == env.roster.home()
    }

    fn tell(
        &self,
        machines: impl IntoIterator<Item = MachineId>,
        message: ReceiptMessage,
        env: &mut Network,
    ) {
        machines.into_iter().for_each(|to| env.send(to, Message::Receipts(self.state.group(), message)));
    }
}

/// The leader's half.
#[derive(Default)]
pub struct ReceiptSender {
    /// What each witness last said that it holds, if this log has that. Others get no receipt, which would replace theirs.
    held: BTreeMap<MachineId, Option<Position>>,
    /// The group's last change at the time of the previous round.
    previous: Option<CommitReceipt>,
    may_send_at: Time,
    /// A receipt that this log lacks, and the command that will show whether this replica still leads.
    lacking: Option<(CommitReceipt, Option<Probe>)>,
}

impl ReceiptSender {
    /// Sends the receipt of the last change. Once the group is idle and each witness has confirmed that, it sends nothing.
    pub fn tick(&mut self, proposals: &mut Proposals, core: &Core, env: &mut Env) {
        self.report_loss(proposals, core, env);
        if env.now < self.may_send_at {
            return;
        }
        self.may_send_at = env.now + SEND_EVERY;
        let latest = core.receipt_to_keep();
        let is_idle = std::mem::replace(&mut self.previous, latest) == latest;
        let witnesses = witnesses_of(core.state.group(), &env.roster);
        self.held.retain(|witness, _| witnesses.contains(witness));
        for witness in witnesses {
            let Some(&held) = self.held.get(&witness) else {
                core.tell([witness], ReceiptMessage::Ask(env.start), env);
                continue;
            };
            if let Some(receipt) = latest.filter(|last| held < Some(last.position)) {
                if !(is_idle && planted!(ReceiptIsSentOnce)) {
                    core.tell([witness], ReceiptMessage::Keep(receipt), env);
                }
                // While the group is busy, the next receipt makes up for a lost one.
                if is_idle {
                    core.tell([witness], ReceiptMessage::Ask(env.start), env);
                }
            }
        }
    }

    /// Raises the alarm for a receipt that this log lacks, once the group has committed something since it was shown.
    fn report_loss(&mut self, proposals: &mut Proposals, core: &Core, env: &mut Env) {
        let Some((receipt, probe)) = &mut self.lacking else { return };
        let (group, probe) = (core.state.group(), *probe.get_or_insert_with(|| proposals.probe()));
        if proposals.has_applied(probe) || planted!(DeposedLeaderReportsLoss) {
            env.identity.alarms.raise_rollback(group, env.now);
            let holders = witnesses_of(group, &env.roster).into_iter().chain(core.mates.all(core, env));
            core.tell(holders, ReceiptMessage::Lost(*receipt), env);
            self.lacking = None;
        }
    }

    /// Says whether this log has the receipt's entry, and begins to report the loss if not.
    fn check(&mut self, receipt: CommitReceipt, core: &Core) -> bool {
        let is_covered = core.covers(&receipt);
        if !is_covered {
            self.lacking.get_or_insert((receipt, None));
        }
        is_covered
    }

    fn handle_answer(&mut self, from: MachineId, held: Option<CommitReceipt>, core: &Core) {
        if held.is_none_or(|receipt| self.check(receipt, core)) {
            self.held.insert(from, held.map(|receipt| receipt.position));
        }
    }
}

/// The half of a replica that is not proven.
#[derive(Default)]
pub struct ReceiptCheck {
    answers: BTreeMap<MachineId, Option<CommitReceipt>>,
    cleared_at: Option<Time>,
    has_waited: bool,
    is_vouched: bool,
    /// Every witness has answered, or has had its time.
    is_settled: bool,
    /// The replica started with a watermark that fits, so an operator's word alone could prove it.
    may_be_vouched_for: bool,
    /// A leader has said that the group went on without this entry, which the machine's roster may still name.
    lost: Option<CommitReceipt>,
}

impl ReceiptCheck {
    pub fn new(fits_watermark: bool) -> ReceiptCheck {
        ReceiptCheck { may_be_vouched_for: fits_watermark, ..ReceiptCheck::default() }
    }

    /// Asks the witnesses that have not answered. A late answer counts for as long as the replica is not proven.
    pub fn tick(&mut self, is_cleared: bool, core: &Core, env: &mut Network) {
        let silent = self.silent(core, env);
        if is_cleared {
            self.cleared_at.get_or_insert(env.now);
        }
        let is_proven = |&&voter: &&_| {
            core.mates.live(voter, env).is_some_and(|mate| mate.ability == RejoinPhase::Proven)
        };
        let is_needed = core.consensus.membership().voters.iter().filter(is_proven).count() < 2;
        let may_be_image = self.may_be_vouched_for && !self.is_vouched && !env.health.trusts_watermark;
        // The restart check has already asked half of all machines about the roster's group.
        let waits_long = may_be_image
            && is_needed
            && self.answers.len() < ENOUGH_ANSWERS
            && !core.holds_roster(env)
            && !planted!(WitnessesHaveOneSecond);
        let patience = if waits_long { LONGEST_WAIT } else { ANSWER_TIMEOUT };
        self.has_waited |= self.cleared_at.is_some_and(|at| env.now - at >= patience);
        self.is_settled = silent.is_empty() || self.has_waited;
        core.tell(silent, ReceiptMessage::Ask(env.start), env);
        if let Some(receipt) = self.unmet(core, env) {
            core.tell(core.consensus.leader(), ReceiptMessage::Check(receipt), env);
        }
    }

    /// Takes an operator's word that the disk is no image.
    pub fn vouch(&mut self) {
        self.is_vouched = true;
    }

    fn silent(&self, core: &Core, env: &Context) -> Vec<MachineId> {
        let mut silent = witnesses_of(core.state.group(), &env.roster);
        silent.retain(|witness| !self.answers.contains_key(witness));
        silent
    }

    /// Lists the witnesses for which the replica has been waiting for longer than any replica would.
    pub fn overdue(&self, core: &Core, env: &Context) -> Vec<MachineId> {
        let is_late = !self.is_settled && self.cleared_at.is_some_and(|at| env.now - at > ANSWER_TIMEOUT);
        if is_late { self.silent(core, env) } else { Vec::new() }
    }

    fn handle_answer(&mut self, from: MachineId, held: Option<CommitReceipt>, core: &Core, env: &Context) {
        // Under load, a goal that moved with every answer might never be reached.
        self.answers.entry(from).or_insert(held);
        let witnesses = witnesses_of(core.state.group(), &env.roster);
        self.is_settled |= witnesses.iter().all(|witness| self.answers.contains_key(witness));
    }

    fn receipts(&self, core: &Core, env: &Context) -> impl Iterator<Item = CommitReceipt> {
        let of_roster = env.roster.receipt().filter(|&receipt| {
            core.holds_roster(env) && Some(receipt) != self.lost && !planted!(RosterIsNoWitness)
        });
        self.answers.values().flatten().copied().chain(of_roster).filter(|_| !planted!(WitnessesAreIgnored))
    }

    /// Returns the latest receipt whose entry this log lacks.
    pub fn unmet(&self, core: &Core, env: &Context) -> Option<CommitReceipt> {
        self.receipts(core, env)
            .filter(|receipt| !core.covers(receipt))
            .max_by_key(|receipt| receipt.position)
    }

    /// Whether the replica may be proven, as far as the witnesses are concerned. A newcomer needs its leader's word, and
    /// waits for no silent witness. A learner that may be vouched for does, since it may be an old image of a voter.
    pub fn allows_proof(&self, is_cleared: bool, core: &Core, env: &Context) -> bool {
        let is_newcomer = !self.may_be_vouched_for && core.consensus.membership().learners.contains(&env.me);
        let is_synced = |receipt| core.covers(&receipt) && receipt.position <= core.consensus.last_synced();
        // Until the restart check has passed, the machine's roster may be as old as the replica.
        let awaits_roster = !is_cleared && core.holds_roster(env) && !planted!(RosterProvenBeforeCheck);
        (self.is_settled || is_newcomer)
            && !awaits_roster
            && (self.receipts(core, env).all(is_synced) || planted!(ProofIgnoresWitnesses))
    }

    /// Whether the replica may act on this message, which it may not if that asks for a vote for too old a log.
    pub fn admits(&self, message: &RaftMessage, core: &Core, env: &Context) -> bool {
        let is_new_enough = |receipt: CommitReceipt| message.position >= receipt.position;
        !matches!(message.kind, Kind::PreVote | Kind::Vote | Kind::SuccessorVote)
            || (self.is_settled
                && (self.receipts(core, env).all(is_new_enough) || planted!(VoteIgnoresWitnesses)))
    }
}

impl Replica {
    pub fn handle_receipts(&mut self, from: MachineId, message: ReceiptMessage, env: &mut Network) {
        match message {
            ReceiptMessage::Held(start, held) if start == env.start => {
                self.receipt_check.handle_answer(from, held, &self.core, env);
                if let Some(leader) = &mut self.leader {
                    leader.receipts.handle_answer(from, held, &self.core);
                }
            }
            // The witness has restarted, and may have lost its disk or the end of its log.
            ReceiptMessage::Held(..) => {
                if let Some(leader) = &mut self.leader {
                    leader.receipts.held.entry(from).and_modify(|held| *held = None);
                    // That of the empty log ends its reminders too.
                    let receipt =
                        self.core.receipt_to_keep().filter(|_| leader.receipts.held.contains_key(&from));
                    self.core.tell([from], ReceiptMessage::Keep(receipt.unwrap_or_default()), env);
                }
            }
            ReceiptMessage::Check(receipt) => {
                if let Some(leader) = &mut self.leader {
                    leader.receipts.check(receipt, &self.core);
                }
            }
            ReceiptMessage::Lost(lost) if !planted!(LostReceiptIsKept) => {
                let check = &mut self.receipt_check;
                check.answers.values_mut().for_each(|held| _ = held.take_if(|held| *held == lost));
                check.lost = env.roster.receipt().filter(|&receipt| receipt == lost).or(check.lost);
            }
            _ => {}
        }
    }
}
