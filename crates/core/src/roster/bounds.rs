//! The bounds on what a caller may put into the roster.
//!
//! Every machine applies the roster again at each start, so a value is checked before it is logged. What an entry does once it
//! has been logged belongs to the format, and does not depend on these checks.

use std::time::Duration;

use super::change::Setting;
use super::{Applicant, Change, Roster, holds};
use crate::{Depots, Retention};

/// A hundred years, which can be added to any clock.
pub const MAX_SPAN: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);
const MAX_NAME_BYTES: usize = 1024;

impl Change {
    /// Says why the change must not be logged, if it must not.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn validate(&self) -> Result<(), String> {
        match self {
            Change::Join(applicant) => applicant.validate(),
            Change::Set(Setting::RepairAfter(span)) => check_span("repair-after", *span),
            Change::Set(Setting::Retention(Some(retention))) if retention.ext.table.is_some() => {
                Err("that retention is another table's. Nothing was changed.".into())
            }
            Change::Set(Setting::Table(name, change)) => {
                change.validate(name).and_then(|()| change.retention().map_or(Ok(()), check_table_retention))
            }
            Change::Set(Setting::Retention(retention)) => retention.iter().try_for_each(check_retention),
            Change::Set(Setting::MaxHold(Duration::ZERO)) => Ok(()),
            Change::Set(Setting::MaxHold(span)) => check_span("max-hold", *span),
            Change::Set(Setting::Release(name)) | Change::Hold(name, _) => holds::check_name(name),
            // These are checked against the roster that they find.
            Change::Set(Setting::Revoke(_) | Setting::Reinstate(_) | Setting::ParcelIndex(_))
            | Change::Drain(_)
            | Change::DrainOnto { .. }
            | Change::CancelDrain(_)
            | Change::Told(_)
            | Change::BeginRecovery(_)
            | Change::ConcludeRecovery(_)
            | Change::NoteSalvage(..)
            | Change::NoteRecovery(..)
            | Change::Activate(_)
            | Change::RaiseRevisionBase { .. }
            | Change::NoteBackup { .. } => Ok(()),
            // Only machines make these.
            Change::Missing(_)
            | Change::Present(..)
            | Change::Describe(..)
            | Change::Replace { .. }
            | Change::Settled { .. }
            | Change::Abandon(_)
            | Change::Retired(..)
            | Change::Stays(_)
            | Change::DropLogged(..)
            | Change::Measure(..)
            | Change::Keeps(..)
            | Change::Incarnations(_)
            | Change::Vouched(..)
            | Change::RebuildIndex(_)
            | Change::OfferReceiptKey { .. }
            | Change::Electorate(_) => Ok(()),
        }
    }
}

impl Applicant {
    /// Says why no roster can list the applicant, if none can.
    pub fn validate(&self) -> Result<(), String> {
        if self.address.len().max(self.zone.len()) > MAX_NAME_BYTES {
            return Err(format!(
                "an address or a zone may have {MAX_NAME_BYTES} bytes. Nothing was changed."
            ));
        }
        Ok(())
    }
}

impl Roster {
    /// Says why no cluster can be founded with this roster, if none can.
    pub fn validate_founding(&self) -> Result<(), String> {
        if !self.is_first_edition() {
            return Err("the roster is not that of a new cluster. Nothing was changed.".into());
        }
        if self.format().check_served().is_err() {
            return Err(
                "the release that ran `init` is too old to found a cluster. Nothing was changed.".into()
            );
        }
        check_span("repair-after", self.settings.repair_after)?;
        self.settings.retention.iter().try_for_each(check_retention)
    }
}

fn check_retention(retention: &Retention) -> Result<(), String> {
    if !retention.depots.is_well_formed() {
        return Err(
            "a retention needs runs of depots that ascend and do not touch. Nothing was changed.".into()
        );
    }
    if retention.ext.typed.as_ref().is_some_and(|text| text.len() > Retention::MAX_TYPED_BYTES) {
        return Err("the text of a retention's span is too long. Nothing was changed.".into());
    }
    check_span("a retention", retention.span)
}

fn check_table_retention(retention: &Retention) -> Result<(), String> {
    if retention.depots != Depots::all() {
        return Err("a table's retention is for all its series. Nothing was changed.".into());
    }
    check_retention(retention)
}

fn check_span(what: &str, span: Duration) -> Result<(), String> {
    if span.is_zero() || span > MAX_SPAN {
        return Err(format!("{what} must be above zero, and at most 100 years. Nothing was changed."));
    }
    Ok(())
}
