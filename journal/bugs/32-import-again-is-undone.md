# Bug 32: a failed `import` landed its puts after the repeat that it advised

Status: [fixed since](../sessions-by-way.md). What follows is from before that.

## How it showed

An outside review broke the network under an import whose input had two lines for each key. The repeat succeeded. Seconds later the first run's sockets delivered their puts, and up to 1,024 keys went back to their earlier line.

## Cause

Each run had sessions of its own, so nothing in the repeat stopped the first run's attempts.

## Fix

Every import of the same stretch of input uses the same session, a digest of the stretch, with numbers that begin at the cluster's clock (`import/ids.rs`). Each put declares the lower numbers settled. So a group that has applied the
repeat's put of a key refuses the first run's, however late it comes. Resetting the sockets, or waiting, would not have covered a put that sits in a frozen machine or proxy.

An import of *other* input, or under another certificate's name, shuts nothing out. A put whose outcome was reported as unknown may then still be stored, as any such write may.

## Test

`late_writes::the_puts_of_a_failed_import_do_not_undo_its_repeat` delays a put until after the repeat. Without the fix the key went back to its first line.

## Cost

One more round trip and one more session for each 16 MiB of input. Of two imports of the same input that run at once, the earlier may end with 4. So may a repeat in the first minute after a restart of all machines, which sets the cluster's clock back.

## Second reading

An independent reader found that the fix lost acknowledged puts in a new way. After a restart has set the cluster's clock back, a proxy gives out the same stamp until the clock has caught up. Two imports of one input
then had the same ids. On real processes, an import, a delete and the same import again printed "Imported 1 record" and stored nothing.

An import now waits until it has seen the stamp change, and ten bits of its numbers are random, for two runs that meet one stamp by chance. `late_writes::an_import_that_is_given_an_earlier_imports_stamp_is_not_taken_for_its_retry`
missed the record without this. Each stretch costs another round trip and a millisecond, and after such a restart an import through a proxy waits for up to a minute.
The stamp now has 36 bits of a number, so the session changes once in two years, and a repeat across that moment shuts nothing out.

The relay of the older test in that file became a function that both use. Its assertions are the same.

## Third reading

Ten random bits only made the loss rare. With the draw forced to repeat, an import that met an earlier one's stamp exited with 0 and stored nothing.

The draw is gone, and an import now reserves its numbers. It spends the first two on deletes of an unused key beside its first record, and the second declares the first settled. Any later import with the same stamp
has its first delete refused, and says so before it sends a put. Two that both get through began before either sent a put, and have the same records, so nothing is lost if one put stands for both.
`late_writes::an_import_that_meets_an_earlier_imports_stamp_stores_its_record_or_says_that_it_did_not` failed as described without this.

Each stretch costs two more commits. The stamp has 46 bits of a number again, so the session changes only at every 64th recovery. With 36 it changed at each one, and a repeat after a recovery used another session than the run that had failed.

`the_puts_of_a_failed_import_do_not_undo_its_repeat` delayed every write, and now delays only puts. Otherwise the late write would be one of the deletes, and the test would show nothing. Its assertions are the same.

## Fourth reading

An independent reader found no way for the reserving deletes to lose an acknowledged put. They remove a record only if its key ends in the 128-bit digest of the stretch, which takes intent.
Imports succeeded as `scanner:17`, `scanner:4294967295` and `proxy:70000`, also with a first key of 1,024 bytes. The change to the relay loosens nothing: the late write must be a put, and the value that is demanded is the same.

One cost was found by reading, and not run. The unused key sorts just after the first one, so it can lie in the next range. If that range is dead, the import is refused although its own keys could be written ([below](#what-is-left)).

## Across a recovery

A number has no room for the count of recoveries, the clock and the line together, so the session changes at every 64th run of a recovery. A group that the recovery had spared still took the stamps from before it, and
across that one run a repeat shut nothing out.

Now a group that applies a write from after a recovery refuses every write from before it (`Sessions::admit`), and that floor moves with the keys. `late_writes::the_puts_of_a_failed_import_do_not_undo_its_repeat_after_the_64th_recovery`
runs a real recovery. Without the rule the key went back to its first line, and `a_write_from_after_a_recovery_shuts_out_every_write_from_before_it_even_after_a_move` failed too.

The cost is that a write whose answer is lost just as a recovery ends may be reported as unknown, even in a spared group, and that an import which runs across a recovery must be repeated.

## Fifth reading

An independent reader looked for a write that the new floor gets applied twice, since a client that is told `FORGOTTEN` after a recovery takes a new id. By reading there is none: a machine or a proxy that has an earlier attempt in doubt answers `UNKNOWN` instead.
Nor can a caller raise the floor with an invented stamp, which a leader refuses if it is over a minute ahead. Both tests fail without the rule.

## What is left

The refusal for a dead neighbour was real, and against B7. An import of the parcel `P` exited with 3 while a put of that key succeeded, because the next range began at a longer key with the same beginning, as `P1` would be.

The unused key is now the first key, a zero byte and the digest, so it sorts before every longer key of text. `dead_neighbours::an_import_is_served_beside_a_dead_range_of_longer_keys` exits with 3 without the zero.
That costs nothing, and the ids are as before.

It still lies in another range if one begins with the first key and a zero byte. `known_32_*`, in the same file, shows that and is expected to fail. By reading, a first key of over 1,007 bytes can do the same, since it is cut short to make room.
No unused key is sure to share a range with a given one, and a range delete of no keys is answered before it reaches a group. A complete fix needs a write that names a key and changes nothing, which the protocol does not have.

An independent reader found no fault in the zero byte. A reservation needs only that every import of a stretch deletes the same key, and it is the puts that shut out an earlier run. The unused key's depot, and the scope of its ids,
can differ from the first key's only if that has under 12 bytes. Its two ids are then still of the import's own session, and the role is checked for the unused key as for any other.
As `admin`, `scanner:17,70000` and `proxy:17,70000`, with first keys of 0, 1, 3, 4, 5, 12 and 1,024 bytes, an import was denied exactly where a put of that key was. Where it was allowed, a repeat after a delete stored the record again.
