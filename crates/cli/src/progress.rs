//! How far a long job has got: a bar on a terminal, and a line now and then in a log.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::{count, note};

const FRAME: Duration = Duration::from_millis(100);
const FRAMES_A_LINE: u64 = 50;

/// Cheap enough for many threads to advance it by single records.
pub struct Progress {
    doing: &'static str,
    bar: ProgressBar,
    began: Instant,
    steps: AtomicU64,
    records: AtomicU64,
    frame_shown: AtomicU64,
}

impl Progress {
    /// The job has so many steps, of whatever kind its owner can count beforehand, if it can.
    pub fn begin(doing: &'static str, steps: impl Into<Option<u64>>) -> Progress {
        let (bar, template) = match steps.into() {
            Some(steps) => (ProgressBar::new(steps), "{prefix} {wide_bar} {percent}%, {msg}, {eta} left"),
            None => (ProgressBar::no_length(), "{prefix} {spinner} {msg} in {elapsed}"),
        };
        let bar = bar
            .with_style(ProgressStyle::with_template(template).expect("the template is a constant"))
            .with_prefix(doing)
            .with_message(count(0, "record"))
            .with_finish(ProgressFinish::AndClear);
        if bar.is_hidden() {
            note(format!("{doing}..."));
        }
        Progress {
            doing,
            bar,
            began: Instant::now(),
            steps: 0.into(),
            records: 0.into(),
            frame_shown: 0.into(),
        }
    }

    pub fn advance(&self, steps: u64, records: u64) {
        let steps = steps + self.steps.fetch_add(steps, Relaxed);
        let records = records + self.records.fetch_add(records, Relaxed);
        let frame = self.began.elapsed().div_duration_f64(FRAME) as u64;
        let shown = self.frame_shown.fetch_max(frame, Relaxed);
        if frame <= shown {
            return;
        }
        let Progress { doing, bar, .. } = self;
        crate::vigil::note_progress();
        // The number of steps may be an estimate, and the job is not done while it advances.
        let steps = bar.length().map_or(steps, |all| steps.min(all * 99 / 100));
        bar.set_position(steps);
        bar.set_message(count(records, "record"));
        if bar.is_hidden() && frame / FRAMES_A_LINE > shown / FRAMES_A_LINE {
            note(match bar.length().filter(|_| steps > 0) {
                Some(all) => {
                    let left = self.began.elapsed().mul_f64((all - steps) as f64 / steps as f64);
                    format!(
                        "{doing}: {}%, {}, {} left",
                        100 * steps / all,
                        bar.message(),
                        HumanDuration(left)
                    )
                }
                None => format!("{doing}: {}", bar.message()),
            });
        }
    }
}
