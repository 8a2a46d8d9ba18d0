//! Steal time: how long a virtual machine's processors have had work, and have waited for their hypervisor.
//!
//! No thread's own account shows it, and it also delays the computer's network and disks.

/// A computer is taken to want at least so many clock ticks between two readings, since the share of a few is mostly chance.
const LEAST_WANTED: u64 = 25;

/// Compares the kernel's counts with those of the last reading.
#[derive(Default)]
pub struct StealMeter {
    last: Option<Ticks>,
}

/// Since the boot, over all processors.
#[derive(Clone, Copy)]
struct Ticks {
    ran: u64,
    stolen: u64,
}

impl StealMeter {
    /// Returns the share that was stolen of the processor time which this computer has wanted since the last call.
    pub fn read(&mut self) -> Option<f32> {
        self.share_by(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    fn share_by(&mut self, account: &str) -> Option<f32> {
        let counts = account.split_whitespace().skip(1).map_while(|field| field.parse::<u64>().ok());
        let [user, nice, system, _idle, _iowait, irq, softirq, stolen, ..] = counts.collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let now = Ticks { ran: user + nice + system + irq + softirq, stolen };
        let before = self.last.replace(now)?;
        let (ran, stolen) = (now.ran.saturating_sub(before.ran), now.stolen.saturating_sub(before.stolen));
        Some(stolen as f32 / (ran + stolen).max(LEAST_WANTED) as f32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_is_of_the_time_that_was_wanted_since_the_last_reading() {
        let mut meter = StealMeter::default();
        let counts = ["500 0 100 9000 7 0 0 900", "530 0 115 9200 9 0 5 1050", "530 0 115 9599 9 0 5 1051"];
        let shares = counts.map(|counts| meter.share_by(&format!("cpu  {counts} 0 0\ncpu0 1 2 3")));
        assert_eq!(shares, [None, Some(0.75), Some(0.04)]);
    }
}
