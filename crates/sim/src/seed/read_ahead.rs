//! A scan and a count of every record that read ahead, as an export and a count do in a store of many extents.

use std::collections::BTreeMap;
use std::time::Duration;

use rightlink_protocol::client::read_ahead::{Next, ReadAhead};
use rightlink_tree::{Fences, Key};
use rightlink_wire::{Grouping, Op, Outcome, Scan, Summary, Wanted};

use crate::world::{ClientKind, World};
use crate::{Broken, Violation};

const TIMEOUT: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_micros(500);

pub fn scan_and_count(world: &mut World) -> Result<(BTreeMap<Key, Vec<u8>>, u64), Violation> {
    let scan = Op::Scan(Scan { max_rows: 20, ..Scan::of(&Fences::all()) });
    let summary = Op::Summary(Box::new(Summary::of(&Fences::all(), Wanted::Counts(Grouping::Total))));
    let (mut records, mut count) = (BTreeMap::new(), 0);
    for page in [walk(scan, world)?, walk(summary, world)?].concat() {
        match page {
            Outcome::Page(page) => {
                records.extend(page.rows.iter().map(|(key, value)| (key.into(), value.to_vec())))
            }
            Outcome::Summary(page) => count += page.counts.iter().map(|(_, records)| records).sum::<u64>(),
            other => return Err(Broken::History.by(format!("a walk was given {other:?}"))),
        }
    }
    Ok((records, count))
}

fn walk(mut read: Op, world: &mut World) -> Result<Vec<Outcome>, Violation> {
    let client = world.add_client(ClientKind::Smart(world.machines()));
    let (mut ahead, mut calls) = (ReadAhead::new(read.clone(), 64 << 10), Vec::new());
    let (mut pages, mut next) = (Vec::new(), Some(Key::first()));
    while let Some(key) = &next {
        while let Some(sweep) = ahead.poll(world.now()) {
            calls.push((sweep.group, world.submit(client, Op::Sweep(Box::new(sweep)), TIMEOUT)));
        }
        calls.retain(|&(group, ticket)| {
            let Some(ended) = world.take_ended(ticket) else { return true };
            let swept = if let Ok(Outcome::Swept(swept)) = ended.result { Some(*swept) } else { None };
            ahead.handle_answer(group, swept.map(|swept| (swept, ended.receipt)));
            false
        });
        let mut page = match ahead.next(world.now(), key) {
            Next::Take(fetched) => fetched.page,
            Next::Wait(_) => {
                world.run_for(STEP)?;
                continue;
            }
            Next::AskByKey => {
                read.begin_at(key.clone().into());
                let answer = world.call(client, read.clone(), TIMEOUT)?.result;
                answer.map_err(|error| Broken::Progress.by(format!("a walk was given {error:?}")))?
            }
        };
        next = page.end_mut().and_then(|end| end.as_deref().map(Key::from));
        pages.push(page);
    }
    Ok(pages)
}
