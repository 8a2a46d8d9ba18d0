//! The second part of a check: every machine's copies of the interior nodes are compared with the runs that were found.

use std::cell::RefCell;
use std::collections::BTreeMap;

use rightlink_census::fleet::for_each;
use rightlink_check::Overview;
use rightlink_protocol::MachineId;
use rightlink_protocol::admin::{AdminReply, AdminRequest, MAX_RUN_DIGESTS};
use rightlink_tree::{Fences, Key, Level, RunMap};
use rightlink_wire::Address;

use super::reader::Reader;
use crate::failure::Result;

/// The size of a page that has one digest, in blocks of the run map.
const BLOCKS_PER_PAGE: usize = 8;

/// What the copies of one level should hold.
struct Expected {
    level: Level,
    runs: RunMap,
    pages: Vec<(Fences, u64)>,
}

pub struct Compared {
    /// How many machines have a copy of the parents of leaves.
    pub holders: u64,
    /// The machines that are up and did not give all their copies, each with the reason.
    pub unread: BTreeMap<Address, String>,
}

/// Only the pages whose digests differ are fetched, so a machine sends little however many runs there are.
pub async fn compare(reader: &Reader<'_>, top: Level, overview: &RefCell<Overview>) -> Compared {
    let expected = |level| {
        let runs = overview.borrow_mut().runs(level);
        let digested = |page: Fences| (page.clone(), runs.digest(&page));
        let pages = runs.pages(&Key::first(), BLOCKS_PER_PAGE).map(digested).collect();
        Expected { level, runs, pages }
    };
    let (levels, roll): (Vec<_>, _) = ((0..top.0).map(Level).map(expected).collect(), reader.roll());
    let compare = async |machine| {
        let mut has_leaves = false;
        for expected in &levels {
            has_leaves |=
                compare_level(reader, machine, expected, overview).await? && expected.level == Level::LEAF;
        }
        Result::Ok(has_leaves)
    };
    let mut compared = Compared { holders: 0, unread: BTreeMap::new() };
    for (machine, outcome) in roll.machines().zip(for_each(roll.machines(), compare).await) {
        match outcome {
            Ok(has_leaves) => compared.holders += u64::from(has_leaves),
            Err(failure) if reader.roll().census.is_up(machine) => {
                let reason = failure.message.lines().next().unwrap_or_default().trim_end_matches('.');
                compared.unread.insert(roll.census.address(machine), reason.to_owned());
            }
            Err(_) => {}
        }
    }
    compared
}

/// Returns whether the machine has any run on that level.
async fn compare_level(
    reader: &Reader<'_>,
    machine: MachineId,
    Expected { level, runs, pages }: &Expected,
    overview: &RefCell<Overview>,
) -> Result<bool> {
    let mut has_any = false;
    for pages in pages.chunks(MAX_RUN_DIGESTS) {
        let digests = digests(reader, machine, *level, pages).await?;
        for (place, (page, expected)) in pages.iter().enumerate() {
            let mut rest = (digests.get(place) != Some(expected)).then(|| page.clone());
            has_any |= rest.is_none();
            while let Some(keys) = rest {
                let request = AdminRequest::Copies { level: level.above(), keys: keys.clone() };
                let read = |reply| {
                    if let AdminReply::Copies { copy, next } = reply { Some((copy, next)) } else { None }
                };
                let (copy, next) = reader.ask(machine, request, read).await?;
                has_any |= !copy.children.is_empty();
                overview.borrow_mut().add_copy(machine, *level, &copy, runs);
                rest = next.map(|low| Fences { low, ..keys });
            }
        }
    }
    Ok(has_any)
}

async fn digests(
    reader: &Reader<'_>,
    machine: MachineId,
    level: Level,
    pages: &[(Fences, u64)],
) -> Result<Vec<u64>> {
    let request =
        AdminRequest::RunDigests { level, pages: pages.iter().map(|(page, _)| page.clone()).collect() };
    let read = |reply| if let AdminReply::RunDigests(digests) = reply { Some(digests) } else { None };
    reader.ask(machine, request, read).await
}
