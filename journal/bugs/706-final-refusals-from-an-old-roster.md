# Bug 706: a machine that was cut off gave final refusals from its old roster

Status: fixed

Found by independent tests of tables and of the clients.

## How it showed

One of three machines was cut off while a table was dropped and made again. A third of the commands that had all three addresses were then told that the table had been dropped. After `set parcel-index on`, that machine likewise said that the index was off.

## Cause

`Machine::tables` asked whether it was cut off only if it did not know the name, and the lookup never asked.

## Fix

`machine/roster_questions.rs` holds such a request while it asks the roster's leader for its edition. "There is no such table" and "the index is off" are final only once that has confirmed the machine's copy. Otherwise the refusal says that the machine may be cut off, which sends every client elsewhere. A name that is listed is confirmed in the same way at most once a second, and is not given out by a machine that reaches no group (bug [823](823-table-is-refused-at-a-machine-without-mates.md)). One that hears no majority does not say that an operation needs a later format either.

Asking only whether the machine hears a majority was not enough: one on the small side of a partition may have a whole group there.

## Cost

While the roster's group is down, a mistyped name is refused as unavailable, and not as wrong. Looking a name up takes a round trip to the roster's leader once a second, and up to 200 ms if that does not answer.

## Test

`a_machine_gives_no_final_refusal_by_a_roster_that_it_cannot_confirm` and `a_machine_that_is_cut_off_does_not_say_what_a_name_means`, in `crates/protocol/src/machine/races/tables.rs`.
