//! Anti-entropy for the trail, and the storing of what other machines offer.
//!
//! A machine tells its partners in turn the digest of its trail. One whose own differs answers with a digest of each
//! bucket, and is sent the buckets that differ. A machine sends one digest a tick at most, which bounds what a flood costs.

use std::collections::VecDeque;
use std::time::Duration;

use super::catch_up::CatchUp;
use super::hand_over::HandOver;
use super::trail::BUCKETS;
use super::{Gate, partners, store};
use crate::audit::{AuditEntry, EntryId};
use crate::env::{Env, Storage};
use crate::message::Message;
use crate::message::audit::AuditMessage;
use crate::storage::LogSeq;
use crate::{MachineId, Start, Time, codec};

/// How often a digest is sent once every partner has been told of the last change. It waits so long for another message
/// to travel with, so an idle cluster sends no packet for it.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
/// A message ends with the bucket that reaches this size.
pub const MESSAGE_BYTES: usize = 32 << 10;

/// This machine's part in spreading the trail.
#[derive(Default)]
pub struct Spread {
    /// The digest as it was at the last tick, and how many partners have yet to be told of it.
    digest: u64,
    untold: usize,
    turn: usize,
    due_at: Time,
    next_bucket: usize,
    /// The offers that are to be confirmed, each once a batch is synced.
    unconfirmed: VecDeque<(LogSeq, MachineId, EntryId)>,
    catch_up: CatchUp,
    pub hand_over: HandOver,
}

impl Spread {
    /// A disk that hangs confirms nothing, so the oldest offers are forgotten beyond this many.
    const MAX_UNCONFIRMED: usize = 16_384;

    /// Begins with a start that has found whether its disk `is_behind` what its computer has written.
    pub fn new(is_behind: bool, env: &mut Env) -> Spread {
        Spread { catch_up: CatchUp::new(is_behind, env), ..Spread::default() }
    }

    /// Returns the silent machines that may have entries which this one has lost.
    pub fn passed_over(&self) -> &[MachineId] {
        self.catch_up.passed_over()
    }

    /// Says whether this machine may still lack entries that others had when it started.
    pub fn is_catching_up(&self, storage: &Storage) -> bool {
        self.catch_up.is_pending(storage)
    }

    /// So many of the machine's replicas are `leaderless`.
    pub fn tick(&mut self, leaderless: usize, env: &mut Env) {
        self.catch_up.advance(env);
        self.hand_over.tick(leaderless, self.catch_up.is_pending(&env.storage), env);
        let has_changed = self.digest != env.audit.digest();
        let is_due = has_changed || self.untold > 0 || (self.digest != 0 && env.now >= self.due_at);
        if !is_due {
            return;
        }
        let partners = partners(env);
        if has_changed {
            (self.digest, self.untold) = (env.audit.digest(), partners.len());
        }
        (self.turn, self.due_at) = (self.turn + 1, env.now + IDLE_INTERVAL);
        if let Some(place) = self.turn.checked_rem(partners.len()) {
            let deadline = if self.untold > 0 { Time::ZERO } else { self.due_at };
            env.peers.send_by(partners[place], Message::Audit(AuditMessage::Digest(self.digest)), deadline);
        }
        self.untold = self.untold.saturating_sub(1);
    }

    /// Confirms the offers that are on disk by now.
    pub fn poll(&mut self, env: &mut Env) {
        while let Some(&(_, to, id)) =
            self.unconfirmed.front().filter(|offer| offer.0 <= env.storage.log.synced())
        {
            self.unconfirmed.pop_front();
            env.send(to, Message::Audit(AuditMessage::Stored(id)));
        }
    }

    /// Takes a message from one start of a machine. `is_for_this_start` is false if it names another process.
    pub fn handle(
        &mut self,
        (from, start): (MachineId, Start),
        is_for_this_start: bool,
        message: AuditMessage,
        gate: &mut Gate,
        env: &mut Env,
    ) {
        match message {
            AuditMessage::Offer(entry) => {
                self.unconfirmed.extend(take(&entry, env).map(|batch| (batch, from, entry.id)));
                if self.unconfirmed.len() > Spread::MAX_UNCONFIRMED {
                    self.unconfirmed.pop_front();
                }
            }
            AuditMessage::Stored(id) => {
                gate.handle_stored(from, id, env);
                self.hand_over.handle_stored((from, start), id, env);
            }
            AuditMessage::Digest(digest) if digest == env.audit.digest() => {}
            AuditMessage::Digest(_) => ask_for_entries(from, env),
            AuditMessage::Buckets(digests) => {
                self.hand_over.handle_buckets((from, start), &digests, env);
                let entries = self.entries_that_differ(&digests, env);
                // It leaves out what the asker has, which a later start may lack.
                env.peers.send_to_start(from, start, Message::Audit(AuditMessage::Entries(entries)));
            }
            AuditMessage::Entries(entries) => {
                if entries.iter().filter_map(|entry| take(entry, env)).count() == entries.len()
                    && is_for_this_start
                {
                    self.catch_up.note_answer(from, &entries, env);
                }
            }
        }
    }

    /// Returns the next buckets whose digests are not these. If some are left out, the partners are soon asked again.
    fn entries_that_differ(&mut self, digests: &[u64], env: &Env) -> Vec<AuditEntry> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for bucket in (self.next_bucket..BUCKETS).chain(0..self.next_bucket) {
            if bytes >= MESSAGE_BYTES {
                (self.next_bucket, self.untold) = (bucket, env.overlay.neighbours().len());
                break;
            }
            if digests.get(bucket) != Some(&env.audit.digest_of(bucket)) {
                bytes += env.audit.entries_of(bucket).map(codec::encoded_len).sum::<usize>();
                entries.extend(env.audit.entries_of(bucket).cloned());
            }
        }
        entries
    }
}

/// Stores another machine's entry, or passes over one that the directory [cannot hold](super::AuditTrail::confine_to).
fn take(entry: &AuditEntry, env: &mut Env) -> Option<LogSeq> {
    let is_too_new = crate::compat::format_of(entry) > env.directory_format();
    if is_too_new { Some(env.audit.logged_in) } else { store(entry, env) }
}

/// Asks a machine for the buckets in which its trail differs from this one's.
pub fn ask_for_entries(machine: MachineId, env: &mut Env) {
    let digests = (0..BUCKETS).map(|bucket| env.audit.digest_of(bucket)).collect();
    env.send(machine, Message::Audit(AuditMessage::Buckets(digests)));
}
