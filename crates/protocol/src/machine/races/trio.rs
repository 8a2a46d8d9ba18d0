//! Three machines, and a network in which a test decides the fate of every single message.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rightlink_tree::{Fact, GroupId};
use rightlink_wire::{Caller, CallerNumber, Op, Outcome, Request, Validity, Via, Write};

use super::disk::Disk;
use crate::admin::{AdminReply, AdminRequest, Chore, Position, ProofStatus, ReplicaStatus};
use crate::base::raft::{Kind, Membership, Payload, RaftMessage};
use crate::message::Message;
use crate::message::replica::ReplicaMessage;
use crate::roster::{Applicant, FIRST_GROUP, Roster, Settings};
use crate::routing::Copies;
use crate::{
    ClientId, ClusterId, Config, Effect, Envelope, Format, Index, Limits, Machine, MachineId, Start, Term,
    Time, TimeOfDay,
};

/// The group that holds every key. The tests look at no other.
pub const GROUP: GroupId = FIRST_GROUP;
/// What every wall clock shows at first: the beginning of 2027.
pub const FIRST_TIME_OF_DAY: TimeOfDay = TimeOfDay(1_798_761_600_000_000);
/// Whatever a test waits for has happened long before this many milliseconds have passed.
const TIMEOUT_MS: u32 = 10_000;

/// One message on its way, in an envelope of its own.
#[derive(Clone)]
pub struct Packet {
    pub from: MachineId,
    pub to: MachineId,
    envelope: Envelope,
}

impl Packet {
    pub fn message(&self) -> &Message {
        &self.envelope.messages[0]
    }

    /// The message, if it is between two replicas of [`GROUP`].
    pub fn replica(&self) -> Option<&ReplicaMessage> {
        if let Message::Replica(GROUP, _, message) = self.message() { Some(message) } else { None }
    }

    pub fn raft(&self) -> Option<&RaftMessage> {
        if let ReplicaMessage::Raft(message) = self.replica()? { Some(message) } else { None }
    }

    pub fn is(&self, kind: Kind) -> bool {
        self.raft().is_some_and(|message| message.kind == kind)
    }

    /// The change of membership that the message carries, if it is an append with one.
    pub fn membership(&self) -> Option<&Membership> {
        self.raft()?.entries.iter().find_map(|entry| match &entry.payload {
            Payload::Membership(membership) => Some(&**membership),
            Payload::Commands(_) => None,
        })
    }

    pub fn involves(&self, machine: MachineId) -> bool {
        self.from == machine || self.to == machine
    }
}

pub struct Host {
    machine: Machine,
    disk: Disk,
    now: Time,
    is_suspended: bool,
}

/// Names a request, so that its outcome can be looked up.
#[derive(Clone, Copy)]
pub struct RequestId(u64);

pub struct Trio {
    /// The roster with which each machine was admitted. It tells a restarted one its own address.
    admissions: BTreeMap<MachineId, Roster>,
    hosts: BTreeMap<MachineId, Host>,
    is_held: Box<dyn Fn(&Packet) -> bool>,
    held: Vec<Packet>,
    /// All that was sent since the last call of [`Trio::hold`], whether or not it arrived.
    sent: Vec<Packet>,
    /// The last number given to a request or an incarnation.
    serial: u64,
    outcomes: BTreeMap<u64, Outcome>,
    limits: Limits,
}

/// Returns starts that ascend, and are otherwise random, as the digest of incarnations needs them to be.
fn nth_start(n: u64) -> Start {
    Start(n << 32 | u64::from(fastrand::Rng::with_seed(n).u32(..)))
}

impl Trio {
    /// Founds a cluster with small leaves, and runs it until its groups are whole and quiet.
    pub fn new() -> Trio {
        Trio::with(Settings { leaf_records: 4, ..Settings::default() })
    }

    pub fn with(settings: Settings) -> Trio {
        Trio::in_format(Format::NEWEST, settings)
    }

    pub fn in_format(format: Format, settings: Settings) -> Trio {
        let mut trio = Trio::just_founded(format, settings, |_| {});
        trio.run_ms(3000);
        trio
    }

    /// Starts the machines with a first roster that `amend` has changed, and lets no time pass.
    pub fn just_founded(format: Format, settings: Settings, amend: impl FnOnce(&mut Roster)) -> Trio {
        let founder =
            |n| Applicant { address: format!("m{n}").into(), zone: String::new(), start: nth_start(n) };
        let mut roster = Roster::found_in(format, ClusterId(1), settings, &[1, 2, 3].map(founder));
        amend(&mut roster);
        let machines = [1, 2, 3].map(MachineId);
        let mut trio = Trio {
            admissions: machines.map(|id| (id, roster.clone())).into(),
            hosts: BTreeMap::new(),
            is_held: Box::new(|_| false),
            held: Vec::new(),
            sent: Vec::new(),
            serial: 0,
            outcomes: BTreeMap::new(),
            limits: Limits::default(),
        };
        machines.into_iter().for_each(|id| trio.boot(id, Disk::default()));
        for id in machines {
            trio.submit(id, Op::from(&AdminRequest::Hold(Chore::Balance, Duration::from_secs(3600))));
        }
        trio
    }

    fn boot(&mut self, me: MachineId, mut disk: Disk) {
        self.serial += 1;
        let (start, roster) = (nth_start(self.serial), self.admissions[&me].clone());
        let config = Config { me, start, roster, cache_bytes: 1 << 20, limits: self.limits };
        let machine = Machine::new(Time::ZERO, config, disk.recover());
        self.hosts.insert(me, Host { machine, disk, now: Time::ZERO, is_suspended: false });
    }

    /// Gives every machine these limits, now and at its later starts.
    pub fn set_limits(&mut self, limits: Limits) {
        self.limits = limits;
        self.hosts.values_mut().for_each(|host| host.machine.env.net.cx.limits = limits);
    }

    /// Admits a fourth machine through `member`, for a test that needs somewhere to move a replica to.
    pub fn add_spare(&mut self, member: MachineId) {
        let applicant =
            Applicant { address: "m4".into(), zone: String::new(), start: nth_start(self.serial + 2) };
        let Ok(AdminReply::Roster(roster)) = self.ask(member, &AdminRequest::Join(applicant)) else {
            panic!("the machine was not admitted")
        };
        self.admissions.insert(MachineId(4), *roster);
        self.boot(MachineId(4), Disk::default());
    }

    /// Kills a machine's process and starts another at once.
    pub fn restart(&mut self, id: MachineId) {
        let disk = std::mem::take(self.disk(id));
        self.boot(id, disk);
    }

    /// Stops a machine and its clock, so that it will not know that time has passed. Its messages are lost.
    pub fn suspend(&mut self, id: MachineId) {
        self.host(id).is_suspended = true;
    }

    pub fn resume(&mut self, id: MachineId) {
        self.host(id).is_suspended = false;
    }

    /// Lets time pass in which no machine runs, as when their computer is crowded.
    pub fn stand_still_ms(&mut self, span: u64) {
        self.hosts.values_mut().for_each(|host| host.now = host.now + Duration::from_millis(span));
    }

    /// The time on the machine's own clock.
    pub fn now(&self, id: MachineId) -> Time {
        self.hosts[&id].now
    }

    pub fn disk(&mut self, id: MachineId) -> &mut Disk {
        &mut self.host(id).disk
    }

    pub fn machine(&self, id: MachineId) -> &Machine {
        &self.hosts[&id].machine
    }

    pub fn machine_mut(&mut self, id: MachineId) -> &mut Machine {
        &mut self.host(id).machine
    }

    pub fn copies(&self, id: MachineId) -> &Copies {
        &self.hosts[&id].machine.copies
    }

    /// What is merged into these is not relayed, as if the relay had been lost.
    pub fn copies_mut(&mut self, id: MachineId) -> &mut Copies {
        &mut self.host(id).machine.copies
    }

    /// Lets a stalled disk sync one batch.
    pub fn sync_one_batch(&mut self, id: MachineId) {
        let host = self.host(id);
        host.machine.handle_disk(host.now, host.disk.sync_one().expect("a batch waits"));
    }

    fn host(&mut self, id: MachineId) -> &mut Host {
        self.hosts.get_mut(&id).expect("it is one of the three")
    }

    /// The term in which the machine believes that it leads.
    pub fn led_term(&self, id: MachineId) -> Option<Term> {
        self.hosts[&id].machine.leaderships().find(|&(group, _)| group == GROUP).map(|(_, term)| term)
    }

    /// How far the machine's replica is from having proved its disk.
    pub fn proof(&self, id: MachineId) -> ProofStatus {
        self.replica(id).proof
    }

    /// The end of the replica's log.
    pub fn last_logged(&self, id: MachineId) -> Position {
        self.replica(id).last_logged
    }

    fn replica(&self, id: MachineId) -> ReplicaStatus {
        let mut replicas = self.hosts[&id].machine.status().replicas.into_iter();
        replicas.find(|replica| replica.group == GROUP).expect("every machine has a replica")
    }

    /// The machine's replica, as the header of each node and the entry that last changed it.
    pub fn nodes(&self, id: MachineId) -> Vec<(Fact, Index)> {
        let mut replicas = self.hosts[&id].machine.inspect().into_iter();
        let (.., nodes) = replicas.find(|(group, ..)| *group == GROUP).expect("every machine has a replica");
        nodes.into_iter().map(|node| (node.fact, node.changed_at)).collect()
    }

    /// The newest leader, and then the other two.
    pub fn roles(&self) -> [MachineId; 3] {
        let mut machines = [1, 2, 3].map(MachineId);
        machines.sort_by_key(|&id| std::cmp::Reverse(self.led_term(id)));
        assert!(self.led_term(machines[0]).is_some(), "the group has no leader");
        machines
    }

    /// From now on, holds back the messages that match, and no others. Those held already stay so.
    pub fn hold(&mut self, is_held: impl Fn(&Packet) -> bool + 'static) {
        self.is_held = Box::new(is_held);
        self.sent.clear();
    }

    /// Delivers the oldest of the held messages that match.
    pub fn release(&mut self, matches: impl Fn(&Packet) -> bool) {
        let packet = self.held.remove(self.held.iter().position(matches).expect("such a message is held"));
        self.deliver(packet);
    }

    /// Delivers another message in the place of the newest one that is held.
    pub fn release_instead(&mut self, rewrite: impl FnOnce(&mut Message)) {
        let mut packet = self.held.pop().expect("a message is held");
        rewrite(&mut packet.envelope.messages[0]);
        self.deliver(packet);
    }

    /// Finds a message among those sent since the last call of [`Trio::hold`].
    pub fn sent(&self, matches: impl Fn(&Packet) -> bool) -> Option<&Packet> {
        self.sent.iter().find(|packet| matches(packet))
    }

    /// The size of all such messages.
    pub fn sent_bytes(&self, matches: impl Fn(&Packet) -> bool) -> usize {
        self.sent.iter().filter(|packet| matches(packet)).map(|packet| packet.message().encoded_len()).sum()
    }

    pub fn run_ms(&mut self, span: u32) {
        (0..span).for_each(|_| self.step());
    }

    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Trio) -> bool) {
        for _ in 0..TIMEOUT_MS {
            if condition(self) {
                return;
            }
            self.step();
        }
        panic!("what the test waits for did not happen");
    }

    #[track_caller]
    pub fn run_until_sent(&mut self, matches: impl Fn(&Packet) -> bool) {
        self.run_until(|trio| trio.sent(&matches).is_some());
    }

    /// Lets one millisecond pass, in which each machine is polled once and its messages arrive.
    fn step(&mut self) {
        let mut packets = Vec::new();
        for (&from, host) in self.hosts.iter_mut().filter(|(_, host)| !host.is_suspended) {
            host.now = host.now + Duration::from_millis(1);
            let (mut effects, mut events) =
                (Vec::new(), Vec::from_iter(std::iter::from_fn(|| host.disk.resume_one())));
            host.machine.handle_time_of_day(TimeOfDay(FIRST_TIME_OF_DAY.0 + host.now.as_micros()));
            host.machine.poll(host.now, &mut effects);
            for effect in effects {
                match effect {
                    Effect::Reply(_, response) => drop(self.outcomes.insert(response.id, response.outcome)),
                    Effect::Disk(request) => events.extend(host.disk.submit(request)),
                    // A challenge is never parted from the descent before it.
                    Effect::Send { to, envelope, .. }
                        if matches!(envelope.messages[..], [_, Message::Challenge(_)]) =>
                    {
                        packets.push(Packet { from, to, envelope })
                    }
                    Effect::Send { to, mut envelope, .. } => {
                        for message in std::mem::take(&mut envelope.messages) {
                            let envelope = Envelope { messages: vec![message], ..envelope.clone() };
                            packets.push(Packet { from, to, envelope });
                        }
                    }
                }
            }
            if !host.disk.is_stalled {
                events.extend(std::iter::from_fn(|| host.disk.sync_one()));
            }
            events.into_iter().for_each(|event| host.machine.handle_disk(host.now, event));
        }
        for packet in packets {
            self.sent.push(packet.clone());
            if (self.is_held)(&packet) { self.held.push(packet) } else { self.deliver(packet) }
        }
    }

    /// Hands a message to its receiver, unless that is suspended. A test may do so with a copy of one that was sent.
    pub fn deliver(&mut self, packet: Packet) {
        if let Some(host) = self.hosts.get_mut(&packet.to).filter(|host| !host.is_suspended) {
            host.machine.handle_envelope(host.now, packet.envelope);
        }
    }

    /// Sends a client's request to a machine, which may serve a read as a follower.
    pub fn submit(&mut self, to: MachineId, op: Op) -> RequestId {
        self.submit_as(ClientId(1), to, op)
    }

    pub fn submit_as(&mut self, client: ClientId, to: MachineId, op: Op) -> RequestId {
        self.send_request(client, None, to, op, None, Validity::default())
    }

    /// Has a machine serve a request at once, as if its audit trail had just recorded that.
    pub fn submit_past_trail(&mut self, client: ClientId, to: MachineId, op: Op) -> RequestId {
        self.serial += 1;
        let request = Request::new(self.serial, op);
        self.machine_mut(to).serve(client, &mut { request });
        RequestId(self.serial)
    }

    /// Sends a request that a proxy passes on for one of its callers.
    pub fn submit_for(&mut self, proxy: ClientId, caller: u16, to: MachineId, op: Op) -> RequestId {
        self.send_request(
            proxy,
            Some(Caller { number: CallerNumber::new(caller), ..Caller::default() }),
            to,
            op,
            None,
            Validity::default(),
        )
    }

    /// Makes a call that has come by this way.
    #[track_caller]
    pub fn call_via(&mut self, via: Via, to: MachineId, op: Op) -> Outcome {
        self.call_for(Caller { via, ..Caller::default() }, to, op)
    }

    #[track_caller]
    pub fn call_for(&mut self, caller: Caller, to: MachineId, op: Op) -> Outcome {
        let request = self.send_request(ClientId(1), Some(caller), to, op, None, Validity::default());
        self.wait(request)
    }

    /// Sends a request whose client waits for only so long.
    pub fn submit_within(&mut self, time_left: Duration, to: MachineId, op: Op) -> RequestId {
        self.send_request(ClientId(1), None, to, op, Some(time_left), Validity::default())
    }

    /// Sends a request that may begin only within these limits.
    pub fn submit_valid(&mut self, validity: Validity, to: MachineId, op: Op) -> RequestId {
        self.send_request(ClientId(1), None, to, op, None, validity)
    }

    #[track_caller]
    pub fn call_presenting(&mut self, seen: rightlink_wire::Seen, to: MachineId, op: Op) -> Outcome {
        let request = self.submit_for_leader(seen, to, op);
        self.wait(request)
    }

    /// Submits a request that no follower may serve.
    pub fn submit_for_leader(&mut self, seen: rightlink_wire::Seen, to: MachineId, op: Op) -> RequestId {
        self.serial += 1;
        let request = Request { group: Some(GROUP), seen, ..Request::new(self.serial, op) };
        let host = self.host(to);
        host.machine.handle_request(host.now, ClientId(1), request);
        RequestId(self.serial)
    }

    /// Makes a request for the table of this name, which a follower may serve if `any_replica` says so.
    pub fn call_for_table(&mut self, name: &str, any_replica: bool, to: MachineId, op: Op) -> Outcome {
        self.serial += 1;
        let scope = rightlink_wire::Scope::Table(name.to_owned().into());
        let request = Request { group: Some(GROUP), any_replica, scope, ..Request::new(self.serial, op) };
        let host = self.host(to);
        host.machine.handle_request(host.now, ClientId(1), request);
        self.wait(RequestId(self.serial))
    }

    fn send_request(
        &mut self,
        client: ClientId,
        caller: Option<Caller>,
        to: MachineId,
        op: Op,
        time_left: Option<Duration>,
        validity: Validity,
    ) -> RequestId {
        self.serial += 1;
        let request = Request {
            id: self.serial,
            group: Some(GROUP),
            any_replica: true,
            wants_neighbours: false,
            caller,
            time_left,
            seen: Default::default(),
            validity,
            scope: rightlink_wire::Scope::implied_by(&op),
            op,
        };
        let host = self.host(to);
        host.machine.handle_request(host.now, client, request);
        RequestId(self.serial)
    }

    pub fn is_answered(&self, request: RequestId) -> bool {
        self.outcomes.contains_key(&request.0)
    }

    /// The size of the values, rows and reports in the answers that these requests have had so far.
    pub fn answered_bytes(&self, requests: &[RequestId]) -> usize {
        requests.iter().filter_map(|request| self.outcomes.get(&request.0)).map(Outcome::payload_bytes).sum()
    }

    /// Runs until the request is answered.
    #[track_caller]
    pub fn wait(&mut self, request: RequestId) -> Outcome {
        self.run_until(|trio| trio.is_answered(request));
        self.outcomes[&request.0].clone()
    }

    #[track_caller]
    pub fn call(&mut self, to: MachineId, op: Op) -> Outcome {
        let request = self.submit(to, op);
        self.wait(request)
    }

    /// Makes an operator's request, and returns the reply or the reason for its failure.
    #[track_caller]
    pub fn ask(&mut self, to: MachineId, request: &AdminRequest) -> Result<AdminReply, String> {
        match self.call(to, request.into()) {
            Outcome::Admin(reply) => Ok(crate::base::codec::decode(&reply).expect("it is a reply")),
            other => Err(format!("{other:?}")),
        }
    }

    /// Writes the tests' one key, which must succeed.
    #[track_caller]
    pub fn write(&mut self, to: MachineId, value: &'static str) {
        assert_eq!(self.call(to, put(value)), Outcome::Written);
    }
}

pub fn put(value: &'static str) -> Op {
    Op::Write { id: None, write: Write::Put { key: "key".into(), value: value.into() } }
}

pub fn get() -> Op {
    Op::Get { key: "key".into() }
}

pub fn found(value: &'static str) -> Outcome {
    Outcome::Value(Some(Bytes::from(value)))
}
