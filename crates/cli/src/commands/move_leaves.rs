//! `rightlink move`, which lets a test stage a handoff at a key of its choice.

use rightlink_protocol::admin::{AdminRequest, Move};
use rightlink_tree::{GroupId, Level};

use crate::failure::Result;
use crate::notation::{InTable, Notation};
use crate::output::note;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// A key of the first leaf
    key: String,
    /// The number of the group, as `status --json` lists it
    #[arg(long)]
    to: u32,
    /// How many of the following leaves go with it, as far as they are in the same group
    #[arg(long, default_value_t = 0)]
    neighbours: u32,
    #[command(flatten)]
    table: InTable,
    #[command(flatten)]
    notation: Notation,
}

pub async fn run(target: &Target, Args { key, to, neighbours, table, notation }: Args) -> Result {
    let notation = table.enter(target, notation).await?;
    let (key, client) = (notation.bound(&key)?, target.client().await?);
    let leader = client.locate(key.clone()).await?.route.leader;
    let key = target.table().map_or(key.to_vec(), |table| table.id().key(&key));
    let wish = Move { level: Level::LEAF, key: key[..].into(), neighbours, to: GroupId(to) };
    client.admin(&leader, AdminRequest::Move(wish)).await?;
    note(format!(
        "The leaves are offered to group {to}. `rightlink locate` shows whether they have arrived."
    ));
    Ok(())
}
