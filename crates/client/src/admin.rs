//! Operators' requests. Each goes to one named machine, and is never repeated if it may have taken effect.
//!
//! A [command](AdminRequest::is_command) carries the time at which this side stops waiting, and a ticket from the machine
//! that is to obey it. So it cannot take effect after it has timed out, or after that machine has obeyed a later one.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use rightlink_access::Credentials;
use rightlink_core::admin::{AdminReply, AdminRequest};
use rightlink_core::client::not_after;
use rightlink_core::{ClusterId, Format, codec, compat};
use rightlink_wire::{
    Attribution, FailureKind, Outcome, Reason, Request, Response, Validity, node_address, parse_address,
    shard_address, split_shard,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::binding::OtherCluster;
use crate::client::MAX_TIMEOUT;
use crate::connection::Connection;
use crate::under_way::{Change, HALTED, clear_for_sending};
use crate::{Binding, ClusterAddress, Error};

/// The pause before a command that has changed nothing is sent again.
const PAUSE: Duration = Duration::from_millis(20);
/// A machine hangs up on a caller that has not greeted it within this time, as can happen when either computer is very busy.
const TIME_TO_GREET: Duration = Duration::from_secs(5);

/// Sends one request, over a connection of its own, to the machine at `ID@HOST:PORT`. One that only looks at the machine
/// needs no id. Requests that belong together go through [`Client::admin`](crate::Client::admin) or an [`AdminConnection`].
pub async fn admin(
    address: &str,
    request: AdminRequest,
    timeout: Duration,
    tls: Option<&Credentials>,
) -> Result<AdminReply, Error> {
    let (address, shard) = split_shard(address);
    let ClusterAddress { id, hosts } = address.parse().map_err(Error::invalid)?;
    AdminConnection::new(
        &shard_address(&hosts.join(","), shard),
        &id.map_or_else(Binding::default, Binding::to),
        timeout,
        tls,
    )
    .call(request)
    .await
}

/// Tells the attempts at one command from another command that asks for the same.
#[derive(Clone, Copy, Debug)]
pub struct CommandId(pub(crate) u64);

impl CommandId {
    pub fn random() -> CommandId {
        CommandId(getrandom::u64().expect("the operating system has a source of randomness"))
    }
}

/// For a tool that asks one machine many things. It connects when first used, and again after a failure.
pub struct AdminConnection {
    address: String,
    /// Where to connect, if not wherever the address resolves to.
    socket: Option<SocketAddr>,
    binding: Binding,
    timeout: Duration,
    time_for_name: Duration,
    tls: Option<Credentials>,
    connection: Option<Connection>,
    other_cluster: Option<ClusterId>,
    format: Option<rightlink_wire::Format>,
    /// Why the last attempt to connect failed, if it did.
    connect_error: Option<ErrorKind>,
}

impl AdminConnection {
    /// The address may be a [shard's](rightlink_wire::shard_address). `timeout` is for each call.
    /// Like a [`Client`](crate::Client)'s, it is at most eight minutes.
    pub fn new(
        address: &str,
        binding: &Binding,
        timeout: Duration,
        tls: Option<&Credentials>,
    ) -> AdminConnection {
        let (address, binding, tls) = (address.into(), binding.clone(), tls.cloned());
        let timeout = timeout.min(MAX_TIMEOUT);
        AdminConnection {
            address,
            socket: None,
            binding,
            timeout,
            time_for_name: Duration::ZERO,
            tls,
            connection: None,
            other_cluster: None,
            format: None,
            connect_error: None,
        }
    }

    /// Calls one particular IP address of those that the name stands for.
    pub fn at(self, socket: SocketAddr) -> AdminConnection {
        AdminConnection { socket: Some(socket), ..self }
    }

    /// Has a call first wait up to this long for a name that was never looked up. Only then does its timeout begin.
    pub fn with_time_for_name(self, time_for_name: Duration) -> AdminConnection {
        AdminConnection { time_for_name, ..self }
    }

    /// Whether no IP address has been found for the machine's name.
    pub fn is_unresolved(&self) -> bool {
        self.socket.is_none()
            && !self.is_open()
            && rightlink_resolver::last_known(node_address(&self.address)).is_none()
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// Whether the machine answered the last call, be it only to say no.
    pub fn is_open(&self) -> bool {
        self.connection.is_some()
    }

    /// The cluster of the machine that last refused to connect, if it refused because that is not ours.
    pub fn other_cluster(&self) -> Option<ClusterId> {
        self.other_cluster
    }

    /// Whether the last attempt to connect found that nothing listens at the address.
    pub fn is_port_closed(&self) -> bool {
        self.connect_error == Some(ErrorKind::ConnectionRefused)
    }

    /// Whether the last attempt to connect found no process at the address, or no way to its computer.
    pub fn is_down(&self) -> bool {
        self.is_port_closed()
            || matches!(self.connect_error, Some(ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable))
    }

    /// Returns the formats that the machine said that it writes and reads, when it was last reached.
    pub fn format(&self) -> Option<rightlink_wire::Format> {
        self.format
    }

    /// Whether the machine does not read the newest format. A request that it would misread is refused without being sent.
    pub fn is_to_earlier_release(&self) -> bool {
        self.newest_read().is_some_and(|format| format < Format::NEWEST)
    }

    fn newest_read(&self) -> Option<Format> {
        Format::numbered(self.format?.reads.newest)
    }

    pub async fn call(&mut self, request: AdminRequest) -> Result<AdminReply, Error> {
        self.call_as(CommandId::random(), request).await
    }

    /// Makes one of several calls that the audit trail is to take for one command.
    pub async fn call_as(&mut self, id: CommandId, request: AdminRequest) -> Result<AdminReply, Error> {
        if !self.time_for_name.is_zero() && self.is_unresolved() {
            let (sender, found) = tokio::sync::oneshot::channel();
            rightlink_resolver::resolve_then(node_address(&self.address), move |_| _ = sender.send(()));
            _ = tokio::time::timeout(self.time_for_name, found).await;
        }
        let (deadline, writes) = (Instant::now() + self.timeout, !request.only_reads());
        let response = match request.is_command() {
            true => self.command(id, &request, deadline).await?,
            false => self.exchange(&request, Validity::default(), deadline).await?,
        };
        let unreadable =
            || Error::lost(writes, format!("{} gave an answer that this version cannot read", self.address));
        match response.outcome {
            Outcome::Admin(reply) => codec::decode(&reply).map_err(|_| unreadable()),
            Outcome::Failed(failure) => Err(Error::from_failure(writes, &failure)),
            _ => Err(unreadable()),
        }
    }

    /// Repeats a command for as long as it is turned away as out of order, or is referred to the roster's leader.
    async fn command(
        &mut self,
        id: CommandId,
        request: &AdminRequest,
        deadline: Instant,
    ) -> Result<Response, Error> {
        let is_referral = |response: &Response| {
            response.route.is_some()
                && matches!(&response.outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Busy)
        };
        loop {
            let mut response = self.attempt(id, request, deadline, deadline).await?;
            if let Some(route) = response.route.as_ref().filter(|_| is_referral(&response)) {
                let mut leader =
                    AdminConnection::new(&route.leader, &self.binding, self.timeout, self.tls.as_ref());
                // A leader that has frozen is soon replaced, so it must not use up all the time.
                match leader
                    .attempt(id, request, deadline.min(Instant::now() + self.timeout / 4), deadline)
                    .await
                {
                    Err(Error::Refused { kind: None, .. }) if Instant::now() + PAUSE < deadline => {}
                    answer => response = answer?,
                }
            }
            let is_out_of_order = matches!(&response.outcome, Outcome::Failed(failure) if failure.is_overtaken() || failure.is_lapsed());
            if !(is_out_of_order || is_referral(&response)) || Instant::now() + 2 * PAUSE >= deadline {
                return Ok(response);
            }
            sleep(PAUSE).await;
        }
    }

    /// Draws a ticket by `drawn_by`, and then sends the command once.
    async fn attempt(
        &mut self,
        id: CommandId,
        request: &AdminRequest,
        drawn_by: Instant,
        deadline: Instant,
    ) -> Result<Response, Error> {
        let status = self.exchange(&AdminRequest::Status, Validity::default(), drawn_by).await?;
        if let Outcome::Failed(failure) = &status.outcome {
            return Err(Error::from_failure(false, failure));
        }
        let not_after = status.reading().map(|now| not_after(now, deadline - Instant::now()));
        let attribution = Some(Box::new(Attribution { author: None, command: Some(id.0) }));
        let validity = Validity { ticket: status.ticket, attribution, ..Validity::until(not_after) };
        let mut change = Change::begin(deadline.into_std())
            .filter(|_| clear_for_sending())
            .ok_or_else(|| Error::unanswered(HALTED))?;
        change.lapses_at = Some(deadline.into_std());
        let answer = self.exchange(request, validity, deadline).await;
        let is_in_doubt = match &answer {
            Ok(response) => {
                matches!(&response.outcome, Outcome::Failed(failure) if failure.kind == FailureKind::Unknown)
            }
            Err(error) => matches!(error, Error::Unknown { .. }),
        };
        change.lapses_at.take_if(|_| !is_in_doubt);
        answer
    }

    async fn exchange(
        &mut self,
        request: &AdminRequest,
        validity: Validity,
        deadline: Instant,
    ) -> Result<Response, Error> {
        let (address, writes) = (&self.address, !request.only_reads());
        let is_trusted = |connection: &Connection| {
            self.tls.as_ref().zip(connection.session()).is_none_or(|(tls, session)| tls.review()(session))
        };
        // Taken out while in use, so that after a timeout or a dropped future no later call reads this answer.
        let mut connection = match self.connection.take().filter(is_trusted) {
            Some(connection) => connection,
            None => {
                parse_address(node_address(address)).map_err(Error::invalid)?;
                let opening = async {
                    loop {
                        let began = Instant::now();
                        let opened = Connection::open_for_admin(
                            address,
                            self.socket,
                            &self.binding,
                            self.tls.as_ref(),
                        )
                        .await;
                        if opened.is_ok() || began.elapsed() < TIME_TO_GREET {
                            return opened;
                        }
                    }
                };
                let opened = within(deadline, opening).await;
                let refusal = opened.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
                self.other_cluster = refusal.map(|&OtherCluster { theirs, .. }| theirs);
                self.connect_error = opened.as_ref().err().map(std::io::Error::kind);
                self.format = opened.as_ref().ok().and_then(|&(_, format)| format);
                opened.map_err(|error| Error::unanswered(format!("{address} cannot be reached ({error})")))?.0
            }
        };
        let objection = self.newest_read().and_then(|format| match format.check_served() {
            Err(unserved) => Some(format!("{address} runs an earlier release: {unserved}")),
            Ok(()) => compat::find_addition(format, &request).map(|_| {
                format!(
                    "{address} runs an earlier release, which does not know this request. Upgrade it first"
                )
            }),
        });
        if let Some(reason) = objection {
            self.connection = Some(connection);
            return Err(Error::Refused {
                reason: Reason::TooNew.saying(reason),
                kind: Some(FailureKind::Invalid),
            });
        }
        let request = Request { validity, ..Request::new(1, request.into()) };
        let response = within(deadline, connection.call(&request))
            .await
            .map_err(|error| Error::lost(writes, format!("{address} did not answer ({error})")))?;
        self.connection = Some(connection);
        Ok(response)
    }
}

async fn within<T>(deadline: Instant, work: impl Future<Output = std::io::Result<T>>) -> std::io::Result<T> {
    timeout_at(deadline, work).await?
}
