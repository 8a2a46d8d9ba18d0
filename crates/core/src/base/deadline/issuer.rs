//! What a stamp's [`Run`] holds: whose clock gave the stamp, and how far that clock was ahead of the process's monotonic one.
//!
//! A deadline therefore names one moment of one process, whatever jumps its copy of the cluster's clock makes before or after.
//! The run is a name for the process, combined with that offset in reversed bit order. From format 10 on, the offset has only 48
//! bits and the lowest 16 are the machine's number, so that any machine can tell whom to ask about a deadline.

use std::time::Duration;

use rightlink_wire::{Reading, Run, Stamp};

use crate::{Format, MachineId, Start, Time};

const MACHINE_BITS: u32 = u16::BITS;
/// Read under another process's name, a run gives a random offset. One in 40 million of those comes this close to the truth.
const GREATEST_LAG_MS: u64 = 3_600_000;

/// How many [gaps](crate::base::gaps) a process has noticed. Its monotonic times compare only between two of them.
pub type Gaps = u16;

/// One process's monotonic clock, for as long as it has counted all time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Issuer {
    pub machine: MachineId,
    pub start: Start,
    pub gaps: Gaps,
}

impl Issuer {
    /// Returns the run of its stamps while they are `offset` milliseconds ahead of its monotonic clock.
    #[inline]
    pub fn run(self, offset: u64, format: Format) -> Run {
        let (name, unused_bits) = self.name(format);
        Run(name ^ offset.reverse_bits() >> unused_bits << unused_bits)
    }

    /// Returns the time until `deadline` when its monotonic clock shows `now`, and some copy of the cluster's clock shows
    /// `about`. There is none if the deadline has passed, or is of another issuer.
    pub fn time_until(self, deadline: Reading, now: Time, about: Stamp, format: Format) -> Option<Duration> {
        let (name, unused_bits) = self.name(format);
        let offset = (deadline.run.0 ^ name).reverse_bits();
        let lead = offset.wrapping_add(now.as_micros() / 1000).wrapping_sub(about.0);
        let lead = (lead << unused_bits).cast_signed() >> unused_bits;
        let shown = about.0.checked_add_signed(lead).filter(|_| lead.unsigned_abs() <= GREATEST_LAG_MS)?;
        deadline.stamp.0.checked_sub(shown).map(Duration::from_millis)
    }

    /// Whether a run of format 10 may be this machine's.
    #[inline]
    pub fn may_be(machine: MachineId, run: Run) -> bool {
        machine.0 as u16 == run.0 as u16
    }

    /// Returns its name, and how many of the offset's highest bits a run leaves out.
    #[inline]
    fn name(self, format: Format) -> (u64, u32) {
        const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
        let name = self.start.0 ^ u64::from(self.gaps).wrapping_mul(SCATTER);
        if format < Format::V10 {
            return (name, 0);
        }
        (
            name.wrapping_mul(SCATTER) >> MACHINE_BITS << MACHINE_BITS | u64::from(self.machine.0 as u16),
            MACHINE_BITS,
        )
    }
}

#[test]
fn a_deadline_is_understood_only_under_its_issuers_name() {
    let issuer = Issuer { machine: MachineId(70_007), start: Start(1), gaps: 0 };
    let others = [Issuer { start: Start(2), ..issuer }, Issuer { gaps: 1, ..issuer }];
    let at = |millis: u64| Time::from_micros(1000 * millis);
    // The second stamp is behind the monotonic clock, and the third follows a thousand recoveries.
    for (stamp, format) in
        [900_000_u64, 7_000, 1_000 << 40].into_iter().flat_map(|it| [(it, Format::V9), (it, Format::V10)])
    {
        let run = issuer.run(stamp.wrapping_sub(60_000), format);
        let (deadline, lagging) = (Reading { stamp: Stamp(stamp + 5_000), run }, Stamp(stamp - 300));
        assert_eq!(issuer.time_until(deadline, at(61_000), lagging, format), Some(Duration::from_secs(4)));
        assert_eq!(issuer.time_until(deadline, at(65_001), lagging, format), None);
        assert_eq!(others.map(|other| other.time_until(deadline, at(61_000), lagging, format)), [None, None]);
        assert!(format < Format::V10 || Issuer::may_be(issuer.machine, run));
    }
}
