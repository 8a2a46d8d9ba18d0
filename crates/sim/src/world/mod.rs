//! A whole cluster and its clients in one thread. Nothing happens unless the [`World`] is run, and the same
//! [`Setup`] and the same calls always give the same run.
//!
//! | To | See |
//! |---|---|
//! | let time pass | [`World::run_for`], [`World::run_until`] |
//! | read and write | [`World::add_client`], [`World::submit`], [`World::call`] |
//! | go through proxies | [`World::add_proxy`], [`World::add_client_of`], [`World::harm_proxy`] |
//! | break and mend things | [`World::inject`], [`Fault`], [`World::heal`] |
//! | act as an operator | [`World::status`], [`World::tell`], [`World::ask`], [`World::hold`], [`World::accept_loss`] |
//! | look inside | [`World::machine`], [`World::node_at`], [`World::leader_of`], [`World::coverage`] |
//! | pass judgement | [`World::settle`], [`World::read_back`], [`World::check_history`] |

mod agenda;
mod audit;
mod clients;
mod coverage;
mod disk;
mod electorate;
mod fault;
mod fork;
mod host;
mod network;
mod operator;
mod overrun;
mod processor;
mod receipts;
mod recovery;
mod settle;
mod shards;
mod space;
mod status;
mod stop;
mod trace;
mod twin;
mod upgrade;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use rightlink_protocol::roster::{Applicant, ReceiptKey, Roster, Settings, TableChange};
use rightlink_protocol::{ClusterId, Format, Limits, Machine, MachineId, Start, Time};
use rightlink_tree::GroupId;
use rightlink_wire::Address;

use self::agenda::{Agenda, Event};
use self::clients::Clients;
pub use self::clients::{ClientKind, ClientNo, Ended, ProxyFault, Ticket};
pub use self::coverage::Coverage;
pub use self::disk::DiskHealth;
use self::fault::Ambush;
pub use self::fault::{Crash, Fault, Injury, Strike};
use self::host::Host;
use self::network::Network;
pub use self::network::{Party, Weather};
use self::operator::Operator;
pub use self::processor::Costs;
use self::processor::Scheduler;
use self::trace::trace;
pub use self::trace::{Detail, Trace};
pub use self::twin::TwinDisk;
pub use self::upgrade::Finalizer;
use self::watch::Watch;
use crate::{Broken, Violation};

/// How often the whole tree is verified. It also is at each crash.
const CHECK_EVERY: Duration = Duration::from_millis(250);
/// The first table of a cluster is the [bank](crate::BANK). One that is founded in format 10 begins with it.
const CREATE_BANK: TableChange = TableChange::Create { is_timed: false, is_atomic: true, retention: None };

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub machines: u32,
    /// Each of them is a node that wants so many shards. All are founders unless `shards_join`, or the format is 7.
    pub shards: usize,
    pub shards_join: bool,
    /// Machines are dealt out to so many zones. With none, each stands alone.
    pub zones: u32,
    /// The format in which the cluster is founded.
    pub format: Format,
    pub settings: Settings,
    pub limits: Limits,
    pub cache_bytes: usize,
    /// The sizes of the machines' disks, repeated as often as needed. With none, disks have no size.
    pub disk_bytes: &'static [u64],
    /// Whether zeros take no room on those disks.
    pub compresses: bool,
    /// The usual time for a message to travel, and for a disk to sync.
    pub latency: Duration,
    pub sync_time: Duration,
    /// Each machine's clock runs up to so many times too fast or too slow.
    pub clock_error: f64,
    /// Without a cost model, work takes no time.
    pub costs: Option<Costs>,
    /// Whether the machines are told that many of them share each core.
    pub is_crowded: bool,
    /// Whether the operator has said that they are never restored from images.
    pub trusts_watermarks: bool,
    /// How long a recovery waits for silent members of the lost groups. With none, faults that are timed from its
    /// beginning strike its steps and not its wait.
    pub recovery_grace: Duration,
    pub detail: Detail,
}

impl Default for Setup {
    fn default() -> Setup {
        Setup {
            seed: 0,
            machines: 3,
            shards: 1,
            shards_join: false,
            zones: 0,
            format: Format::NEWEST,
            settings: Settings::default(),
            limits: Limits::default(),
            cache_bytes: 1 << 20,
            disk_bytes: &[],
            compresses: false,
            latency: Duration::from_micros(200),
            sync_time: Duration::from_millis(1),
            clock_error: 1.0,
            costs: None,
            is_crowded: false,
            trusts_watermarks: false,
            recovery_grace: Duration::ZERO,
            detail: Detail::Nothing,
        }
    }
}

pub struct World {
    pub trace: Trace,
    /// The groups in which two disks were made to forget at once, although that was not intended.
    pub(crate) doubly_injured: Vec<GroupId>,
    /// Whether waiting for progress includes [`World::fork_without_loss`].
    pub(crate) has_operator_for_restarts: bool,
    /// The machines that have had a disk or a watermark harmed, or have run on another.
    ever_injured: BTreeSet<MachineId>,
    /// The cluster that the operator and the clients use.
    cluster: ClusterId,
    setup: Setup,
    now: Time,
    rng: Rng,
    agenda: Agenda,
    network: Network,
    scheduler: Scheduler,
    hosts: BTreeMap<MachineId, Host>,
    /// Second computers, which run as a machine and do not have its address.
    twins: BTreeMap<MachineId, Host>,
    clients: Clients,
    operator: Operator,
    recovery: recovery::Runs,
    ambushes: Vec<Ambush>,
    watch: Watch,
    epochs: electorate::EpochWatch,
    coverage: Coverage,
}

impl World {
    /// A cluster that has just been founded. It serves once it has been run for a moment.
    pub fn new(setup: Setup) -> World {
        let mut world = World {
            trace: Trace::new(setup.detail),
            doubly_injured: Vec::new(),
            has_operator_for_restarts: false,
            ever_injured: BTreeSet::new(),
            cluster: ClusterId(1),
            now: Time::ZERO,
            rng: Rng::with_seed(setup.seed),
            agenda: Agenda::default(),
            network: Network::new(setup.latency),
            scheduler: Scheduler::default(),
            hosts: BTreeMap::new(),
            twins: BTreeMap::new(),
            clients: Clients::default(),
            operator: Operator::default(),
            recovery: Default::default(),
            ambushes: Vec::new(),
            watch: Watch::default(),
            epochs: Default::default(),
            coverage: Coverage::default(),
            setup,
        };
        let Setup { machines, shards, shards_join, format, .. } = world.setup;
        format.check_served().expect("no node runs in an earlier format");
        let shards = if shards_join { 1 } else { shards };
        let founders =
            Applicant::with_shards(&Vec::from_iter((1..=machines).map(|n| (world.applicant(n), shards))));
        let mut roster =
            Roster::found_in(world.setup.format, ClusterId(1), world.setup.settings.clone(), &founders);
        roster.offer_receipt_key(ReceiptKey([7; 16]), 0);
        if format >= Format::V10 {
            roster.change_table("bank".into(), CREATE_BANK).expect("it is the first table");
        }
        for founder in founders {
            world.admit(&founder, roster.clone());
        }
        world.agenda.add(Time::ZERO + CHECK_EVERY, Event::Check);
        world
    }

    fn applicant(&mut self, number: u32) -> Applicant {
        let zone = number.checked_rem(self.setup.zones).map_or(String::new(), |zone| format!("z{zone}"));
        Applicant { address: format!("m{number}").into(), zone, start: Start(self.rng.u64(..)) }
    }

    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// Every machine, up or down, that has not left.
    pub fn machines(&self) -> Vec<MachineId> {
        self.hosts
            .iter()
            .filter(|(_, host)| !host.has_left && !host.is_foreign_to(self.cluster))
            .map(|(&id, _)| id)
            .collect()
    }

    /// `None` while its process is down, or is in another cluster.
    pub fn machine(&self, id: MachineId) -> Option<&Machine> {
        self.hosts.get(&id).filter(|host| !host.is_foreign_to(self.cluster))?.machine()
    }

    /// Returns the size of the pages on the machine's disk.
    pub fn page_bytes(&self, id: MachineId) -> u64 {
        self.hosts[&id].disk.image.page_bytes(self.setup.compresses)
    }

    pub fn is_paused(&self, id: MachineId) -> bool {
        self.hosts[&id].is_paused()
    }

    fn running(&self) -> impl Iterator<Item = (MachineId, &Machine)> {
        self.hosts.keys().filter_map(|&id| Some((id, self.machine(id)?)))
    }

    fn host(&mut self, id: MachineId) -> &mut Host {
        self.hosts.get_mut(&id).expect("the machine was admitted")
    }

    fn host_at(&self, address: &Address) -> Option<MachineId> {
        self.hosts.iter().rfind(|(_, host)| host.address == *address).map(|(&id, _)| id)
    }

    /// Adds a line of the caller's own to the trace.
    pub fn remark(&mut self, remark: impl std::fmt::Display) {
        trace!(self, Story, "{remark}");
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Violation> {
        self.run_until(span, |_| false).map(drop)
    }

    /// Runs until `condition` holds, for at most `limit`, and says whether it does.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut condition: impl FnMut(&World) -> bool,
    ) -> Result<bool, Violation> {
        let end = self.now + limit;
        while !condition(self) {
            let Some((at, event)) = self.agenda.take_due(end) else {
                self.now = end;
                return Ok(false);
            };
            self.now = at;
            self.handle(event)?;
        }
        Ok(true)
    }

    fn handle(&mut self, event: Event) -> Result<(), Violation> {
        if self.agenda.is_spinning() {
            return Err(Broken::Progress.by("the machines are busy without end, and time hardly passes"));
        }
        let Some(event) = self.share_with_twin(event)? else { return Ok(()) };
        match event {
            Event::Input(machine, input) => self.deliver(machine, input),
            Event::Poll(machine) => self.poll_machine(machine)?,
            Event::Schedule => self.schedule()?,
            Event::Disk(machine, start, job) => self.finish_disk_job(machine, start, job)?,
            Event::Heard(connection, news) => self.hear(connection, news),
            Event::Link(link, event) => self.deliver_on_link(link, event),
            Event::Wake(client) => self.wake_client(client),
            Event::Apply => self.apply_to_join(),
            Event::Recover(run) => self.drive_recovery(run)?,
            Event::Check => {
                self.agenda.add(self.now + CHECK_EVERY, Event::Check);
                self.tell_segments();
                self.tell_space()?;
                self.check_tree()?;
                self.check_spread()?;
            }
        }
        Ok(())
    }
}

/// A span around `usual`: from half of it to one and a half times it.
fn around(usual: Duration, rng: &mut Rng) -> Duration {
    let micros = usual.as_micros() as u64;
    Duration::from_micros(1 + micros / 2 + rng.u64(..=micros))
}
