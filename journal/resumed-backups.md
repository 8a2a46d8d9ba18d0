# What a resumed backup promises

## The problem

A backup was killed, 1,000 scans were acknowledged, and the same command was run again. It exited with 0, and lacked 200 to 300 of them, since it kept the parts of the first run. The manual said that the promise dated from the first run. But a nightly job that finds last night's unfinished copy takes its exit code for tonight's.

## The options

| | Verdict |
|---|---|
| Begin again | A copy that takes hours might never end |
| Copy again each part in which the feed shows a change | It keeps the backup free of links, but one late upload costs 16 MiB, and it is a second way to catch up |
| **End with an increment** | The manifest has had a place in the feed since format 8, so it is the code of `--incremental` |

The manifest is written before that increment, and notes that the copy was resumed. The same command then goes on with the increment if it is interrupted again, where it would otherwise refuse a finished backup. A run also makes the increment if another run has finished the copy first.
Each share is a backup of its own, and its run promises only its keys. A partial backup cannot be continued, and exits with 1 anyway. `--follow` never exits with 0, and a prune changes no last point.

## What it costs

If the increment is impossible, as after a recovery, the run finishes the copy and fails. The backup restores, as of its first run. So that expiry does not cause that, an unfinished backup has a [hold](holds.md) while there is a retention.

## How it is checked

The two tests in `processes/backup_files.rs` that compare a restore with the cluster, after one interruption and after two. With the finder's 30,000 records, `49cb1986` lacked 200 of the 1,000 later scans, and this code none.
