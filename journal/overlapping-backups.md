# Commands that overlap on one backup

## The problem

The archive was designed for one writer in a locked directory. It then came to live in buckets, in shares and beside prunes. An independent test destroyed a backup with three overlapping prunes, and another with two runs of one job, and every command exited with 0 (bugs 331 and 332). Bug 180 had been the same kind, and we had mended only its own order of events.

## The options

Only the last was built, so the reasons are arguments.

| | Verdict |
|---|---|
| A lease in the bucket | A command that is paused outlives any lease, and its delete arrives afterwards |
| One file of state, replaced with `If-Match` | The manual asks a store only for `If-None-Match`, and a directory has no such operation |
| One sequence of states, for links and prunes together | A prune of an hour would lose to a follower that commits every five seconds |
| The highest `N.pruned` holds, and older ones are removed | A paused prune could take a freed name, and a listing that misses a file in flight would then believe it |
| **Two sequences, each step a conditional creation** | `N.link` follows link N − 1, and `N.pruned` names the one successor of base N |

[`chain.rs`](../crates/cli/src/archive/chain.rs) has the rules. A reader holds nothing: if it fails and its base has a successor, it begins again. The directory's lock remains, but only spares a second writer its work.

New fields follow a file's old value as an appendix, which `ddb46317` passes over. So no new format was needed, and that release still reads a backup until this one prunes it.

## How it is checked

[The model](../crates/model/src/archive.rs) holds in all 2,362,688 states that it first had of three prunes and a writer, and with three writers or two full copies. Five flaws are refuted, two of which are bugs 331 and 332. At first it could not refute the second, since it had no prune that merges nothing.

[The seeded test](../crates/cli/src/archive/seeds/mod.rs) runs the archive's own code: 300 seeds of five commands at a time. Its store delays and fails requests, loses replies, applies requests late and kills commands. After every command the backup must restore exactly. In all, 2,060 links were pruned and 1,785 lost a race. It does not cover the loops in `commands/backup`, which need a cluster. The tests in `backup_overlaps` do, by holding back single requests.

## What it costs

- Each prune leaves a small file for ever.
- A link takes up to eight small reads, where it took one listing.
- A `--verify` or a restore that takes longer than the time between prunes may begin again many times.

## What is left

- The names of links do not have their backup's id. If a bucket's prefix is emptied and a new backup made there while a prune of the old one is paused, that prune can remove the new one's links. A directory is safe, since files are removed through its handle.
- Commands of `ddb46317` do not keep these rules, so they must not run beside this release's.
