//! Reads at a snapshot whose history the leader has dropped, and another replica may still have.
//!
//! Each replica drops its history by itself, as when its disk is full. The leader has confirmed such a read, so any replica that has
//! applied as much gives a right answer, or says that it has no history either. The leader asks all its mates, and passes the first
//! answer on. They keep no state for that, so it asks again while one waits for the log or for a page.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_wire::{AtSnapshot, FailureKind, Op, Outcome, Reason};

use crate::base::identity::history::Prefix;
use crate::base::raft::Position;
use crate::env::{Env, Network};
use crate::message::query::{Ask, Query};
use crate::message::replica::{PastAnswer, PastRead, ReplicaMessage};
use crate::ops::records::read::Miss;
use crate::persist::Unread;
use crate::replica::{Core, serve};
use crate::{Format, MachineId, Time};

/// A search must have the answer before it gives up.
const PATIENCE: Duration = Duration::from_millis(600);
const ASK_AGAIN_IF_SILENT: Duration = Duration::from_millis(200);
const ASK_AGAIN_IF_UNREADY: Duration = Duration::from_millis(5);
/// This bounds the work of the mates too, and the pages that are on their way.
const MOST_READS: usize = 16;

/// The leader's half.
#[derive(Default)]
pub struct BorrowedHistory {
    reads: Vec<Read>,
}

struct Read {
    number: u64,
    query: Query,
    /// What it is answered if no mate has the history.
    refusal: Outcome,
    committed: (Position, Prefix),
    give_up_at: Time,
    /// The mates that may have the history, and when each is asked next.
    mates: BTreeMap<MachineId, Time>,
    /// One of them is up, and could not tell yet.
    is_awaited: bool,
}

/// Whether the leader's `outcome` refuses a read at a snapshot that is still open, so that a mate may do better.
#[inline]
pub fn may_help(ask: &Ask, outcome: &Outcome, core: &Core, env: &Env) -> bool {
    matches!(outcome, Outcome::Failed(failure) if failure.reason == Reason::SnapshotTooOld)
        && read_in(ask).is_some_and(|read| core.state.ledger.ext.pins.get(read.snapshot).is_some())
        && env.format() >= Format::V11
        && core.is_current()
}

/// The feed is left out, since only a leader serves that. A backup does without its snapshot.
fn read_in(ask: &Ask) -> Option<&AtSnapshot> {
    match ask {
        Ask::Op(op @ Op::AtSnapshot(read)) if op.changes().is_none() => Some(read),
        _ => None,
    }
}

fn busy() -> Outcome {
    Outcome::failed(
        FailureKind::Busy,
        "the group's leader is asking other replicas for the snapshot's history",
    )
}

impl BorrowedHistory {
    /// Takes a read with which its mates [may help](may_help). Returns it with its outcome if it has no room.
    pub fn push(
        &mut self,
        query: Query,
        refusal: Outcome,
        core: &Core,
        env: &mut Network,
    ) -> Option<(Query, Outcome)> {
        if self.reads.len() >= MOST_READS {
            return Some((query, busy()));
        }
        let (consensus, number) = (&core.consensus, env.rng.u64(..));
        let voters = consensus.membership().voters.iter().filter(|&&voter| voter != env.me);
        let read = Read {
            number,
            query,
            refusal,
            committed: (consensus.last_committed(), consensus.committed_prefix()),
            give_up_at: env.now + PATIENCE,
            mates: voters.map(|&mate| (mate, env.now)).collect(),
            is_awaited: false,
        };
        self.reads.push(read);
        env.wake_at(env.now);
        None
    }

    /// Returns the read and its outcome, if this answer has that.
    pub fn handle_answer(
        &mut self,
        from: MachineId,
        number: u64,
        answer: PastAnswer,
        now: Time,
    ) -> Option<(Query, Outcome)> {
        let position = self.reads.iter().position(|read| read.number == number)?;
        let read = &mut self.reads[position];
        match answer {
            PastAnswer::Read(outcome) => return Some((self.reads.remove(position).query, *outcome)),
            PastAnswer::Lacks => _ = read.mates.remove(&from),
            PastAnswer::NotYet => {
                read.is_awaited = true;
                read.mates.entry(from).and_modify(|at| *at = now + ASK_AGAIN_IF_UNREADY);
            }
        }
        None
    }

    /// Asks the mates whose turn it is. Returns the reads that none could serve, each with its outcome.
    pub fn poll(&mut self, core: &Core, env: &mut Network) -> Vec<(Query, Outcome)> {
        let ended = self.reads.extract_if(.., |read| read.mates.is_empty() || env.now >= read.give_up_at);
        let ended = Vec::from_iter(ended.map(|Read { query, refusal, mates, is_awaited, .. }| {
            (query, if is_awaited && !mates.is_empty() { busy() } else { refusal })
        }));
        for Read { number, query, committed, mates, give_up_at, .. } in &mut self.reads {
            for (&mate, due_at) in mates {
                if let Some(read) = read_in(&query.ask).filter(|_| env.now >= *due_at) {
                    let question = PastRead { number: *number, read: read.clone(), committed: *committed };
                    core.send(mate, ReplicaMessage::ReadPast(Box::new(question)), env);
                    *due_at = env.now + ASK_AGAIN_IF_SILENT;
                }
                env.wake_at((*due_at).min(*give_up_at));
            }
        }
        ended
    }

    pub fn is_idle(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn abandon(self) -> impl Iterator<Item = Query> {
        self.reads.into_iter().map(|read| read.query)
    }
}

/// The half of a follower whose state is whole.
pub fn lend(
    leader: MachineId,
    PastRead { number, read, committed }: PastRead,
    core: &mut Core,
    env: &mut Env,
) {
    let (position, prefix) = committed;
    core.consensus.learn_committed(position);
    let op = Op::AtSnapshot(Box::new(read));
    let answer = match core
        .consensus
        .has_applied(prefix)
        .then(|| serve::read_for_client(&op, false, &mut core.state, env))
    {
        Some(Ok(Outcome::Failed(_)) | Err(Miss::Unread(Unread::Damaged(_)))) => PastAnswer::Lacks,
        Some(Ok(outcome)) => PastAnswer::Read(Box::new(outcome)),
        Some(Err(Miss::Unread(Unread::Reading(_)) | Miss::Elsewhere)) | None => PastAnswer::NotYet,
    };
    core.send(leader, ReplicaMessage::PastAnswer(number, answer), env);
}
