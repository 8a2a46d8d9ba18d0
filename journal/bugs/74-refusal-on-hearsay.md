# Bug 74: the client refused a healthy range on the word of a machine that was cut off

Status: fixed

## How it showed

An outside review ran the disaster of `./test` on starved cores. In 4 runs of 23, a request for a range that had a leader was refused as unavailable,
a few milliseconds before its two seconds were up. Nothing was lost.

## Cause

After 1.85 s the client gave up on a single `UNAVAILABLE`, even from a machine that said itself that it might be cut off, once the others had had 300 ms to
contradict it. Machines that are cut off answer at once and starved ones do not, so that is whom the client heard. Two more ways led to the same refusal: ten such
machines counted as two opinions, and a client whose dials were slow took itself to have nobody else to ask.

## Fix

- A machine that may be cut off does not count while any other has spoken since the operation began, be it only by a Hello or a pong.
- If only such machines have spoken and a dial is still open, the client waits the whole 1.85 s.
- The others get 650 ms to contradict an opinion that comes late, and not 300.

The review proposed never to go by such a machine. But the last of three machines says that it may be cut off too, and its range must be refused in about two seconds.
So a refusal remains possible if every healthy machine that the client knows is wholly silent for 1.85 s.

## Test

In `client/tests/retries.rs`, `nor_while_a_machine_that_is_not_cut_off_is_merely_slow` and `an_opinion_that_comes_late_leaves_the_others_time_to_contradict_it` were refused without the fix.
`a_machine_that_may_be_cut_off_is_believed_once_the_others_have_had_their_time_and_said_nothing` was refused after 502 ms, with two dials open.

## Cost

Where only machines that may be cut off answer, and the others are frozen or have no power, a refusal takes 1.85 s. It could take as little as 0.3 s.

## Second reading

An independent reader read the rules, and found no other way to a refusal on hearsay. The refusal that remains breaks no promise. To a client, machines that answer neither a request nor a ping for 1.85 s are the same as machines
that are down, and D20 then demands a refusal in about two seconds. It is a clean one: a write whose attempt is out is not refused. With hearsay counted again, `nor_while_a_machine_that_is_not_cut_off_is_merely_slow` fails.
