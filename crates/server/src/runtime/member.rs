//! A machine that is in a cluster: the protocol's state machine, joined up with its disk and its peers.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use mio::event::Event;
use rightlink_access::Guard;
use rightlink_disk::Disk;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::base::gaps::GapWatch;
use rightlink_protocol::roster::ReceiptKey;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::storage::DiskEvent;
use rightlink_protocol::{
    ClientId, Config, Effect, Envelope, Eviction, FairQueue, Machine, MachineId, Time, TimeOfDay, codec,
};
use rightlink_wire::{Address, Op, Request, Response};

use crate::ServerError;
use crate::identity::directory::{IDENTITY, IDENTITY_MIRROR};
use crate::identity::file::{Identity, Owner};
use crate::identity::mark_lock::MarkLock;
use crate::identity::{seeds, waiting};
use crate::meter::{Readings, note_stage};
use crate::net::cert_reloader::Revocations;
use crate::net::clients::{self, Clients, Incoming, is_bound};
use crate::net::peers::{Dialler, Me, PeerEvent, Peers};
use crate::net::stream::Stream;
use crate::overload::busy::BusyMeter;
use crate::overload::steal::StealMeter;
use crate::runtime::assistant::AssistantThread;
use crate::runtime::driver::{Host, Node};
use crate::runtime::mailbox::Mailbox;
use crate::runtime::notice::{Caller, Notice};
use crate::runtime::ration::Ration;
use crate::runtime::shards;
use crate::status_log::Chronicle;

/// Longer than the cluster takes to call a machine that it has removed.
const LONELY_AFTER: Duration = Duration::from_secs(30);
/// How often the machine is told how busy its thread is, for balancing, and how long it waits for a core, for its health.
const BUSY_SPAN: Duration = Duration::from_secs(1);
const CPU_WAIT_SPAN: Duration = Duration::from_millis(250);
/// A batch of the log that waits this long for its sync is logged, at the level `debug`.
const SLOW_SYNC: Duration = Duration::from_millis(5);

/// Locks the machine's mark, and returns the options with which its disk finds that and the watermark.
pub fn locate_marks(
    owner: Owner,
    data_folder: &Path,
    node: &Node,
) -> Result<(Option<MarkLock>, rightlink_disk::Options), ServerError> {
    let mark_lock =
        MarkLock::take(owner, data_folder).map_err(ServerError::while_trying_to("lock the mark's file"))?;
    let mark_path = mark_lock.as_ref().map(|lock| lock.path().to_owned());
    let watermark_path = Some(match &node.watermark_dir {
        Some(dir) => rightlink_disk::watermark_path(dir, owner.cluster, owner.machine),
        None => crate::identity::default_watermark::file(owner, data_folder, &node.dir)
            .map_err(ServerError::NoWatermark)?,
    });
    Ok((mark_lock, rightlink_disk::Options { mark_path, watermark_path, ..Default::default() }))
}

pub struct Member {
    owner: Owner,
    machine: Machine,
    peers: Peers,
    disk: Disk,
    /// After the disk, so that the mark is no longer written when it is unlocked.
    mark_lock: Option<MarkLock>,
    /// The instant that the machine knows as [`Time::ZERO`].
    epoch: Instant,
    gaps: GapWatch,
    /// When to warn, unless another machine has been heard by then.
    lonely_at: Option<Instant>,
    busy: BusyMeter,
    cpu_wait: BusyMeter,
    steal: StealMeter,
    node: Arc<Node>,
    shard: usize,
    /// How many readings of the memory it has seen.
    memory_readings: usize,
    ration: Ration,
    /// The last poll reached the bound on its work.
    is_behind: bool,
    revocations: Option<Revocations>,
    /// Only after a restart.
    seeds: Option<seeds::Unlisted>,
    chronicle: Chronicle,
    readings: Readings,
    effects: Vec<Effect>,
}

impl Member {
    /// Blocks while the disk is read.
    pub fn start(identity: Identity, data_folder: &Path, host: &Host) -> Result<Member, ServerError> {
        let (node, start, driver) = (host.node.clone(), host.me.start, host.notices.clone());
        let registry = host.events.registry().map_err(ServerError::while_trying_to("watch sockets"))?;
        let (mark_lock, marks) = locate_marks(identity.owner(), data_folder, &node)?;
        let identity_files = [data_folder.with_file_name(IDENTITY), data_folder.join(IDENTITY_MIRROR)];
        let constant_files = identity_files.map(|path| (path, identity.encode())).into();
        let options =
            rightlink_disk::Options { constant_files, commit_turns: node.commit_turns.clone(), ..marks };
        let to_driver = driver.clone();
        let (disk, recovered) = Disk::open(data_folder, options, move |event| {
            to_driver.post(event.map_or_else(|error| Notice::Failed(error.into()), Notice::Disk));
        })?;
        if recovered.damaged {
            tracing::warn!(
                event = "data_lost",
                "the disk has lost data that it had synced; the other replicas will restore it"
            );
        }

        let is_empty = !recovered.damaged && recovered.rows.is_empty() && recovered.log.is_empty();
        if is_empty && (recovered.mark.is_some() || recovered.watermark.is_some()) {
            tracing::warn!(
                event = "empty_disk",
                "this machine has run here before, and its directory is now empty. If the disk was replaced, the other \
                 replicas will fill it. If its volume is not mounted or --dir is wrong, stop the node and correct that"
            );
        }

        let lacks_mark = recovered.mark.is_none() && (recovered.watermark.is_some() || mark_lock.is_none());
        let Identity { machine: id, address, roster } = identity;
        let cluster = roster.cluster;
        let config = Config {
            me: id,
            start,
            roster,
            cache_bytes: node.memory.cache_bytes,
            limits: Default::default(),
        };
        let mut machine = Machine::new(Time::ZERO, config, recovered);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        machine.handle_format(disk.format());
        machine.handle_cores(cores);
        if cores > 1 {
            machine.employ(Box::new(
                AssistantThread::spawn().map_err(ServerError::while_trying_to("start a thread"))?,
            ));
        }
        machine.note_space(disk.space());
        offer_receipt_key(&mut machine, &node);
        machine.declare_zone(host.me.zone.clone());
        machine.want_shards(node.shards);
        node.may_leave.into_iter().for_each(|cluster| machine.allow_leaving(cluster));
        if lacks_mark {
            crate::identity::proof_log::report_missing_mark(
                &mut machine,
                mark_lock.as_ref().map(MarkLock::path),
            );
        }
        if node.trust_watermark {
            machine.trust_watermark();
        }
        if host.shard == 0 {
            let shards = machine.roster().shards_of(id).count();
            tracing::info!(event = "running", %address, machine = %id, %cluster, shards, "running in a cluster");
            shards::explain_count(machine.roster(), id, node.shards);
        }
        if machine.is_leaving() && host.shard == 0 {
            tracing::warn!(
                event = "leaving",
                "taking no part in the cluster, and waiting for `rightlink fork`"
            );
        }
        // Only now, so that the time spent on recovery does not count as silence from the peers.
        rightlink_disk::uptime().into_iter().for_each(|uptime| machine.handle_uptime(uptime));
        let epoch = Instant::now();
        let mut ration = Ration::new(epoch, cores);
        ration.follow_roster(machine.roster(), id);
        machine.handle_crowding(ration.is_crowded());
        let lonely_at =
            (machine.roster().node_count() > 1 && host.shard == 0).then_some(epoch + LONELY_AFTER);
        let dialler = node.guard().map(|guard| Dialler::start(guard, driver.clone())).transpose();
        let dialler = dialler.map_err(ServerError::while_trying_to("start a thread"))?;
        let (address, socket, format) = (node.address.clone(), Some(node.socket), node.format.clone());
        let peers = Peers::new(
            epoch,
            Me { cluster, machine: id, start, address, socket, format },
            registry,
            driver,
            dialler,
        );
        let guard = node.guard().filter(|_| host.shard == 0);
        let revocations = guard.map(|guard| Revocations::new(epoch, guard, &mut machine));
        Ok(Member {
            owner: Owner { cluster, machine: id },
            chronicle: Chronicle::new(epoch, &machine),
            machine,
            peers,
            disk,
            mark_lock,
            epoch,
            gaps: GapWatch::default(),
            lonely_at,
            busy: BusyMeter::new(epoch, BUSY_SPAN),
            cpu_wait: BusyMeter::new(epoch, CPU_WAIT_SPAN),
            steal: StealMeter::default(),
            node,
            shard: host.shard,
            memory_readings: 0,
            ration,
            is_behind: false,
            revocations,
            seeds: None,
            readings: host.readings.clone(),
            effects: Vec::new(),
        })
    }

    pub fn time(&self, now: Instant) -> Time {
        Time::ZERO + now.saturating_duration_since(self.epoch)
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.peers.handle_event(event);
    }

    pub fn handle_caller(&mut self, now: Instant, caller: Caller) {
        self.peers.handle_caller(now, caller);
    }

    pub fn handle_resolved(&mut self, now: Instant, peer: MachineId, found: Option<SocketAddr>) {
        self.peers.handle_resolved(now, peer, found);
    }

    pub fn handle_dialled(&mut self, now: Instant, peer: MachineId, result: io::Result<Stream>) {
        self.peers.handle_dialled(now, peer, result);
    }

    pub fn handle_disk(&mut self, now: Instant, event: DiskEvent) {
        let wait = self.machine.log_lag(self.time(now));
        if matches!(event, DiskEvent::Logged(_)) && wait >= SLOW_SYNC {
            tracing::debug!(event = "slow_sync", ms = wait.as_millis(), "writes waited for the log");
        }
        self.machine.handle_disk(self.time(now), event);
        self.machine.note_free_bytes(self.disk.free_bytes());
        self.machine.note_space(self.disk.space());
        self.machine.note_file_trouble(self.disk.trouble());
    }

    /// Queues the `arrivals`, and has the machine take up to `most` of all that wait.
    pub fn handle_requests(
        &mut self,
        now: Instant,
        (arrivals, queue): (&mut VecDeque<(ClientId, Incoming)>, &mut FairQueue<Incoming>),
        most: usize,
        clients: &mut Clients,
    ) {
        let time = self.time(now);
        look_for_gap(&mut self.gaps, self.epoch, &mut self.machine);
        let state = queue.turn(time, arrivals, most, |client, mut request, waited| {
            self.machine.handle_wait(client, waited);
            self.handle_request(now, time, client, &mut request, clients);
        });
        queue.take_refusals().for_each(|(client, refusal)| clients.reply(client, refusal));
        self.machine.handle_queue(state);
    }

    #[inline(always)]
    fn handle_request(
        &mut self,
        now: Instant,
        time: Time,
        client: ClientId,
        request: &mut Request,
        clients: &mut Clients,
    ) {
        note_stage("taken", client, request.id);
        if !is_bound(client) {
            return clients.reply(client, waiting::greet_again(request));
        }
        if let Op::Admin(encoded) = &request.op {
            if let Ok(AdminRequest::Naming(question)) = codec::decode(encoded) {
                let reply = AdminReply::Naming(self.node.naming.answer(now, question));
                return clients.reply(client, Response::plain(request.id, reply.into()));
            }
            // The traffic is that of the whole node, and is reported once.
            if self.shard == 0 {
                self.machine.note_traffic(self.readings.traffic(now));
            }
        }
        self.machine.handle_in_place(time, client, request);
    }

    pub fn receive_from_peers(&mut self, now: Instant) {
        let time = self.time(now);
        self.peers.receive(now, |event| match event {
            PeerEvent::Frame(peer, frame) => match codec::decode::<Envelope>(&frame) {
                Ok(envelope) if envelope.from == peer => {
                    self.lonely_at.take_if(|_| !self.machine.roster().share_a_node(peer, self.owner.machine));
                    look_for_gap(&mut self.gaps, self.epoch, &mut self.machine);
                    self.machine.note_arrival(Time::ZERO + self.epoch.elapsed());
                    self.machine.handle_envelope(time, envelope);
                }
                Ok(envelope) => {
                    tracing::warn!("dropped an envelope from {peer}, signed {}", envelope.from)
                }
                Err(error) => tracing::warn!("dropped a malformed envelope from {peer}: {error}"),
            },
            PeerEvent::LinkClosed(peer, start) => self.machine.handle_link_closed(time, peer, start),
        });
        if self.lonely_at.take_if(|at| now >= *at).is_some() {
            tracing::warn!(
                "no other machine has been heard since this one started, and it will keep trying. If `rightlink status` \
                 on the cluster lists it, look at the network. If not, it was drained: stop it and delete its directory"
            );
        }
    }

    /// Carries out what the machine wants done, and returns when to do so again at the latest.
    ///
    /// Syncs and round trips take longest, so they are set going before any reply is encoded or written.
    pub fn act(&mut self, now: Instant, clients: &mut Clients) -> Result<Option<Instant>, ServerError> {
        look_for_gap(&mut self.gaps, self.epoch, &mut self.machine);
        self.machine.handle_time_of_day(TimeOfDay(since_1970().as_micros() as u64));
        if let Some(reading) = self.busy.read(now) {
            self.machine.handle_busy(reading.share);
            self.machine.handle_core_wait(reading.core_wait);
            self.machine.handle_steal(self.steal.read().unwrap_or(0.0));
            self.ration.follow_roster(self.machine.roster(), self.owner.machine);
            self.machine.handle_crowding(self.ration.is_crowded());
            if reading.is_starved {
                self.ration.handle_starvation(now);
            }
        }
        if let Some(reading) = self.cpu_wait.read(now) {
            self.machine.handle_cpu_use(reading.running, reading.waiting);
        }
        if let Some(bytes) =
            self.node.memory.read(self.shard, self.machine.cache_bytes(), &mut self.memory_readings)
        {
            self.machine.handle_memory(bytes);
            self.disk.allow_directories(self.machine.room_for_directories());
            let elsewhere = self.node.memory.exchange_metadata(self.shard, self.machine.metadata_bytes());
            self.machine.handle_metadata_elsewhere(elsewhere);
            let unused = self.node.memory.exchange_unused(self.shard, self.machine.unused_cache_bytes());
            self.machine.handle_unused_cache_elsewhere(unused);
        }
        self.peers.count_segments(now, |peer, sent, lost| self.machine.handle_segments(peer, sent, lost));
        self.machine.look_for_lost_hosts(self.time(now), |peer| self.peers.is_unacknowledged(peer));
        self.machine.handle_latency(self.readings.take_slowest());
        if self.machine.divide_turn() {
            self.machine.poll_in_place(self.time(now), &mut self.effects);
            self.carry_out_effects(now, clients)?;
        }
        self.machine.handle_congestion(self.peers.congested());
        self.machine.weigh_replicas(|page| self.disk.page_bytes(page));
        let due = self.machine.poll_in_place(self.time(now), &mut self.effects);
        self.is_behind = due <= self.time(now);
        clients.gather_until(self.epoch + (self.machine.takes_requests_at() - Time::ZERO));
        let peers_due = self.carry_out_effects(now, clients)?;
        self.seeds.iter_mut().for_each(|seeds| seeds.poll(now, &self.machine));
        self.chronicle.look(now, &self.machine);
        let machine_due = (due != Time::NEVER).then(|| self.epoch + Duration::from_micros(due.as_micros()));
        Ok(machine_due.into_iter().chain(peers_due).min())
    }

    /// Returns when the links to the peers next need attention.
    fn carry_out_effects(
        &mut self,
        now: Instant,
        clients: &mut Clients,
    ) -> Result<Option<Instant>, ServerError> {
        self.follow_format(now)?;
        let mut disk = self.disk.batch();
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Disk(request) => disk.submit(request),
                Effect::Send { to, address, envelope } => {
                    self.peers.send(now, (to, envelope.to_start), address, |out| {
                        codec::encode_into(&envelope, out)
                    });
                }
                Effect::Reply(..) => unreachable!("the replies were left in place"),
            }
        }
        drop(disk);
        let peers_due = self.peers.flush(now);
        if let Some(revocations) = &mut self.revocations {
            revocations.follow(now, &self.machine);
        }
        let is_on_probation = clients.share_probation(self.machine.is_on_probation());
        // A response is large, so it is encoded where it lies.
        let mut replies = self.machine.replies().iter_mut();
        while let Some((client, response)) = replies.next() {
            if let Some((client, response)) = replies.as_slice().get(clients::LOOK_AHEAD) {
                clients.prefetch(*client, response);
            }
            response.on_probation |= is_on_probation;
            note_stage("answered", *client, response.id);
            clients.reply_in_place(*client, response);
        }
        self.machine.replies().clear();
        Ok(peers_due)
    }

    /// Seals the directory and greets peers anew if the format has risen. That blocks for a few syncs, once in an upgrade.
    fn follow_format(&mut self, now: Instant) -> Result<(), ServerError> {
        self.machine.handle_format(self.peers.newest_format_heard());
        let format = self.machine.directory_format();
        if self.disk.format() < format {
            self.disk.raise_format(format)?;
            // The certificate may have been renewed since the start.
            offer_receipt_key(&mut self.machine, &self.node);
            tracing::info!(event = "sealed", %format, "only releases that read this format can open the directory now");
        }
        self.peers.raise_format(now, format);
        Ok(())
    }

    /// Takes the `length` of a turn, and now and then the `shares` of the time in which this thread and the I/O threads have worked.
    pub fn handle_turn(&mut self, length: Duration, shares: Option<[f32; 2]>) {
        self.machine.handle_turn(length);
        if let Some([own, io]) = shares {
            self.machine.handle_saturation(own.max(io));
            self.machine.handle_io_share(io);
        }
    }

    pub fn rest(&mut self, has_io_threads: bool) {
        if !self.is_behind {
            self.ration.rest(Instant::now(), has_io_threads);
        }
    }

    /// Hands over its groups. A machine that `has_left` its cluster also says farewell.
    pub fn prepare_to_stop(&mut self, now: Instant, has_left: bool) {
        if has_left {
            self.machine.allow_farewell();
        }
        crate::identity::proof_log::warn_of_stop(&self.machine, self.owner.machine);
        self.machine.prepare_to_stop(self.time(now));
    }

    /// Fails if another process turns out to speak for this machine.
    pub fn check_not_evicted(&self) -> Result<(), ServerError> {
        let Some(eviction) = self.machine.eviction() else { return Ok(()) };
        let name = |id| {
            self.machine.roster().node_address_of(id).map_or(format!("{id}"), |address| address.to_string())
        };
        let address = name(self.owner.machine);
        Err(match eviction {
            Eviction::Twin { witness } => ServerError::Twin { address, witness: name(witness) },
            Eviction::Replaced { witness, .. } => ServerError::Replaced { address, witness: name(witness) },
        })
    }

    /// Begins to ask the seeds that the roster does not list for theirs.
    pub fn ask_seeds(&mut self, seeds: &[Address], guard: Option<Arc<Guard>>, driver: &Mailbox<Notice>) {
        self.seeds = Some(seeds::Unlisted::new(seeds, &mut self.machine, guard, driver.clone()));
    }

    pub fn handle_seed_answer(&mut self, seed: &Address) {
        self.seeds.iter_mut().for_each(|seeds| seeds.handle_answer(seed, &mut self.machine));
    }

    pub fn handle_seed_roster(&mut self, now: Instant, roster: Box<Roster>) {
        self.machine.handle_seed_roster(self.time(now), *roster);
    }

    /// Returns the roster of the cluster that a fork has told the machine to enter.
    pub fn next_roster(&self) -> Option<&Roster> {
        self.machine.next_roster()
    }

    pub fn is_removed(&self) -> bool {
        self.machine.is_removed()
    }

    pub fn owner(&self) -> Owner {
        self.owner
    }

    pub fn roster(&self) -> &Roster {
        self.machine.roster()
    }

    /// Closes the disk and removes its mark. Returns whose data is now to be erased.
    pub fn close(self) -> Owner {
        let Member { disk, owner, mark_lock, .. } = self;
        drop(disk);
        // A mark that stays is still true of this disk.
        let _ = mark_lock.map(|lock| std::fs::remove_file(lock.path()));
        owner
    }

    pub fn leads_any_group(&self) -> bool {
        self.machine.leads_any_group()
    }
}

pub fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Tells the machine if it has been suspended. A write that was read since then may be later than one that has yet to be.
fn look_for_gap(gaps: &mut GapWatch, epoch: Instant, machine: &mut Machine) {
    if let Some(length) = gaps.look(|| epoch.elapsed(), since_1970) {
        tracing::info!(
            event = "clock_gap",
            ms = length.as_millis(),
            "the computer was suspended, or its date was set forward"
        );
        machine.handle_gap(Time::ZERO + epoch.elapsed(), length);
    }
}

/// Derives the key from the node's private key, the only secret that outlives a return to images from before the cluster had
/// one. Without TLS there are no secrets, since any caller can pose as a peer.
fn offer_receipt_key(machine: &mut Machine, node: &Node) {
    let cluster = machine.roster().cluster;
    machine.offer_receipt_key(ReceiptKey(match node.guard() {
        Some(guard) => guard.credentials().derive_secret(&format!("the receipts of cluster {cluster}")),
        None => u128::from(cluster.0).to_le_bytes(),
    }));
}
