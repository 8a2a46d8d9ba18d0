//! What must come true once nothing is broken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rightlink_census::diagnosis;
use rightlink_check::{Copies, Evidence, Page, Replica, Report, verify};
use rightlink_protocol::admin::{AdminReply, AdminRequest, Chore, ProofStatus, ReplicaStatus};
use rightlink_protocol::roster::{GroupEntry, Stage, is_stash};
use rightlink_protocol::{Machine, MachineId, Time};
use rightlink_tree::{Fences, GroupId, Key, Level, Rows};
use rightlink_wire::{Op, Outcome, Scan};

use super::{ClientKind, World, trace};
use crate::{Broken, Violation};

/// Far more than a recovery takes, so that missing it means being stuck.
const PATIENCE: Duration = Duration::from_secs(30);
const BEFORE_VOUCHING: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(5);

/// Why the cluster has not settled.
type Unsettled = String;

impl World {
    /// Runs until every group is whole and has a leader, and every disk has recovered.
    pub fn await_groups(&mut self) -> Result<(), Violation> {
        self.insist(|world| Ok(world.check_groups()))
    }

    /// Runs until, besides, every machine that is being drained has left and every surplus group has retired.
    pub fn await_drains(&mut self) -> Result<(), Violation> {
        self.insist(|world| Ok(world.check_groups().and_then(|()| world.check_drains())))
    }

    fn check_drains(&self) -> Result<(), Unsettled> {
        let roster = self.roster();
        if let Some((group, entry)) = roster.groups.iter().find(|(_, entry)| entry.stage != Stage::Open) {
            return Err(format!("group {group} is still {:?}", entry.stage));
        }
        let is_leaving = |id: &MachineId| roster.is_draining(*id) || roster.has_removed_machine(*id);
        self.machines().into_iter().find(is_leaving).map_or(Ok(()), |id| Err(format!("{id} has not left")))
    }

    /// Runs until all work is done, the replicas agree on every record, and every copy is fresh. The cluster
    /// must have been healed, and have no load.
    pub fn settle(&mut self) -> Result<Report, Violation> {
        self.hold(Chore::Posts, Duration::ZERO);
        self.hold(Chore::Relays, Duration::ZERO);
        let deadline = self.now + PATIENCE;
        self.insist(|world| match world.check_groups().and_then(|()| world.check_quiet()) {
            Ok(()) => world.check_convergence(deadline),
            Err(unsettled) => Ok(Err(unsettled)),
        })
    }

    fn insist<T>(
        &mut self,
        mut look: impl FnMut(&mut World) -> Result<Result<T, Unsettled>, Violation>,
    ) -> Result<T, Violation> {
        let (mut deadline, mut vouch_at) = (self.now + PATIENCE, self.now + BEFORE_VOUCHING);
        let mut may_fork = self.has_operator_for_restarts;
        loop {
            if self.now >= vouch_at {
                vouch_at = self.now + BEFORE_VOUCHING;
                self.vouch_beside_injured_disks();
                self.save_stashes()?;
            }
            match look(self)? {
                Ok(found) => return Ok(found),
                Err(_)
                    if self.now >= deadline
                        && may_fork
                        && self.refuses_for_lost_electorate()
                        && !self.refuses_for_double_injury() =>
                {
                    self.fork_without_loss()?;
                    (deadline, may_fork) = (self.now + PATIENCE, false);
                }
                Err(unsettled) if self.now >= deadline => {
                    for (_, machine) in self.hosts.iter().filter_map(|(id, host)| Some((id, host.machine()?)))
                    {
                        trace!(self, Story, "{:?}", machine.status());
                    }
                    return Err(Broken::Progress.by(unsettled));
                }
                Err(unsettled) => trace!(self, Story, "waiting: {unsettled}"),
            }
            self.run_for(LOOK_EVERY)?;
        }
    }

    /// Gives the word that a machine needs if it has rebooted while another's disk was lost. Where no other disk of the
    /// group has ever been harmed, it gets none.
    fn vouch_beside_injured_disks(&mut self) {
        let needs_word = |(id, status): &(MachineId, ReplicaStatus)| {
            let listed = self.roster().groups.get(&status.group).into_iter().flat_map(GroupEntry::holders);
            let mut holders = listed.chain(status.voters.iter().copied());
            status.proof == ProofStatus::MayBeImage
                && !self.doubly_injured.contains(&status.group)
                && holders.any(|holder| holder != *id && self.ever_injured.contains(&holder))
        };
        let machines: BTreeSet<_> =
            self.statuses().into_iter().filter(needs_word).map(|(id, _)| id).collect();
        machines
            .into_iter()
            .chain(self.suspects_beside_lost_electors())
            .for_each(|machine| self.tell(machine, &AdminRequest::Vouch));
    }

    /// Saves a stash that `status` lists, if a group has leapt past its machine or it [looks rebuilt](World::looks_rebuilt).
    /// No other stash gets such help.
    fn save_stashes(&mut self) -> Result<(), Violation> {
        let may_be_due = |(id, machine): (MachineId, &Machine)| {
            (self.watch.has_leapt_past(id) || self.has_rebuilt(&Fences::all()))
                && machine.status().unsalvaged.into_iter().any(is_stash)
        };
        if !self.running().any(may_be_due) {
            return Ok(());
        }
        for (id, groups) in diagnosis::unsalvaged(&self.status(World::run_for)?) {
            for &stash in groups.iter().filter(|&&group| is_stash(group)) {
                if self.watch.has_leapt_past(id)
                    || self.read_remains(id, stash)?.iter().any(|leaf| self.looks_rebuilt(&leaf.fences))
                {
                    self.save_replica(id, stash)?;
                }
            }
        }
        Ok(())
    }

    /// Whether a recovery has rebuilt any of these keys, or rebuilt so many ranges that the roster joined two across them.
    fn looks_rebuilt(&self, keys: &Fences) -> bool {
        let widened = self.roster().ranges_at_risk().iter().filter(|ranges| ranges.is_widened);
        self.has_rebuilt(keys) || widened.flat_map(|ranges| &ranges.list).any(|range| range.overlaps(keys))
    }

    fn statuses(&self) -> Vec<(MachineId, ReplicaStatus)> {
        let of_each = self.running().map(|(id, machine)| (id, machine.status().replicas));
        of_each.flat_map(|(id, replicas)| replicas.into_iter().map(move |replica| (id, replica))).collect()
    }

    /// Whether a group in which two disks forgot at once refuses for that reason, as Rule 9 says it must.
    pub(crate) fn refuses_for_double_injury(&self) -> bool {
        self.statuses().iter().any(|(_, status)| {
            self.doubly_injured.contains(&status.group)
                && matches!(status.proof, ProofStatus::MajorityForgot { .. })
        })
    }

    fn check_groups(&self) -> Result<(), Unsettled> {
        let (roster, statuses) = (self.roster(), self.statuses());
        if let Some((id, status)) = statuses.iter().find(|(_, status)| status.proof != ProofStatus::Proven) {
            return Err(format!("a replica is {:?}: group {} on {id}", status.proof, status.group));
        }
        if let Some((id, status)) =
            statuses.iter().find(|(id, status)| !roster.members_of(status.group).contains(id))
        {
            return Err(format!("a replica of group {} is left over on {id}", status.group));
        }
        if let Some(id) = roster.machines.keys().find(|&&id| roster.is_missing(id)) {
            return Err(format!("{id} is still taken for missing"));
        }
        for (group, entry) in &roster.groups {
            if entry.reseating.is_some() {
                return Err(format!("the roster is waiting for group {group} to settle"));
            }
            let leader = statuses.iter().find(|(_, status)| status.group == *group && status.serving);
            let (_, leader) = leader.ok_or_else(|| format!("no leader serves group {group}"))?;
            if leader.voters.len() != entry.members.len()
                || entry.members.iter().any(|m| !leader.voters.contains(m))
            {
                return Err(format!("the voters are not the roster's in group {group}: {:?}", leader.voters));
            }
        }
        if let Some((id, _)) = self.running().find(|(_, machine)| machine.roster().edition < roster.edition) {
            return Err(format!("an old roster is still on {id}"));
        }
        self.check_incarnations()?;
        self.check_electorate()?;
        match self.running().find(|&(id, _)| !self.has_recovered(id)) {
            Some((id, _)) => Err(format!("the disk has not recovered on {id}")),
            None if self.is_joining() => Err("a machine is still asking to join".into()),
            None => Ok(()),
        }
    }

    /// A process that has been replaced calls itself proven until another replica tells it so.
    fn check_incarnations(&self) -> Result<(), Unsettled> {
        let mut digests = BTreeMap::new();
        for (group, digest) in self.running().flat_map(|(_, machine)| machine.incarnation_digests()) {
            if *digests.entry(group).or_insert(digest) != digest {
                return Err(format!("the replicas know different incarnations in group {group}"));
            }
        }
        Ok(())
    }

    fn check_quiet(&self) -> Result<(), Unsettled> {
        if let Some(since) = self.hosts.values().find_map(|host| host.process.as_ref()?.owes_since()) {
            return Err(format!("a request is unanswered, which came at {since:?}"));
        }
        let statuses = self.statuses();
        for (id, status) in &statuses {
            let lags = statuses
                .iter()
                .any(|(_, other)| other.group == status.group && other.applied > status.applied);
            let work = [(lags, "entries"), (status.unposted > 0, "posts"), (status.handoffs > 0, "handoffs")];
            if let Some((_, what)) = work.iter().find(|(is_left, _)| *is_left) {
                return Err(format!("there are {what} still to do in group {} on {id}", status.group));
            }
        }
        self.check_trails()
    }

    /// Reads every replica from its disk, as `rightlink check` does.
    ///
    /// That can take many seconds, and a node that moves meanwhile may be seen twice or not at all. If such a reading is
    /// the last before `deadline`, the replicas are read again. That counts only if the cluster has made no progress since
    /// the deadline and has no work left, so it gains no time by it.
    fn check_convergence(&mut self, deadline: Time) -> Result<Result<Report, Unsettled>, Violation> {
        let (began, mut evidence) = (self.now, Evidence::default());
        evidence.replicas = match self.read_replicas()? {
            Ok(replicas) => replicas,
            Err(unread) => return Ok(Err(unread)),
        };
        for machine in self.running().map(|(id, _)| id).collect::<Vec<_>>() {
            let Some(copies) = self.read_copies(machine)? else {
                return Ok(Err(format!("the copies cannot be read on {machine}")));
            };
            evidence.copies.push(copies);
        }
        let verdict = self.judge_convergence(&evidence)?;
        if verdict.is_ok() || self.now < deadline || !(began..=deadline).contains(&self.last_progress_at()?) {
            return Ok(verdict);
        }
        // A cluster that is stuck makes no progress either, and no reading shows a follower's lag or an open handoff.
        if let Err(unsettled) = self.check_groups().and_then(|()| self.check_quiet()) {
            return Ok(Err(unsettled));
        }
        trace!(self, Story, "the tree changed while it was read, and is read again");
        evidence.replicas = match self.read_replicas()? {
            Ok(replicas) => replicas,
            Err(unread) => return Ok(Err(unread)),
        };
        if self.last_progress_at()? > deadline { Ok(verdict) } else { self.judge_convergence(&evidence) }
    }

    fn judge_convergence(&self, evidence: &Evidence) -> Result<Result<Report, Unsettled>, Violation> {
        let report = verify(evidence);
        if let Some(finding) = report.violations.first() {
            return Err(Broken::Tree.by(finding));
        }
        Ok(match report.unsettled.first() {
            Some(finding) => Err(finding.to_string()),
            None if !report.is_converged() => Err(format!("{} copies are stale", report.stale_copies())),
            None if report.unreadable_leaves > 0 => Err("a leaf cannot be read".into()),
            None if report.most_children > self.setup.settings.fanout.into() => {
                Err("a node is overfull".into())
            }
            None => Ok(report),
        })
    }

    fn read_replicas(&mut self) -> Result<Result<Vec<Replica>, Unsettled>, Violation> {
        let mut replicas = Vec::new();
        let height = self.statuses().iter().map(|(_, status)| status.nodes.len() as u8).max().unwrap_or(0);
        for (machine, status) in self.statuses() {
            let mut pages = Vec::new();
            // Nodes may arrive while others are read, and a replica is judged by all that it lacks.
            for level in (0..=height).map(Level) {
                let Some(read) = self.read_nodes(machine, status.group, level)? else {
                    return Ok(Err(format!("group {} cannot be read on {machine}", status.group)));
                };
                pages.extend(read);
            }
            replicas.push(Replica { machine, group: status.group, leads: status.serving, pages });
        }
        Ok(Ok(replicas))
    }

    fn read_nodes(
        &mut self,
        machine: MachineId,
        group: GroupId,
        level: Level,
    ) -> Result<Option<Vec<Page>>, Violation> {
        let (mut pages, mut cursor) = (Vec::new(), Some(Key::first()));
        while let Some(from) = cursor {
            let reply =
                self.ask(machine, &AdminRequest::Nodes { group, level, keys: Fences::new(&from, None) })?;
            let Some(AdminReply::Nodes { applied, nodes, next }) = reply else { return Ok(None) };
            pages.push(Page { applied, nodes });
            cursor = next;
        }
        Ok(Some(pages))
    }

    fn read_copies(&mut self, machine: MachineId) -> Result<Option<Copies>, Violation> {
        let mut all = Vec::new();
        for level in (1..=self.machine(machine).map_or(0, |machine| machine.status().root_level.0)).map(Level)
        {
            let mut cursor = Some(Key::first());
            while let Some(from) = cursor {
                let reply =
                    self.ask(machine, &AdminRequest::Copies { level, keys: Fences::new(&from, None) })?;
                let Some(AdminReply::Copies { copy, next }) = reply else { return Ok(None) };
                all.push(copy);
                cursor = next;
            }
        }
        Ok(Some(Copies { machine, copies: all }))
    }

    /// A new client scans everything, so that [`World::check_history`] sees whatever was lost. Returns how
    /// many records there are.
    pub fn read_back(&mut self, reverse: bool) -> Result<usize, Violation> {
        let (scan, mut records) =
            (Scan { from: Bytes::new(), to: None, reverse, max_rows: 0, max_bytes: 0 }, 0);
        let of_tables = Scan { from: rightlink_wire::TABLES_START.into(), ..scan.clone() };
        self.scan_all(scan, |rows| records += rows.len())?;
        // Only an ascending scan goes from one table to another.
        if reverse && self.roster().format() >= rightlink_protocol::Format::V10 {
            self.scan_all(Scan { reverse: false, ..of_tables }, |rows| records += rows.len())?;
        }
        Ok(records)
    }

    /// Has a new client follow `scan` to its end, and shows each page to `visit`.
    pub fn scan_all(&mut self, mut scan: Scan, mut visit: impl FnMut(&Rows)) -> Result<(), Violation> {
        let client = self.add_client(ClientKind::Smart(self.machines()));
        loop {
            let page = match self.call(client, Op::Scan(scan.clone()), TIMEOUT)?.result {
                Ok(Outcome::Page(page)) => page,
                other => {
                    return Err(Broken::Progress.by(format!("the read-back ended in {other:?} at {scan:?}")));
                }
            };
            visit(&page.rows);
            let Some(cursor) = page.cursor else { return Ok(()) };
            scan.resume(cursor);
        }
    }
}
