//! The clients' threads. Nothing waits for them if the run is cut short.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use rightlink_bench::{Args, BenchError, Report, Share, run_with};

use crate::latecomers::{self, Relay};
use crate::recorder::Recorder;
use crate::{bank, contention, turnover};

const STANDARD_CLIENTS: usize = 200;
const STANDARD_TIMEOUT: Duration = Duration::from_secs(2);
/// Hasty clients give up during a failover, and leave unknown outcomes. Patient ones retry through it, and so
/// test that a write applies only once.
const CONTENDED_TIMEOUTS: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(8)];

pub struct Load {
    standard: JoinHandle<Result<Report, BenchError>>,
    contended: Vec<JoinHandle<()>>,
    end: Instant,
}

impl Load {
    pub fn start(recorder: &Recorder, seed: u64, rate: u32, duration: Duration, hot: bool) -> Result<Load> {
        let shape = if hot { "--depots 1 --connections 2" } else { "" };
        let millis = duration.as_millis();
        let args = Args::from_words(&format!(
            "--rate {rate} --clients {STANDARD_CLIENTS} --duration {millis}ms --seed {seed} {shape}"
        ))?;
        let ours = recorder.clone();
        let standard = thread::spawn(move || {
            run_with(|share| ours.connect(STANDARD_TIMEOUT, share), STANDARD_TIMEOUT, &args)
        });

        let mut contended = Vec::new();
        let kinds = [false, true].map(|conditional| CONTENDED_TIMEOUTS.map(|timeout| (timeout, conditional)));
        for (index, &(timeout, conditional)) in (1..).zip(kinds.as_flattened()) {
            let rate = if conditional { rate / 16 } else { rate / 4 };
            let driver = recorder.connect(timeout, Share { clients: contention::CLIENTS, threads: 1 })?;
            contended.push(thread::spawn(move || {
                contention::run(driver, seed.wrapping_add(index), rate, duration, conditional)
            }));
        }
        for (index, timeout) in (1..).zip(CONTENDED_TIMEOUTS) {
            let driver = recorder.connect(timeout, Share { clients: bank::CLIENTS, threads: 1 })?;
            contended.push(thread::spawn(move || bank::run(driver, seed.wrapping_add(index), duration)));
        }
        let auditor = recorder.connect(STANDARD_TIMEOUT, Share { clients: 1, threads: 1 })?;
        contended.push(thread::spawn(move || bank::audit(auditor, duration)));
        let share = Share { clients: turnover::CLIENTS, threads: 1 };
        let (driver, ours) = (recorder.connect(STANDARD_TIMEOUT, share)?, recorder.clone());
        contended.push(thread::spawn(move || turnover::run(driver, &ours, seed, duration)));
        Ok(Load { standard, contended, end: Instant::now() + duration })
    }

    /// Adds clients that look parcels up. The index must be on.
    pub fn track_parcels(&mut self, recorder: &Recorder, seed: u64) -> Result<()> {
        let driver =
            recorder.connect(STANDARD_TIMEOUT, Share { clients: contention::CLIENTS, threads: 1 })?;
        let duration = self.end.saturating_duration_since(Instant::now());
        self.contended.push(thread::spawn(move || contention::track_parcels(driver, seed, duration)));
        Ok(())
    }

    /// Adds clients whose writes are held back on their way to `proxy`.
    pub fn add_latecomers(&mut self, recorder: &Recorder, proxy: &str, seed: u64) -> Result<()> {
        for number in 0..latecomers::CLIENTS {
            let (relay, end) = (Relay::start(proxy.to_owned())?, self.end);
            let share = || Share { clients: 1, threads: 1 };
            let delayed =
                recorder.knowing(vec![relay.address.clone()]).connect(latecomers::TIMEOUT, share())?;
            let prompt = recorder.connect(latecomers::PATIENCE, share())?;
            let seed = seed.wrapping_add(number);
            self.contended.push(thread::spawn(move || latecomers::run(relay, delayed, prompt, seed, end)));
        }
        Ok(())
    }

    pub fn is_over(&self) -> bool {
        Instant::now() >= self.end
    }

    /// Waits for the last answers. The generator has checked them too, by means of its own.
    pub fn finish(self) -> Result<()> {
        let panicked = |_| anyhow!("a client panicked");
        self.contended.into_iter().try_for_each(JoinHandle::join).map_err(panicked)?;
        let report = self.standard.join().map_err(panicked)??;
        let (operations, errors) = (report.overall.worst.operations, report.overall.worst.errors);
        println!("standard workload: {operations} operations, of which {errors} failed");
        let examples = report.wrong_examples.join("\n");
        ensure!(report.wrong_answers == 0, "{} wrong answers, such as:\n{examples}", report.wrong_answers);
        ensure!(errors < operations, "no operation succeeded, so nothing was tested");
        Ok(())
    }
}
