//! One computer: its disk, its clock, and the process that drives its [`Machine`] as the server would.

use std::time::Duration;

use bytes::Bytes;
use rightlink_protocol::admin::ReplicaStatus;
use rightlink_protocol::compat::Addition;
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_protocol::storage::{DiskEvent, DiskRequest, DiskSpace};
use rightlink_protocol::{
    ClientId, ClusterId, Config, Effect, Envelope, Format, Machine, MachineId, Moment, RequestQueue, Start,
    Time, TimeOfDay, Uptime, codec,
};
use rightlink_wire::{Address, Request};

use super::agenda::Event;
use super::audit::AskedActs;
use super::clients::ConnectionNo;
use super::disk::{Disk, Image, Job};
use super::operator::OPERATOR;
use super::overrun::Overruns;
use super::processor::Thread;
use super::{Crash, Fault, Party, World, trace};
use crate::{Broken, Violation};

/// In microseconds: how long a process may take to get round to what has arrived, so that polls have batches.
const LONGEST_REACTION: u64 = 150;

/// Every simulation begins with the year 2027.
const FIRST_TIME_OF_DAY: TimeOfDay = TimeOfDay(1_798_761_600_000_000);

pub struct Host {
    pub address: Address,
    pub disk: Disk,
    pub overruns: Overruns,
    pub backup: Option<Image>,
    /// The real disk, while the machine runs on an empty directory in its place.
    pub unmounted: Option<Image>,
    /// Whether a process here has claimed an incarnation since the machine got a twin.
    pub has_claimed: bool,
    /// With no process, it refuses connections. Otherwise it is silent.
    pub refuses: bool,
    /// In microseconds.
    pub wall_clock_error: i64,
    /// How many times it has lost power.
    pub reboots: u64,
    /// See [`Fault::Starve`].
    pub slowdown: u32,
    pub process: Option<Process>,
    /// It has learned that it was drained, and has stopped for good.
    pub has_left: bool,
    /// The cluster that its `--leave-cluster` names.
    pub may_leave: Option<ClusterId>,
    /// The cluster after which its mark and its watermark are named.
    marked_cluster: ClusterId,
    /// What its last process would have reported, at the instant that it died.
    pub last_replicas: Vec<ReplicaStatus>,
}

pub struct Process {
    machine: Machine,
    pub start: Start,
    clock: Clock,
    /// While it is paused: when its clock stopped, if it did, and what has arrived since.
    backlog: Option<(Option<Time>, Vec<Input>)>,
    /// The requests that it has taken and not answered. One that came twice is owed two answers.
    owed: Vec<(ClientId, u64, Time)>,
    pub asked_acts: AskedActs,
    /// Used only with a cost model.
    pub thread: Thread,
    pub poll_at: Time,
    /// The timer that the machine last asked for. A poll for that time is on the agenda.
    alarm_at: Time,
    /// The first thing that it has encoded beyond its directory's format.
    pub addition: Option<Addition>,
}

struct Clock {
    began: Time,
    rate: f64,
}

impl Clock {
    fn read(&self, now: Time) -> Time {
        Time::from_micros(((now - self.began).as_micros() as f64 * self.rate) as u64)
    }

    /// The true time by which it shows `reading`.
    fn reaches(&self, reading: Time) -> Time {
        self.began + Duration::from_micros((reading.as_micros() as f64 / self.rate) as u64 + 2)
    }
}

pub enum Input {
    /// With the format and the cluster that the sender's greeting stated.
    Envelope(MachineId, Bytes, (Format, ClusterId)),
    /// With the process that was at the other end. A connection that was refused had none.
    LinkClosed(MachineId, Option<Start>),
    Dial(ConnectionNo),
    Request(ConnectionNo, Request),
    /// A request that another shard of the node has read.
    Dispatched(ConnectionNo, Request),
    FromOperator(Request),
    Disk(DiskEvent),
}

impl Process {
    pub fn pause(&mut self, clock_stops_at: Option<Time>) {
        self.backlog.get_or_insert((clock_stops_at, Vec::new()));
    }

    pub fn resume(&mut self, now: Time) -> Option<Vec<Input>> {
        let (clock_stopped_at, backlog) = self.backlog.take()?;
        if let Some(since) = clock_stopped_at {
            self.clock.began = self.clock.began + (now - since);
        }
        Some(backlog)
    }

    /// When the oldest request arrived that it has not answered.
    pub fn owes_since(&self) -> Option<Time> {
        self.owed.first().map(|&(.., since)| since)
    }

    fn take_request(&mut self, now: Time, client: ClientId, request: Request) {
        self.owed.push((client, request.id, now));
        self.asked_acts.note(client, &request, &self.machine);
        self.machine.handle_request(self.clock.read(now), client, request);
    }

    fn settle_debts(&mut self, effects: &[Effect]) -> Result<(), Violation> {
        for effect in effects {
            if let Effect::Reply(to, response) = effect {
                let owed = self.owed.iter().position(|&(client, id, _)| (client, id) == (*to, response.id));
                self.owed.remove(
                    owed.ok_or_else(|| Broken::History.by(format!("a second answer: {response:?}")))?,
                );
            }
        }
        Ok(())
    }
}

impl Host {
    /// A computer on which no process runs yet.
    pub fn new(address: Address, disk: Disk) -> Host {
        Host {
            address,
            may_leave: None,
            marked_cluster: disk.image.roster.cluster,
            disk,
            overruns: Overruns::default(),
            backup: None,
            unmounted: None,
            has_claimed: false,
            refuses: true,
            wall_clock_error: 0,
            reboots: 0,
            slowdown: 1,
            process: None,
            has_left: false,
            last_replicas: Vec::new(),
        }
    }

    pub fn machine(&self) -> Option<&Machine> {
        self.process.as_ref().map(|process| &process.machine)
    }

    /// Gives `--leave-cluster` to a process that has just started, and to all later ones.
    pub fn allow_leaving(&mut self, cluster: ClusterId) {
        self.may_leave = Some(cluster);
        self.process.iter_mut().for_each(|process| process.machine.allow_leaving(cluster));
    }

    pub fn note_space(&mut self, space: Option<DiskSpace>) {
        self.process.iter_mut().for_each(|process| process.machine.note_space(space));
    }

    pub fn weigh_replicas(&mut self, compresses: bool) {
        if let Some(process) = &mut self.process {
            process.machine.weigh_replicas(|page| self.disk.image.bytes_of(page, compresses));
        }
    }

    pub fn start(&self) -> Option<Start> {
        self.process.as_ref().map(|process| process.start)
    }

    pub fn is_paused(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.backlog.is_some())
    }
}

impl World {
    /// What a wall clock that is right shows at `time`.
    pub fn time_of_day(time: Time) -> TimeOfDay {
        TimeOfDay(FIRST_TIME_OF_DAY.0 + time.as_micros())
    }

    /// Sets up the computer of a machine that `roster` lists.
    pub(super) fn admit(&mut self, applicant: &Applicant, roster: Roster) -> MachineId {
        let id = roster.machine_at(&applicant.address).expect("the roster lists the applicant");
        let disk = Disk::new(Image::blank(roster), self.setup.sync_time);
        self.hosts.insert(id, Host::new(applicant.address.clone(), disk));
        self.boot(id, applicant.start);
        id
    }

    pub(super) fn boot(&mut self, me: MachineId, start: Start) {
        let error = 1.0 + (self.setup.clock_error - 1.0) * self.rng.f64();
        let clock = Clock { began: self.now, rate: if self.rng.bool() { error } else { 1.0 / error } };
        if clock.rate != 1.0 {
            trace!(self, Story, "{me} has a clock that runs at {:.3}", clock.rate);
        }
        let (cache_bytes, limits) = (self.setup.cache_bytes, self.setup.limits);
        let (trusts_watermark, shards) = (self.setup.trusts_watermarks, self.setup.shards);
        let (is_crowded, space) = (self.setup.is_crowded, self.space_of(me));
        let host = self.host(me);
        if host.marked_cluster != host.cluster() {
            (host.marked_cluster, host.disk.mark, host.disk.watermark) = (host.cluster(), None, None);
        }
        let config = Config { me, start, roster: host.disk.image.roster.clone(), cache_bytes, limits };
        let mut machine = Machine::new(Time::ZERO, config, host.disk.recover(start));
        // The processes of a real computer share one clock, so those with rates of their own know no uptime.
        if error == 1.0 {
            machine.handle_uptime(Uptime { boot: host.reboots, elapsed: clock.began - Time::ZERO });
        }
        machine.handle_format(host.disk.image.format);
        machine.want_shards(Some(shards));
        machine.handle_crowding(is_crowded);
        machine.employ(Box::new(Vec::new()));
        machine.note_space(space);
        // A simulated machine leaves for good in the step in which it is removed.
        machine.allow_farewell();
        if trusts_watermark {
            machine.trust_watermark();
        }
        let (poll_at, alarm_at) = (Time::NEVER, Time::NEVER);
        let (owed, thread) = (Vec::new(), Thread::default());
        host.process = Some(Process {
            machine,
            start,
            clock,
            backlog: None,
            owed,
            asked_acts: AskedActs::default(),
            thread,
            poll_at,
            alarm_at,
            addition: None,
        });
        host.may_leave.into_iter().for_each(|cluster| host.allow_leaving(cluster));
        let health = host.disk.health;
        self.deliver(me, Input::Disk(DiskEvent::Full(health.is_full())));
        self.report_log_room(me);
    }

    fn report_log_room(&mut self, id: MachineId) {
        if let Some(room) = self.hosts[&id].disk.log_room() {
            self.deliver(id, Input::Disk(room));
        }
    }

    pub(super) fn deliver(&mut self, id: MachineId, input: Input) {
        let host = self.hosts.get_mut(&id).expect("the machine was admitted");
        let names_other_cluster = match input {
            Input::Envelope(.., (_, cluster)) => cluster != host.cluster(),
            Input::Dial(_) | Input::Request(..) => self.cluster != host.cluster(),
            _ => false,
        };
        let Some(process) = host.process.as_mut().filter(|_| !names_other_cluster) else {
            return self.bounce(id, input);
        };
        if let Some((_, backlog)) = &mut process.backlog {
            return backlog.push(input);
        }
        if self.setup.costs.is_some() {
            process.thread.unread.push(input);
            self.poll_soon(id);
        } else if self.hand_over(id, input) {
            self.poll_soon(id);
        }
    }

    /// Has a running process deal with an input. Returns whether it reached the machine, which must then be polled.
    pub(super) fn hand_over(&mut self, id: MachineId, input: Input) -> bool {
        // A machine that waits for a fork hears only requests, and only a newer tool can fork.
        if input.is_from_tool_beyond(self.directory_format(id))
            || self.machine(id).is_some_and(Machine::is_leaving)
        {
            return self.pass_to_machine(id, input);
        }
        self.watch_format(id, |world| world.pass_to_machine(id, input))
    }

    fn pass_to_machine(&mut self, id: MachineId, input: Input) -> bool {
        let holder =
            if let Input::Request(_, request) = &input { self.shard_for(id, request.group) } else { None };
        let process = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut()).expect("it is running");
        let (machine, now) = (&mut process.machine, process.clock.read(self.now));
        match input {
            Input::Envelope(from, bytes, (format, _)) => {
                let envelope: Envelope = codec::decode(&bytes).expect("a machine encoded it");
                trace!(self, Everything, "{id} from {from}: {envelope:?}");
                machine.handle_format(format);
                machine.handle_envelope(now, envelope);
            }
            Input::LinkClosed(peer, start) => {
                trace!(self, Everything, "{id} lost its link to {peer}");
                machine.handle_link_closed(now, peer, start);
            }
            Input::Dial(connection) => {
                self.accept(connection);
                return false;
            }
            Input::Request(connection, request) if self.clients.is_open_to(connection, process.start) => {
                trace!(self, Everything, "{id} from {connection:?}: {request:?}");
                if let Some(holder) = holder.filter(|&holder| holder != id) {
                    self.agenda.add(self.now, Event::Input(holder, Input::Dispatched(connection, request)));
                    return false;
                }
                process.take_request(self.now, connection.into(), request);
            }
            Input::Dispatched(connection, request) => {
                process.take_request(self.now, connection.into(), request)
            }
            Input::Request(connection, _) => {
                self.hang_up(connection);
                return false;
            }
            Input::FromOperator(request) => process.take_request(self.now, OPERATOR, request),
            Input::Disk(event) => {
                trace!(self, Everything, "{id} from its disk: {event:?}");
                machine.handle_disk(now, event);
            }
        }
        true
    }

    /// Something has arrived for a process that is down.
    fn bounce(&mut self, id: MachineId, input: Input) {
        match input {
            _ if !self.hosts[&id].refuses => {}
            Input::Envelope(from, ..) => self.close_link(id, None, from),
            Input::Dial(connection) | Input::Request(connection, _) => self.hang_up(connection),
            Input::LinkClosed(..) | Input::Dispatched(..) | Input::FromOperator(_) | Input::Disk(_) => {}
        }
    }

    pub(super) fn close_link(&mut self, from: MachineId, start: Option<Start>, to: MachineId) {
        if let Some(delay) = self.network.carry(Party::Machine(from), Party::Machine(to), &mut self.rng) {
            self.agenda.add(self.now + delay, Event::Input(to, Input::LinkClosed(from, start)));
        }
    }

    pub(super) fn poll_soon(&mut self, id: MachineId) {
        let at = self.now + Duration::from_micros(self.rng.u64(..LONGEST_REACTION));
        if let Some(process) = self.host(id).process.as_mut().filter(|process| process.poll_at == Time::NEVER)
        {
            process.poll_at = at;
            self.agenda.add(at, Event::Poll(id));
        }
    }

    /// Says how long a machine's thread has lately waited for a core, each time that it had work.
    pub(super) fn tell_core_wait(&mut self, id: MachineId, wait: Duration) {
        if let Some(process) = &mut self.host(id).process {
            process.machine.handle_core_wait(wait);
        }
    }

    /// Tells every machine what its links have sent and lost.
    pub(super) fn tell_segments(&mut self) {
        for ((id, peer), (sent, lost)) in std::mem::take(&mut self.network.segments) {
            if let Some(process) = &mut self.host(id).process {
                process.machine.handle_segments(peer, sent, lost);
            }
        }
    }

    /// Says how busy a machine's thread has been. Without a cost model, only the caller can.
    pub fn tell_busy(&mut self, id: MachineId, share: f32) {
        if let Some(process) = &mut self.host(id).process {
            process.machine.handle_busy(share);
            process.machine.handle_saturation(share);
        }
    }

    /// Says what share of the last second's processor time a hypervisor has withheld from a machine.
    pub fn tell_steal(&mut self, id: MachineId, share: f32) {
        if let Some(process) = &mut self.host(id).process {
            process.machine.handle_steal(share);
        }
    }

    /// Gives one of the driver's measures to a machine, if that is running.
    pub(super) fn tell_measure(&mut self, id: MachineId, measure: impl FnOnce(&mut Machine)) {
        if let Some(process) = &mut self.host(id).process {
            measure(&mut process.machine);
        }
    }

    /// Says how long clients' requests are waiting for a machine. Without a cost model, only the caller can.
    pub fn tell_queue(&mut self, id: MachineId, queue: RequestQueue) {
        if let Some(process) = &mut self.host(id).process {
            process.machine.handle_queue(queue);
        }
    }

    /// Says in what shares of the time a machine's thread has run, and has waited for a core.
    pub fn tell_cpu_use(&mut self, id: MachineId, running: f32, waiting: f32) {
        if let Some(process) = &mut self.host(id).process {
            process.machine.handle_cpu_use(running, waiting);
        }
    }

    /// Gives a machine the roster with which a `--join` seed has answered, as the server does after a restart.
    pub fn tell_seed_roster(&mut self, id: MachineId, roster: Roster) {
        let now = self.now;
        if let Some(process) = &mut self.host(id).process {
            process.machine.handle_seed_roster(process.clock.read(now), roster);
        }
        self.poll_soon(id);
    }

    pub(super) fn prepare_to_stop(&mut self, id: MachineId) {
        let now = self.now;
        if let Some(process) = &mut self.host(id).process {
            process.machine.prepare_to_stop(process.clock.read(now));
        }
        self.poll_soon(id);
    }

    pub(super) fn poll_machine(&mut self, id: MachineId) -> Result<(), Violation> {
        let now = self.now;
        let process = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut());
        let Some(process) = process.filter(|process| process.poll_at <= now || process.alarm_at <= now)
        else {
            return Ok(());
        };
        if process.backlog.is_some() {
            process.poll_at = Time::NEVER;
        } else if self.setup.costs.is_some() {
            self.ask_for_turn(id);
        } else {
            let effects = self.collect_effects(id)?;
            self.carry_out_all(id, effects, Duration::ZERO)?;
        }
        Ok(())
    }

    /// Polls a running machine, and sets its alarm.
    pub(super) fn collect_effects(&mut self, id: MachineId) -> Result<Vec<Effect>, Violation> {
        let effects = self.watch_format(id, |world| world.poll_process(id))?;
        self.follow_format(id, &effects)?;
        Ok(effects)
    }

    /// Lets a machine find out which of its peers' computers are off, or cut off from it.
    fn look_for_lost_hosts(&mut self, id: MachineId) {
        let mut process = self.host(id).process.take().expect("it is running");
        let is_cut = |from, to| self.network.cuts.contains(&(Party::Machine(from), Party::Machine(to)));
        let is_off = |peer| self.hosts.get(&peer).is_some_and(|host| host.process.is_none() && !host.refuses);
        let now = process.clock.read(self.now);
        process.machine.look_for_lost_hosts(now, |peer| is_off(peer) || is_cut(id, peer) || is_cut(peer, id));
        self.host(id).process = Some(process);
    }

    fn poll_process(&mut self, id: MachineId) -> Result<Vec<Effect>, Violation> {
        self.look_for_lost_hosts(id);
        let host = self.hosts.get_mut(&id).expect("the machine was admitted");
        let (now, error, process) =
            (self.now, host.wall_clock_error, host.process.as_mut().expect("it is running"));
        process.poll_at = Time::NEVER;
        let mut effects = Vec::new();
        process.machine.handle_time_of_day(TimeOfDay(World::time_of_day(now).0.saturating_add_signed(error)));
        if process.machine.divide_turn() {
            process.machine.poll(process.clock.read(now), &mut effects);
        }
        let wake = process.machine.poll(process.clock.read(now), &mut effects);
        let alarm_at = process.clock.reaches(wake).max(now + Duration::from_micros(1));
        if std::mem::replace(&mut process.alarm_at, alarm_at) != alarm_at {
            self.agenda.add(alarm_at, Event::Poll(id));
        }
        process.settle_debts(&effects)?;
        if process.machine.roster().cluster == self.cluster {
            self.watch.see_leaderships(
                id,
                (process.start, self.twins.contains_key(&id)),
                &process.machine,
            )?;
            self.check_alarms(id)?;
            self.check_restart(id)?;
        }
        self.check_audit(id, &effects)?;
        Ok(effects)
    }

    /// Acts on a poll, and on any ambush that it has sprung. Messages and replies leave so much `later`.
    pub(super) fn carry_out_all(
        &mut self,
        id: MachineId,
        mut effects: Vec<Effect>,
        later: Duration,
    ) -> Result<(), Violation> {
        let moments = self.host(id).process.as_mut().expect("it was just polled").machine.take_moments();
        for moment in moments {
            trace!(self, Story, "{id} {moment:?}");
            *self.coverage.reached.entry(moment).or_default() += 1;
        }
        self.host(id).has_claimed |= moments.contains(Moment::IncarnationClaimed);
        let ambush = self.take_ambush(moments);
        if ambush.as_ref().is_some_and(|ambush| ambush.cuts_short) {
            effects.truncate(self.rng.usize(..=effects.len()));
        }
        effects.into_iter().for_each(|effect| self.carry_out(id, effect, later));
        self.begin_disk_jobs(id);
        if self.machine(id).is_some_and(Machine::is_removed) {
            self.host(id).has_left = true;
            self.inject(Fault::Crash(id, Crash::Kill))?;
        }
        self.start_new_shards(id);
        self.enter_next_cluster(id)?;
        self.obey_eviction(id)?;
        ambush.map_or(Ok(()), |ambush| self.spring(ambush, id))
    }

    fn carry_out(&mut self, id: MachineId, effect: Effect, later: Duration) {
        match effect {
            Effect::Reply(OPERATOR, response) => self.answer_operator(response),
            Effect::Reply(ClientId(connection), response) => {
                self.reply(ConnectionNo(connection), response, later)
            }
            Effect::Send { to, envelope, .. } => self.send(id, to, &envelope, later),
            Effect::Disk(request) => {
                trace!(self, Everything, "{id} to its disk: {}", summarise(&request));
                self.host(id).disk.submit(request);
            }
        }
    }

    fn send(&mut self, from: MachineId, to: MachineId, envelope: &Envelope, later: Duration) {
        let delay = self.network.carry(Party::Machine(from), Party::Machine(to), &mut self.rng);
        // The roster may list a machine that has not yet heard that it was admitted.
        let Some(delay) = delay.filter(|_| self.hosts.contains_key(&to)) else { return };
        let (delay, greeting) = (later + delay, (self.directory_format(from), self.hosts[&from].cluster()));
        let bytes = Bytes::from(codec::encode(envelope));
        assert!(
            bytes.len() <= self.setup.limits.frame_bytes,
            "{from} sent an envelope of {} bytes",
            bytes.len()
        );
        let delay =
            delay + self.network.strain(from, Party::Machine(to), bytes.len(), self.now, &mut self.rng);
        if let Some(later) = self.network.repeat(&mut self.rng).filter(|_| envelope.may_repeat()) {
            self.agenda.add(
                self.now + delay + later,
                Event::Input(to, Input::Envelope(from, bytes.clone(), greeting)),
            );
        }
        self.agenda.add(self.now + delay, Event::Input(to, Input::Envelope(from, bytes, greeting)));
    }

    pub(super) fn begin_disk_jobs(&mut self, id: MachineId) {
        let host = self.hosts.get_mut(&id).expect("the machine was admitted");
        while let Some((start, (span, job))) = host.start().zip(host.disk.begin(&mut self.rng)) {
            self.agenda.add(self.now + span, Event::Disk(id, start, job));
        }
        self.watch_for_overrun(id);
    }

    pub(super) fn finish_disk_job(&mut self, id: MachineId, start: Start, job: Job) -> Result<(), Violation> {
        if self.host(id).start() == Some(start) {
            let event = self.host(id).disk.finish(job)?;
            self.begin_disk_jobs(id);
            self.deliver(id, Input::Disk(event));
            if matches!(job, Job::Sync(_)) || self.hosts[&id].disk.health == super::DiskHealth::Exhausted {
                self.report_log_room(id);
            }
        }
        Ok(())
    }
}

fn summarise(request: &DiskRequest) -> String {
    match request {
        DiskRequest::Append(batch) => format!("append {} bytes, {:?}", batch.bytes.len(), batch.mark),
        DiskRequest::Read(page) | DiskRequest::ReadInBackground(page) => format!("read {page:?}"),
        DiskRequest::ReadParts(page, parts) => format!("read {parts:?} of {page:?}"),
        DiskRequest::ReadExcerpts(page, excerpts) => format!("read {excerpts:?} of {page:?}"),
        DiskRequest::Verify(page) | DiskRequest::Scrub(page) => format!("verify {page:?}"),
        DiskRequest::Digest(_, nodes) => format!("digest {} nodes", nodes.len()),
        DiskRequest::ReadEncoded(page) => format!("read {page:?} as it is stored"),
        DiskRequest::LayOut(page, _) => format!("lay out {page:?}"),
        DiskRequest::Wipe(number) => format!("wipe {number}"),
        DiskRequest::ReleaseSetAside => "release what was set aside".into(),
        DiskRequest::Store(write) => {
            let pages: Vec<_> = write
                .pages
                .iter()
                .map(|(page, _)| page)
                .chain(write.encoded.iter().map(|(page, _)| page))
                .collect();
            format!(
                "store {pages:?} and {} rows, free {:?}, cover {:?}",
                write.rows.len(),
                write.free,
                write.covers
            )
        }
    }
}
