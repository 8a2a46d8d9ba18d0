//! The command line of `rightlink bench`.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use humantime::parse_duration;

use crate::workload::MIN_VALUE_BYTES;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Operations a second, offered whether or not earlier ones have been answered
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    pub rate: u64,
    /// Scanners. Each has connections of its own, and one request under way at a time
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub clients: u32,
    /// Share this many pipelined clients among the scanners instead
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub connections: Option<u32>,
    /// How long to measure. With 0s, only preload
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Use the depots from 1 to this one
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub depots: u32,
    /// Write invented scans even into depots that have real records, and do not read the depots to look for those
    #[arg(long)]
    pub beside_real_records: bool,
    /// Keep the scans in this table [default: default]
    #[arg(long = "table", value_name = "NAME")]
    pub table_name: Option<String>,
    /// What the caller has found under that name.
    #[arg(skip)]
    pub table: Option<rightlink_client::Table>,
    /// First insert this many records of the depots' past
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub preload: u64,
    /// Make the same records as every other run with this seed
    #[arg(long)]
    pub seed: Option<u64>,
    /// The cluster's retention. Keys then bear the real time, reads ask for live ones, and a few make sure
    /// that old ones are gone
    #[arg(long, value_name = "TIME", value_parser = period, conflicts_with_all = ["preloaded", "later_by"])]
    pub retention: Option<Duration>,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Add what happened in each tenth of a second to the report, and to its JSON each group's every second
    #[arg(long)]
    pub timeline: bool,
    /// Threads of the generator [default: as many as the rate needs]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: Option<u16>,
    #[arg(skip)]
    pub(crate) has_tls: bool,
    #[command(flatten)]
    pub traffic: Traffic,
    #[command(flatten)]
    pub large: LargeRuns,
}

/// A share is a number from 0 to 1.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Departures from the standard workload")]
pub struct Traffic {
    /// Inserts, lookups and scans, in percent
    #[arg(long, default_value = "30/50/20")]
    pub mix: Mix,
    #[arg(long, value_name = "N", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u32).range(MIN_VALUE_BYTES as i64..=65_536))]
    pub value_bytes: u32,
    /// Make each value a scan in JSON, of about 175 bytes, which can be compressed as real ones can
    #[arg(long, overrides_with = "value_bytes")]
    pub json_values: bool,
    /// How unevenly busy the depots are. With 0 they are all alike
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.99)]
    pub zipf: f64,
    /// The busiest depot. The following ones are the next busiest, and depot 1 follows the last
    #[arg(long, value_name = "DEPOT", default_value_t = 1)]
    pub busiest: u32,
    /// Of the inserts, those that overwrite a recent key instead
    #[arg(long, value_name = "SHARE", default_value_t = 0.01, value_parser = share)]
    pub overwrites: f64,
    /// Of the inserts, those that are uploaded late
    #[arg(long, value_name = "SHARE", default_value_t = 0.01, value_parser = share)]
    pub late: f64,
    /// How late they may be [default: the age of the data, or the retention]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub late_by: Option<Duration>,
    /// Of the reads, those that ask for a key of any age, not one of the last second
    #[arg(long, value_name = "SHARE", default_value_t = 0.1, value_parser = share)]
    pub old_reads: f64,
    /// Of the lookups, those that ask for the key's parcel, as `where` does. The parcel index must be on
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share, conflicts_with = "table_name")]
    pub by_parcel: f64,
    /// Those lookups accept an answer that lacks the scans of so long before them
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = parse_duration, requires = "by_parcel")]
    pub max_staleness: Duration,
    /// Of the scans, those that read 2,000 rows, not 20
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub long_scans: f64,
    /// Of all operations, those that read or overwrite one of four preloaded keys of their depot
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub hot_keys: f64,
    /// Of the scanners, those whose clock stands still
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub stuck_clocks: f64,
    /// Of the scanners, those whose clock is a year ahead
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub ahead_clocks: f64,
    /// Of the scanners, those whose clock runs backward
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    pub backward_clocks: f64,
    /// Give every insert a random time
    #[arg(long)]
    pub random_keys: bool,
    /// Requests that a scanner may have under way, so that it can catch up after a stall
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "connections")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub in_flight: u16,
    /// All scanners hold their requests back, and fire together this often
    #[arg(long, value_name = "TIME", value_parser = period)]
    pub burst_every: Option<Duration>,
    /// After --duration, go on at another rate for a while, such as 50000/3s, to see how the store recovers or meets a step
    #[arg(long, value_name = "RATE/TIME")]
    pub cool_down: Option<CoolDown>,
    /// All clients lose their connections at once, this often
    #[arg(long, value_name = "TIME", value_parser = period)]
    pub reconnect_every: Option<Duration>,
    /// Clients learn no routes. Each stays with one of the machines in --cluster, which searches for it
    #[arg(long)]
    pub no_routes: bool,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Large runs")]
pub struct LargeRuns {
    /// Be generator I (from 0) of N, and take that part of the rate, the clients and the preload
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub shard: Shard,
    /// Keep each depot's scanners together: in as few shards as equal loads allow, and at first on as few of the
    /// addresses in --cluster, which then stand for the depots' proxies
    #[arg(long, conflicts_with_all = ["connections", "no_routes"])]
    pub by_depot: bool,
    /// Read and check the N records that were preloaded earlier, with the same seed and depots
    #[arg(long, value_name = "N", requires = "seed", conflicts_with = "preload")]
    pub preloaded: Option<u64>,
    /// Date the new records this long after the seed's preload, so as to land beyond an earlier run's
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = parse_duration, requires = "seed")]
    pub later_by: Duration,
    /// Begin measuring at this time (RFC 3339, UTC), so that all shards do so together
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    pub start_at: Option<SystemTime>,
    /// Afterwards read back every write that was acknowledged, and this share of the preload
    #[arg(long, value_name = "SHARE", value_parser = share, conflicts_with = "retention")]
    pub read_back: Option<f64>,
    /// Save the histograms, for --merge
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
    /// Send no load, and report on these saved runs as if they were one
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub merge: Vec<PathBuf>,
}

#[derive(Clone, Copy, Debug)]
pub struct Mix {
    pub inserts: f64,
    pub scans: f64,
}

/// A second phase of a run, in which the same clients offer another rate.
#[derive(Clone, Copy, Debug)]
pub struct CoolDown {
    pub rate: u64,
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Args {
    /// Parses the words that would follow `rightlink bench`.
    pub fn from_words(words: &str) -> Result<Args, clap::Error> {
        use clap::{Args as _, FromArgMatches};
        let command = Args::augment_args(clap::Command::new("bench").no_binary_name(true));
        Args::from_arg_matches(&command.try_get_matches_from(words.split_whitespace())?)
    }

    /// How many records of the past there are once the measurement begins.
    pub(crate) fn past_records(&self) -> u64 {
        self.large.preloaded.unwrap_or(self.preload)
    }

    /// How long load is offered, the cool-down included.
    pub(crate) fn total_duration(&self) -> Duration {
        self.duration + self.traffic.cool_down.map_or(Duration::ZERO, |cool_down| cool_down.duration)
    }

    /// Finds the options that contradict each other.
    pub(crate) fn validate(&self) -> Result<(), &'static str> {
        let traffic = &self.traffic;
        if !(0.0..=2.0).contains(&traffic.zipf) {
            return Err("--zipf must be between 0 and 2");
        }
        if !(1..=self.depots).contains(&traffic.busiest) {
            return Err("--busiest must be between 1 and --depots");
        }
        if traffic.stuck_clocks + traffic.ahead_clocks + traffic.backward_clocks > 1.0 {
            return Err("the shares of stuck, ahead and backward clocks add up to more than 1");
        }
        if traffic.cool_down.is_some() && self.retention.is_some() {
            return Err("--cool-down does not go with --retention");
        }
        let needs_past = traffic.hot_keys > 0.0 || traffic.overwrites == 1.0 || traffic.mix.inserts == 0.0;
        if needs_past && self.past_records() == 0 {
            return Err("this workload has no keys to work on: add --preload");
        }
        if self.large.by_depot && self.clients < self.large.shard.count {
            return Err("--by-depot needs at least as many clients as shards");
        }
        if self.large.shard.count > 1 && self.preload > 0 && (self.seed.is_none() || !self.duration.is_zero())
        {
            return Err(
                "a shard cannot know when the others have preloaded: run all with --seed, --preload and \
                        --duration 0s, then all with --seed and --preloaded",
            );
        }
        Ok(())
    }
}

impl Shard {
    /// This generator's part of `total`, and at least one.
    pub(crate) fn part_of(self, total: u32) -> usize {
        (total / self.count + u32::from(self.index < total % self.count)).max(1) as usize
    }
}

impl FromStr for Mix {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Mix, Self::Err> {
        match numbers(text) {
            Some([inserts, lookups, scans])
                if u64::from(inserts) + u64::from(lookups) + u64::from(scans) == 100 =>
            {
                Ok(Mix { inserts: f64::from(inserts) / 100.0, scans: f64::from(scans) / 100.0 })
            }
            _ => Err("write three numbers that add up to 100, such as 30/50/20"),
        }
    }
}

impl FromStr for CoolDown {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<CoolDown, Self::Err> {
        let parsed = text.split_once('/').and_then(|(rate, time)| {
            Some(CoolDown { rate: rate.parse().ok().filter(|&rate| rate > 0)?, duration: period(time).ok()? })
        });
        parsed.ok_or("write a rate and a time, such as 50000/3s")
    }
}

impl FromStr for Shard {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Shard, Self::Err> {
        let shard = numbers(text).map(|[index, count]| Shard { index, count });
        shard.filter(|shard| shard.index < shard.count).ok_or("write I/N with I below N, such as 0/4")
    }
}

fn numbers<const N: usize>(text: &str) -> Option<[u32; N]> {
    text.split('/').map(|number| number.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("write a number from 0 to 1")
}

fn period(text: &str) -> Result<Duration, &'static str> {
    parse_duration(text)
        .ok()
        .filter(|period| !period.is_zero())
        .ok_or("write a time above zero, such as 100ms")
}
