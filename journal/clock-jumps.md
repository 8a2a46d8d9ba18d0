# Expiry when every clock is wrong

[Expiry](expiry.md) went by the slowest clock of a group, which is no help when all of them share a bad time server. An outside review set three
clocks a year ahead for ten seconds, and 84,055 records fell to 1,112. The jump can also happen while the whole cluster is down.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Each machine compares its wall clock with its monotonic clock | It forgets at a restart, so a machine that boots with the wrong date sees no jump |
| Each group logs its horizon, and limits how fast that may advance | It needs new replicated state, a rule for new groups and for handoffs, and a rate. The operator would have to resume thousands of groups |
| Refuse a pass that would remove more than some share of the records | The first pass of an honest retention does just that, and many small passes get through |
| Go by the newest date in the keys | One scanner with a wrong clock would decide |
| **Anchor the time of day to the cluster's clock** | Chosen |

The cluster already has a clock that ignores the date: the one that stamps writes. It is shared by gossip and saved with every checkpoint, at least every
20 s. So the setting needs only one reading of both clocks, and each leader can then tell the time in two ways with no state of its own. Expiry takes the
earlier, so even a jump too small to be noticed removes nothing early. It stops while they differ by more than five minutes, and that is the only threshold.

Confirming the time needs no command of its own. Setting the retention again shows what would be removed, asks, and takes a new anchor. The anchor is the reading
that was shown, so a jump while the question is open is not confirmed by accident. `status` prints that command without `--yes`, on purpose: if the clocks
are in fact wrong, it would remove everything.

## What it costs

- An outage of the whole cluster cannot be told from a jump. Each one delays expiry by its length, plus up to 20 s that were not saved, and once they add up to five
  minutes an operator must confirm the time. We first chose one minute, and raised it on finding those 20 s: three quick restarts of an idle cluster would have used it up.
  In a minute of torture (seed 1), three outages of the whole cluster delayed expiry by 19 s. So torture now confirms the time before it waits for expiry,
  if the delay has passed 30 s.
- Expiry could have gone on at the pace of the cluster's clock, in place of stopping. But when two clocks disagree by much we do not know which is wrong, and
  accepting a loss moves the cluster's clock far ahead. For that reason a difference in either direction stops it.

## What went wrong

The first version checked only the earliest wall clock of the group against the anchor. With jumps of all clocks added to the seeds, 5 of 600 lost a record early
([bugs.md](bugs/unnumbered.md)). A majority of the clocks must now agree with the elapsed time.

The guard also blunted an older test, which checks that a saved retention is not obeyed after a restart. Its key grew old during an outage, which no longer counts.
The test now lets 45 s pass after the restart, where it had 10.

Our first test of an undated key that overtakes an expiry tried twenty delays. It caught its planted bug, and after these changes no longer did. It now
holds expiry back until the put is in the log, and asserts that it reached the race.

## Which keys have a date

Any key of 13 bytes or more used to have one. Now the depot must be named, and the time must be from 1990 on. Counts of seconds or milliseconds, and numbers of up to
14 digits, all read as earlier than that. The year is low enough for torture, whose retention is 30 years long. The expired keys of a depot are still one range, so leaves
outside those ranges are skipped unread.
