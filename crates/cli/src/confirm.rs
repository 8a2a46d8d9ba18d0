//! Showing what a command would remove, and asking before it does.

use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rightlink_client::{Client, Error, Scan};
use rightlink_tree::{Fences, Key};

use crate::failure::{Exit, Result};
use crate::notation::{KeyForm, Notation};
use crate::output::{count, note};

/// Counting reads every record, and there may be billions. After this long, a lower bound has to do.
const COUNTING_TIME: Duration = Duration::from_secs(3);

/// The flag of the commands that ask.
#[derive(clap::Args)]
pub struct Consent {
    /// Do not ask. Without a terminal, nothing is changed unless this is given
    #[arg(long, short)]
    yes: bool,
}

impl Consent {
    /// Succeeds only if the user said yes, with the flag or at the terminal.
    pub fn require(&self) -> Result {
        if self.yes {
            return Ok(());
        }
        if !can_ask() {
            return Err(Exit::BadInput.because("Nothing was changed. To go ahead, add --yes."));
        }
        let _ = write!(io::stderr(), "This cannot be undone. Go ahead? [y/N] ");
        let mut answer = String::new();
        match io::stdin().read_line(&mut answer).map(|_| answer.trim().to_lowercase()).as_deref() {
            Ok("y" | "yes") => Ok(()),
            _ => Err(Exit::BadInput.because("Nothing was changed.")),
        }
    }
}

/// Whether the command has a terminal at which to ask.
pub fn can_ask() -> bool {
    io::stdin().is_terminal()
}

/// The records that a command would remove.
pub trait Selection {
    /// Returns the first range that ends after `key` and may hold such records.
    fn range_from(&self, key: &[u8]) -> Option<Fences>;

    /// Whether the record under a key of such a range would be removed.
    fn includes(&self, key: &[u8]) -> bool;
}

impl Selection for Fences {
    fn range_from(&self, key: &[u8]) -> Option<Fences> {
        self.high.is_above(key).then(|| self.clone())
    }

    fn includes(&self, _: &[u8]) -> bool {
        true
    }
}

/// Says on stderr how many records the selection has now, and which are the first and the last.
pub async fn show(client: &Client, selection: &impl Selection) {
    let mut tally = Tally::default();
    let ending = tally.count(client, selection).await;
    let notation = Notation { hex: false, form: KeyForm::of(client.current_table()) };
    let records = count(tally.records, "record");
    let ends = (tally.ends.map(|ends| ends.map(|key| notation.show_key(&key))))
        .map_or(String::new(), |[first, last]| format!(", from {first} to {last}"));
    let cursor = notation.show_range(&Fences::new(&tally.cursor, None));
    note(match ending {
        Ok(true) => format!("That removes {records} now{ends}."),
        Ok(false) => {
            format!("That removes AT LEAST {records} now{ends}. There was no time to count {cursor}.")
        }
        Err(error) => format!(
            "That removes AT LEAST {records} now{ends}. The rest ({cursor}) could not be counted: {}.",
            error.reason()
        ),
    });
}

#[derive(Default)]
struct Tally {
    records: u64,
    /// The first and the last key that were counted.
    ends: Option<[Key; 2]>,
    /// Every key before this one has been counted.
    cursor: Bytes,
}

impl Tally {
    /// Returns whether it reached the end in time.
    async fn count(
        &mut self,
        client: &Client,
        selection: &impl Selection,
    ) -> std::result::Result<bool, Error> {
        let deadline = Instant::now() + COUNTING_TIME;
        while let Some(range) = selection.range_from(&self.cursor) {
            let mut scan = Scan::of(&range);
            scan.from = scan.from.max(self.cursor.clone());
            self.cursor = scan.from.clone();
            if Instant::now() > deadline {
                return Ok(false);
            }
            let page = client.scan_page(scan.clone()).await?;
            page.rows.iter().filter(|(key, _)| selection.includes(key)).for_each(|(key, _)| self.add(key));
            self.cursor = match (page.cursor, scan.to) {
                (Some(cursor), _) => cursor,
                (None, Some(end)) if selection.range_from(&end).is_some() => {
                    match next_key(client, end).await? {
                        Some(key) => key,
                        None => break,
                    }
                }
                (None, _) => break,
            };
        }
        Ok(true)
    }

    fn add(&mut self, key: &[u8]) {
        self.records += 1;
        self.ends.get_or_insert_with(|| [key.into(), key.into()])[1] = key.into();
    }
}

/// Finds a place at or before the next record, so that the millions of depots which have none cost nothing.
async fn next_key(client: &Client, from: Bytes) -> std::result::Result<Option<Bytes>, Error> {
    let page = client.scan_page(Scan { from, to: None, reverse: false, max_rows: 1, max_bytes: 0 }).await?;
    let first = page.rows.iter().next().map(|(key, _)| Bytes::copy_from_slice(key));
    Ok(first.or(page.cursor))
}
