//! A part of a backup, laid beside what a cluster holds between the same fences.

use rightlink_client::{Client, Scan};
use rightlink_tree::Key;

use crate::archive::Part;
use crate::bulk::Record;
use crate::crew::Crew;
use crate::failure::Result;

#[derive(Default)]
pub struct Difference<'a> {
    /// The part's records whose keys the cluster does not have, in order.
    pub lacking: Vec<Record<'a>>,
    /// The first of the cluster's keys that the part has not, or has with another value.
    pub stranger: Option<Key>,
    /// The part's keys that the cluster has with other values.
    pub conflicts: Conflicts,
}

/// Keys that have one value in the backup and another in the cluster.
#[derive(Default)]
pub struct Conflicts {
    pub count: u64,
    /// The lowest and the highest of them.
    pub span: Option<(Key, Key)>,
}

impl Conflicts {
    fn of(key: &[u8]) -> Conflicts {
        Conflicts { count: 1, span: Some((key.into(), key.into())) }
    }

    pub fn add(&mut self, more: Conflicts) {
        self.count += more.count;
        let spans = self.span.take().into_iter().chain(more.span);
        self.span = spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }
}

pub async fn compare<'a>(part: &'a Part, client: &Client, crew: &Crew<'_>) -> Result<Difference<'a>> {
    let (mut saved, mut difference) = (part.records().peekable(), Difference::default());
    let mut scan = Scan::of(&part.fences);
    loop {
        let page = crew.insist(async || client.scan_page(scan.clone()).await).await?;
        for (key, value) in page.rows.iter() {
            difference.lacking.extend(std::iter::from_fn(|| saved.next_if(|&(saved, _)| saved < key)));
            let saved = saved.next_if(|&(saved, _)| saved == key);
            if saved != Some((key, value)) {
                difference.stranger.get_or_insert_with(|| key.into());
                saved.into_iter().for_each(|_| difference.conflicts.add(Conflicts::of(key)));
            }
        }
        let Some(cursor) = page.cursor else { break };
        scan.resume(cursor);
    }
    difference.lacking.extend(saved);
    Ok(difference)
}
