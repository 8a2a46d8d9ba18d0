//! The commands for tables. A script knows a table by its name, and in keys by its [kind and number](parse_table).

use std::time::Duration;

use rightlink_protocol::admin::{AdminRequest, Setting};
use rightlink_protocol::client::{Cause, Error};
use rightlink_protocol::roster::TableChange;
use rightlink_tree::Fences;
use rightlink_wire::{DEFAULT_TABLE, FailureKind, Op, Outcome, Scan, Scope, Seen, TableId};

use crate::cast::Who;
use crate::keys::parse_table;
use crate::line::Line;
use crate::stage::Stage;
use crate::{Flop, Result, malformed};

const TIMEOUT: Duration = Duration::from_secs(10);
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
const RETENTION: Duration = Duration::from_secs(3600);

impl Stage {
    /// `table create NAME bytes|timed`, `table retention NAME` or `table drop NAME`
    pub fn change_table(&mut self, line: &mut Line<'_>) -> Result<()> {
        let (verb, name) = (line.word()?, line.word()?);
        let change = match verb {
            "create" => {
                TableChange::Create { is_timed: line.word()? == "timed", is_atomic: false, retention: None }
            }
            "retention" => {
                let retention = self.world.retention_for(RETENTION, &format!("0-{}", u32::MAX));
                TableChange::Retain(self.table(name)?, Some(retention))
            }
            "drop" => TableChange::Drop(self.table(name)?),
            _ => return Err(malformed(format!("`table {verb}` is no command"))),
        };
        if let TableChange::Drop(id) = change {
            self.world.allow_purge(id);
        }
        // The command waits likewise.
        let deadline = self.world.now() + TIMEOUT;
        while self.world.roster().pending_drop_of(name).is_some() && self.world.now() < deadline {
            self.step()?;
        }
        let request = AdminRequest::Set(Setting::Table(name.into(), change));
        let client = self.cast.client(Who::parse(line), &mut self.world)?;
        let ticket = self.world.submit(client, Op::from(&request), TIMEOUT);
        match (self.wait(ticket)?.result, line.expectation()) {
            (Ok(_), None) => Ok(()),
            (Err(Error::Refused(Cause::Failed(failure))), Some("invalid"))
                if failure.kind == FailureKind::Invalid =>
            {
                Ok(())
            }
            (result, _) => Err(Flop::Unmet(format!("{request:?} gave {result:?}"))),
        }
    }

    /// `find-table NAME => found|refused`. It looks the name up, as a client does before it uses a table.
    pub fn find_table(&mut self, line: &mut Line<'_>) -> Result<String> {
        let request = AdminRequest::Tables(Some(line.word()?.into()));
        let client = self.cast.client(Who::parse(line), &mut self.world)?;
        let ticket = self.world.submit(client, Op::from(&request), LOOKUP_TIMEOUT);
        let result = self.wait(ticket)?.result;
        let seen = if result.is_ok() { "found" } else { "refused" };
        if line.expectation() == Some(seen) {
            Ok(seen.into())
        } else {
            Err(Flop::Unmet(format!("{request:?} gave {result:?}")))
        }
    }

    /// `scan-table NAME back=true => N rows`. The range has no upper bound.
    pub fn scan_table(&mut self, line: &mut Line<'_>) -> Result<String> {
        let (scope, from) = match line.word()? {
            DEFAULT_TABLE => (Scope::Default, Fences::all()),
            name => (Scope::Table(name.to_owned().into()), Fences::new(&self.table(name)?.prefix(), None)),
        };
        self.count_rows(Scan { reverse: line.option_or("back", false)?, ..Scan::of(&from) }, scope, line)
    }

    /// `scan-stored b2 => N rows`. It finds what is left of a table that has been dropped, as a backup would.
    pub fn scan_stored(&mut self, line: &mut Line<'_>) -> Result<String> {
        self.count_rows(Scan::of(&parse_table(line.word()?)?.keys()), Scope::Tree, line)
    }

    fn count_rows(&mut self, mut scan: Scan, scope: Scope, line: &mut Line<'_>) -> Result<String> {
        let (client, mut rows) = (self.cast.client(Who::parse(line), &mut self.world)?, 0);
        let seen = loop {
            let ticket = self.world.submit_in(
                client,
                Op::Scan(scan.clone()),
                (scope.clone(), Seen::default()),
                TIMEOUT,
            );
            let Ok(Outcome::Page(page)) = self.wait(ticket)?.result else {
                break format!("{rows} rows, then refused");
            };
            rows += page.rows.len();
            match page.cursor {
                Some(cursor) => scan.resume(cursor),
                None => break format!("{rows} rows"),
            }
        };
        if line.expectation() == Some(&seen) {
            Ok(seen)
        } else {
            Err(Flop::Unmet(format!("the scan gave `{seen}`")))
        }
    }

    fn table(&self, name: &str) -> Result<TableId> {
        let table = self.world.roster().tables().named(name);
        table.map(|table| table.id).ok_or_else(|| malformed(format!("there is no table `{name}`")))
    }
}
