//! Records in the range of keys that the parcel index needs.

use rightlink_client::{Client, ScanRange};
use rightlink_protocol::is_like_entry;
use rightlink_wire::INDEX_START;

use crate::failure::Result;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occupant {
    UsersRecord,
    /// The release ddb46317 could turn entries of the index into records.
    StrayEntry,
}

impl Occupant {
    /// Says what the first record in the range is, if there is one.
    pub async fn find(client: &Client) -> Result<Option<Occupant>> {
        let mut scan =
            client.scan(ScanRange { from: INDEX_START.into(), limit: Some(1), ..ScanRange::default() });
        let rows = scan.next_page().await.map_err(|stopped| stopped.error)?;
        Ok(rows.map(|rows| match rows.iter().any(|(key, value)| is_like_entry(key, value)) {
            true => Occupant::StrayEntry,
            false => Occupant::UsersRecord,
        }))
    }

    pub fn advice(self) -> String {
        let start = hex::encode(INDEX_START);
        let list = format!("`rightlink scan --hex --from {start}` lists them");
        match self {
            Occupant::UsersRecord => list,
            Occupant::StrayEntry => format!(
                "Some records seem to be entries of the parcel index that an earlier release left behind. Counts and backups \
                 include them, and they keep the index from starting. {list}. If none is yours, run \
                 `rightlink delete --hex --from {start} --yes`"
            ),
        }
    }
}
