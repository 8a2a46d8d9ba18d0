//! What a replica tells operators of itself.

use rightlink_tree::{Fences, Level};

use super::overload::background;
use super::raft::group_peers::NoHorizon;
use super::{Core, Replica};
use crate::admin::IndexBrake;
use crate::admin::{Coverage, OpenHandoff, ProofStatus, RepairStatus, ReplicaStatus};
use crate::base::codec;
use crate::base::identity::history::{Ending, History};
use crate::env::{Env, Network};
use crate::message::query::LeaderStatus;
use crate::ops::identity::recover;
use crate::persist::Unread;
use crate::recovery::RecoveryReply;

/// Bound what one replica adds to its machine's status.
const RUNS_SHOWN: usize = 256;
const RUN_BYTES_SHOWN: usize = 16 << 10;
/// A backup stores these after each election.
const TERMS_SHOWN: usize = 16;

impl Replica {
    fn index_brake(&self, env: &Env) -> Option<IndexBrake> {
        let (state, keys) = (&self.core.state, rightlink_wire::index_keys());
        let indexed = &state.ledger.ext.indexed;
        let has_part = || state.nodes.overlapping(rightlink_tree::Level::LEAF, &keys).next().is_some();
        if indexed.build.is_on() && background::needs_pause(env) && has_part() {
            return Some(IndexBrake::Room);
        }
        (self.leads() && !indexed.debts.is_empty() && env.load.budget.gives_way())
            .then_some(IndexBrake::Requests)
    }

    /// Whether it is copying its group, or has much of the log still to apply.
    pub fn is_far_behind(&self, now: crate::Time) -> bool {
        self.intake.is_copying() || self.core.mates.are_far_ahead(&self.core, now)
    }

    /// Describes the replica for operators.
    pub fn status(&self, env: &Env) -> ReplicaStatus {
        let Core { consensus, state, .. } = &self.core;
        let leads = self.outlook(env) == LeaderStatus::Leading;
        let oldest_handoff = state.ledger.handoffs.outgoing().first();
        let mut leaving = Coverage::default();
        let runs = state.ledger.handoffs.outgoing().iter().map(|open| &open.forwarding);
        runs.filter(|run| leads && run.level == Level::LEAF).for_each(|run| leaving.insert(&run.fences));
        let voters = consensus.membership().voters.iter().copied();
        let silent = voters.filter(|&voter| voter != env.me && !env.hears(voter));
        let unmet = self.receipt_check.unmet(&self.core, env).filter(|_| !self.is_proven());
        // A replica that is installing a snapshot follows no new leader, although it hears one.
        let is_led_meanwhile =
            self.intake.is_installing() && self.core.mates.live_leaders(0, env).next().is_some();
        ReplicaStatus {
            group: state.group(),
            term: consensus.term(),
            leader: consensus.leader(),
            hears_leader: is_led_meanwhile
                || matches!(self.outlook(env), LeaderStatus::Leading | LeaderStatus::Following(_)),
            serving: leads && self.core.is_current(),
            proof: match self.has_other_history(env) {
                _ if self.is_stash() => ProofStatus::Proven,
                true => ProofStatus::Forked,
                false => self.proof.status(&self.core, env),
            },
            is_forgetful: self.is_forgetful(),
            has_forked_mate: self.has_forked_mate(env),
            silent_voters: (!env.identity.roster_check.awaits_callers()).then(|| silent.collect()),
            holds_tokens_of: Vec::new(),
            token_holder: None,
            voters: consensus.membership().voters.clone(),
            learners: consensus.membership().learners.clone(),
            applied: consensus.applied().index,
            applied_term: consensus.applied().term,
            last_logged: consensus.last(),
            ending: self.ending_to_show(leads),
            nodes: state.nodes.count_by_level(),
            records: self.records_to_show(env) as u64,
            bytes: state.nodes.total().bytes as u64,
            unposted: state.nodes.with_duties().len() as u64,
            handoffs: state.ledger.handoffs.outgoing().len() as u64,
            oldest_handoff: oldest_handoff
                .map(|open| OpenHandoff { number: open.number, to: open.forwarding.clone() }),
            served: if leads { state.nodes.coverage().clone() } else { Coverage::default() },
            leaving,
            has_unapplied: self.has_unapplied(),
            is_far_behind: self.is_far_behind(env.now),
            damaged_pages: self.mender.damaged() as u64,
            unreadable: self.mender.first_unreadable_run(&self.core, env),
            load: env.load.loads.get(state.group()).filter(|_| leads).map_or(0, |load| load.rate as u64),
            repair: self.repair_status(env),
            ext: crate::admin::ReplicaStatusExt {
                lacks_witnessed: unmet.map(|receipt| receipt.position),
                has_only_its_log: false,
                exchange: consensus.membership().ext.exchange,
                index_brake: self.index_brake(env),
                index: self.leader.as_ref().and_then(|leader| leader.index_status(&self.core, env)),
                last_revision: Some(state.ledger.last_revision())
                    .filter(|_| env.format() >= crate::Format::V10)
                    .unwrap_or_default(),
                awaited_witnesses: match self.is_proven() {
                    true => Vec::new(),
                    false => self.receipt_check.overdue(&self.core, env),
                },
            },
        }
    }

    /// Whether this replica leads a group that holds part of the tree, and may expire nothing, because its clocks disagree
    /// or the retention is not being confirmed.
    pub fn is_expiry_stopped(&self, env: &Env) -> bool {
        env.roster.retentions().any(|retention| {
            self.core.state.nodes.iter().next().is_some()
                && self.outlook(env) == LeaderStatus::Leading
                && (self.core.mates.horizon(retention, &self.core, env) == Err(NoHorizon::ClocksDisagree)
                    || env.identity.roster_lease.is_overdue())
        })
    }

    /// Reads what is sound of this replica's own leaf at the start of `keys`, however far behind it is.
    pub fn read_older_copy(
        &self,
        keys: &Fences,
        history: &History,
        env: &mut Env,
    ) -> Result<RecoveryReply, Unread> {
        recover::read_older_copy(keys, history, &self.core.consensus, &self.core.state, env)
    }

    /// Entries of the parcel index are no records.
    ///
    /// The leaves of an open handoff count for their receiver. But a replica that may be salvaged or discarded must show all it has.
    fn records_to_show(&self, env: &Network) -> usize {
        let state = &self.core.state;
        let is_stopped = self.is_halted() || self.is_kept() || self.outlook(env) == LeaderStatus::NoMajority;
        let runs = state.ledger.handoffs.outgoing().iter().map(|open| &open.forwarding);
        let runs = runs.filter(|run| is_stopped && run.level == Level::LEAF);
        let leaves = runs.flat_map(|run| state.nodes.overlapping(Level::LEAF, &run.fences));
        let leaving = leaves.filter(|node| node.leaving).filter_map(|node| Some(node.leaf()?.size().records));
        state.nodes.total().records - self.mender.recount.entries(state) + leaving.sum::<usize>()
    }

    fn ending_to_show(&self, leads: bool) -> Option<Ending> {
        let consensus = &self.core.consensus;
        if self.is_halted() {
            // A recovery sends the endings of hundreds of groups in one request.
            return Some(consensus.ending().into_short());
        }
        let mut applied =
            leads.then(|| Ending::of(consensus.history(), consensus.applied().index, std::iter::empty()))?;
        applied.keep_latest_terms(TERMS_SHOWN);
        Some(applied)
    }

    fn repair_status(&self, env: &Network) -> RepairStatus {
        let is_stranded = self.outlook(env) == LeaderStatus::NoMajority;
        let extents =
            self.core.state.nodes.extents().take_while(|&(level, _)| is_stranded && level == Level::LEAF);
        let mut stranded: Vec<_> = extents.map(|(_, run)| run).collect();
        let stranded_runs = stranded.len() as u64;
        stranded.truncate(RUNS_SHOWN);
        codec::truncate_to(&mut stranded, RUN_BYTES_SHOWN);
        RepairStatus {
            silences: self.watch.silences(),
            fetched_bytes: self.core.state.staged.progress().map_or(0, |progress| progress.bytes()),
            stranded_runs,
            stranded,
        }
    }
}
