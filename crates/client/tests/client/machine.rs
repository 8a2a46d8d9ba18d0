//! A stand-in for a machine, on a real socket: a sorted map with tiny pages, and faults on request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Bytes, BytesMut};
use rightlink_core::admin::AdminReply;
use rightlink_core::codec;
use rightlink_tree::{Fences, GroupId, RowsBuilder};
use rightlink_wire::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const PAGE_ROWS: usize = 3;

#[derive(Default)]
pub struct State {
    pub records: BTreeMap<Bytes, Bytes>,
    /// Requests that begin here are unavailable.
    pub dead: Option<Fences>,
    /// Records here take up their place in a page and are left out of it, as if their leaves were empty.
    pub hidden: Option<Fences>,
    /// The connection closes after every so many requests, with its last replies unsent.
    pub hang_up_every: Option<usize>,
    /// Takes requests and answers none.
    pub mute: bool,
    /// Named in routes as the leader, in place of this machine.
    pub leader: Option<String>,
    /// The next caller is kept waiting for this long, and then turned out ungreeted.
    pub turns_out_after: Option<std::time::Duration>,
    pub requests: usize,
    pub applied: BTreeSet<(SessionId, u64)>,
    pub repeats: usize,
}

#[derive(Clone)]
pub struct Machine {
    pub address: String,
    cluster: u64,
    state: Arc<Mutex<State>>,
}

/// Ports in the ephemeral range are left to outgoing connections.
pub fn listen() -> std::net::TcpListener {
    let listener = (11_000..12_000).find_map(|port| std::net::TcpListener::bind(("127.0.0.1", port)).ok());
    listener.inspect(|listener| listener.set_nonblocking(true).unwrap()).expect("some port is free")
}

impl Machine {
    pub async fn start(cluster: u64) -> Machine {
        let listener = TcpListener::from_std(listen()).unwrap();
        let machine =
            Machine { address: listener.local_addr().unwrap().to_string(), cluster, state: Arc::default() };
        let server = machine.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(server.clone().serve(stream));
            }
        });
        machine
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    async fn serve(self, mut stream: TcpStream) -> Option<()> {
        let (mut inbox, mut greeted) = (BytesMut::with_capacity(64 * 1024), false);
        let wait = self.state().turns_out_after.take();
        if let Some(wait) = wait {
            tokio::time::sleep(wait).await;
            return None;
        }
        while stream.read_buf(&mut inbox).await.ok()? > 0 {
            let mut out = Vec::new();
            while let Some(payload) = frame::split(&mut inbox, MAX_CLIENT_FRAME).unwrap() {
                if std::mem::replace(&mut greeted, true) {
                    self.answer(Request::decode(payload).unwrap(), &mut out)?;
                } else {
                    Hello::of_machine(Some(self.cluster)).encode_frame(&mut out);
                }
            }
            stream.write_all(&out).await.ok()?;
        }
        None
    }

    fn answer(&self, request: Request, out: &mut Vec<u8>) -> Option<()> {
        let mut state = self.state();
        state.requests += 1;
        let mut response = Response::plain(request.id, state.execute(request.op));
        response.stamp = Some(Stamp(1));
        let leader = Address::from(state.leader.as_deref().unwrap_or(&self.address));
        let route = Route {
            neighbours: Vec::new(),
            fences: Fences::all(),
            group: GroupId(1),
            replicas: vec![leader.clone()],
            leader,
        };
        if request.group.is_none() || matches!(response.outcome, Outcome::Located { .. }) {
            response.route = Some(Box::new(route));
        }
        if !state.mute {
            response.encode_frame(out);
        }
        state.hang_up_every.is_none_or(|every| !state.requests.is_multiple_of(every)).then_some(())
    }
}

impl State {
    fn execute(&mut self, op: Op) -> Outcome {
        if self.dead.as_ref().zip(op.point()).is_some_and(|(dead, point)| dead.covers(point)) {
            let failure = Failure::new(FailureKind::Unavailable, "group 12 has 1 of 3 replicas");
            return Outcome::Failed(Failure { range: self.dead.clone(), ..failure });
        }
        match op {
            Op::Get { key } | Op::Lookup { key } => Outcome::Value(self.records.get(&key).cloned()),
            Op::Locate { .. } => Outcome::Located { path: Vec::new() },
            Op::Ping => Outcome::Pong,
            Op::Where(_) => Outcome::Failed(Failure {
                may_be_cut_off: true,
                ..Failure::new(FailureKind::Unavailable, Reason::EntriesUnread.saying(words::ENTRIES_UNREAD))
            }),
            Op::Summary(_) => Outcome::Summary(Box::default()),
            Op::Admin(_) => Outcome::Admin(codec::encode(&AdminReply::Done).into()),
            Op::Scan(scan) => Outcome::Page(self.page(&scan)),
            Op::Write { id, write } => self.write(id.expect("the client gives every write an id"), write),
            Op::Changes(_) if self.mute => Outcome::Pong,
            _ => unreachable!("no test sends one"),
        }
    }

    fn write(&mut self, id: WriteId, write: Write) -> Outcome {
        match write {
            _ if !self.applied.insert((id.session, id.number)) => self.repeats += 1,
            Write::Put { key, value } => drop(self.records.insert(key, value)),
            Write::PutIfAbsent { .. }
            | Write::Reserve { .. }
            | Write::Conditional(_)
            | Write::Fill(_)
            | Write::Atomic(_) => {
                unreachable!("no test sends one")
            }
            Write::Delete { key } => drop(self.records.remove(&key)),
            Write::Clear { from, to } => {
                let page = self.page(&Scan { from, to, reverse: false, max_rows: 0, max_bytes: 0 });
                page.rows.iter().for_each(|(key, _)| drop(self.records.remove(key)));
                return Outcome::Cleared { cursor: page.cursor };
            }
        }
        Outcome::Written
    }

    fn page(&self, scan: &Scan) -> Page {
        let range = Fences::new(&scan.from, scan.to.as_deref());
        let mut keys: Vec<_> = self.records.keys().filter(|key| range.contains(key)).collect();
        if scan.reverse {
            keys.reverse();
        }
        let len = if scan.max_rows == 0 { PAGE_ROWS } else { PAGE_ROWS.min(scan.max_rows as usize) };
        let mut rows = RowsBuilder::default();
        let is_shown = |key: &[u8]| !self.hidden.as_ref().is_some_and(|hidden| hidden.contains(key));
        keys.iter().take(len).filter(|key| is_shown(key)).for_each(|&key| rows.push(key, &self.records[key]));
        let cursor = keys.get(len).map(|&next| if scan.reverse { keys[len - 1] } else { next }.clone());
        Page { rows: rows.finish(), cursor }
    }
}
