//! Clients' connections: what is sent on them meets the same network as the machines' messages.

use std::time::Duration;

use rightlink_protocol::client::ConnectionId;
use rightlink_protocol::{ClientId, MachineId, Start};
use rightlink_wire::{Op, Request, Response};

use super::{ClientNo, Clients, Ticket};
use crate::world::agenda::Event;
use crate::world::host::Input;
use crate::world::{Party, World, trace};

/// What a response and its packet take besides its records.
const HEADER_BYTES: usize = 100;

#[derive(Clone, Copy, Debug)]
pub struct ConnectionNo(pub u64);

impl From<ConnectionNo> for ClientId {
    fn from(connection: ConnectionNo) -> ClientId {
        ClientId(connection.0)
    }
}

pub enum News {
    Connected,
    Closed,
    Response(Response),
}

pub struct Connection {
    pub client: ClientNo,
    machine: MachineId,
    /// The start that accepted it.
    start: Option<Start>,
    /// A simple client makes one for each operation.
    pub purpose: Purpose,
}

#[derive(Clone, Copy)]
pub enum Purpose {
    Router(ConnectionId),
    Single(Ticket),
    /// The id of each request is its ticket.
    Pipeline,
}

impl Clients {
    pub fn is_open_to(&self, connection: ConnectionNo, start: Start) -> bool {
        self.connections[connection.0 as usize].start == Some(start)
    }

    /// Takes the machine's open connections away from those of its processes that are gone.
    pub fn connections_to(
        &mut self,
        machine: MachineId,
        is_gone: impl Fn(Start) -> bool,
    ) -> Vec<ConnectionNo> {
        let all =
            (0..).map(ConnectionNo).zip(&mut self.connections).filter(|(_, open)| open.machine == machine);
        all.filter_map(|(number, open)| open.start.take_if(|start| is_gone(*start)).map(|_| number)).collect()
    }
}

impl World {
    pub(super) fn dial(&mut self, client: ClientNo, machine: MachineId, purpose: Purpose) -> ConnectionNo {
        let connection = ConnectionNo(self.clients.connections.len() as u64);
        self.clients.connections.push(Connection { client, machine, start: None, purpose });
        self.send_to_machine(connection, Input::Dial(connection), Duration::ZERO);
        connection
    }

    pub(super) fn request(&mut self, connection: ConnectionNo, request: Request) {
        let may_repeat = !matches!(request.op, Op::Write { .. });
        if let Some(later) = self.network.repeat(&mut self.rng).filter(|_| may_repeat) {
            self.send_to_machine(connection, Input::Request(connection, request.clone()), later);
        }
        self.send_to_machine(connection, Input::Request(connection, request), Duration::ZERO);
    }

    fn send_to_machine(&mut self, connection: ConnectionNo, input: Input, later: Duration) {
        let Connection { client, machine, .. } = self.clients.connections[connection.0 as usize];
        if let Some(delay) = self.network.carry(Party::Client(client), Party::Machine(machine), &mut self.rng)
        {
            self.agenda.add(self.now + delay + later, Event::Input(machine, input));
        }
    }

    fn send_to_client(&mut self, connection: ConnectionNo, news: News, later: Duration) {
        let Connection { client, machine, .. } = self.clients.connections[connection.0 as usize];
        if let Some(delay) = self.network.carry(Party::Machine(machine), Party::Client(client), &mut self.rng)
        {
            self.agenda.add(self.now + delay + later, Event::Heard(connection, news));
        }
    }

    pub(in crate::world) fn accept(&mut self, connection: ConnectionNo) {
        let open = &mut self.clients.connections[connection.0 as usize];
        open.start = self.hosts[&open.machine].start();
        self.send_to_client(connection, News::Connected, Duration::ZERO);
    }

    pub(in crate::world) fn hang_up(&mut self, connection: ConnectionNo) {
        self.send_to_client(connection, News::Closed, Duration::ZERO);
    }

    /// Sends a response, which leaves so much `later`.
    pub(in crate::world) fn reply(&mut self, connection: ConnectionNo, response: Response, later: Duration) {
        trace!(self, Everything, "to {connection:?}: {response:?}");
        let Connection { client, machine, .. } = self.clients.connections[connection.0 as usize];
        let bytes = HEADER_BYTES + response.outcome.payload_bytes();
        let strain = self.network.strain(machine, Party::Client(client), bytes, self.now, &mut self.rng);
        self.send_to_client(connection, News::Response(response), later + strain);
    }
}
