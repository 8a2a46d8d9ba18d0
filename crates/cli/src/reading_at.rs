//! The flags by which `get`, `scan` and `count` read at a snapshot.

use rightlink_client::{Client, Selection, SnapshotId};

use crate::failure::Result;
use crate::target::Target;

#[derive(clap::Args)]
pub struct At {
    /// Read the records as they were at this snapshot, which `rightlink snapshot` has printed
    #[arg(long, value_name = "ID")]
    snapshot: Option<SnapshotId>,
}

#[derive(clap::Args)]
pub struct AtOrOwn {
    #[command(flatten)]
    at: At,
    /// Open a snapshot for this command alone, so that it reads all its keys as of one moment
    #[arg(long, conflicts_with = "snapshot")]
    consistent: bool,
}

impl At {
    pub async fn client(&self, target: &Target) -> Result<Client> {
        let client = target.client().await?;
        Ok(self.snapshot.map_or_else(|| client.clone(), |snapshot| client.at(snapshot)))
    }
}

impl AtOrOwn {
    /// Whether the snapshot ends with the command, so that no other can carry on at it.
    pub fn is_own(&self) -> bool {
        self.consistent
    }

    /// Has `read` read the selection with a client that is at the snapshot, if there is one.
    pub async fn read<T>(
        &self,
        target: &Target,
        selection: Selection,
        read: impl AsyncFnOnce(&Client, Selection) -> Result<T>,
    ) -> Result<T> {
        let client = self.at.client(target).await?;
        let client = match self.consistent {
            true => client.at_own_snapshot_of(&selection).await.inspect_err(|_| client.leases().end_all())?,
            false => client,
        };
        let result = read(&client, selection).await;
        client.release_own_snapshot().await;
        result
    }
}
