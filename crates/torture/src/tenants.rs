//! Applications with tables of their own. One keeps records that the default table's retention would remove, one has a retention,
//! and one drops its table again and again while its old clients go on writing.

use std::collections::BTreeSet;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use rightlink_client::{Binding, Client, Error, Options, ScanKey, ScanRange, Table};
use tokio::runtime::Runtime;

use crate::cluster::{Cluster, Commands};
use crate::stopwatch::Stopwatch;
use crate::verdict::RECOVERY_PATIENCE;

const GAP: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(2);
const RETENTION: &str = "3s";
/// So many rounds of puts go into each fleeting table.
const ROUNDS: u64 = 100;
/// In microseconds since 1970.
const YEAR_1991: u64 = 662_688_000_000_000;

pub struct Tenants(JoinHandle<Result<Books>>);

struct Books {
    runtime: Runtime,
    commands: Commands,
    lasting: Client,
    expiring: Client,
    /// A client of each fleeting table that there has been. Its records' value is its number.
    fleeting: Vec<Client>,
    /// The keys of the lasting table.
    acknowledged: BTreeSet<Bytes>,
    unknown: BTreeSet<Bytes>,
}

impl Tenants {
    pub fn start(cluster: &Cluster, duration: Duration) -> Result<Tenants> {
        let commands = cluster.commands();
        commands.require("table create lasting --key bytes")?;
        commands.require(&format!("table create expiring --key timed --retention {RETENTION}"))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (addresses, tls, cluster) =
            (cluster.addresses(), cluster.tls.clone(), Binding::to(cluster.id()?));
        let (lasting, expiring) = runtime.block_on(async {
            let client =
                Client::connect(&addresses, Options { timeout: TIMEOUT, tls, cluster, ..Options::default() })
                    .await?;
            anyhow::Ok((client.table("lasting").await?, client.table("expiring").await?))
        })?;
        let (fleeting, acknowledged, unknown) = Default::default();
        let mut books = Books { runtime, commands, lasting, expiring, fleeting, acknowledged, unknown };
        let end = Instant::now() + duration;
        Ok(Tenants(thread::spawn(move || {
            (0..).take_while(|_| Instant::now() < end).try_for_each(|round| books.play(round)).map(|()| books)
        })))
    }

    /// Judges the healed cluster, and then loses a table and brings it back from a backup.
    pub fn finish(self, cluster: &Cluster, stopwatch: &Stopwatch) -> Result<()> {
        let mut books = self.0.join().map_err(|_| anyhow!("the tenants panicked"))??;
        let kept = books.check_lasting(stopwatch)?;
        // Outages of the whole cluster delay expiry until the time is confirmed.
        books.commands.require(&format!("table set expiring --retention {RETENTION} --yes"))?;
        // The faults may have left the table there or not. This drop must succeed.
        _ = books.commands.require("table create fleeting --key bytes");
        books.commands.require("table drop fleeting --yes")?;
        books.replace_fleeting();
        let all = books.lasting.with_all_tables();
        for table in books.fleeting.iter().chain([&books.expiring]).flat_map(Client::current_table) {
            let (from, to) = (table.id().prefix().to_vec().into(), Some(table.id().end().into()));
            let range = ScanRange { from, to, ..ScanRange::default() };
            let emptied = stopwatch.retry(RECOVERY_PATIENCE, || {
                let left = books.records(&all, range.clone())?.len();
                if left == 0 { Ok(()) } else { Err(anyhow!("{left} are left")) }
            });
            emptied.with_context(|| format!("{table:?} keeps records that are due to go"))?;
        }
        let backup = cluster.scratch().join("tenants").display().to_string();
        books.commands.require(&format!("backup {backup}"))?;
        books.commands.require("table drop lasting --yes")?;
        books.commands.require(&format!("restore {backup} --table lasting"))?;
        books.lasting = books.runtime.block_on(books.lasting.table("lasting"))?;
        ensure!(books.check_lasting(stopwatch)? == kept, "the restored table has other records");
        println!(
            "tables: {} records have lasted, and {} tables were made in turn",
            kept.len(),
            books.fleeting.len()
        );
        Ok(())
    }
}

impl Books {
    fn play(&mut self, round: u64) -> Result<()> {
        if round.is_multiple_of(ROUNDS) {
            self.check_fleeting()?;
            self.replace_fleeting();
        }
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
        let [old, new] = [YEAR_1991 + round, now].map(|micros| ScanKey::new(17, micros, "1Z9").encode());
        let kept = self.runtime.block_on(async {
            for (number, client) in self.fleeting.iter().enumerate().rev().take(2) {
                _ = client.put(new.clone(), number.to_string()).await;
            }
            _ = self.expiring.put(new, "measured").await;
            tokio::time::sleep(GAP).await;
            self.lasting.put(old.clone(), "kept").await
        });
        match kept {
            Ok(()) => _ = self.acknowledged.insert(old),
            Err(Error::Unknown { .. }) => _ = self.unknown.insert(old),
            Err(Error::Refused { .. }) => {}
            Err(invalid) => return Err(invalid.into()),
        }
        Ok(())
    }

    /// Any step may fail while there are faults.
    fn replace_fleeting(&mut self) {
        _ = self.commands.require("table drop fleeting --yes --timeout 2s");
        _ = self.commands.require("table create fleeting --key bytes --timeout 2s");
        let id = |client: &Client| client.current_table().map(Table::id);
        let found = self.runtime.block_on(self.lasting.table("fleeting")).ok();
        self.fleeting.extend(found.filter(|found| self.fleeting.last().and_then(id) < id(found)));
    }

    fn check_fleeting(&self) -> Result<()> {
        let Some(client) = self.fleeting.last() else { return Ok(()) };
        let own = (self.fleeting.len() - 1).to_string();
        let stray = self
            .records(client, ScanRange::default())
            .unwrap_or_default()
            .into_iter()
            .find(|(_, value)| *value != own);
        stray.map_or(Ok(()), |record| {
            Err(anyhow!("the fleeting table {own} has {record:?}, which was put in another"))
        })
    }

    fn check_lasting(&self, stopwatch: &Stopwatch) -> Result<BTreeSet<Bytes>> {
        let records =
            stopwatch.retry(RECOVERY_PATIENCE, || self.records(&self.lasting, ScanRange::default()))?;
        let keys = BTreeSet::from_iter(records.into_iter().map(|(key, _)| key));
        let lost = self.acknowledged.difference(&keys).next();
        let stray = keys.difference(&self.acknowledged).find(|key| !self.unknown.contains(*key));
        ensure!(
            lost.is_none() && stray.is_none(),
            "the lasting table has lost {lost:?}, and gained {stray:?}"
        );
        Ok(keys)
    }

    fn records(&self, client: &Client, range: ScanRange) -> Result<Vec<(Bytes, Bytes)>> {
        self.runtime.block_on(async {
            let (mut pages, mut records) = (client.scan(range), Vec::new());
            while let Some(rows) = pages.next_page().await.map_err(|stopped| stopped.error)? {
                records.extend(rows.iter().map(|(key, value)| (key.to_vec().into(), value.to_vec().into())));
            }
            Ok(records)
        })
    }
}
