//! Judging a caller by its greeting and its certificate, and passing it to the thread that will serve it.

use std::io::Write;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use mio::net::TcpStream;
use rightlink_access::{Guard, Pass, Role, Session};
use rightlink_protocol::ClusterId;
use rightlink_wire::{Hello, Versions};

use super::call_back::CallBacks;
use super::in_process::InProcess;
use super::quota::{Party, Quota, Share};
use crate::meter::Readings;
use crate::net::clients::{Arrival, Exchange};
use crate::net::format::StatedFormat;
use crate::net::naming::Naming;
use crate::net::old_proxy::OldProxyWatch;
use crate::net::stream::Stream;
use crate::net::web::{Web, WebCaller};
use crate::runtime::mailbox::Mailbox;
use crate::runtime::notice::{Caller, Notice};

const USE_HTTPS: &[u8] = b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n\
    This machine requires TLS, and a certificate from `rightlink cert`.\n";

/// What an idle connection takes in memory: in any case, for TLS, and for HTTP. They were measured at 10 KiB with TLS and
/// 33 with both, and a caller can add half-sent records and frames to that.
const SOCKET_BYTES: usize = 1 << 10;
const TLS_BYTES: usize = 15 << 10;
const WEB_BYTES: usize = 32 << 10;

/// Where greeted connections go.
pub struct Rooms {
    pub clients: Arc<Exchange>,
    pub driver: Mailbox<Notice>,
    pub web: Option<Web>,
    pub readings: Readings,
    pub format: StatedFormat,
    pub naming: Arc<Naming>,
}

pub struct Reception {
    cluster: Arc<OnceLock<ClusterId>>,
    /// Only with TLS.
    call_backs: Option<CallBacks>,
    rooms: Rooms,
    next_room: usize,
    pub quota: Quota,
    pub in_process: InProcess,
    has_warned: bool,
}

impl Reception {
    pub fn new(
        cluster: Arc<OnceLock<ClusterId>>,
        guard: Option<&Arc<Guard>>,
        rooms: Rooms,
        in_process: InProcess,
    ) -> Reception {
        let quota = Quota::of_this_process();
        let call_backs = guard.map(|guard| CallBacks::new(guard.clone(), rooms.driver.clone()));
        Reception { cluster, call_backs, rooms, next_room: 0, quota, in_process, has_warned: false }
    }

    fn requires_tls(&self) -> bool {
        self.call_backs.is_some()
    }

    pub fn admit(&mut self, stream: Stream, source: IpAddr, hello: Hello) {
        if self.requires_tls() && stream.pass().is_none() {
            return refuse(stream, "this machine requires TLS: give --tls DIR".to_owned());
        }
        let client = stream.pass().map(Pass::identity).filter(|caller| caller.role != Role::Machine);
        if let (Some(client), Some(_)) = (client, &hello.peer) {
            let reason = format!("{client} may not speak as a machine");
            return refuse(stream, reason);
        }
        let versions = match agree(&hello, &self.rooms.format) {
            Ok(versions) => versions,
            Err(reason) => return refuse(stream, reason),
        };
        let (ours, format) = (self.cluster.get().copied(), hello.format);
        match (hello.peer.clone(), hello.cluster.map(ClusterId), ours) {
            (_, Some(theirs), Some(ours)) if theirs != ours => {
                let reason = format!("this machine is in cluster {ours}, not {theirs}");
                send_refusal(stream, &Hello { cluster: Some(ours.0), ..refusal(reason) });
            }
            (Some(hello), Some(cluster), _) => {
                let caller = Caller { stream, cluster, hello, format };
                match &mut self.call_backs {
                    Some(call_backs) => call_backs.admit(caller),
                    None => self.rooms.driver.post(Notice::Caller(caller)),
                }
            }
            (Some(_), None, _) => refuse(stream, "a machine must name its cluster".to_owned()),
            (None, ..) => self.seat(stream, source, versions, ours, &hello),
        }
    }

    /// `cluster` is what the greeting was checked against. The machine may have entered one since.
    fn seat(
        &mut self,
        mut stream: Stream,
        source: IpAddr,
        versions: Versions,
        cluster: Option<ClusterId>,
        hello: &Hello,
    ) {
        self.next_room += 1;
        let shard = hello.shard as usize;
        let Some(entrance) = self.rooms.clients.entrance(shard, self.next_room).cloned() else {
            return refuse(stream, format!("this node runs no shard {shard}"));
        };
        let Some(share) = self.share_for(stream.pass(), source, SOCKET_BYTES) else {
            let reason = "this machine holds as many of your connections as it has room for; try another";
            return refuse(stream, reason.to_owned());
        };
        let is_named = hello.cluster.is_some() && !hello.is_adopted;
        // A connection that was greeted outside any cluster is served by none.
        let is_unnamed = !is_named && cluster.is_some() && !self.rooms.naming.is_trial();
        let old_proxy = OldProxyWatch::new(hello, &self.rooms.naming, &self.rooms.format, share.party());
        stream.charge_to(share);
        Hello { versions, has_checksums: hello.has_checksums, ..self.rooms.format.hello(cluster) }
            .encode_frame(stream.output());
        stream.framing = hello.framing();
        if stream.flush().is_ok() {
            let future_cluster = cluster.is_none().then(|| self.cluster.clone());
            entrance.post(Arrival {
                stream,
                future_cluster,
                is_unnamed,
                old_proxy: Some(old_proxy),
                wants_progress: hello.wants_progress,
                shard,
            });
        }
    }

    pub fn serves_web(&self) -> bool {
        self.rooms.web.is_some()
    }

    pub fn admit_to_web(&mut self, mut socket: TcpStream, source: IpAddr, tls: Option<(Session, Arc<Pass>)>) {
        if self.requires_tls() && tls.is_none() {
            // A courtesy, as in `refuse`.
            let _ = socket.write(USE_HTTPS);
        } else if let Some(share) =
            self.share_for(tls.as_ref().map(|(_, pass)| &**pass), source, SOCKET_BYTES + WEB_BYTES)
            && let Some(web) = &self.rooms.web
        {
            let (cluster, readings) = (self.cluster.clone(), self.rooms.readings.clone());
            web.serve(WebCaller {
                socket: socket.into(),
                tls,
                share,
                cluster,
                naming: self.rooms.naming.clone(),
                in_process: self.in_process.clone(),
                readings,
            });
        }
    }

    fn share_for(&mut self, pass: Option<&Pass>, source: IpAddr, bytes: usize) -> Option<Share> {
        let party = pass.map_or(Party::At(source), |pass| Party::Named(pass.identity().name.clone()));
        self.quota.reserve_for_shards(self.rooms.clients.further_shards());
        let share = self.quota.share_for(party.clone(), bytes + pass.map_or(0, |_| TLS_BYTES));
        if share.is_none() && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                ?party,
                "turning connections away: if they are wanted, raise the limit on open files, or give the callers names of their own"
            );
        }
        share
    }
}

/// The one version of the client protocol that is to be spoken, if the caller can be understood at all.
fn agree(hello: &Hello, format: &StatedFormat) -> Result<Versions, String> {
    if hello.peer.is_some() {
        format.on_wire().check(hello.format)?;
    }
    hello.version().map(|version| Versions { oldest: version, newest: version })
}

/// Answers a greeting with the reason, and closes.
pub fn refuse(stream: Stream, reason: String) {
    send_refusal(stream, &refusal(reason));
}

fn send_refusal(mut stream: Stream, refusal: &Hello) {
    tracing::debug!(reason = refusal.error, "refused a connection");
    refusal.encode_frame(stream.output());
    // The reason is a courtesy, and the other side may be gone.
    let _ = stream.flush();
}

/// For a caller whose handshake succeeded, and who got no pass.
pub fn refuse_within(mut session: Session, mut socket: TcpStream, reason: String) {
    tracing::debug!(reason, "refused a certificate");
    if session.is_native() {
        let mut outbox = Vec::new();
        refusal(reason).encode_frame(&mut outbox);
        let _ = session.seal(&mut outbox).and_then(|()| socket.write(&outbox));
    }
}

fn refusal(reason: String) -> Hello {
    Hello { error: Some(reason), ..Hello::new(None) }
}
