# Bug 53: lookups of a dead range hung and then crashed healthy machines

Status: fixed

## How it showed

An outside review killed two machines of one group, and looked up 1,600 of its keys at once, each in another extent. The healthy machine that was asked fell silent, and panicked
about 38 s later with "the machine is talking to itself without end". The client then asked the next, so healthy groups lost their majority.

## Cause

Every finding of the survey woke every waiting search, and each of those scanned all the findings that were kept. Only 1,024 were, so with more searches each new finding pushed out one
that another search needed, which inquired again. On the machine that makes the survey, all of that happens within one poll, where time stands still.

## Fix

- A finding wakes only the searches that inquired after its keys (`routing/survey/findings.rs`). The others wait in line, and 16 inquiries about a topic may be open at once, where one was.
  So each search is woken once for each finding that it asks for, whatever has been dropped meanwhile.
- Findings are kept by key, and not scanned.
- A poll does at most 64 rounds. What is left waits for the next, after heartbeats and replies have gone out. It no longer panics. The simulator still fails a machine that stays busy while no time passes.

## Test

`lookups_of_many_dead_extents_at_once_are_all_refused_promptly` in `crates/sim/tests/sim/dead_ranges.rs` sends 1,300 such lookups to the surveyor, and then to another machine. Without the fix it panics with the message above.

## Cost

A machine may send its elder up to 16 inquiries about the same extent, where it sent one. No format changed.

## Second reading

An independent reader looked for a search that is never woken and for a poll that drops what it has left, by reading only. A search that waits keeps its own timer, and a poll that yields asks for the next at once. It found no fault.
