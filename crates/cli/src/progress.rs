//! How far a long job has got: a bar on a terminal, and a line now and then in a log.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::{count, note};

const LINE_EVERY: Duration = Duration::from_secs(5);

pub struct Progress {
    doing: &'static str,
    bar: ProgressBar,
    /// The records so far, and when the last line was written.
    tally: Mutex<(u64, Instant)>,
}

impl Progress {
    /// The job has so many steps, of whatever kind its owner can count beforehand.
    pub fn begin(doing: &'static str, steps: u64) -> Progress {
        let style = ProgressStyle::with_template("{prefix} {wide_bar} {percent}%, {msg}, {eta} left");
        let bar = ProgressBar::new(steps)
            .with_style(style.expect("the template is a constant"))
            .with_prefix(doing)
            .with_finish(ProgressFinish::AndClear);
        let progress = Progress { doing, bar, tally: Mutex::new((0, Instant::now())) };
        if progress.bar.is_hidden() {
            note(format!("{doing}..."));
        }
        progress
    }

    pub fn advance(&self, steps: u64, records: u64) {
        let (so_far, last_line) = &mut *self.tally.lock().expect("nothing panics while it holds the lock");
        *so_far += records;
        let Progress { doing, bar, .. } = self;
        bar.inc(steps);
        bar.set_message(count(*so_far, "record"));
        if bar.is_hidden() && last_line.elapsed() >= LINE_EVERY {
            *last_line = Instant::now();
            let percent = 100 * bar.position() / bar.length().unwrap_or(1).max(1);
            note(format!("{doing}: {percent}%, {}, {} left", bar.message(), HumanDuration(bar.eta())));
        }
    }
}
