# Figures that were false, and a benchmark that wrote among real scans

An outside trial found each of these on `49cb1986`.

## `status` counted overwritten records

100,000 records were imported twice into nodes with a small cache. `status` gave 143,894 to 180,744, and nothing corrected that at rest. When 60,000 values of 2,000 bytes became one byte, the directories kept their size.
Applying a write reads no page, so a leaf on disk took each put for a new record. Its pages were merged only at the fifth, and then only the upper ones. A cached leaf counted rightly, but kept up to nine tenths of dead bytes if its values shrank.

| Option | Verdict |
|---|---|
| Read the leaf when the write is applied | A slow page would hold up the group's log |
| Have `status` run `count` | It is exact, but walks every extent, and brings no room back |
| Write every leaf with several pages again once it is quiet | It needs no new state. But a segment always keeps its late page, and each late upload would cost a whole leaf of writing |
| A flag in each leaf for an estimated size | `Leaf` has no spare byte, and the flag would have to be saved |
| **A pass over the leaves that have changed since the last** | Chosen. It keeps one log index for each replica, reads the pages past the cache, and hands hollow leaves to the compactor and the sealer, which exist |

The pass reads 320 KiB a second for each replica while its machine is at work, which is a quarter of the scrub, and 10 MiB otherwise. So the figure can lag under a steady load of overwrites. After a restart the first pass reads every leaf that has several pages. Its cost at full load was not measured.

A first version also read segments that awaited their layout, and took their pages from under the compactor: 537 waited in `few_segments_wait_on_a_follower_whose_disk_is_slow`. It now leaves those to the next pass.
The pass also finds damage before the scrub does. `the_sound_pages_of_all_replicas_are_put_together` needs damage to stay unseen for six seconds, so it now puts the pass off, with the same faults and demands.
So does the script `count-on-cold-leaves`, which otherwise stopped catching its planted bug.

## `status` counted entries of the parcel index

It showed 42 million records for 21 million. Each group now keeps a total of the leaves in the index's range. One leaf of the cluster has both records and entries, and its replicas count those by reading it. `bytes` still includes the index, since that takes room.

## `import` counted lines

A file of 22,287 rows gave 21,832 records, and in 242 cases a row replaced another value. The sort already met such lines side by side, but not if the first lay in an ordered beginning of over 16 MiB that had been sent unsorted.
The validating pass now says whether the whole input ascends, and any other input is sorted whole. That costs a large file with one late line a sort that it was spared. Beyond 4 GiB the sort works in sections, and the message says that it does not compare them.

## A retention of `120d` was shown as `3months 28days 16h 19m 12s`

Printing the largest unit that divides the span needs no stored text, but shows `48h` as `2d`, and `1y` as `8766h`. So format 10 keeps the text, and that rule serves only for an older setting. The text is shown only if it parses to the span, or an admin could make the audit trail lie.

## `bench` left invented scans in real depots

Its keys have a checksum, so any other key is real. To read every record of its depots would be exact, but takes hours after a large preload, and warms the caches that are to be measured.
It reads 64 records at each end of each depot, and the 64 before the present. It can therefore miss real records only in a depot that has invented ones before them, after them and between them and the present.

## Answers showed a neighbour's keys

`locate` showed `scanner:17` a whole key of depot 18, as a leaf's fence. So did routes, and the range in a refusal, also in the text of one over gRPC. Shortening fences would not do, since their length is what tells two keys apart.
Each range in a response is now narrowed to the caller's depots where it leaves the machine or the proxy. Rows and cursors were within the request already.
