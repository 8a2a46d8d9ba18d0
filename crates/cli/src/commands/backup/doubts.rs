//! Finding out which old records a cluster still has once a retention has been lifted or lengthened.
//!
//! The feed says only where records *may* have expired, and a standby expires its own. That agrees in the end while a retention
//! lasts. When one ends, each site has got as far as it has. So the backup reads those keys again, and has no point for a standby
//! until it has.

use rightlink_client::{Client, Scan};
use rightlink_protocol::client::feed::Cursor;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::{Retention, TimeOfDay};
use rightlink_tree::{Fences, High, Key, RangeSet};
use rightlink_wire::{TableId, depot_from, end_of_prefix, ordinary_keys, split_table, time_bound};

use crate::archive::chain::Link;
use crate::archive::sites::Doubt;
use crate::wall_clock;

/// Each series becomes a piece of the cursor. Those after so many are read again whole.
const MOST_SERIES: usize = 2000;

/// Returns the doubts of the link after `last`, of which the feed has said that records may have `expired` there.
pub fn after(
    last: &Link,
    cursor: &Cursor,
    expired: &[Fences],
    horizon: TimeOfDay,
    roster: &Roster,
) -> Vec<Doubt> {
    let now = wall_clock::now();
    let reach_of =
        |retention: &Retention| now.earlier_by(retention.span.saturating_sub(Retention::CLOCK_TOLERANCE));
    let is_dropped = |table: Option<TableId>| table.is_some_and(|id| roster.tables().has_dropped(id));
    let mut doubts = last.site.as_ref().map(|note| note.doubts.clone()).unwrap_or_default();

    let of_tables =
        last.tables.iter().flat_map(|tables| tables.catalogue.iter()).flat_map(|table| &table.retention);
    for old in last.site.iter().flat_map(|note| &note.retention).chain(of_tables) {
        let lasts = |new: &Retention| {
            new.ext.table == old.ext.table && new.span <= old.span && new.depots.include(&old.depots)
        };
        if !roster.retentions().any(lasts) {
            doubts.extend(runs_of(old).map(|keys| Doubt { keys, before: reach_of(old) }));
        }
    }
    // A retention may have come and gone between two links. Keys that are being read again report all that ever expired.
    let mut strays: Vec<Doubt> = Vec::new();
    for keys in expired.iter().filter(|keys| cursor.knows_place(keys)) {
        let date = Retention::date_above(keys);
        let is_explained = roster.retention_of(&keys.low).is_some_and(|retention| {
            (date == TimeOfDay(u64::MAX) || date <= reach_of(retention))
                && runs_of(retention).any(|run| run.encloses(keys))
        });
        if !is_explained {
            let before = date.min(horizon);
            match strays.iter_mut().find(|stray| TableId::of(&stray.keys.low) == TableId::of(&keys.low)) {
                Some(stray) => {
                    stray.keys.low = stray.keys.low.clone().min(keys.low.clone());
                    stray.keys.high = stray.keys.high.clone().max(keys.high.clone());
                    stray.before = stray.before.max(before);
                }
                None => strays.push(Doubt { keys: keys.clone(), before }),
            }
        }
    }
    doubts.extend(strays);
    doubts.retain(|doubt| !is_dropped(TableId::of(&doubt.keys.low)));
    doubts.sort_by(|a, b| (&a.keys.low, &a.keys.high, b.before).cmp(&(&b.keys.low, &b.keys.high, a.before)));
    doubts.dedup_by(|later, first| later.keys == first.keys);
    doubts
}

/// Returns the keys of each run of a retention's depots or series.
fn runs_of(retention: &Retention) -> impl Iterator<Item = Fences> {
    retention.depots.ranges().filter_map(|run| match retention.ext.table {
        None => run.intersect(&ordinary_keys()),
        Some(id) => Some(Fences {
            low: id.key(&run.low)[..].into(),
            high: High::Key(run.high.key().map_or_else(|| id.end(), |high| id.key(high)[..].into())),
        }),
    })
}

/// Returns the keys that have to be read again, which leaves out the later records of each series.
pub async fn old_keys(doubts: &[Doubt], client: &Client) -> Result<Vec<Fences>, rightlink_client::Error> {
    let mut all = RangeSet::default();
    for Doubt { keys, before } in doubts {
        let (mut old, mut rest) = (RangeSet::default(), Scan { max_rows: 1, ..Scan::of(keys) });
        old.insert(keys);
        let mut series = 0;
        while series < MOST_SERIES {
            let page = client.scan_page(rest.clone()).await?;
            let next = match page.rows.iter().next() {
                None => page.cursor,
                Some((key, _)) => {
                    let own = split_table(key).1;
                    let (prefix, depot) = (&key[..key.len() - own.len()], depot_from(own));
                    let end: Option<Key> = end_of_prefix(&[prefix, &depot.to_be_bytes()].concat());
                    let later = [prefix, &time_bound(depot, before.0)].concat();
                    old.remove(&Fences::new(&later, end.as_deref()));
                    series += 1;
                    end.filter(|end| keys.contains(end)).map(Into::into)
                }
            };
            let Some(from) = next else { break };
            rest.from = from;
        }
        old.iter().for_each(|keys| all.insert(&keys));
    }
    Ok(all.iter().collect())
}
