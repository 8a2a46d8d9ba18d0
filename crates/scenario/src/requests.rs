//! The commands that clients carry out, and the outcomes that they must have.

use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::client::{Cause, Error};
use rightlink_sim::world::{ClientNo, Ended, Ticket};
use rightlink_wire::{
    Atomic, Condition, Conditional, FailureKind, Op, Outcome, Scan, Step, Where, Write, split_table,
};

use crate::cast::Who;
use crate::keys::{ScriptKey, spell};
use crate::line::Line;
use crate::stage::Stage;
use crate::{Flop, Result, malformed};

/// Far more than any failover takes, so that no script depends on a timer's length.
const TIMEOUT_S: u64 = 10;
/// In microseconds since 1970.
const YEAR_2001: u64 = 1_000_000_000_000_000;

/// A scan that has pages still to come.
pub struct OpenScan(ClientNo, Scan);

impl Stage {
    /// `put`, `get`, `lookup` or `delete`: one key after the other, or, after `begin`, all at once and without waiting.
    pub fn request(&mut self, verb: &str, line: &mut Line<'_>, waits: bool) -> Result<Option<String>> {
        let (who, value) = (Who::parse(line), line.option("value"));
        let timeout = Duration::from_secs(line.option_or("timeout-s", TIMEOUT_S)?);
        let padded_len: usize = line.option_or("value-bytes", 0)?;
        let presents = line.option_or("last-receipt", false)?;
        let condition = match line.option("if") {
            None => None,
            Some("absent") => Some(Condition::Absent),
            Some("unchanged") => Some(Condition::Revision(self.looked_up)),
            Some(other) => return Err(malformed(format!("`{other}` is no condition"))),
        };
        let (mut ended, parcel) = (Vec::new(), line.option("parcel"));
        let is_old = line.option_or("is-old", false)?;
        let (keys, mut steps) = (ScriptKey::parse_all(line)?, Vec::new());
        for key in &keys {
            let key =
                parcel.map_or(key.bytes(), |parcel| key.scan_of(parcel, if is_old { YEAR_2001 } else { 0 }));
            if is_old {
                self.world.allow_expiry(&key, self.world.now());
            }
            self.puts += 1;
            let value = value.map_or(format!("put {}", self.puts), String::from);
            let value = format!("{value:padded_len$}").into();
            let op = match verb {
                "put" | "delete" if condition.is_some() => {
                    let write = Conditional::new(key, (verb == "put").then_some(value), condition);
                    Op::Write { id: None, write: Write::Conditional(write) }
                }
                "atomic" | "atomic-delete" => {
                    let step = if verb == "atomic" { Step::put(key, value) } else { Step::delete(key) };
                    steps.push(Step { condition, ..step });
                    if steps.len() < keys.len() {
                        continue;
                    }
                    let write = Atomic::new(steps.drain(..)).map_err(malformed)?;
                    Op::Write { id: None, write: Write::Atomic(Box::new(write)) }
                }
                "lookup" => Op::Lookup { key },
                "put" => Op::Write { id: None, write: Write::Put { key, value } },
                "delete" => Op::Write { id: None, write: Write::Delete { key } },
                "get" => Op::Get { key },
                _ => return Err(malformed(format!("`{verb}` is no request"))),
            };
            let client = self.cast.client(who, &mut self.world)?;
            if let Some(receipt) = self.world.last_receipt().filter(|_| presents) {
                self.world.present(client, receipt);
            }
            let ticket = self.world.submit(client, op, timeout);
            if waits { ended.push(self.wait(ticket)?) } else { self.begun.push(ticket) }
        }
        let usual = if matches!(verb, "get" | "lookup") { "found" } else { "written" };
        waits.then(|| judge(&ended, line.expectation().unwrap_or(usual))).transpose()
    }

    /// Removes all from the first key to the last, as one range.
    pub fn delete_range(&mut self, line: &mut Line<'_>) -> Result<()> {
        let keys = ScriptKey::parse_all(line)?;
        let (mut next, to) = (Some(keys[0].bytes()), Some(keys[keys.len() - 1].next().bytes()));
        while let Some(from) = next {
            next =
                match self.call(Op::Write { id: None, write: Write::Clear { from, to: to.clone() } })?.result
                {
                    Ok(Outcome::Cleared { cursor }) => cursor,
                    other => return Err(Flop::Unmet(format!("the range delete gave {other:?}"))),
                };
        }
        Ok(())
    }

    /// Waits for all that was begun.
    pub fn finish(&mut self, line: &mut Line<'_>) -> Result<String> {
        let begun = std::mem::take(&mut self.begun);
        let ended = begun.into_iter().map(|ticket| self.wait(ticket)).collect::<Result<Vec<_>>>()?;
        let expected = line.expectation().filter(|_| !ended.is_empty());
        judge(&ended, expected.ok_or_else(|| malformed("`finish` needs a `begin` and an expectation"))?)
    }

    pub fn scan(&mut self, reverse: bool, line: &mut Line<'_>) -> Result<String> {
        let client = self.cast.client(Who::parse(line), &mut self.world)?;
        let (max_rows, keys) = (line.option_or("rows", 0)?, ScriptKey::parse_all(line)?);
        let (from, to) = (keys[0].bytes(), Some(keys[keys.len() - 1].next().bytes()));
        self.open_scan = Some(OpenScan(client, Scan { from, to, reverse, max_rows, max_bytes: 0 }));
        self.go_on(line)
    }

    /// Reads so many more pages of the last scan, or all that are left.
    pub fn go_on(&mut self, line: &mut Line<'_>) -> Result<String> {
        let (mut keys, mut ending) = (Vec::new(), String::new());
        for _ in 0..line.option_or("pages", 1000)? {
            let Some(OpenScan(client, mut scan)) = self.open_scan.take() else { break };
            let ticket = self.world.submit(client, Op::Scan(scan.clone()), Duration::from_secs(TIMEOUT_S));
            let ended = self.wait(ticket)?;
            let Ok(Outcome::Page(page)) = ended.result else {
                (ending, self.open_scan) =
                    (format!(" then {}", words(&ended)[0]), Some(OpenScan(client, scan)));
                break;
            };
            for (key, _) in page.rows.iter() {
                keys.push(ScriptKey::parse(&String::from_utf8_lossy(split_table(key).1))?);
            }
            self.open_scan = page.cursor.map(|cursor| {
                scan.resume(cursor);
                OpenScan(client, scan)
            });
        }
        let seen = spell(&keys) + &ending;
        match line.expectation() {
            Some(expected) if expected == seen.trim() => Ok(format!("{} rows{ending}", keys.len())),
            Some(_) => Err(Flop::Unmet(format!("the scan gave `{seen}`"))),
            None => Err(malformed("a scan needs an expectation")),
        }
    }

    /// Has the reader of the change feed catch up. Unless keys are expected to be held back, its copy must then be exact.
    pub fn changes(&mut self, line: &mut Line<'_>) -> Result<String> {
        const HELD_BACK: &str = ", some held back";
        // No script has so many extents that are down.
        const MAX_HELD_BACK: usize = 8;
        const ROLLED_BACK: &str = "refused, rolled back";
        let is_one_page = line.option_or("one-page", false)?;
        let follow_ms: u64 = line.option_or("follow-ms", 0)?;
        let most_pieces = line.option_or("most-pieces", usize::MAX)?;
        let expected = line.expectation().ok_or_else(|| malformed("`changes` needs an expectation"))?;
        let tally = match expected.ends_with(HELD_BACK) || expected == ROLLED_BACK {
            _ if is_one_page => self.mirror.read_one_page(&mut self.world)?,
            _ if follow_ms > 0 => {
                self.mirror.follow(std::time::Duration::from_millis(follow_ms), &mut self.world)?
            }
            true => self.mirror.catch_up(&mut self.world)?,
            false => self.mirror.judge(&mut self.world)?,
        };
        if self.mirror.cursor().pieces() > most_pieces {
            return Err(Flop::Unmet(format!("the cursor has {} pieces", self.mirror.cursor().pieces())));
        }
        let count = if expected.starts_with("some sent") && tally.records > 0 {
            "some".into()
        } else {
            tally.records.to_string()
        };
        let start = if tally.began_again { "stale cursor, then " } else { "" };
        let seen = format!("{start}{count} sent{}", if tally.held_back > 0 { HELD_BACK } else { "" });
        if tally.held_back > MAX_HELD_BACK {
            return Err(Flop::Unmet(format!("the feed was refused {} times", tally.held_back)));
        }
        let seen = if self.mirror.keeper().is_inexact { seen + ", some forgotten" } else { seen };
        let seen = if tally.is_rolled_back { ROLLED_BACK.into() } else { seen };
        if seen == expected { Ok(seen) } else { Err(Flop::Unmet(format!("the feed gave `{seen}`"))) }
    }

    /// Has the machines count every record.
    pub fn count(&mut self, line: &mut Line<'_>) -> Result<String> {
        let count = rightlink_sim::seed::count_all(&mut self.world)?.to_string();
        if line.expectation() == Some(&count) {
            Ok(count)
        } else {
            Err(Flop::Unmet(format!("the count is {count}")))
        }
    }

    /// Has expiry wait for what the reader of the change feed has yet to see.
    pub fn place_hold(&mut self) -> Result<()> {
        self.require(&self.mirror.hold("reader"))
    }

    /// Has every dated scan expire after an hour.
    pub fn set_retention(&mut self) -> Result<()> {
        self.require(&self.world.retention(Duration::from_secs(3600), &format!("0-{}", u32::MAX)))
    }

    pub fn switch_index(&mut self, word: &str) -> Result<()> {
        self.require(&AdminRequest::Set(Setting::ParcelIndex(word == "on")))
    }

    pub fn require(&mut self, request: &AdminRequest) -> Result<()> {
        let result = self.call(Op::from(request))?.result;
        result.map(drop).map_err(|error| Flop::Unmet(format!("{request:?} gave {error:?}")))
    }

    /// Looks a parcel up, page by page, and asks again for some seconds while the answer has a gap.
    pub fn find_parcel(&mut self, line: &mut Line<'_>) -> Result<String> {
        let client = self.cast.client(Who::parse(line), &mut self.world)?;
        let max_staleness = Duration::from_millis(line.option_or("within-ms", 0)?);
        let (max_bytes, beside) = (line.option_or("page-bytes", 0)?, line.option("beside"));
        let mut request =
            Where { parcel: line.word()?.to_owned().into(), max_bytes, max_staleness, ..Where::default() };
        let timeout = Duration::from_secs(TIMEOUT_S);
        for other in beside.iter().flat_map(|&other| [other; 20]) {
            let other = Where { parcel: other.to_owned().into(), ..Where::default() };
            self.world.submit(client, Op::Where(Box::new(other)), timeout);
            self.world.run_for(Duration::from_micros(20))?;
        }
        let (deadline, mut found) = (self.world.now() + Duration::from_secs(3), 0);
        let seen = loop {
            let ticket = self.world.submit(client, Op::Where(Box::new(request.clone())), timeout);
            match self.wait(ticket)?.result {
                Ok(Outcome::Whereabouts(page)) if page.gap.is_none() => {
                    found += page.scans.len();
                    let Some(cursor) = page.cursor else { break format!("{found} found") };
                    (request.cursor, request.proof) = (cursor, page.proof);
                }
                _ if self.world.now() < deadline => (0..10).try_for_each(|_| self.step())?,
                Ok(Outcome::Whereabouts(page)) => {
                    break format!("{} found, partial", found + page.scans.len());
                }
                _ => break "refused".into(),
            }
        };
        if line.expectation() == Some(&seen) {
            Ok(seen)
        } else {
            Err(Flop::Unmet(format!("the lookup gave `{seen}`")))
        }
    }

    pub fn call(&mut self, op: Op) -> Result<Ended> {
        let client = self.cast.client(Who::parse(&mut Line::new("")), &mut self.world)?;
        let ticket = self.world.submit(client, op, Duration::from_secs(TIMEOUT_S));
        self.wait(ticket)
    }

    pub fn wait(&mut self, ticket: Ticket) -> Result<Ended> {
        loop {
            if let Some(ended) = self.world.take_ended(ticket) {
                self.mark.most_hops = self.mark.most_hops.max(ended.hops.into());
                if let Ok(Outcome::Found { revision, .. }) = ended.result {
                    self.looked_up = revision;
                }
                return Ok(ended);
            }
            self.step()?;
        }
    }
}

fn judge(ended: &[Ended], expected: &str) -> Result<String> {
    match ended.iter().find(|ended| !words(ended).iter().any(|word| word == expected)) {
        Some(Ended { op, result, .. }) => Err(Flop::Unmet(format!("{op:?} gave {result:?}"))),
        None if ended.len() == 1 => Ok(expected.into()),
        None => Ok(format!("{} {expected}", ended.len())),
    }
}

/// All that a script may truly say of an outcome.
fn words(ended: &Ended) -> Vec<String> {
    let words: &[&str] = match &ended.result {
        Ok(Outcome::Written | Outcome::Revised(_)) => &["written", "judged"],
        Ok(Outcome::Kept | Outcome::Unmet(_)) => &["kept", "judged"],
        Ok(Outcome::Value(Some(value)) | Outcome::Found { value, .. }) => {
            &["found", &String::from_utf8_lossy(value)]
        }
        Ok(Outcome::Value(None)) => &["absent"],
        Err(Error::Refused(Cause::Failed(failure))) if failure.kind == FailureKind::DiskFull => {
            &["refused", "failed", "refused, disks full"]
        }
        Err(Error::Refused(Cause::Failed(failure))) if failure.kind == FailureKind::RolledBack => {
            &["refused", "failed", "refused, rolled back"]
        }
        Err(Error::Refused(_)) => &["refused", "failed"],
        Err(Error::Unknown(_)) => &["unknown", "failed"],
        Ok(_) | Err(Error::Invalid(_)) => &["invalid"],
    };
    words.iter().map(|&word| word.into()).collect()
}
