//! `rightlink audit`

use rightlink_census::audit::{Trail, to_cells, to_json};

use crate::failure::{Failure, Result};
use crate::output::{self, list, note, one_line};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Print a line of JSON for each act
    #[arg(long)]
    json: bool,
}

pub async fn run(target: &Target, Args { json }: Args) -> Result {
    let fleet = target.fleet()?;
    let roster = fleet.newest_roster().await?;
    let machines = roster.machines.values().map(|entry| entry.address.clone()).collect();
    let trail = Trail::read(&fleet, machines, u32::MAX).await;
    let (names, Trail { entries, mut unread, .. }) = (trail.table_names(roster.tables()), trail);
    let is_partial = unread.len() == roster.machines.len();
    if is_partial && entries.is_empty() {
        return Err(unread.swap_remove(0).1.into());
    }
    if json {
        output::text(
            &entries.iter().map(|entry| format!("{}\n", to_json(entry, &names))).collect::<String>(),
        )?;
    } else if entries.is_empty() {
        note("No act has been recorded.");
    } else {
        let rows =
            entries.iter().map(|entry| to_cells(entry, &names).map(|cell| one_line(&cell).into_owned()));
        let heading = ["TIME", "WHO", "ACTION", "WHAT"].map(String::from);
        output::line(output::table(&Vec::from_iter([heading].into_iter().chain(rows))))?;
    }
    if is_partial {
        return Err(Failure::from(unread.swap_remove(0).1).and("This may be only a part of the trail."));
    }
    if !unread.is_empty() {
        let machines = list(unread.iter().map(|(address, _)| address));
        note(format!("No answer from {machines}. An act that no other machine has heard of is not listed."));
    }
    Ok(())
}
