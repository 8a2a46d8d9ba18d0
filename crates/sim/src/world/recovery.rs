//! The operator's recovery from a lost majority: the very [`Procedure`] that the command line runs, while the world goes on.
//!
//! The world judges it by its own knowledge of the true tree. The keys that no live group serves once all are fenced
//! are the only ones that may lose writes, and the procedure must have reported each of them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rightlink_census::diagnosis;
use rightlink_census::diagnosis::Copies;
use rightlink_protocol::Machine;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Position};
use rightlink_protocol::recovery::{
    Action, Consent, Contents, Doubtful, Failure, GroupRequest, Options, Procedure, Progress, RecoveryReply,
    RecoveryRequest, Remnant, Reversion, RunId, SoundPart, Waivers,
};
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_protocol::{ClusterId, Index, MachineId, Time};
use rightlink_tree::{Fences, GroupId, Key, Level, RangeSet, Records};
use rightlink_wire::Outcome;

use super::agenda::Event;
use super::operator::decode;
use super::{Crash, Fault, Injury, World, trace};
use crate::{Broken, Violation};

/// With this step between the runs' ids, the blocks that they choose go up and down, as real ones do.
const RUN_ID_STEP: u64 = 2654;
const LOOK_EVERY: Duration = Duration::from_millis(1);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// Far longer than a run takes to succeed or to give up.
const PATIENCE: Duration = Duration::from_secs(120);

/// The runs that operators have begun. They are numbered from 1.
#[derive(Default)]
pub struct Runs {
    latest: u64,
    under_way: BTreeMap<u64, Run>,
    /// How the latest run ended.
    result: Option<Result<(), Failure>>,
    /// The records that some run has salvaged, or that the operator has saved.
    read: Vec<(Bytes, Bytes)>,
    /// The deletes that the saved replicas knew of.
    saved_deletes: Vec<Fences>,
    /// The keys that had no owner when some run rebuilt them.
    rebuilt: RangeSet,
    /// See [`World::withhold_word`].
    withholds_word: bool,
    /// The empty machines that wait for a fork, each with the cluster that its flag names.
    pub(super) spares: Vec<(Applicant, ClusterId)>,
}

/// A run that is under way.
struct Run {
    procedure: Procedure,
    /// The requests that are out, with `None` for a machine that is down, and until when their answers are awaited.
    asked: Option<(Vec<Option<u64>>, Time)>,
    /// What replicas have said is sound of their leaves since the last reversion: the keys, the last change, the writes.
    sound_parts: Vec<(Fences, Index, SoundPart)>,
    /// Whether the keys that it rebuilds may go back.
    may_lose: bool,
}

/// A drain of a dead machine is refused while its groups elect, so the operator asks again, once a second.
const DRAIN_TRIES: u32 = 30;

impl World {
    /// Gives up the groups, reaching the cluster through these machines, and runs until that has ended.
    pub fn accept_loss(
        &mut self,
        groups: &[GroupId],
        through: &[MachineId],
    ) -> Result<Result<(), Failure>, Violation> {
        self.begin_recovery(groups, through);
        self.finish_run()
    }

    /// Reverts unreadable leaves to the laggards' older copy, as `rightlink delete --unreadable --doubtful keep` does,
    /// and runs until that has ended. The history allows only for what [`World::concede_reversion`] does.
    pub fn revert_leaves(
        &mut self,
        group: GroupId,
        keys: Fences,
        laggards: &[MachineId],
    ) -> Result<Result<(), Failure>, Violation> {
        self.revert_leaves_with(
            group,
            keys,
            laggards,
            Consent { doubtful: Some(Doubtful::Keep), ..Consent::default() },
        )
    }

    /// The same, with other arguments to the command.
    pub fn revert_leaves_with(
        &mut self,
        group: GroupId,
        keys: Fences,
        laggards: &[MachineId],
        consent: Consent,
    ) -> Result<Result<(), Failure>, Violation> {
        let has_replica = |machine: &Machine| machine.status().replicas.iter().any(|one| one.group == group);
        let holders = self.running().filter(|(id, machine)| !laggards.contains(id) && has_replica(machine));
        let copies =
            Copies { group, holders: holders.map(|(id, _)| id).collect(), laggards: laggards.to_vec() };
        self.revert_to(copies, keys, consent)
    }

    /// The same, with the replicas that `status` has found.
    pub fn revert_to(
        &mut self,
        Copies { group, holders, laggards }: Copies,
        keys: Fences,
        consent: Consent,
    ) -> Result<Result<(), Failure>, Violation> {
        trace!(self, Story, "operator: revert {keys:?} to what {holders:?} and {laggards:?} can read");
        let [holders, laggards] = [holders, laggards]
            .map(|machines| machines.iter().map(|machine| self.hosts[machine].address.clone()).collect());
        self.begin_run(Procedure::revert_leaves(group, keys, holders, laggards, consent));
        self.finish_run()
    }

    pub(super) fn finish_run(&mut self) -> Result<Result<(), Failure>, Violation> {
        self.run_until(PATIENCE, |world| world.recovery_result().is_some())?;
        self.recovery_result()
            .cloned()
            .ok_or_else(|| Broken::Progress.by("a recovery neither ends nor gives up"))
    }

    /// Begins a run, which goes on as the world does. Any earlier one is interrupted. The operator attests that every
    /// machine which does not answer is stopped.
    pub fn begin_recovery(&mut self, groups: &[GroupId], through: &[MachineId]) {
        self.begin_recovery_with(groups, through, self.all_are_stopped());
    }

    /// Returns the word that whichever machines do not answer are stopped.
    pub fn all_are_stopped(&self) -> Waivers {
        let listed = self.roster().machines.values().map(|entry| &entry.address);
        let stopped = self.hosts.values().map(|host| &host.address).chain(listed).cloned().collect();
        Waivers { stopped, ..Waivers::default() }
    }

    /// The same, for a command that gives up more.
    pub fn begin_recovery_with(&mut self, groups: &[GroupId], through: &[MachineId], waivers: Waivers) {
        self.interrupt_recovery();
        self.begin_rival_recovery(groups, through, waivers);
    }

    /// Begins a run beside those that are under way, as a second operator might.
    pub fn begin_rival_recovery(&mut self, groups: &[GroupId], through: &[MachineId], waivers: Waivers) {
        trace!(self, Story, "operator: accept the loss of {groups:?}");
        self.begin_run(Procedure::accept_loss(groups.to_vec(), self.options(through, waivers)));
    }

    /// Says whether later runs go without `--doubtful keep`, which is otherwise given unless their waivers say `drop`.
    pub fn withhold_word(&mut self, withholds: bool) {
        self.recovery.withholds_word = withholds;
    }

    /// Returns the options of the next run.
    pub(super) fn options(&self, through: &[MachineId], waivers: Waivers) -> Options {
        Options {
            id: RunId((self.recovery.latest + 1) * RUN_ID_STEP),
            seeds: through.iter().map(|machine| self.hosts[machine].address.clone()).collect(),
            waivers: Waivers {
                doubtful: waivers.doubtful.or((!self.recovery.withholds_word).then_some(Doubtful::Keep)),
                ..waivers
            },
            grace: self.setup.recovery_grace,
            piece_bytes: self.setup.limits.piece_bytes,
        }
    }

    pub(super) fn begin_run(&mut self, procedure: Procedure) {
        let number = self.recovery.latest + 1;
        self.recovery
            .under_way
            .insert(number, Run { procedure, asked: None, sound_parts: Vec::new(), may_lose: true });
        (self.recovery.latest, self.recovery.result) = (number, None);
        self.agenda.add(self.now, Event::Recover(number));
    }

    /// Has the history excuse no loss by the runs that are under way, whatever they report.
    pub(crate) fn forbid_loss(&mut self) {
        self.recovery.under_way.values_mut().for_each(|run| run.may_lose = false);
    }

    /// Holds every run where it is while something else happens, as a slow computer would.
    pub fn with_recovery_suspended<T>(&mut self, meanwhile: impl FnOnce(&mut World) -> T) -> T {
        let runs = std::mem::take(&mut self.recovery.under_way);
        let result = meanwhile(self);
        for (number, run) in runs {
            self.recovery.under_way.insert(number, run);
            self.agenda.add(self.now, Event::Recover(number));
        }
        result
    }

    /// Ends every run where it is, as Ctrl-C would. The requests that they have sent still arrive.
    pub fn interrupt_recovery(&mut self) {
        for mut run in std::mem::take(&mut self.recovery.under_way).into_values() {
            self.take_replies(&mut run);
        }
        self.recovery.result = None;
    }

    /// Whether the machine is up, and has heard of this roster or a newer one of the same history.
    pub fn has_caught_up_with(&self, machine: MachineId, roster: &Roster) -> bool {
        self.machine(machine).is_some_and(|up| up.roster().recency() >= roster.recency())
    }

    /// Drains each machine that the roster lists although it has left for good, as after a recovery from an old roster.
    pub fn drain_the_departed(&mut self) -> Result<(), Violation> {
        let departed = |world: &World| {
            let roster = world.roster();
            let has_left = |id: &MachineId| world.hosts.get(id).is_some_and(|host| host.has_left);
            roster.machines.keys().copied().find(|id| has_left(id) && !roster.is_draining(*id))
        };
        for _ in 0..DRAIN_TRIES {
            let Some(machine) = departed(self) else { return Ok(()) };
            if let Some(leader) = self.leader_of(self.roster().home()) {
                self.tell(leader, &AdminRequest::Drain(machine));
            }
            self.run_for(Duration::from_secs(1))?;
        }
        departed(self)
            .map_or(Ok(()), |id| Err(Broken::Progress.by(format!("{id} has left, and cannot be drained"))))
    }

    /// Does what `status` advises for a machine that has stood aside: stops it, and starts it on an empty directory.
    /// One that only the other history had admitted stays stopped.
    pub fn discard_rival_history(&mut self, machine: MachineId) -> Result<(), Violation> {
        self.inject(Fault::Crash(machine, Crash::Kill))?;
        self.inject(Fault::Injure(machine, Injury::Wipe))?;
        self.host(machine).has_left = !self.roster().machines.contains_key(&machine);
        self.inject(Fault::Restart(machine))
    }

    /// Does what `status` advises for every unsalvaged replica: reads it, and has it dropped. Returns the records.
    pub fn save_remains(&mut self) -> Result<Vec<(Bytes, Bytes)>, Violation> {
        let (census, mut saved) = (self.status(World::run_for)?, Vec::new());
        for (machine, groups) in diagnosis::unsalvaged(&census) {
            for &group in groups {
                saved.extend(self.save_replica(machine, group)?);
            }
        }
        Ok(saved)
    }

    /// Does the same for only those replicas that a loss interrupted in a copy, which a recovery reads and yet keeps (bug 411).
    pub fn save_unfinished_copies(&mut self) -> Result<(), Violation> {
        let unfinished = |(id, machine): (MachineId, &Machine)| {
            let status = machine.status();
            let kept = status.replicas.iter().filter(|replica| status.unsalvaged.contains(&replica.group));
            let copies = kept.filter(|replica| replica.repair.fetched_bytes > 0);
            Vec::from_iter(copies.map(|replica| (id, replica.group)))
        };
        for (machine, group) in Vec::from_iter(self.running().flat_map(unfinished)) {
            self.save_replica(machine, group)?;
        }
        Ok(())
    }

    pub(super) fn save_replica(
        &mut self,
        machine: MachineId,
        group: GroupId,
    ) -> Result<Vec<(Bytes, Bytes)>, Violation> {
        let remnants = self.read_remains(machine, group)?;
        let saved: Vec<_> = remnants.iter().flat_map(|remnant| pairs(&remnant.records)).collect();
        self.ask(machine, &AdminRequest::Recover(RecoveryRequest::Discard(group)))?;
        self.recovery.read.extend(saved.iter().cloned());
        self.recovery
            .saved_deletes
            .extend(remnants.into_iter().flat_map(|it| it.ext.deletes).map(|(keys, _)| keys));
        Ok(saved)
    }

    pub fn saved_deletes(&self) -> &[Fences] {
        &self.recovery.saved_deletes
    }

    /// Fails unless each value that a key was known to have at a loss has been salvaged or saved. No disk may have been
    /// wiped, every machine must have returned, and the operator must have saved what `status` listed.
    pub fn check_nothing_destroyed(&mut self) -> Result<(), Violation> {
        self.check_history()?;
        let kept = self.recovery.read.iter().map(|(key, value)| (&key[..], &value[..]));
        self.clients.history.find_destroyed(kept).map_or(Ok(()), |key| {
            let key = Key::from(key);
            Err(Broken::History.by(format!("an acknowledged put of {key:?} has left its last disk unread")))
        })
    }

    /// Whether a recovery has rebuilt any of these keys.
    pub(super) fn has_rebuilt(&self, keys: &Fences) -> bool {
        self.recovery.rebuilt.overlapping(keys).next().is_some()
    }

    pub(super) fn read_remains(
        &mut self,
        machine: MachineId,
        group: GroupId,
    ) -> Result<Vec<Remnant>, Violation> {
        let (mut read, mut cursor, deadline) = (Vec::new(), Some(Key::first()), self.now + PATIENCE);
        while let Some(from) = &cursor {
            let request = AdminRequest::Recover(RecoveryRequest::Remains(
                group,
                Fences::new(from, None),
                Position::default(),
            ));
            match self.ask(machine, &request)? {
                Some(AdminReply::Recovery(RecoveryReply::Remnants { remnants, next, .. })) => {
                    read.extend(remnants);
                    cursor = next;
                }
                _ if self.now < deadline => self.run_for(LOOK_EVERY)?,
                _ => {
                    return Err(
                        Broken::Progress.by(format!("{machine} does not give its remains of group {group}"))
                    );
                }
            }
        }
        Ok(read)
    }

    pub fn is_recovering(&self) -> bool {
        !self.recovery.under_way.is_empty()
    }

    /// How the latest run ended, if it has.
    pub fn recovery_result(&self) -> Option<&Result<(), Failure>> {
        self.recovery.result.as_ref()
    }

    /// Polls the procedure if its answers are in, and carries out the next action.
    pub(super) fn drive_recovery(&mut self, number: u64) -> Result<(), Violation> {
        let Some(mut run) = self.recovery.under_way.remove(&number) else { return Ok(()) };
        let is_open = |id: &u64| self.operator.awaited[id].is_none();
        if run
            .asked
            .as_ref()
            .is_some_and(|(ids, until)| self.now < *until && ids.iter().flatten().any(is_open))
        {
            self.recovery.under_way.insert(number, run);
            self.agenda.add(self.now + LOOK_EVERY, Event::Recover(number));
            return Ok(());
        }
        if let Some(replies) = self.take_replies(&mut run) {
            for reply in replies.iter().flatten() {
                if let AdminReply::Recovery(RecoveryReply::SoundPart { keys, changed_at, part }) = reply {
                    run.sound_parts.push((keys.clone(), *changed_at, part.clone()));
                }
            }
            run.procedure.handle_replies(replies);
        }
        let mut pause = LOOK_EVERY;
        match run.procedure.poll(self.now) {
            Action::Ask(requests) => {
                self.recovery.read.extend(requests.iter().flat_map(|(_, request)| adopted_by(request)));
                for (_, request) in &requests {
                    if let AdminRequest::Recover(RecoveryRequest::Live(_, GroupRequest::Revert(reversion))) =
                        request
                    {
                        self.concede_reversion(reversion, std::mem::take(&mut run.sound_parts));
                    }
                }
                let ids = requests.into_iter().map(|(address, request)| {
                    let (id, reply) = match self.answer_as_spare(&address, &request) {
                        Some(reply) => (self.operator.next_id(), Some(reply.into())),
                        None => {
                            let machine =
                                self.host_at(&address).filter(|&machine| self.machine(machine).is_some())?;
                            (self.send_as_operator(machine, &request), None)
                        }
                    };
                    self.operator.awaited.insert(id, reply);
                    Some(id)
                });
                let ids = ids.collect();
                run.asked = Some((ids, self.now + REQUEST_TIMEOUT));
            }
            Action::AwaitClocks(nodes) => {
                // The operator's clock is true, unless all the machines' are slow. It is then as slow as the best of them.
                let hosts = nodes.iter().filter_map(|node| self.host_at(node));
                let error =
                    hosts.map(|machine| self.hosts[&machine].wall_clock_error.min(0)).max().unwrap_or(0);
                let time =
                    World::time_of_day(self.now).earlier_by(Duration::from_micros(error.unsigned_abs()));
                run.procedure.handle_clocks(Ok(time))
            }
            Action::Wait(span) => pause = span,
            Action::Tell(progress) => {
                trace!(self, Story, "recovery: {progress:?}");
                match progress {
                    Progress::AtRisk(reported) => self.concede_loss(&reported, run.may_lose)?,
                    Progress::Entered(cluster) => self.cluster = cluster,
                    Progress::Forked { .. } => self.remove_leave_flags(),
                    _ => {}
                }
            }
            Action::Finish(result) => {
                trace!(self, Story, "recovery: {result:?}");
                if number == self.recovery.latest {
                    self.recovery.result = Some(result);
                }
                return Ok(());
            }
        }
        self.recovery.under_way.insert(number, run);
        self.agenda.add(self.now + pause, Event::Recover(number));
        Ok(())
    }

    fn take_replies(&mut self, run: &mut Run) -> Option<Vec<Result<AdminReply, String>>> {
        let (ids, _) = run.asked.take()?;
        let reply = |id: Option<u64>| match id.and_then(|id| self.operator.awaited.remove(&id).flatten()) {
            Some(Outcome::Failed(failure)) => Err(failure.message),
            outcome => outcome.and_then(decode).ok_or_else(|| "no answer".to_owned()),
        };
        Some(ids.into_iter().map(reply).collect())
    }

    /// Lets the keys of one reversion go back, but for those whose latest write some replica has said that it can read.
    /// A reversion that is only sent again has no `parts`, and excuses nothing more.
    fn concede_reversion(&mut self, reversion: &Reversion, mut parts: Vec<(Fences, Index, SoundPart)>) {
        parts.retain(|(keys, changed_at, _)| {
            *changed_at == reversion.changed_at && keys.encloses(&reversion.keys)
        });
        if parts.is_empty() || parts.iter().any(|(.., part)| part.is_whole()) {
            return;
        }
        let mut doubtful = RangeSet::default();
        doubtful.insert(&reversion.keys);
        for change in
            parts.iter().filter_map(|(.., part)| part.deltas.last()).flat_map(|top| top.changes.iter())
        {
            doubtful.remove(&Fences::new(change.key, Some(&[change.key, &[0]].concat())));
        }
        for keys in doubtful.iter() {
            let to = keys.high.key().map(|high| &high[..]);
            self.clients.history.allow_loss(&keys.low, to, self.now.as_micros());
        }
    }

    /// Lets the keys that no group serves go back if the run `may_lose`, and fails unless the operator was told of all of them.
    fn concede_loss(&mut self, reported: &[Fences], may_lose: bool) -> Result<(), Violation> {
        self.check_tree()?;
        let mut unowned = RangeSet::default();
        unowned.insert(&Fences::all());
        self.nodes()
            .filter(|node| node.fact.level == Level::LEAF)
            .for_each(|leaf| unowned.remove(&leaf.fact.fences));
        for keys in unowned.iter() {
            if !reported.iter().any(|range| range.encloses(&keys)) {
                return Err(
                    Broken::Tree.by(format!("{keys:?} has no owner, and the recovery does not say so"))
                );
            }
            self.recovery.rebuilt.insert(&keys);
            if may_lose {
                let to = keys.high.key().map(|high| &high[..]);
                self.clients.history.allow_loss(&keys.low, to, self.now.as_micros());
            }
        }
        Ok(())
    }
}

/// The records that a request of a recovery gives to the successor.
fn adopted_by(request: &AdminRequest) -> Vec<(Bytes, Bytes)> {
    let AdminRequest::Recover(RecoveryRequest::Live(_, GroupRequest::Adopt(adoption))) = request else {
        return Vec::new();
    };
    let leaves = adoption.nodes.iter().filter_map(|node| match &node.contents {
        Contents::Records(records) => Some(records),
        Contents::Children(_) => None,
    });
    leaves.flat_map(|records| pairs(records)).collect()
}

fn pairs(records: &Records) -> impl Iterator<Item = (Bytes, Bytes)> {
    let copy = Bytes::copy_from_slice;
    records.iter().filter_map(move |record| Some((copy(record.key), copy(record.value?))))
}
