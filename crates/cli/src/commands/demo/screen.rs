//! What the demo shows: a screen that is redrawn on a terminal, and a line a second anywhere else.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use indicatif::HumanCount;
use rightlink_census::{Census, total};
use rightlink_client::ScanKey;
use rightlink_wire::Address;

use super::story::{Frame, Story};
use super::terminal::{Key, Terminal};
use crate::failure::Result;
use crate::output::{self, Reader, count};

/// Often enough for the scans to be seen flowing.
const REFRESH: Duration = Duration::from_millis(125);
const EVENTS: usize = 3;
const LOAD_BAR: u64 = 20;
/// The columns that a line takes before its sparkline.
const FIGURES: usize = 41;

const BOLD: &str = "1";
const DIM: &str = "2";
const GOOD: &str = "1;32";
const BAD: &str = "1;31";
const CHART: &str = "36";

pub struct Screen {
    terminal: Option<Terminal>,
    console: String,
    /// Where a visitor can try the cluster.
    seeds: String,
    /// Without a terminal: the last frame that was printed, and how many events.
    printed: (Duration, usize),
}

impl Screen {
    pub fn open(console: &str, addresses: &[Address]) -> Result<Screen> {
        let (terminal, seeds) = (Terminal::borrow(), addresses[..2].join(","));
        if terminal.is_none() {
            output::line(format!("The console is at {console} and the cluster at {seeds}"))?;
        }
        Ok(Screen { terminal, console: console.into(), seeds, printed: Default::default() })
    }

    pub fn takes_keys(&self) -> bool {
        self.terminal.is_some()
    }

    pub async fn key_or_refresh(&mut self) -> Option<Key> {
        let Some(terminal) = &mut self.terminal else { return std::future::pending().await };
        let key = tokio::time::timeout(REFRESH, terminal.keys.recv()).await.ok()?;
        // The keys end when the terminal does.
        key.or(Some(Key::Quit))
    }

    pub fn draw(&mut self, story: &Story, census: &Census, scans: &[Bytes; 2]) -> Result<Reader> {
        match &self.terminal {
            Some(terminal) => terminal.show(&self.lines(story, census, scans, terminal.size().0)),
            None => output::write(self.news(story, census).as_bytes()),
        }
    }

    fn news(&mut self, story: &Story, census: &Census) -> String {
        let Frame { ended, operations_a_second, splits_a_second, p99, slowest } = story.latest();
        let (last_frame, last_event) = std::mem::replace(&mut self.printed, (ended, story.events.len()));
        let figures = (ended > last_frame).then(|| {
            let (rate, splits) = (HumanCount(operations_a_second), count(splits_a_second, "split"));
            let (failed, wrong, lost) = (story.failed, story.wrong, story.lost);
            let sought = HumanCount(story.audit.map_or(0, |audit| audit.sought as u64));
            let text = format!(
                "{rate} op/s, p99 {p99:.1?}, slowest {slowest:.0?}, {failed} failed, {wrong} wrong; {splits}/s, \
                 nodes {}; {lost} lost of {sought} read back",
                shape(census)
            );
            (ended, text)
        });
        figures.iter().chain(&story.events[last_event..]).map(|event| dated(event) + "\n").collect()
    }

    fn lines(&self, story: &Story, census: &Census, scans: &[Bytes; 2], columns: usize) -> Vec<String> {
        let Frame { operations_a_second, splits_a_second, p99, slowest, .. } = story.latest();
        let charted = |label, figures: String, of: fn(&Frame) -> u64| {
            let recent = story.frames.iter().rev().take(columns.saturating_sub(FIGURES + 1)).rev().map(of);
            row(label, format!("{figures:30}{}", styled(CHART, sparkline(recent.collect()))))
        };
        let [newest, earlier] =
            scans.each_ref().map(|key| if key.is_empty() { String::new() } else { ScanKey::show(key) });
        let keys =
            format!("Press {} to kill the busiest machine, {} to quit", styled(GOOD, "k"), styled(BOLD, "q"));
        let mut lines = vec![
            format!("{}  {keys}", styled(BOLD, "Rightlink")),
            row("Console", &self.console),
            row("Join in", format!("rightlink status --cluster {}", self.seeds)),
            String::new(),
            row("Scans", newest),
            row("", styled(DIM, earlier)),
            charted("Clients", format!("{} a second", HumanCount(operations_a_second)), |f| {
                f.operations_a_second
            }),
            charted("Latency", format!("p99 {p99:.1?}, slowest {slowest:.0?}"), |f| {
                f.slowest.as_micros() as u64
            }),
            charted("Splits", format!("{} a second", count(splits_a_second, "leaf")), |f| f.splits_a_second),
            row("Tree", format!("{} nodes, from the root to the leaves", shape(census))),
            String::new(),
            row("Lost", losses(story)),
            row("Answers", format!("{} wrong, {} failed", tally(story.wrong), HumanCount(story.failed))),
            row("", styled(BAD, refusals(census))),
        ];
        let mut events = story.events[story.events.len().saturating_sub(EVENTS)..].iter().map(dated);
        // Above the machines, which may be more than fit. The room is kept, so that they do not jump.
        lines.extend((0..=EVENTS).map(|_| events.next().unwrap_or_default()));
        lines.extend(machines(census));
        lines
    }
}

fn losses(story: &Story) -> String {
    let Some(audit) = story.audit else { return "not counted yet".into() };
    let (sought, ago) = (count(audit.sought, "acknowledged record"), audit.began.elapsed().as_secs());
    format!("{} of {sought}, all read back {ago} s ago", tally(story.lost as u64))
}

/// Why requests fail, for a visitor who has killed two machines of a group.
fn refusals(census: &Census) -> String {
    match census.tree_groups().iter().filter(|group| group.is_unavailable() && !group.is_electing()).count() {
        0 => String::new(),
        groups => {
            format!("No majority in {}: those keys are refused until it is back", count(groups, "group"))
        }
    }
}

fn machines(census: &Census) -> impl Iterator<Item = String> {
    let most = census.up().map(|status| status.traffic.requests_a_second()).max().unwrap_or(0).max(1);
    census.machines.iter().enumerate().map(move |(i, (&machine, presence))| {
        let figures = presence.status().map_or(styled(BAD, "DOWN"), |status| {
            let requests = status.traffic.requests_a_second();
            let bar = format!("{:1$}", "━".repeat((LOAD_BAR * requests / most) as usize), LOAD_BAR as usize);
            let records = count(total(status, |replica| replica.records), "record");
            format!("{} {:>7}/s {records:>18}", styled(CHART, bar), HumanCount(requests).to_string())
        });
        row(if i == 0 { "Machines" } else { "" }, format!("{}  {figures}", census.address(machine)))
    })
}

fn shape(census: &Census) -> String {
    let levels: Vec<_> =
        census.nodes_by_level().iter().rev().map(|&nodes| HumanCount(nodes).to_string()).collect();
    levels.join(" > ")
}

fn sparkline(values: Vec<u64>) -> String {
    const BARS: [char; 7] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇'];
    let (peak, top) = (values.iter().copied().max().unwrap_or(0).max(1), BARS.len() as u64 - 1);
    values.iter().map(|value| BARS[((value * top + peak / 2) / peak) as usize]).collect()
}

fn dated((at, text): &(Duration, String)) -> String {
    format!("{:>4}s  {text}", at.as_secs())
}

fn row(label: &str, text: impl Display) -> String {
    format!("{}{text}", styled(DIM, format!("{label:11}")))
}

/// A count that must stay at zero.
fn tally(number: u64) -> String {
    styled(if number == 0 { GOOD } else { BAD }, HumanCount(number))
}

fn styled(style: &str, text: impl Display) -> String {
    format!("\x1b[{style}m{text}\x1b[0m")
}
