//! The tables that a connection's calls have named lately. A call names its table each time, and few need to look it up.

use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use rightlink_client::{Client, Error, Table};

/// A table that has been dropped and made again is refused for no longer than [`Table::NAME_LEASE`].
#[derive(Default)]
pub struct KnownTables(Mutex<Vec<(Table, Instant)>>);

impl KnownTables {
    /// Returns a client for the table of this name.
    pub async fn open(&self, name: &str, client: &Client) -> Result<Client, Error> {
        let asked_at = Instant::now();
        let is_fresh =
            |&(_, at): &(Table, Instant)| asked_at.saturating_duration_since(at) < Table::NAME_LEASE;
        let known =
            self.lock().iter().find(|it| it.0.name() == name && is_fresh(it)).map(|(table, _)| table.clone());
        if known.is_some() {
            return Ok(client.with_table(known));
        }
        let client = client.table(name).await?;
        let mut known = self.lock();
        known.retain(|it| it.0.name() != name && is_fresh(it));
        known.extend(client.current_table().map(|table| (table.clone(), asked_at)));
        Ok(client)
    }

    fn lock(&self) -> MutexGuard<'_, Vec<(Table, Instant)>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
