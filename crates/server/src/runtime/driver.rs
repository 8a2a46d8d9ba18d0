//! The loop of a machine's own thread. A node has one for each of its shards.
//!
//! Each turn gathers whatever has arrived, hands it to the machine, and then acts once. The busier the machine, the
//! more that each sync and write carries. But a request waits for several turns, here and on a follower, so every part of a
//! turn is bounded: the requests that it takes in, the entries that it applies and the answers that it builds. A backlog
//! then waits once, in the queue of requests, where it is measured.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rightlink_access::Guard;
use rightlink_protocol::admin::AdminReply;
use rightlink_protocol::roster::Applicant;
use rightlink_protocol::{ClientId, ClusterId, FairQueue};
use rightlink_wire::{Address, Response};

use crate::ServerError;
use crate::identity::directory::Directory;
use crate::identity::file::{Identity, Owner};
use crate::identity::waiting::{Answer, Waiting};
use crate::identity::{fork, shard_folders, waiting};
use crate::meter::Readings;
use crate::net::cert_reloader::Sentry;
use crate::net::clients::{Clients, Incoming, MAX_QUEUE};
use crate::net::format::StatedFormat;
use crate::net::naming::Naming;
use crate::overload::saturation::SaturationMeter;
use crate::runtime::mailbox::{EventLoop, Mailbox};
use crate::runtime::member::Member;
use crate::runtime::memory::Memory;
use crate::runtime::notice::Notice;
use crate::runtime::shards::{Order, ShardState, Shards};

/// Serving the first number takes about half a millisecond. Long turns cost less for each request, so a turn takes more of
/// a queue that is several turns long anyway, up to the second number.
const REQUESTS_PER_TURN: (usize, usize) = (256, 2048);
const TURNS_A_BACKLOG: usize = 4;
/// But it takes no more than the last turn's pace serves in this time. A request waits for several turns, whoever has filled them.
const LONGEST_TURN: Duration = Duration::from_millis(20);
/// A turn that takes this long is logged, at the level `debug`.
const LONG_TURN: Duration = Duration::from_millis(3);
/// How long a planned stop waits for other machines to take over its groups.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(1);
/// How long it then goes on answering, for the requests that were under way.
const DRAIN: Duration = Duration::from_millis(100);

pub enum Phase {
    Waiting(Box<Waiting>),
    Member(Box<Member>),
}

/// What all the shards of a process share.
pub struct Node {
    pub address: Address,
    /// Where the process can reach its own listener.
    pub socket: SocketAddr,
    pub dir: PathBuf,
    /// What `--shards` says.
    pub shards: Option<usize>,
    pub memory: Memory,
    pub commit_turns: Arc<rightlink_disk::log::CommitTurns>,
    /// For the door, which names it in greetings.
    pub cluster: Arc<OnceLock<ClusterId>>,
    pub format: StatedFormat,
    pub naming: Arc<Naming>,
    pub watermark_dir: Option<PathBuf>,
    pub trust_watermark: bool,
    /// The cluster that `--leave-cluster` names.
    pub may_leave: Option<ClusterId>,
    /// Only with TLS.
    pub sentry: Option<Sentry>,
}

impl Node {
    pub fn guard(&self) -> Option<Arc<Guard>> {
        self.sentry.as_ref().map(|sentry| sentry.guard.clone())
    }
}

/// What a shard has from its start to its end, whichever phase it is in.
pub struct Host {
    pub me: Applicant,
    pub shard: usize,
    pub node: Arc<Node>,
    pub events: EventLoop,
    pub notices: Mailbox<Notice>,
    pub clients: Clients,
    pub readings: Readings,
    pub directory: Directory,
}

impl Host {
    fn begin_erasure(&self, owner: Owner) -> Result<(), ServerError> {
        let note = self.directory.begin_erasure(owner);
        note.map(drop).map_err(ServerError::while_trying_to("erase the data of a drained machine"))
    }

    /// Erases the data of a node that has left its cluster.
    pub fn erase(&self, owner: Owner) -> Result<(), ServerError> {
        self.begin_erasure(owner)?;
        shard_folders::erase(&self.directory, &self.me.address, owner)?;
        self.directory
            .erase(owner)
            .map_err(ServerError::while_trying_to("erase the data of a drained machine"))?;
        tracing::info!(
            event = "drained",
            "this machine was drained and has left the cluster. Its data is erased. Start it with --join to add it again"
        );
        Ok(())
    }

    pub fn start_member(&self, identity: Identity) -> Result<Box<Member>, ServerError> {
        self.node.format.raise(identity.roster.format());
        self.node.cluster.get_or_init(|| identity.roster.cluster);
        self.directory
            .follow_fork(&identity)
            .map_err(ServerError::while_trying_to("rename the data folder"))?;
        self.directory.check_format(identity.owner())?;
        self.directory
            .end_drafts(identity.owner())
            .map_err(ServerError::while_trying_to("remove a draft's note"))?;
        let data_folder = self.directory.data_folder(identity.owner());
        self.directory.restore_identity(&identity);
        let data_folder = data_folder.map_err(ServerError::while_trying_to("create the data folder"))?;
        Member::start(identity, &data_folder, self).map(Box::new)
    }
}

pub struct Driver {
    // Before the host, so that the disk is closed before the directory is unlocked.
    shards: Shards,
    phase: Phase,
    host: Host,
    notices: VecDeque<Notice>,
    /// The requests that have been read in this turn, and those that wait from earlier ones.
    requests: VecDeque<(ClientId, Incoming)>,
    queue: FairQueue<Incoming>,
    /// How many requests a turn of [`LONGEST_TURN`] would take.
    affordable: usize,
    /// When the next turn must begin even if nothing arrives.
    due: Option<Instant>,
    saturation: SaturationMeter,
    is_told_to_stop: bool,
    /// The last order that the first shard has given.
    order: Option<Order>,
}

impl Driver {
    pub fn new(host: Host, phase: Phase, shards: Shards) -> Driver {
        let (notices, requests) = (VecDeque::new(), VecDeque::new());
        Driver {
            shards,
            phase,
            host,
            notices,
            requests,
            queue: FairQueue::new(MAX_QUEUE),
            affordable: usize::MAX,
            due: Some(Instant::now()),
            saturation: SaturationMeter::new(Instant::now()),
            is_told_to_stop: false,
            order: None,
        }
    }

    pub fn run(&mut self) -> Result<(), ServerError> {
        while !self.is_told_to_stop && !self.is_removed() {
            self.turn(None)?;
            if self.next_identity().is_some() {
                return Ok(());
            }
        }
        let has_left = self.is_removed();
        let Phase::Member(member) = &mut self.phase else { return Ok(()) };
        tracing::info!(event = "stopping", "handing over its groups and stopping");
        if has_left {
            // No later start may go on with the directory of a machine that has said farewell.
            self.host.begin_erasure(member.owner())?;
        }
        self.shards.order(Order::HandOver { has_left });
        member.prepare_to_stop(Instant::now(), has_left);
        self.due = Some(Instant::now());
        self.order = Some(Order::HandOver { has_left });
        self.run_for(HANDOVER_PATIENCE, |driver| !driver.all_shards(|shard| shard.has_handed_over))?;
        self.run_for(DRAIN, |_| true)
    }

    /// Runs until the `first` shard says otherwise, and keeps that informed.
    pub fn run_as_further_shard(mut self, first: &Mailbox<Notice>) {
        let mut reported = ShardState::default();
        while !matches!(self.order, Some(Order::End { .. })) {
            if let Err(error) = self.turn(None) {
                return first.post(Notice::Failed(error));
            }
            if std::mem::replace(&mut reported, self.state()) != reported {
                first.post(Notice::Shard(self.host.shard, reported));
            }
        }
        if let (Some(Order::End { drops_mark: true }), Phase::Member(member)) = (self.order, self.phase) {
            member.close();
        }
    }

    fn state(&self) -> ShardState {
        let Phase::Member(member) = &self.phase else { return ShardState::default() };
        ShardState {
            has_handed_over: self.order.is_some() && !member.leads_any_group(),
            is_removed: member.is_removed(),
            next_cluster: member.next_roster().map(|roster| roster.cluster),
        }
    }

    fn all_shards(&self, holds: impl Fn(ShardState) -> bool) -> bool {
        holds(self.state()) && self.shards.all(holds)
    }

    pub fn is_removed(&self) -> bool {
        self.all_shards(|shard| shard.is_removed)
    }

    /// Returns the identity that a fork has given the node, once all its shards have agreed, unless it is to stop.
    pub fn next_identity(&self) -> Option<Identity> {
        let Phase::Member(member) = &self.phase else { return None };
        let next = member.next_roster().filter(|_| !self.is_told_to_stop)?;
        let is_agreed = self.all_shards(|shard| shard.next_cluster == Some(next.cluster));
        Identity::within(is_agreed.then(|| next.clone())?, &self.host.me.address)
    }

    /// Makes the directory a member of another cluster. The disk is closed first, since its scrub restores the old identity.
    pub fn change_cluster(mut self, identity: &Identity) -> Result<(), ServerError> {
        self.shards.end(true);
        if let Phase::Member(member) = self.phase {
            member.close();
        }
        self.host.directory.save(identity).map_err(ServerError::while_trying_to("save the identity file"))?;
        tracing::info!(event = "forked", cluster = %identity.roster.cluster, "starting again in a new cluster");
        Ok(())
    }

    /// Leaves the directory empty, so that a node started in it joins as a new machine.
    pub fn erase(mut self) -> Result<(), ServerError> {
        self.shards.end(true);
        let Phase::Member(member) = self.phase else { return Ok(()) };
        self.host.erase(member.close())
    }

    pub fn has_further_shards(&self) -> bool {
        !self.shards.is_empty()
    }

    /// Makes the next start count as a reboot. When one shard has been replaced, the others probably have too, and each that
    /// took part on the strength of its mark would be fenced and stop the node again.
    pub fn drop_marks(mut self) {
        self.shards.end(true);
        if let Phase::Member(member) = self.phase {
            member.close();
        }
    }

    fn run_for(&mut self, span: Duration, goes_on: impl Fn(&Driver) -> bool) -> Result<(), ServerError> {
        let deadline = Instant::now() + span;
        while goes_on(self) && Instant::now() < deadline {
            self.turn(Some(deadline))?;
        }
        Ok(())
    }

    fn turn(&mut self, deadline: Option<Instant>) -> Result<(), ServerError> {
        self.follow_roster()?;
        self.wait(deadline);
        let began = Instant::now();

        self.host.notices.take_all(&mut self.notices);
        while let Some(notice) = self.notices.pop_front() {
            self.handle_notice(began, notice)?;
        }
        self.host.clients.receive_beside(self.queue.value_bytes(), &mut self.requests);
        // The process may have been paused meanwhile, and a request must not be judged by a time from before it came.
        let now = Instant::now();
        self.answer_while_waiting(now)?;

        self.due = None;
        let (waiting, mut laps) = (self.requests.len() + self.queue.len(), [now; 4]);
        if let Phase::Member(member) = &mut self.phase {
            laps[0] = Instant::now();
            member.receive_from_peers(now);
            laps[1] = Instant::now();
            let most = (waiting / TURNS_A_BACKLOG)
                .min(self.affordable)
                .clamp(REQUESTS_PER_TURN.0, REQUESTS_PER_TURN.1);
            member.handle_requests(now, (&mut self.requests, &mut self.queue), most, &mut self.host.clients);
            laps[2] = Instant::now();
            self.due = member.act(now, &mut self.host.clients)?;
            laps[3] = Instant::now();
            self.affordable = (most as f32 * LONGEST_TURN.div_duration_f32(laps[3] - began)) as usize;
            member.check_not_evicted()?;
        }
        self.host.clients.flush();
        self.end_turn(began, laps, waiting);
        if let Phase::Member(member) = &mut self.phase
            && self.queue.is_empty()
            && !self.host.events.was_full()
            && !self.host.clients.is_busy()
        {
            member.rest(self.host.clients.is_lent());
        }
        Ok(())
    }

    fn follow_roster(&mut self) -> Result<(), ServerError> {
        let (Phase::Member(member), 0) = (&self.phase, self.host.shard) else { return Ok(()) };
        self.shards.follow_roster(member.roster(), member.owner().machine, &self.host)
    }

    /// Ends a turn that began at `began`, and found so many requests `waiting`. `laps` are the ends of its first four parts.
    fn end_turn(&mut self, began: Instant, laps: [Instant; 4], waiting: usize) {
        let (clients, now) = (&mut self.host.clients, Instant::now());
        if now - began >= LONG_TURN {
            let micros = |from: Instant, to: Instant| (to - from).as_micros();
            tracing::debug!(
                event = "long_turn",
                read_us = micros(began, laps[0]),
                peers_us = micros(laps[0], laps[1]),
                requests_us = micros(laps[1], laps[2]),
                poll_us = micros(laps[2], laps[3]),
                write_us = micros(laps[3], now),
                ms = (now - began).as_millis(),
                "requests waited for one turn"
            );
        }
        let shares = self.saturation.note_turn(began, now, clients.io_work_time());
        if let Phase::Member(member) = &mut self.phase {
            member.handle_turn(now - began, shares);
        }
        clients.follow_load(now, waiting);
    }

    /// Sleeps until there is something to do.
    fn wait(&mut self, deadline: Option<Instant>) {
        let Host { events, clients, .. } = &mut self.host;
        let due = if self.queue.is_empty() {
            self.due.into_iter().chain(deadline).min()
        } else {
            Some(Instant::now())
        };
        clients.wait(events, due);
        if let Phase::Member(member) = &mut self.phase {
            events.take_ready().for_each(|event| member.handle_event(event));
        }
    }

    fn handle_notice(&mut self, now: Instant, notice: Notice) -> Result<(), ServerError> {
        match (notice, &mut self.phase) {
            (Notice::Failed(error), _) => return Err(error),
            (Notice::Stop, _) => self.is_told_to_stop = true,
            (Notice::Shard(number, state), _) => self.shards.note(number, state),
            (Notice::Order(order), phase) => {
                self.order = Some(order);
                if let (Order::HandOver { has_left }, Phase::Member(member)) = (order, phase) {
                    member.prepare_to_stop(now, has_left);
                }
            }
            (Notice::Disk(event), Phase::Member(member)) => member.handle_disk(now, event),
            (Notice::Resolved(peer, found), Phase::Member(member)) => {
                member.handle_resolved(now, peer, found)
            }
            (Notice::Dialled(peer, result), Phase::Member(member)) => {
                member.handle_dialled(now, peer, result)
            }
            (Notice::SeedRoster(roster), Phase::Member(member)) => member.handle_seed_roster(now, roster),
            (Notice::SeedAnswered(seed), Phase::Member(member)) => member.handle_seed_answer(&seed),
            (Notice::Caller(caller), Phase::Member(member)) => {
                if let Some(caller) = self.shards.pass_on(caller) {
                    member.handle_caller(now, caller)
                }
            }
            (Notice::Caller(caller), Phase::Waiting(waiting)) => {
                waiting.handle_caller(caller, &self.host.directory)
            }
            (Notice::Admitted(roster), Phase::Waiting(_)) => {
                let identity = Identity::within(*roster, &self.host.me.address);
                self.enter_cluster(identity.expect("the joiner checked that we are listed"))?;
            }
            // The machine was made a founder while its request to join was on its way.
            (Notice::Admitted(_), Phase::Member(_)) => {}
            (
                Notice::Disk(_)
                | Notice::Resolved(..)
                | Notice::Dialled(..)
                | Notice::SeedRoster(_)
                | Notice::SeedAnswered(_),
                Phase::Waiting(_),
            ) => {
                unreachable!("only a member asks")
            }
        }
        Ok(())
    }

    /// The requests that follow a founding are left for the machine.
    fn answer_while_waiting(&mut self, now: Instant) -> Result<(), ServerError> {
        while let Phase::Waiting(waiting) = &mut self.phase
            && let Some((client, request)) = self.requests.pop_front()
        {
            let as_spare = fork::answer_as_spare(&request.op, &self.host).filter(|_| !waiting.has_data());
            let outcome =
                match as_spare.unwrap_or_else(|| waiting.answer(now, &request.op, &self.host.directory)) {
                    Answer::Reply(outcome) => outcome,
                    Answer::Draft(identity) => {
                        crate::identity::draft::write(&identity.roster, &self.host)?;
                        waiting::admin_outcome(&AdminReply::Done)
                    }
                    Answer::Found(identity) => {
                        self.enter_cluster(*identity)?;
                        waiting::admin_outcome(&AdminReply::Done)
                    }
                };
            self.host.clients.reply(client, Response::plain(request.id, outcome));
        }
        Ok(())
    }

    fn enter_cluster(&mut self, identity: Identity) -> Result<(), ServerError> {
        // Whoever gave this roster may have missed a revocation, or may be revoked.
        self.host.node.guard().iter().for_each(|guard| guard.close());
        self.host
            .directory
            .save(&identity)
            .map_err(ServerError::while_trying_to("save the identity file"))?;
        let member = Phase::Member(self.host.start_member(identity)?);
        let Phase::Waiting(mut waiting) = std::mem::replace(&mut self.phase, member) else { return Ok(()) };
        self.follow_roster()?;
        let mut callers = waiting.take_callers().into_iter();
        callers.try_for_each(|caller| self.handle_notice(Instant::now(), Notice::Caller(caller)))
    }
}
