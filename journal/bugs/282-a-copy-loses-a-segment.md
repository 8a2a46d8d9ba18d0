# Bug 282: an interrupted copy could lose a segment

Seed 98304027 panicked with "a snapshot amends a segment that is not here". The panic was the lucky outcome. Had nobody written to that segment again, the new replica would have been installed without it.
A replica that had an older version of the segment would have kept that, with only the latest changes on top. The group's other replicas were whole. No release has segments.

A copy stages a node in steps: it removes the entries in the way one at a time, and then inserts the node. A stream can end between two steps, as the snapshot does whenever a pass has grown large.

1. The first pass staged a segment.
2. In the second, the leader sent it again whole. The old entry was removed, the poll ended, and the stream was dropped.
3. A follower, whose pages are laid out differently, sent only the segment's late changes. They were skipped, on the reasoning that a segment is missing only if its fences have changed, so that the next pass brings it whole.
4. The third pass called it unchanged.

An entry with the very same span now stays until the step that replaces it. That makes the reasoning of step 3 true: any other entry that is removed has other fences than some state that this pass has seen.
Giving the copy up at every skipped amendment would also be safe, but skips are normal under load. We first suspected the sender's test for "only amended", and found the cause by printing the items.

The seed passes with the change, on the commit at which it failed. `a_staged_node_can_be_amended_until_its_replacement_is_staged` keeps the rule when the seed's course changes.

## The batches

| Seeds | Build | Failed |
|---|---|---|
| 98000000..98002200 | before [bug 280](280-a-copy-tells-its-leader.md) was fixed | 2 |
| 250 each of the index, the feed, conditions and shards | the same | 3 |
| about 1,500 from 98200000 | after bug 280 | 1 (bug 281) |
| 98300000..98305500, in 407 s on 32 cores | after bug 281 | 3 (this bug, and the two below) |

A seed costs 2.2 s of processor time. Its profile is flat, with an eighth in the allocator and 6% in copying, so nothing was tuned.

## Replaced tests

Both await a second reader.

- **The judge of the audit trail** (seed 98300703). A machine whose roster had both others as missing began an act on one disk, as the manual allows. One of them was counted as present again before the answer, and the judge went by that later roster.
  It now goes by the fewest nodes that were present between the request and its answer. In every other case it is as before.
- **The probe of a split** (seed 98301105). For segments it sent 16 keys of 1 KiB at once, also to a leader whose queue held 4,000 bytes, and took the lasting overload's refusal for a failure. It now sends as many keys at once as fit that queue.
  Every put must still succeed and the leaf must still split. With the real queue nothing changes.
