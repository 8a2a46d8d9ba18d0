//! The commands. Their comments here are their help.

mod accept_loss;
mod atomic;
mod audit;
mod backup;
mod bench;
mod cert;
mod changes;
mod check;
mod completions;
mod count;
mod delete;
mod demo;
mod drain;
mod expire;
mod fork;
mod get;
mod hold;
mod import;
mod init;
mod local;
mod locate;
mod move_leaves;
mod node;
mod proxy;
mod put;
mod release;
mod remains;
mod restore;
mod rewind;
mod scan;
mod set;
mod snapshot;
mod status;
mod table;
mod upgrade;
mod vouch;
mod where_is;

use crate::failure::Result;
use crate::runtime::{block_on, block_on_threads};
use crate::target::Target;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch a local cluster under load, and kill its machines. Ctrl-C removes it
    ///
    /// Pressing k kills the busiest machine. Without a terminal, the demo does so by itself now and then. It reads
    /// back every acknowledged record again and again, and exits with 1 if one was lost or an answer was wrong.
    Demo(demo::Args),
    /// Start or stop a cluster of processes on this machine
    Local(local::Args),
    /// Run one machine
    ///
    /// With an empty directory it waits until `rightlink init` founds a cluster on it, or a machine named by
    /// --join admits it. SIGTERM hands over its groups and stops it.
    Node(node::Args),
    /// Serve a depot's scanners, and pipeline their requests to the cluster
    ///
    /// A proxy holds no data. Clients reach it as they would a machine, and their requests share its packets. Give
    /// each depot two, and name both in its scanners' --cluster: losing one then costs a reconnection.
    Proxy(proxy::Args),
    /// Found a cluster on waiting machines, once
    ///
    /// The founders are the machines named by --cluster, and those that are asking to join them. They must be
    /// three or more, or one for a trial, which cannot grow. Once every group serves, it prints the cluster's address.
    Init(init::Args),
    /// Make an authority, issue certificates, and revoke them
    #[command(after_help = cert::EXAMPLE)]
    Cert(cert::Args),
    /// Make, list, change and drop tables, which have their own keys, retention and rights
    #[command(after_help = table::EXAMPLE)]
    Table(table::Args),
    /// Store a record. Returns once it is on two disks
    Put(put::Args),
    /// Print a record's value. Exits with 1 if there is none
    Get(get::Args),
    /// Remove a record, if there is one, or all the records in a range
    ///
    /// For a range, it first shows what it would remove, and asks.
    Delete(delete::Args),
    /// Put, delete and check several keys of one partition, all together or not at all
    ///
    /// It reads up to 1,000 steps from standard input, as JSON lines. The table must have been created with --atomic,
    /// and the keys must agree up to their first slash. If a condition fails, it changes nothing, names the key and
    /// exits with 1.
    #[command(after_help = atomic::EXAMPLE)]
    Atomic(atomic::Args),
    /// Print records in key order
    ///
    /// Every key that was acknowledged before the scan began is printed once. A scan that meets a refused
    /// range stops there and says where to resume. It never skips.
    #[command(
        after_help = "The last 20 records of depot 17:\n  rightlink scan --from 17 --to 18 --reverse --limit 20\n\n\
            One day of every depot:\n  rightlink scan --since 2027-01-02 --until 2027-01-03 --csv"
    )]
    Scan(scan::Args),
    /// Print the number of records, in all or by depot and hour
    ///
    /// The machines count, and send no rows. Every key that was acknowledged before the count began is counted once. If a
    /// range is down, it prints nothing and exits with 3.
    #[command(
        after_help = "One day of depot 17, by hour:\n  rightlink count --from 17/2027-01-02 --to 17/2027-01-03 --by hour"
    )]
    Count(count::Args),
    /// Open a snapshot and print its id, for `get`, `scan` and `count` to read at with --snapshot
    ///
    /// It has every write that was acknowledged before, and none that begins afterwards. No write waits for it. If a range is
    /// down, the snapshot lacks it: the id is printed, the range is named, and it exits with 3. It covers every table, unless
    /// --table, --from or --to is given.
    #[command(after_help = snapshot::EXAMPLE)]
    Snapshot(snapshot::Args),
    /// Print a parcel's scans at every depot, oldest first. It needs `set parcel-index on`
    ///
    /// It has every scan that was acknowledged before it began, and none that has been deleted. If that cannot be had within
    /// --timeout, as while the index is built or a range is down, it prints what it has and exits with 3.
    Where(where_is::Args),
    /// Print what was written or deleted since the last time, late uploads included
    ///
    /// It prints the latest state of each key that has changed. A `replace` line says that keys were deleted in a
    /// range: empty it in your copy, and the records that are left in it follow. With --deletes, a single key has a
    /// `delete` line instead. The cursor is saved after the lines
    /// are out, so an interrupted run repeats some and skips none. It exits with 3 if a range was down.
    #[command(
        after_help = "Follow depot 17:\n  rightlink changes --from 17 --to 18 --cursor depot-17.cursor --follow --json"
    )]
    Changes(changes::Args),
    /// Store records from JSON lines or CSV
    ///
    /// The input is validated first, so one bad line imports nothing. Of lines with the same key, the last wins.
    #[command(after_help = import::FORMATS)]
    Import(import::Args),
    /// Copy every record into a directory or a bucket, while the cluster serves
    ///
    /// The backup holds every record that was acknowledged before it began. Like a scan, it is no snapshot:
    /// later writes may or may not show. If it is interrupted, the same command goes on from where it was.
    /// It waits for a range that is down, unless --partial is given.
    ///
    /// --incremental and --follow add links with what has changed since, and `restore --at` goes back to any of them.
    /// An increment is a consistent point, unless it says that it is not. A cluster with atomic tables gets one at once.
    Backup(backup::Args),
    /// Fill a cluster of any size from a backup
    ///
    /// It first reads the whole backup, and changes nothing if any of it is damaged or missing, or if the cluster
    /// holds other records. If it is interrupted, the same command writes the rest.
    Restore(restore::Args),
    /// Bring back the records that have been deleted since a snapshot
    ///
    /// It first counts what has changed, and asks. It leaves every record that has been written since, unless
    /// --revert-writes is given, and any key that changes while it runs. If it is interrupted, run it again,
    /// with another FILE.
    #[command(after_help = rewind::EXAMPLE)]
    Rewind(rewind::Args),
    /// Stop keeping expired records for a backup that will not be continued
    Release(release::Args),
    /// Remove a depot's records from before a time
    Expire(expire::Args),
    /// Show the path of the search for a key, and the machines that hold it
    Locate(locate::Args),
    /// Show every machine, what is wrong, and what to do about it
    Status(status::Args),
    /// Print who deleted ranges, restored, changed settings or operated the cluster, oldest first
    ///
    /// Each act is recorded before it begins, so one that was then refused or interrupted is listed too. Every machine
    /// keeps the trail, and one that is up is enough to read it, once that has fetched it after its start.
    Audit(audit::Args),
    /// Verify the whole tree. Exits with 1 if it is unsound, a replica is damaged, or a group is not serving
    ///
    /// Reads every replica that is up, and checks that each level's fences tile the key space, that right links and
    /// parents agree with the nodes, and that replicas hold the same data. Each machine reads its own disk, and
    /// requests and moves go on meanwhile. Unposted splits and stale copies cost only hops.
    ///
    /// A machine that is down does not fail the check while its groups serve. The check names it as not verified,
    /// and its JSON then has "complete": false.
    Check(check::Args),
    /// Change a setting of the cluster
    Set(set::Args),
    /// Move everything off machines, running or dead, and remove them from the cluster
    ///
    /// It first checks that enough machines, zones and room would be left. The cluster then does the work while
    /// it serves, and goes on if this command is interrupted. A removed node erases its data and exits.
    Drain(drain::Args),
    /// Show each machine's release, or move the cluster to the newest format
    ///
    /// Replace the program on one machine at a time. The cluster keeps its format meanwhile, so any machine can go
    /// back. When all run this release, `rightlink upgrade finalize` turns on what is new in it, for good.
    Upgrade(upgrade::Args),
    /// Give your word that machines' disks have forgotten nothing
    ///
    /// After a reboot, a replica serves only once the rest of its group has confirmed that its disk is current.
    /// If one of them will never return, your word can stand in.
    ///
    /// You attest that these computers only restarted, and were neither restored nor cloned. If that is false,
    /// acknowledged writes can be lost. A disk whose watermark does not fit it, as after a move, cannot be vouched for.
    /// It exits with 3 if no disk needs or can take the word, and with 1 if groups need the word for other machines too.
    Vouch(vouch::Args),
    /// Make a new cluster of survivors that are too few to accept a loss or to restart
    ///
    /// First restart each survivor's node with --leave-cluster and the old cluster's id. `rightlink status` gives the
    /// steps when they are needed. It shows its plan, asks, and prints the new cluster's address, which every client
    /// must be given. Groups without a majority among the survivors may lose writes. If it is interrupted, run it again.
    Fork(fork::Args),
    /// Save or discard what a machine keeps of groups that were given up
    ///
    /// A replica that holds more than `vouch --accept-loss` read, or another history than its group, stays on its disk,
    /// since it may have acknowledged writes that the cluster lacks. `rightlink status` lists it, and gives this command.
    /// It exits with 1, and the replica stays, if some of its leaves cannot be read.
    Remains(remains::Args),
    /// Measure the standard workload, checking every answer. Exits with 1 on a wrong one, and with 4 if a request failed
    Bench(Box<rightlink_bench::Args>),
    /// Print a script that makes a shell complete commands and flags
    #[command(after_help = "For this shell:\n  source <(rightlink completions bash)")]
    Completions(completions::Args),
    /// Suspend one kind of background work on every machine
    #[command(hide = true)]
    Hold(hold::Args),
    /// Offer some leaves to another group
    #[command(hide = true)]
    Move(move_leaves::Args),
}

impl Command {
    pub fn run(self, target: &Target) -> Result {
        match self {
            Command::Demo(args) => block_on(demo::run(args)),
            Command::Local(args) => block_on(local::run(target, args)),
            Command::Node(args) => node::run(target, args),
            Command::Proxy(args) => proxy::run(target, args),
            Command::Cert(args) => block_on(cert::run(target, args)),
            Command::Init(args) => block_on(init::run(target, args)),
            Command::Table(args) => block_on(table::run(target, args)),
            Command::Put(args) => block_on(put::run(target, args)),
            Command::Get(args) => block_on(get::run(target, args)),
            Command::Delete(args) => block_on(delete::run(target, args)),
            Command::Atomic(args) => block_on(atomic::run(target, args)),
            Command::Scan(args) => block_on(scan::run(target, args)),
            Command::Count(args) => block_on(count::run(target, args)),
            Command::Snapshot(args) => block_on(snapshot::run(target, args)),
            Command::Where(args) => block_on(where_is::run(target, args)),
            Command::Changes(args) => block_on(changes::run(target, args)),
            Command::Import(args) => block_on_threads(import::LANES, import::run(target, args)),
            Command::Backup(args) => backup::run(target, args),
            Command::Restore(args) => restore::run(target, args),
            Command::Rewind(args) => block_on(rewind::run(target, args)),
            Command::Release(args) => block_on(release::run(target, args)),
            Command::Expire(args) => block_on(expire::run(target, args)),
            Command::Locate(args) => block_on(locate::run(target, args)),
            Command::Status(args) => block_on(status::run(target, args)),
            Command::Audit(args) => block_on(audit::run(target, args)),
            Command::Check(args) => check::run(target, args),
            Command::Set(args) => block_on(set::run(target, args)),
            Command::Drain(args) => block_on(drain::run(target, args)),
            Command::Upgrade(args) => block_on(upgrade::run(target, args)),
            Command::Vouch(args) => block_on(vouch::run(target, args)),
            Command::Fork(args) => block_on(fork::run(target, args)),
            Command::Remains(args) => block_on(remains::run(target, args)),
            Command::Bench(args) => bench::run(target, *args),
            Command::Completions(args) => completions::run(args),
            Command::Hold(args) => block_on(hold::run(target, args)),
            Command::Move(args) => block_on(move_leaves::run(target, args)),
        }
    }
}
