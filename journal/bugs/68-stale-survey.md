# Bug 68: a stale survey refused healthy keys for up to a minute

Status: fixed

## How it showed

While a parent's group was down, an outside review moved 700 runs from one healthy group to another. The first to move were refused as `UNAVAILABLE` for 22 s.

## Cause

A giver remembers where only its last 512 runs went, and a survey that is in use is repeated as seldom as once a minute. It still named the giver, the giver knew nothing of the key, and the search took that as final.

## Fix

A search tells the surveyor which group has disowned the key. The surveyor asks that group to report again, and by the counts of its handoffs, its receivers too. Until then the search waits, and ends as `BUSY` at worst.
What a group's latest whole report leaves out no longer counts as its own, so a key that went on to a dead group is still refused promptly.

## Test

`a_key_is_found_although_the_survey_names_a_group_that_has_passed_it_on` in `crates/sim/tests/sim/dead_ranges.rs`. Without the fix the key was refused with "group 1 has 1 of 3 replicas".

## Cost

The first search for such a key waits for two rounds of reports. The survey's inquiries and findings have one more field.
