//! The flags by which `scan` and `count` choose their records.

use rightlink_client::{Depots, Selection};

use crate::failure::{Exit, Result};
use crate::notation::Notation;
use crate::time_unit::TimeUnit;

#[derive(clap::Args)]
pub struct Flags {
    /// The first key to include: DEPOT, DEPOT/DATE, DEPOT/TIME, DEPOT/TIME/PARCEL or plain text [default: the beginning]
    #[arg(long, value_name = "K")]
    from: Option<String>,
    /// The first key to leave out, written likewise [default: the end]
    #[arg(long, value_name = "K")]
    to: Option<String>,
    /// Only these depots, such as 3,17,40-49
    #[arg(long, alias = "series", value_name = "LIST")]
    depots: Option<Depots>,
    /// The first time to include at each depot. A date alone is its midnight in UTC
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// The first time to leave out at each depot
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    #[command(flatten)]
    unit: TimeUnit,
}

impl Flags {
    pub fn read(self, notation: Notation) -> Result<Selection> {
        let Flags { from, to, depots, since, until, unit } = self;
        let (from, to) = notation.range(from.as_deref(), to.as_deref(), unit)?;
        if depots.is_some() || since.is_some() || until.is_some() {
            notation.require_times("a selection by depot or time")?;
        }
        let [since, until] = [since, until].map(|time| time.map(|time| unit.bound(&time)).transpose());
        let (since, until) = (since?, until?);
        if since.zip(until).is_some_and(|(since, until)| since >= until) {
            return Err(Exit::BadInput
                .because("--until must be later than --since. It is the first time to leave out"));
        }
        Ok(Selection { depots, since, until, ..Selection::between(&from, to.as_deref()) })
    }
}
