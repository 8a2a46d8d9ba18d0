# Bug 562: after an outage, two damaged leaves kept a following backup from saving the keys after them

Status: fixed. It was left by the fix of [bug 550](550-damaged-leaf-holds-back-a-backup.md).

**Found by** an independent test of that fix.

**How it showed.** The first leaf of a group's range and one other were damaged, and `--follow` saw the group down for 15 s. For the next 150 s the backup had 405 of about 900 readable records, or none if the two leaves were neighbours.

**Cause.** What a pass told the next was a set of keys, in which neighbours merge. The outage put the group's whole range there, and a narrower refusal never took the rest out. So each pass began at the first leaf, and ended at the second.

**Fix.** A pass hands on the refused ranges themselves, and any answer for a range replaces what was known of it.
We considered taking the rest out of the set. But a run of damaged leaves would then be forgotten and found again in pieces, which could take the places of the sound keys.

**Test.** `each_feed_gets_past_one_more_damaged_leaf` fails if a refusal does not replace the earlier range. The finder's script now saves the later keys in both of its forms.
