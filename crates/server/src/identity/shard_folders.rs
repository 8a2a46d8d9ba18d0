//! Keeping the directories of a node's shards in one cluster.
//!
//! The first shard's files decide for the node: its identity says which cluster that is in, and its note that it is being
//! erased. Any shard's files may be lost or old, and the others then say which machine it was.

use std::fs;

use rightlink_wire::{Address, shard_address};

use crate::ServerError;
use crate::identity::directory::{Contents, Directory};
use crate::identity::file::{Identity, Owner};

/// Locks and inspects the directory of each further shard.
pub fn inspect(node: &Directory, address: &str) -> Result<Vec<(usize, Directory, Contents)>, ServerError> {
    let inspect = |shard| {
        let directory = node.lock_shard(shard)?;
        let contents = directory.inspect(&shard_address(address, shard))?;
        Ok((shard, directory, contents))
    };
    node.shards()?.into_iter().map(inspect).collect()
}

/// Returns what the first shard's directory holds in the light of the others', and has those follow it into a fork.
pub fn reconcile(node: &Directory, address: &Address, mut first: Contents) -> Result<Contents, ServerError> {
    let further = inspect(node, address)?;
    if matches!(first, Contents::Empty | Contents::Orphaned(_)) {
        let rosters = further.iter().filter_map(|(.., contents)| Some(contents.identity()?.roster.clone()));
        let mut known = rosters.filter_map(|roster| Identity::within(roster, address));
        let known = known.find(|identity| first.owner().is_none_or(|owner| owner == identity.owner()));
        first = known.map(Box::new).map_or(first, Contents::Member);
    }
    let renamed = first.identity().map(|identity| node.folder_before_fork(identity)).transpose();
    let is_forking = renamed.map_err(ServerError::while_trying_to("read the directory"))?.flatten().is_some();
    for (_, directory, contents) in further {
        let Some((ours, theirs)) = first.owner().zip(contents.owner()) else { continue };
        match (first.identity(), contents) {
            (_, contents) if ours.cluster == theirs.cluster => {
                // A node that was drained and has joined again is other machines, with higher numbers.
                let their_first = contents.identity().and_then(|own| own.roster.machine_at(address));
                if let Some(other) = their_first.filter(|&other| other != ours.machine) {
                    let former = if other < ours.machine { &directory } else { node };
                    return Err(ServerError::ForeignShard { path: former.path().into(), ours: ours.cluster });
                }
            }
            (Some(first), Contents::Member(own)) if is_forking => directory
                .save(&Identity { roster: first.roster.clone(), ..*own })
                .map_err(ServerError::while_trying_to("save the identity file"))?,
            _ => return Err(ServerError::ForeignShard { path: directory.path().into(), ours: ours.cluster }),
        }
    }
    Ok(first)
}

/// Erases the further shards of the node whose first is `owner`. That one's note of erasure must be in place.
pub fn erase(node: &Directory, address: &str, owner: Owner) -> Result<(), ServerError> {
    for (_, directory, contents) in inspect(node, address)? {
        let erased = contents.owner().map_or_else(|| directory.end_drafts(owner), |own| directory.erase(own));
        erased.map_err(ServerError::while_trying_to("erase the data of a drained machine"))?;
        // It stays if it is a mount point, or holds somebody else's files.
        let _ = fs::remove_dir(directory.path());
    }
    Ok(())
}
