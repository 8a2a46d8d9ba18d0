# Counts and exports

## The problem

In a trial, hourly counts read all 1.3 million rows and values, and one day of every depot took 200 commands. There was no CSV, no list of depots, and a date was refused as a bound.

## The options

The first of each pair was rejected on paper.

| | Verdict |
|---|---|
| Count by each leaf's size | A cold leaf takes every write for a new key, so overwrites and deletes would be miscounted |
| **Use the size only where it is exact, and read the other leaves past the cache** | A leaf is exact while it is in memory, or is one page that was written whole. With 1% late uploads most cold leaves have a second page, so a count of old data does read the disk |
| Cut a range by the interior nodes, as a backup does | That takes an operator's rights, and does not pass a proxy |
| **Ask the leaders for cuts, with the same read** | It needs only the right to scan, and reads no leaf |
| Four columns of CSV, with escapes | Other programs would see altered text, and `import` could not tell such a file from another program's |
| **Two more columns, in hexadecimal, that are usually empty** | The header is printed before it is known whether they are needed. `import` reads them only under exactly that header, so other files mean what they did |

## The design

One read, `Summary`, gives either counts or cuts for the first keys of a range. The client turns a selection into ranges, has each cut, and reads the pieces in tasks of their own, in key order.
A count has 32 pieces of 16 MiB under way. An export has pieces of 512 KiB, begins with one, and adds one for each that took less than an eighth of the timeout, up to 16. So it does not flood a slow link.

A span of time is one range for each depot. In a run of more than 1,024 depots, a scan of one row finds the next that has records. That scan may meet a range that is down and outside the span. Naming the depots avoids it.
A cluster of format 7 gives no cuts, and is exported in one piece.

Lines of JSON were made by `serde_json` from copies, and then searched again for control characters. A thousand followers of the [change feed](change-feed.md) could not keep up on 16 cores, so they are now written in one pass.

## How it is checked

A test on real processes compares 24 drawn selections with a filter over all records, which include short keys and times beyond the year 9999. Every simulated run with a feed compares a count with a scan, and so does the audit's story `feeds`.
Those come after a scan has corrected the sizes, so only the script `count-on-cold-leaves` catches the planted bug `CountTrustsEstimate`.
A test of the CSV found that our last time of a scan was a second beyond what the time library writes.

## What it costs

One run of `tools/measure/queries` of `7de6073a`, on three nodes with 8 cores of a quiet machine with 32. The values are not text. Times are in seconds.

| Records | `count` | `--by hour` | `scan --csv` | The same, a range at a time | `scan --json` | `changes --json` | Python's count | Python's export of a twentieth |
|---|---|---|---|---|---|---|---|---|
| 100,000 | 0.010 | 0.009 | 0.055 | 0.087 | 0.19 | 0.26 | 0.004 | 0.026 |
| 10 million | 0.28 | 0.26 | 4.1 | 9.6 | 17.8 | 25.4 | 0.24 | 0.72 |

## What is left

- Cuts are asked for one extent after the other. Beyond a few, [all groups are asked at once](many-extents.md).
- A leaf that has been saved from memory knows its exact size, but its row does not say so. One bit there would spare most of a count's reads.
- `scan --reverse` reads one range at a time, and takes no span of time.
- A count or an export from Python presents its client's receipts, but gives it no new ones.
