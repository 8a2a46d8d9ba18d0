//! A founder's *draft*: the first batch of its log, with its mark and its watermark, written before the cluster exists.
//!
//! A member whose disk has neither cannot be told from one that has lost its disk. So `init` has every founder write a
//! draft before it makes any of them a member. Wherever the power then fails, either no machine is a member and `init`
//! can be run again, or each has a disk that its watermark speaks for.
//!
//! A machine that has only a draft has promised nothing. It counts as empty, and drops the draft if it enters another cluster.

use std::sync::mpsc;
use std::thread;

use rightlink_disk::Disk;
use rightlink_protocol::roster::Roster;
use rightlink_protocol::storage::{DiskEvent, DiskRequest};
use rightlink_protocol::{Config, Effect, Machine, Start, Time};

use crate::ServerError;
use crate::identity::directory::Directory;
use crate::identity::file::Identity;
use crate::runtime::driver::{Host, Node};
use crate::runtime::member::locate_marks;

/// Blocks until each of the node's shards has synced its draft.
pub fn write(roster: &Roster, host: &Host) -> Result<(), ServerError> {
    thread::scope(|scope| {
        let mut writers = Vec::new();
        for (machine, entry) in roster.shards_at(&host.me.address) {
            let (first, node, start) = (&host.directory, &*host.node, host.me.shard(entry.shard()).start);
            let further = (!entry.is_first_shard()).then(|| first.lock_shard(entry.shard())).transpose()?;
            let identity = Identity { machine, address: entry.address.clone(), roster: roster.clone() };
            writers.push(
                scope.spawn(move || write_one(identity, start, further.as_ref().unwrap_or(first), node)),
            );
        }
        writers.into_iter().try_for_each(|writer| writer.join().expect("no writer panics"))
    })
}

/// The machine that writes the draft sends nothing, and is then dropped.
fn write_one(
    identity: Identity,
    start: Start,
    directory: &Directory,
    node: &Node,
) -> Result<(), ServerError> {
    let folder = directory.begin_draft(identity.owner());
    let folder = folder.map_err(ServerError::while_trying_to("create the data folder"))?;
    let (_mark_lock, options) = locate_marks(identity.owner(), &folder, node)?;
    let (sender, events) = mpsc::channel();
    let (disk, recovered) = Disk::open(&folder, options, move |event| drop(sender.send(event)))?;
    disk.raise_format(identity.roster.format())?;
    let config = Config {
        me: identity.machine,
        start,
        roster: identity.roster,
        cache_bytes: node.memory.cache_bytes,
        limits: Default::default(),
    };
    let mut effects = Vec::new();
    Machine::new(Time::ZERO, config, recovered).poll(Time::ZERO, &mut effects);
    let first_batch = effects.into_iter().find_map(|effect| match effect {
        Effect::Disk(request @ DiskRequest::Append(_)) => Some(request),
        _ => None,
    });
    disk.submit(first_batch.expect("every start logs itself"));
    while !matches!(events.recv().expect("the disk is open")?, DiskEvent::Logged(_)) {}
    Ok(())
}
