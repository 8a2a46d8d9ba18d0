//! The cluster's format, which only ever rises.

use rightlink_wire::words::OLD_FORMAT;
use rightlink_wire::{Explanation, Reason};

use super::Roster;
use crate::Format;

impl Roster {
    /// Returns the format in which machines may send and store. What a group's log may hold depends on that group's own.
    pub fn format(&self) -> Format {
        self.ext.format
    }

    /// Refuses an operation, which is called `what`, if the cluster has yet to reach the format that it needs.
    pub fn require(&self, format: Format, what: &str) -> Result<(), Explanation> {
        if self.format() >= format {
            return Ok(());
        }
        Err(Reason::TooNew.saying(format!(
            "{what} needs format {format}, and {OLD_FORMAT} {}. Nothing was changed. \
             Upgrade every machine, and then run `rightlink upgrade finalize`",
            self.format()
        )))
    }

    /// Moves the cluster to `format`, and begins whatever that format adds to the roster.
    pub(super) fn activate(&mut self, format: Format) -> Result<(), String> {
        if self.format() >= format {
            return Ok(());
        }
        if self.recovery().is_some() {
            return Err("a recovery is under way, and must be finished first".into());
        }
        let before = std::mem::replace(&mut self.ext.format, format);
        if before < Format::V9 && format >= Format::V9 {
            // In format 8 an index could lose entries unnoticed.
            self.rebuild_parcel_index(self.parcel_index());
        }
        if before < Format::V10 && format >= Format::V10 {
            self.forget_laggards();
            self.ext.salvages = Default::default();
        }
        if (Format::V10..Format::V11).contains(&before) && self.tables().last_number() > 0 {
            // In format 10 the records of tables were given entries too.
            self.empty_parcel_index();
        }
        if self.electorate().is_none() {
            self.appoint_all();
        }
        Ok(())
    }
}
