//! An operator who knows only what `rightlink status` says, and who does not always follow it well.
//!
//! `status` makes two promises, and both are checked here. It never says that every key is served while one is not. And
//! whoever keeps doing what it says, however clumsily, gets the cluster back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rightlink_census::diagnosis::{self, Advice, LostLeaves};
use rightlink_census::{Census, Group};
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::recovery::{Consent, Doubtful, Failure};
use rightlink_protocol::roster::REPLICAS;
use rightlink_tree::{Fact, Fences, Level};
use rightlink_wire::{Op, Scan};

use super::probe::{Probe, is_writable, leaves};
use super::workload::sequel;
use super::{Workload, millis, pick};
use crate::world::{ClientKind, ClientNo, Crash, Ended, Fault, World};
use crate::{Broken, Violation};

/// Time for dozens of commands, so that missing it means that none of them helps.
const TIME_LIMIT: Duration = Duration::from_secs(60);
/// The operator may ignore complaints about disks and networks for this long. Across a partition, one round of `status`
/// and its checks can take 20 s, so chance alone might leave the fault in place until the time is up.
const LONGEST_NEGLECT: Duration = Duration::from_secs(15);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A request that has taken this long leaves time for a whole run of `status` before it fails.
const OVERDUE: Duration = Duration::from_secs(1);
/// After so many lapses the operator takes care, so that a failure is never the operator's fault.
const MOST_LAPSES: u32 = 4;

/// A way of following advice badly.
#[derive(Clone, Copy, Debug)]
enum Lapse {
    /// The command is run when the cluster has moved on.
    Late,
    /// It is run again from the shell's history, after the next piece of advice or once all is over.
    Twice,
    /// It is run for only some of the machines that it names, or is interrupted.
    InPart,
    /// A machine loses power just after the command, before that has had its effect.
    Undone,
}

pub struct Operator<'a> {
    world: &'a mut World,
    workload: &'a mut Workload,
    rng: Rng,
    /// The machines that cannot be started again, whatever `status` says.
    pub beyond_repair: BTreeSet<MachineId>,
    /// What would end the faults of disks and networks. The operator looks for those only once `status` has complained.
    pub repairs: Vec<Fault>,
    /// Whether data was really lost. If not, a cluster that comes back only by accepting a loss has failed.
    pub may_accept_loss: bool,
    /// Whether too many watermarks were lost for a restart. The fork that mends this must lose nothing.
    may_fork: bool,
    lapses: u32,
    to_repeat: Vec<Advice>,
    is_to_be_interrupted: bool,
}

impl<'a> Operator<'a> {
    pub fn new(world: &'a mut World, workload: &'a mut Workload, rng: Rng) -> Operator<'a> {
        let (beyond_repair, repairs, may_accept_loss, lapses, to_repeat, is_to_be_interrupted) =
            Default::default();
        Operator {
            may_fork: world.has_lost_electorate(),
            world,
            workload,
            rng,
            beyond_repair,
            repairs,
            may_accept_loss,
            lapses,
            to_repeat,
            is_to_be_interrupted,
        }
    }

    /// Reads `status` and does what it says, while the workload goes on, until every key is served.
    pub fn restore_service(mut self) -> Result<(), Violation> {
        let deadline = self.world.now() + TIME_LIMIT;
        loop {
            let census = self.workload.status(self.world)?;
            let advice = diagnosis::advice(&census);
            let has_command = advice.iter().any(|advice| !matches!(advice, Advice::Restart { .. }));
            if census.is_serving()
                && !census.has_blocked_keys()
                && !has_command
                && self.is_served_as_claimed()?
            {
                return self.repeat_commands();
            }
            if self.world.now() >= deadline {
                let problems = diagnosis::problems(&census);
                return Err(Broken::Status.by(format!("its advice, {advice:?}, does not mend {problems:?}")));
            }
            let must_look = self.world.now() + TIME_LIMIT >= deadline + LONGEST_NEGLECT;
            if !diagnosis::problems(&census).is_empty() && (self.rng.bool() || must_look) {
                self.repairs.drain(..).try_for_each(|repair| self.world.inject(repair))?;
            }
            if let Some(advice) = self.choose(advice) {
                self.repeat_commands()?;
                self.follow(advice)?;
            }
            self.pass(&[20, 200, 600])?;
        }
    }

    fn pass(&mut self, milliseconds: &[u64]) -> Result<(), Violation> {
        self.workload.run_for(millis(milliseconds, &mut self.rng), self.world)
    }

    /// Checks the claim that every key is served: a new client writes to every group that has a leaf, and reads every key.
    fn is_served_as_claimed(&mut self) -> Result<bool, Violation> {
        let homes = leaves(self.world)?.into_iter().map(|leaf| (leaf.group, leaf.fences.low));
        let homes: BTreeMap<_, _> = homes.filter(|(_, low)| is_writable(self.world, low)).collect();
        let mut ops: Vec<_> =
            homes.values().map(|key| self.workload.put(Bytes::copy_from_slice(key))).collect();
        ops.push(Op::Scan(Scan::of(&Fences::all())));
        let client = self.world.add_client(ClientKind::Smart(self.world.machines()));
        while let Some(op) = ops.pop() {
            let Some(ended) = self.call_unless_admitted(client, op)? else { return Ok(false) };
            ops.extend(sequel(ended));
        }
        Ok(true)
    }

    /// Makes a request, which may fail only if `status` admits that some key is not served. It then returns `None`.
    ///
    /// The trouble may have begun since the claim, or a hung disk may not have been used until now. So `status` is run
    /// again: while the request is overdue, or else just after it has failed.
    fn call_unless_admitted(&mut self, client: ClientNo, op: Op) -> Result<Option<Ended>, Violation> {
        let first_leaf = self.leaf_for_put(&op)?;
        let (sent_at, first_leader) =
            (self.world.now(), first_leaf.as_ref().and_then(|leaf| self.world.leader_of(leaf.group)));
        let ticket = self.world.submit(client, op, REQUEST_TIMEOUT);
        let has_ended = self.world.run_until(OVERDUE, |world| world.has_ended(ticket))?;
        let was_admitted = !has_ended && admits_unserved_keys(&self.workload.status(self.world)?);
        let ended = self.world.wait(ticket)?;
        let Err(error) = &ended.result else { return Ok(Some(ended)) };
        if was_admitted {
            return Ok(None);
        }
        // The key may have moved meanwhile.
        let leaves = Vec::from_iter(first_leaf.into_iter().chain(self.leaf_for_put(&ended.op)?));
        let members: Vec<_> =
            leaves.iter().flat_map(|leaf| self.world.roster().members_of(leaf.group)).copied().collect();
        let mut probe =
            Probe { world: self.world, workload: self.workload, doors: Vec::new(), rng: &mut self.rng };
        let is_overload = leaves
            .first()
            .map_or(Ok(false), |leaf| probe.is_true_overload(&ended, sent_at, leaf, first_leader))?;
        let census = self.workload.status(self.world)?;
        let is_listed_overload = is_overload
            && census.up().any(|status| status.ext.has_met_overload && members.contains(&status.machine));
        if admits_unserved_keys(&census) || is_listed_overload {
            return Ok(None);
        }
        let problems = diagnosis::problems(&census);
        Err(Broken::Status.by(format!("{:?} was {error}, and it lists only {problems:?}", ended.op)))
    }

    /// Returns the leaf that now has the key of a put. No other request may be refused as overload.
    fn leaf_for_put(&mut self, op: &Op) -> Result<Option<Fact>, Violation> {
        let Op::Write { write, .. } = op else { return Ok(None) };
        Ok(self.world.node_at(Level::LEAF, write.key())?.map(|node| node.fact))
    }

    /// Gives up leaves as `rightlink delete --unreadable --doubtful keep` does.
    fn give_up(&mut self, leaves: LostLeaves) -> Result<(), Violation> {
        let census = self.workload.status(self.world)?;
        let Some(copies) = leaves.copies(&census).filter(|_| leaves.are_still_lost(&census)) else {
            return Ok(());
        };
        let consent = Consent { doubtful: Some(Doubtful::Keep), without_laggards: false };
        let result = self.world.revert_to(copies.clone(), leaves.keys.clone(), consent)?;
        if matches!(result, Err(Failure::Unfinished(reason)) if reason.contains("--without")) {
            return self
                .world
                .revert_to(copies, leaves.keys, Consent { without_laggards: true, ..consent })
                .map(drop);
        }
        Ok(())
    }

    /// Takes any of the advice, but accepts a loss only when nothing else can be done, as the advice says.
    fn choose(&mut self, mut advice: Vec<Advice>) -> Option<Advice> {
        let is_in_vain = |advice: &Advice| match advice {
            Advice::Restart { machines } => {
                machines.iter().all(|machine| self.beyond_repair.contains(machine))
            }
            Advice::Delete(leaves) => (leaves.without.iter()).any(|&machine| {
                self.world.machine(machine).is_none() && !self.beyond_repair.contains(&machine)
            }),
            _ => false,
        };
        advice.retain(|advice| !is_in_vain(advice));
        let (mut last_resort, others): (Vec<_>, Vec<_>) = advice
            .into_iter()
            .partition(|advice| matches!(advice, Advice::AcceptLoss { .. } | Advice::Fork { .. }));
        last_resort.retain(|advice| {
            self.may_accept_loss || (matches!(advice, Advice::Fork { .. }) && self.may_fork)
        });
        self.rng.choice(if others.is_empty() { last_resort } else { others })
    }

    fn follow(&mut self, mut advice: Advice) -> Result<(), Violation> {
        let lapses = [Lapse::Late, Lapse::Twice, Lapse::InPart, Lapse::InPart, Lapse::Undone];
        let lapse =
            Some(pick(&lapses, &mut self.rng)).filter(|_| self.lapses < MOST_LAPSES && self.rng.u8(..4) > 0);
        self.lapses += u32::from(lapse.is_some());
        self.world.remark(format_args!("the operator follows {advice:?}, with the lapse {lapse:?}"));
        match lapse {
            Some(Lapse::Late) => self.pass(&[300, 1500])?,
            // The command names the old cluster, so it does nothing once that has been left.
            Some(Lapse::Twice) if matches!(advice, Advice::Fork { .. }) => {}
            Some(Lapse::Twice) => self.to_repeat.push(advice.clone()),
            Some(Lapse::InPart) => self.leave_out_some(&mut advice),
            Some(Lapse::Undone) | None => {}
        }
        self.carry_out(advice)?;
        if matches!(lapse, Some(Lapse::Undone)) {
            self.pass(&[0, 10, 100])?;
            let up = self.world.machines().into_iter().filter(|&id| self.world.machine(id).is_some());
            let victim = pick(&up.collect::<Vec<_>>(), &mut self.rng);
            self.world.inject(Fault::Crash(victim, Crash::PowerCut))?;
            self.world.inject(Fault::Restart(victim))?;
        }
        Ok(())
    }

    fn leave_out_some(&mut self, advice: &mut Advice) {
        self.is_to_be_interrupted = matches!(advice, Advice::AcceptLoss { .. } | Advice::Fork { .. });
        if let Advice::Vouch { machines } | Advice::Restart { machines } = advice {
            keep_some(machines, &mut self.rng);
        } else if let Advice::AcceptLoss { groups, machines, .. } = advice {
            keep_some(machines, &mut self.rng);
            if self.rng.bool() {
                keep_some(groups, &mut self.rng);
                self.is_to_be_interrupted = false;
            }
        }
    }

    fn repeat_commands(&mut self) -> Result<(), Violation> {
        std::mem::take(&mut self.to_repeat).into_iter().try_for_each(|advice| self.carry_out(advice))
    }

    fn carry_out(&mut self, advice: Advice) -> Result<(), Violation> {
        match advice {
            Advice::Vouch { machines } => {
                for machine in machines {
                    self.world.tell(machine, &AdminRequest::Vouch);
                    self.pass(&[0, 0, 30])?;
                }
            }
            Advice::Restart { machines } => {
                let repairable = machines.into_iter().filter(|machine| !self.beyond_repair.contains(machine));
                for machine in repairable {
                    self.world.inject(Fault::Restart(machine))?;
                }
            }
            Advice::NameCluster { .. } => unreachable!("simulated founders begin as members"),
            Advice::Delete(leaves) => self.give_up(leaves)?,
            Advice::AcceptLoss { groups, machines, waivers } => {
                self.world.begin_recovery_with(&groups, &machines, waivers);
                self.await_run()?;
            }
            Advice::Fork { machines, waivers, .. } => {
                let spares =
                    REPLICAS.saturating_sub(machines.len().div_ceil(self.world.setup().shards)) as u32;
                self.world.begin_fork(&machines, spares, waivers)?;
                if !self.may_accept_loss {
                    self.world.forbid_loss();
                }
                self.await_run()?;
            }
        }
        Ok(())
    }

    /// Waits for the run that was just begun, or interrupts it.
    fn await_run(&mut self) -> Result<(), Violation> {
        if std::mem::take(&mut self.is_to_be_interrupted) {
            self.pass(&[5, 20, 100, 400, 1000])?;
            self.world.interrupt_recovery();
        }
        self.workload.await_recovery(self.world)
    }
}

/// Whether `status` says that some key cannot be served.
fn admits_unserved_keys(census: &Census) -> bool {
    census.tree_groups().iter().any(Group::is_unavailable) || census.has_blocked_keys()
}

/// Leaves out one item at least, unless there is only one.
fn keep_some<T>(items: &mut Vec<T>, rng: &mut Rng) {
    rng.shuffle(items);
    items.truncate(rng.usize(1..items.len().max(2)));
}
