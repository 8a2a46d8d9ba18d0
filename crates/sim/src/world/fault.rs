//! Everything that can be done to a cluster, and undone.

use std::time::Duration;

use rightlink_protocol::roster::is_stash;
use rightlink_protocol::storage::DiskEvent;
use rightlink_protocol::{MachineId, Moment, Moments, Start, Time};

use super::agenda::Event;
use super::disk::Image;
use super::host::{Host, Input};
use super::{DiskHealth, Party, TwinDisk, Weather, World, trace};
use crate::Violation;

/// A fault that does not apply, such as restarting a machine that is up, does nothing.
#[derive(Clone, Debug)]
pub enum Fault {
    Crash(MachineId, Crash),
    /// Crashes all the shards of this machine's node at once.
    CrashNode(MachineId, Crash),
    Restart(MachineId),
    Pause(MachineId),
    /// A pause in which the clock stands still, as in a virtual machine, so that it cannot tell it happened.
    Suspend(MachineId),
    Resume(MachineId),
    /// The machine's work takes so many times as long, as when a neighbour takes its processor. It needs a cost model.
    Starve(MachineId, u32),
    /// The machine hands over what it leads, as before a planned stop. A crash and a restart end that.
    PrepareToStop(MachineId),

    /// Nothing more passes from any of the first parties to any of the second.
    CutOneWay(Vec<Party>, Vec<Party>),
    Cut(Vec<Party>, Vec<Party>),
    /// Cuts the machine off from the other machines. Its clients still reach it.
    Isolate(MachineId),
    /// Undoes every cut.
    Reconnect,
    Weather(Weather),
    /// Whatever the machine sends, to clients too, takes so much longer from now on.
    Delay(MachineId, Duration),
    /// Whatever the first party sends to the second takes so much longer from now on. Healing does not shorten the way.
    Distance(Party, Party, Duration),
    /// This share of the packets to and from the machine is lost, and TCP sends them again.
    Lossy(MachineId, f64),
    /// The machine can send only so many bytes a second.
    ThinLink(MachineId, Option<u32>),
    /// The first machine's connection to the second closes, though both are well.
    CloseLink(MachineId, MachineId),

    /// The machine's wall clock is ahead by so many microseconds from now on. Healing does not set it right.
    WallClock(MachineId, i64),

    Disk(MachineId, DiskHealth),
    /// Copies the disk as it is, for [`Injury::Restore`].
    Backup(MachineId),
    /// Damaged pages aside, the machine must be down.
    Injure(MachineId, Injury),

    /// A second computer starts as this machine, without its address.
    Twin(MachineId, TwinDisk),
    /// The machine's two computers change places: the twin gets the address, and the other becomes the twin.
    MoveAddress(MachineId),
    /// Does to the machine's twin what the fault would do to the machine.
    OnTwin(MachineId, Box<Fault>),
    /// The twin is killed, and its disk is thrown away.
    ScrapTwin(MachineId),

    /// A new machine asks to be let in, until it is.
    Join,
    /// Strikes the next machine to pass this moment. If `cuts_short`, it has not yet done all that it decided.
    Ambush {
        moment: Moment,
        strike: Strike,
        cuts_short: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The process dies. Its connections close and the mark stays.
    Kill,
    /// The same, but nobody is told.
    Vanish,
    /// Nobody is told, and the mark is gone.
    PowerCut,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Injury {
    Wipe,
    Restore,
    /// The watermark goes back with the disk, as when an image of the whole machine is restored.
    RestoreWithWatermark,
    /// The watermark's directory is found empty or damaged.
    LoseWatermark,
    /// Another volume takes the place of the watermark's, as a bare mount point does. The next time, the first is back.
    SwapWatermark,
    /// The disk moves to another computer, and leaves its mark and its watermark behind. The next time, it moves back.
    Move,
    /// The machine finds an empty directory, until its volume is mounted again as it was.
    Unmount,
    Mount,
    /// The disk finds its store unreadable, and begins again.
    DamageStore,
    DamageLog,
    /// This share of them.
    DamagePages(f64),
    /// In every segment, only the leaf with the record at this position.
    DamageSegments(usize),
    /// The same, but the reads that include that leaf never finish.
    HangSegments(usize),
    /// The page that was written last.
    DamageNewestPage,
    /// Reads of this share of them never finish.
    HangPages(f64),
    /// In this process and each later one, no read finishes once so many hang.
    StallOnceHung(usize),
    /// The pages that hung can be read again.
    ReleaseHungPages,
    /// The store goes back by one checkpoint, and the log does not.
    StoreGoesBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strike {
    Crash(Crash),
    Pause,
    Isolate,
}

pub struct Ambush {
    moment: Moment,
    strike: Strike,
    pub cuts_short: bool,
}

impl World {
    pub fn inject(&mut self, fault: Fault) -> Result<(), Violation> {
        trace!(self, Story, "fault: {fault:?}");
        self.watch_epochs_before(&fault);
        self.coverage.faults += 1;
        if let Fault::Injure(machine, _) | Fault::Twin(machine, _) = fault {
            self.ever_injured.insert(machine);
        }
        match fault {
            Fault::Crash(machine, crash) => return self.crash(machine, crash),
            Fault::CrashNode(machine, crash) => {
                return self.shards_of(machine).into_iter().try_for_each(|shard| self.crash(shard, crash));
            }
            Fault::Restart(machine) => self.restart(machine),
            Fault::Pause(machine) => self.pause(machine, None),
            Fault::Suspend(machine) => self.pause(machine, Some(self.now)),
            Fault::Resume(machine) => self.resume(machine),
            Fault::Starve(machine, slowdown) => self.host(machine).slowdown = slowdown,
            Fault::PrepareToStop(machine) => self.prepare_to_stop(machine),
            Fault::CutOneWay(from, to) => self.cut(&from, &to),
            Fault::Cut(one, other) => self.cut_both_ways(&one, &other),
            Fault::Isolate(machine) => self.isolate(machine),
            Fault::Reconnect => self.network.cuts.clear(),
            Fault::Weather(weather) => self.network.weather = weather,
            Fault::Distance(from, to, delay) => _ = self.network.distances.insert((from, to), delay),
            Fault::Delay(machine, delay) => _ = self.network.delays.insert(Party::Machine(machine), delay),
            Fault::Lossy(machine, share) => _ = self.network.lossy.insert(machine, share),
            Fault::ThinLink(machine, Some(rate)) => _ = self.network.thin.insert(machine, (rate, self.now)),
            Fault::ThinLink(machine, None) => _ = self.network.thin.remove(&machine),
            Fault::CloseLink(machine, peer) => self.close_link(peer, self.hosts[&peer].start(), machine),
            Fault::WallClock(machine, error) => self.host(machine).wall_clock_error = error,
            Fault::Disk(machine, health) => self.set_disk_health(machine, health),
            Fault::Backup(machine) => {
                let host = self.host(machine);
                host.disk.old_watermark = host.disk.watermark.clone();
                host.backup = Some(host.disk.image.clone());
            }
            Fault::Injure(machine, injury) => self.injure(machine, injury),
            Fault::Twin(machine, disk) => return self.start_twin(machine, disk),
            Fault::MoveAddress(machine) => self.move_address(machine),
            Fault::OnTwin(machine, fault) => return self.as_twin(machine, |world| world.inject(*fault)),
            Fault::ScrapTwin(machine) => return self.scrap_twin(machine),
            Fault::Join => self.begin_join(),
            Fault::Ambush { moment, strike, cuts_short } => {
                self.ambushes.push(Ambush { moment, strike, cuts_short })
            }
        }
        Ok(())
    }

    /// Cancels the ambushes that have not been sprung.
    pub fn call_off_ambushes(&mut self) {
        self.ambushes.clear();
    }

    /// Cuts the power of these machines, and none of the writes that are under way lands. In any other crash some may.
    pub fn cut_power_before_writes_land(&mut self, machines: &[MachineId]) -> Result<(), Violation> {
        machines.iter().try_for_each(|&machine| {
            self.host(machine).disk.drop_pending_writes();
            self.inject(Fault::Crash(machine, Crash::PowerCut))
        })
    }

    /// Ends every fault that can be ended. What disks have lost stays lost.
    pub fn heal(&mut self) {
        trace!(self, Story, "heal");
        self.ambushes.clear();
        self.network.cuts.clear();
        self.network.delays.clear();
        self.network.lossy.clear();
        self.network.thin.clear();
        self.network.weather = Weather::default();
        for machine in self.machines() {
            self.set_disk_health(machine, DiskHealth::Sound);
            self.host(machine).slowdown = 1;
            self.resume(machine);
            self.restart(machine);
        }
    }

    /// Whether the machine is up, and has synced its log since it started.
    pub fn has_mark(&self, id: MachineId) -> bool {
        let host = &self.hosts[&id];
        host.disk.mark.as_ref().is_some_and(|mark| host.start() == Some(mark.start))
    }

    /// Whether the machine has every replica that it should, each proven on its disk, has no damaged page, and is an elector.
    pub fn has_recovered(&self, id: MachineId) -> bool {
        let host = &self.hosts[&id];
        let Some((machine, mark)) = host.machine().zip(host.disk.mark.as_ref()) else { return host.has_left };
        // A member that is leaving may be a voter still.
        let listed =
            self.roster().groups.iter().filter(|(_, entry)| entry.holders().any(|holder| holder == id));
        let held = machine.status().replicas.into_iter().map(|replica| replica.group);
        let held = held.filter(|&group| !is_stash(group));
        self.has_mark(id)
            && self.is_enrolled(id)
            && !host.disk.image.has_damaged_pages()
            && listed.map(|(&group, _)| group).chain(held).all(|group| mark.proven.contains(&group))
    }

    /// Whether any machine, up or down, takes this one for the only voter of some group.
    pub fn is_sole_voter(&self, id: MachineId) -> bool {
        let hosts = self.hosts.values().filter(|host| !host.has_left);
        let mut replicas = hosts.flat_map(|host| {
            host.machine().map_or_else(|| host.last_replicas.clone(), |up| up.status().replicas)
        });
        replicas.any(|replica| replica.voters == [id])
    }

    fn crash(&mut self, id: MachineId, crash: Crash) -> Result<(), Violation> {
        let host = self.hosts.get_mut(&id).expect("the machine was admitted");
        if let Some(machine) = host.machine().filter(|_| !host.is_foreign_to(self.cluster)) {
            self.watch.see_states(id, machine.inspect());
            self.watch.see_roster(machine.roster());
            host.last_replicas = machine.status().replicas;
        }
        let start = host.process.take().map(|process| process.start);
        host.refuses = crash == Crash::Kill;
        host.disk.mark.take_if(|_| crash == Crash::PowerCut);
        host.reboots += u64::from(crash == Crash::PowerCut);
        host.disk.crash(&mut self.rng)?;
        host.overruns.note(self.now, false);
        if let Some(start) = start.filter(|_| crash == Crash::Kill) {
            self.machines()
                .into_iter()
                .filter(|&peer| peer != id)
                .for_each(|peer| self.close_link(id, Some(start), peer));
            let other = self.twins.get(&id).and_then(Host::start);
            self.clients
                .connections_to(id, |open| Some(open) != other)
                .into_iter()
                .for_each(|connection| self.hang_up(connection));
        }
        Ok(())
    }

    fn restart(&mut self, id: MachineId) {
        if self.hosts[&id].process.is_none() && !self.hosts[&id].has_left {
            let start = Start(self.rng.u64(..));
            self.boot(id, start);
            self.watch_restart(start);
        }
    }

    fn pause(&mut self, id: MachineId, clock_stops_at: Option<Time>) {
        if let Some(process) = &mut self.host(id).process {
            process.pause(clock_stops_at);
        }
    }

    fn resume(&mut self, id: MachineId) {
        let now = self.now;
        if let Some(backlog) = self.host(id).process.as_mut().and_then(|process| process.resume(now)) {
            backlog.into_iter().for_each(|input| self.deliver(id, input));
            self.poll_soon(id);
        }
    }

    fn cut(&mut self, from: &[Party], to: &[Party]) {
        self.network.cuts.extend(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))));
    }

    fn cut_both_ways(&mut self, one: &[Party], other: &[Party]) {
        self.cut(one, other);
        self.cut(other, one);
    }

    fn isolate(&mut self, id: MachineId) {
        let everyone: Vec<Party> = self.machines().into_iter().map(Party::Machine).collect();
        self.cut_both_ways(&[Party::Machine(id)], &everyone);
    }

    fn set_disk_health(&mut self, id: MachineId, health: DiskHealth) {
        let before = self.host(id).disk.set_health(health);
        if before.is_full() != health.is_full() {
            self.deliver(id, Input::Disk(DiskEvent::Full(health.is_full())));
        }
        if before.is_limited() || health.is_limited() {
            let room = self.hosts[&id].disk.log_room().unwrap_or(DiskEvent::LogUnlimited);
            self.deliver(id, Input::Disk(room));
        }
        if health == DiskHealth::Sound && before != DiskHealth::Sound {
            // Work that began while the disk was slow goes on at the usual pace.
            let (start, done_by) = (self.hosts[&id].start(), self.now + self.hosts[&id].disk.longest_job());
            self.agenda
                .bring_forward(done_by, |event| matches!(event, Event::Disk(_, of, _) if Some(*of) == start));
        }
        self.begin_disk_jobs(id);
    }

    fn injure(&mut self, id: MachineId, injury: Injury) {
        // A machine with an empty directory asks to join, and is given the roster as it is by then.
        let roster = self.roster().clone();
        let host = self.hosts.get_mut(&id).expect("the machine was admitted");
        let image = &mut host.disk.image;
        match injury {
            Injury::DamagePages(share) => image.damage_pages(share, &mut self.rng),
            Injury::DamageSegments(position) => image.damage_a_leaf_of_each_segment(position),
            Injury::HangSegments(position) => image.hang_a_leaf_of_each_segment(position),
            Injury::DamageNewestPage => image.damage_newest_page(),
            Injury::HangPages(share) => image.hang_pages(share, &mut self.rng),
            Injury::StallOnceHung(reads) => host.disk.most_hung_reads = reads,
            _ if host.process.is_some() => {}
            Injury::ReleaseHungPages => image.release_hung_pages(),
            Injury::Wipe => *image = Image::blank(roster),
            Injury::Restore => host.backup.iter().for_each(|backup| *image = backup.clone()),
            Injury::RestoreWithWatermark => {
                host.backup.iter().for_each(|backup| *image = backup.clone());
                host.disk.watermark = host.disk.old_watermark.clone();
            }
            Injury::LoseWatermark => host.disk.watermark = None,
            Injury::SwapWatermark => std::mem::swap(&mut host.disk.watermark, &mut host.disk.elsewhere.1),
            Injury::Move => {
                std::mem::swap(&mut host.disk.mark, &mut host.disk.elsewhere.0);
                std::mem::swap(&mut host.disk.watermark, &mut host.disk.elsewhere.1);
            }
            Injury::Unmount => host.unmounted = Some(std::mem::replace(image, Image::blank(roster))),
            Injury::Mount => host.unmounted.take().into_iter().for_each(|real| *image = real),
            Injury::StoreGoesBack => image.take_store_back(),
            Injury::DamageLog => image.damage_log(&mut self.rng),
            Injury::DamageStore => {
                *image = Image::blank(image.roster.clone());
                image.damaged = true;
            }
        }
    }

    pub(super) fn take_ambush(&mut self, moments: Moments) -> Option<Ambush> {
        let position = self.ambushes.iter().position(|ambush| moments.contains(ambush.moment))?;
        let ambush = self.ambushes.remove(position);
        // Only a crash can come between a decision and its effects for good.
        Some(Ambush { cuts_short: ambush.cuts_short && matches!(ambush.strike, Strike::Crash(_)), ..ambush })
    }

    pub(super) fn spring(&mut self, ambush: Ambush, id: MachineId) -> Result<(), Violation> {
        let fault = match ambush.strike {
            Strike::Crash(crash) => {
                *self.coverage.crashed_at.entry(ambush.moment).or_default() += 1;
                Fault::Crash(id, crash)
            }
            Strike::Pause => Fault::Pause(id),
            Strike::Isolate => Fault::Isolate(id),
        };
        self.inject(fault)
    }
}
