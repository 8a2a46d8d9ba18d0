//! A node's further shards, as its first sees them.
//!
//! Each is a whole machine with a thread, a [`Driver`] and a directory of its own. The first shard speaks for the node: it
//! founds or joins the cluster, starts every shard that has a directory or that its roster lists, and has them all stop,
//! leave or fork together. If any of them fails, the node does.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::thread::{self, JoinHandle};

use rightlink_protocol::roster::{MachineEntry, Roster};
use rightlink_protocol::{ClusterId, MachineId};
use rightlink_wire::host_of;

use crate::ServerError;
use crate::identity::directory::{Contents, Directory};
use crate::identity::file::Identity;
use crate::identity::shard_folders;
use crate::runtime::driver::{Driver, Host, Phase};
use crate::runtime::mailbox::{EventLoop, Mailbox};
use crate::runtime::notice::{Caller, Notice};

/// What the first shard must know of the others, to act for them all.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ShardState {
    /// It was told to hand over its groups, and leads none.
    pub has_handed_over: bool,
    pub is_removed: bool,
    /// The cluster that it has agreed to enter in a fork.
    pub next_cluster: Option<ClusterId>,
}

/// What the first shard tells the others to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// If the node `has_left` its cluster, its erasure has begun, and the shard may say farewell.
    HandOver { has_left: bool },
    /// Stop at once. A machine that has left its cluster or been replaced `drops_mark`.
    End { drops_mark: bool },
}

/// See the [module](self). Dropping this stops them.
#[derive(Default)]
pub struct Shards {
    running: BTreeMap<usize, Shard>,
    /// The edition of the roster that was last followed.
    edition: u64,
}

struct Shard {
    machine: MachineId,
    state: ShardState,
    notices: Mailbox<Notice>,
    thread: JoinHandle<()>,
}

impl Shards {
    /// Starts those whose directories know which machines they are. Also returns the rosters with which they were admitted.
    pub fn restart(first: &Host) -> Result<(Shards, Vec<Roster>), ServerError> {
        let (mut shards, mut rosters) = (Shards::default(), Vec::new());
        for (number, directory, contents) in shard_folders::inspect(&first.directory, &first.me.address)? {
            if let Contents::Member(identity) = contents {
                rosters.push(identity.roster.clone());
                shards.start(number, directory, *identity, first)?;
            }
        }
        Ok((shards, rosters))
    }

    /// Starts the listed shards that are new or have lost their directories, and tells the rooms which holds each group.
    pub fn follow_roster(&mut self, roster: &Roster, me: MachineId, first: &Host) -> Result<(), ServerError> {
        if std::mem::replace(&mut self.edition, roster.edition) == roster.edition {
            return Ok(());
        }
        for machine in roster.shards_of(me).filter(|&machine| machine != me) {
            let entry = &roster.machines[&machine];
            if !self.running.contains_key(&entry.shard()) {
                let identity = Identity { machine, address: entry.address.clone(), roster: roster.clone() };
                let directory = first.directory.lock_shard(entry.shard())?;
                if directory.inspect(&entry.address)?.owner().is_some_and(|owner| owner != identity.owner()) {
                    return Err(ServerError::ForeignShard {
                        path: directory.path().into(),
                        ours: roster.cluster,
                    });
                }
                directory.save(&identity).map_err(ServerError::while_trying_to("save the identity file"))?;
                self.start(entry.shard(), directory, identity, first)?;
            }
        }
        if !self.running.is_empty() {
            let shard_of = |holder| if holder == me { Some(0) } else { self.number_of(holder) };
            let homes = roster
                .groups
                .iter()
                .filter_map(|(&group, entry)| Some((group, entry.holders().find_map(shard_of)?)));
            first.clients.exchange().set_homes(homes.collect());
        }
        let shares_host =
            |(_, entry): &(_, &MachineEntry)| host_of(&entry.address) == host_of(&first.me.address);
        let cores = thread::available_parallelism().map_or(1, usize::from);
        first.clients.exchange().share_cores(cores / roster.nodes().filter(shares_host).count().max(1));
        Ok(())
    }

    fn start(
        &mut self,
        number: usize,
        directory: Directory,
        identity: Identity,
        first: &Host,
    ) -> Result<(), ServerError> {
        let failure = ServerError::while_trying_to("start a shard's threads");
        let (events, readings) = (EventLoop::new().map_err(&failure)?, first.readings.for_shard());
        let clients = first.clients.for_shard(number, &events, &readings).map_err(&failure)?;
        let (machine, notices, to_first) = (identity.machine, events.mailbox(), first.notices.clone());
        let (me, node) = (first.me.shard(number), first.node.clone());
        node.memory.add_shard();
        let host =
            Host { me, shard: number, node, events, notices: notices.clone(), clients, readings, directory };
        let run = move || match host.start_member(identity) {
            Ok(member) => {
                host.clients.exchange().open(number);
                Driver::new(host, Phase::Member(member), Shards::default()).run_as_further_shard(&to_first)
            }
            Err(error) => to_first.post(Notice::Failed(error)),
        };
        let thread = thread::Builder::new().name(format!("shard-{number}")).spawn(run).map_err(failure)?;
        self.running.insert(number, Shard { machine, state: ShardState::default(), notices, thread });
        Ok(())
    }

    fn number_of(&self, machine: MachineId) -> Option<usize> {
        self.running.iter().find(|(_, shard)| shard.machine == machine).map(|(&number, _)| number)
    }

    /// Passes a peer's call to the shard that it is for. Returns it if that is none of these.
    pub fn pass_on(&self, caller: Caller) -> Option<Caller> {
        let Some(number) = self.number_of(MachineId(caller.hello.to)) else { return Some(caller) };
        self.running[&number].notices.post(Notice::Caller(caller));
        None
    }

    pub fn note(&mut self, number: usize, state: ShardState) {
        self.running.entry(number).and_modify(|shard| shard.state = state);
    }

    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    pub fn all(&self, holds: impl Fn(ShardState) -> bool) -> bool {
        self.running.values().all(|shard| holds(shard.state))
    }

    pub fn order(&self, order: Order) {
        self.running.values().for_each(|shard| shard.notices.post(Notice::Order(order)));
    }

    /// Returns when all have closed their disks.
    pub fn end(&mut self, drops_mark: bool) {
        self.order(Order::End { drops_mark });
        // If one panicked, that has been reported already.
        std::mem::take(&mut self.running).into_values().for_each(|shard| drop(shard.thread.join()));
    }
}

impl Drop for Shards {
    fn drop(&mut self) {
        self.end(false);
    }
}

/// Says why the node will not run as many shards as `--shards` asks for, if that is so.
pub fn explain_count(roster: &Roster, first: MachineId, wanted: Option<usize>) {
    let shards = roster.shards_of(first).count();
    let reason = match wanted.unwrap_or(shards).cmp(&shards) {
        Ordering::Less => "each holds data. To have fewer, drain the node and let it join again",
        Ordering::Greater if roster.node_count() == 1 => "a cluster of one node cannot grow",
        _ => return,
    };
    tracing::warn!(
        event = "shards_kept",
        shards,
        "this node keeps its number of shards in spite of --shards: {reason}"
    );
}
