//! Opening a snapshot, in two rounds.
//!
//! 1. **Collect.** Each group confirms its leader, and reports its counter. The snapshot's revision is well above them all, so it has
//!    every write that was acknowledged before it was asked for.
//! 2. **Pin.** Each group logs [the pin](crate::state::Pins), which takes its counter to that revision. So the snapshot has no write
//!    that begins after it is given.
//!
//! Writes go on throughout, and those that a group applies before its pin are in the snapshot. If a group uses up the margin meanwhile,
//! or dies between the rounds, the pin is given up and both rounds begin again.
//!
//! Two machines that are sent the same request may choose different revisions, so each pin has an id of its own. Only the client knows
//! which it was given. The others end as soon as it keeps or releases that one.

use std::time::Duration;

use rightlink_tree::{Fences, Revision};
use rightlink_wire::{FailureKind, Outcome, Snapshot, SnapshotId, Snapshots};

use super::{Round, Sequel, Task, epoch_of, shown};
use crate::base::planted::planted;
use crate::env::{Env, Network};
use crate::message::snapshots::{PinReport, PinStep};
use crate::ops::records::pins::after;
use crate::roster::ReceiptKey;
use crate::state::{Pin, PinExt};
use crate::{Format, Moment};

/// A snapshot's revision is a multiple of this, and at least half of it above every counter. So snapshots that are opened together
/// mostly share their revision, and with it their history.
const LEAP: u64 = 1 << 20;
/// The margin grows fourfold with each of so many restarts, so that others' leaps cannot overtake an opening for ever.
const GROWING_RESTARTS: u32 = 4;

pub struct Opening {
    keys: Fences,
    keep: Duration,
    ext: PinExt,
    /// The generator's state can be worked out from what callers see, so ids are drawn through this.
    secret: ReceiptKey,
    restarts: u32,
    /// What the groups have reported.
    last_revision: Revision,
    last_table: u32,
    is_late: bool,
}

impl Opening {
    pub(super) fn begin(request: &Snapshots, keep: Duration, env: &Env) -> (Task, Round) {
        let ext = PinExt { owner: request.requester.owner, opening: request.nonce, keeps: Vec::new() };
        let opening = Opening {
            keys: request.keys(),
            keep,
            ext: if env.format() >= Format::V11 { ext } else { PinExt::default() },
            secret: env.identity.receipt_tags.spare_key.unwrap_or(ReceiptKey([0; 16])),
            restarts: 0,
            last_revision: Revision::NONE,
            last_table: env.roster.tables().last_number(),
            is_late: false,
        };
        (Task::Open(opening), Round::new(PinStep::Collect, &request.keys(), &[]))
    }

    pub fn hear(&mut self, report: &PinReport) {
        self.last_revision = self.last_revision.max(report.last_revision);
        self.last_table = self.last_table.max(report.last_table);
        self.is_late |= report.is_late && report.coverage != 0;
    }

    pub(super) fn end_round(&mut self, step: &PinStep, gaps: Vec<Fences>, env: &mut Network) -> Sequel {
        let PinStep::Pin(pin) = step else { return self.pin(gaps, env) };
        if std::mem::take(&mut self.is_late) || !(gaps.is_empty() || planted!(UnpinnedKeysAreNoGap)) {
            env.moments |= Moment::SnapshotReopened;
            self.restarts += 1;
            return Sequel::Restart(Round::new(PinStep::Collect, &self.keys, &[]));
        }
        Sequel::Reply(Outcome::Snapshots(vec![shown((**pin).clone(), env)]))
    }

    /// Chooses the snapshot's revision, once the counters have been collected.
    fn pin(&self, gaps: Vec<Fences>, env: &mut Network) -> Sequel {
        if gaps == [self.keys.clone()] {
            return Sequel::Down(self.keys.clone(), "no snapshot can be opened");
        }
        let margin = (LEAP / 2) << (2 * self.restarts.min(GROWING_RESTARTS));
        let revision = Revision((self.last_revision.0 + margin).next_multiple_of(LEAP));
        // Whoever opens snapshots faster than the ceiling rises only makes all wait alike, for a leap's time.
        let Some(pause) = env.roster.wait_for_leap(self.last_revision, revision, env.clock.read(env.now))
        else {
            let reason = "snapshots are being opened faster than the cluster allows";
            return Sequel::Reply(Outcome::failed(FailureKind::Overloaded, reason));
        };
        let snapshot = Snapshot {
            id: SnapshotId(self.secret.code(&[env.rng.u64(1..)])),
            revision,
            epoch: epoch_of(env),
            keys: self.keys.clone(),
            gaps: gaps.clone(),
            opened_at: env.time_of_day.0,
        };
        let until = after(self.keep + pause, env);
        let pin = Pin { snapshot, until, last_table: self.last_table, ext: self.ext.clone() };
        Sequel::GoOn(Round::new(PinStep::Pin(Box::new(pin)), &self.keys, &gaps), pause)
    }
}
