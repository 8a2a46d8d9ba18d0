# The layout of keys, and the state that follows a range

Tables and batches come next. The first needs a prefix among the keys, and the second adds state that must move with a range. Neither had one place to go.

## Keys

The width of a depot was defined three times, and written as 4 or 12 in a dozen more places. Four functions each decided whether a key is a scan's.
Three of their rules turned out to be nested, so one function, `KeyKind::of` in `wire/src/layout.rs`, can answer for them.

| Rule | Was | Is |
|---|---|---|
| It has a time, for expiry | Over 12 bytes | Not `Short` |
| It has a parcel, for the index, counts and exports | Over 12 bytes, and not text | `Scan` |
| It can be shown as `DEPOT/TIME/PARCEL` | Over 12 bytes, and dated before the year 10000 | `Scan`, with such a date. Text never has one |
| Its depot has write ids of its own | A depot below 65,536, or 12 bytes with a date before 2112 | The same, from the layout's parts |

We wanted one rule for all four. But a leaf stores which of its keys have no time, and a group stores sessions by depot, so old logs must go on being applied by the first and the last as they are.

`INDEX_START` had two meanings: where users' keys end, and what the index may count or empty. They must part when tables take the prefixes after the index's, or turning the index off would erase the tables.
Each use now asks for one or the other, as `is_reserved` and `ordinary_keys`, or `is_index_key` and `index_keys`. Tables will have to end the second range by the group's format, and count the leaf that it then shares with them.
The load generator builds and checks its keys by itself, as a judge should.

## State that follows a range

Sessions, the counter of revisions, the index's debt, givers' histories, removal notes and rebuilt ranges were wired by hand into up to six places each.
[A take-back forgot the index](bugs/354-leaves-taken-back-unindexed.md), and [a handoff forgot its lost entries](bugs/357-lost-entries-forgotten.md).

| Option | Verdict |
|---|---|
| `split_off`, `merge`, `encode` and `bytes` on each type | It does not fit. Nothing is split off at a handoff, since the giver may have to take the run back. The index needs the nodes too, before and after they arrive |
| One opaque item in the payload, for all kinds | It would change format 9's bytes, and take the kinds out of the list of encoded types |
| A method for each path | Ten methods for six kinds, nearly all empty. With default bodies, a path could be forgotten again |
| `pack`, `unpack`, and `follow` with an enum of events that each kind matches in full | Chosen. A new kind must name every event, and a new event must be named by every kind |

A handoff and a take-back now both add their nodes through `settle_in`, which raises the events itself. A pattern beside `GroupMeta` names all its fields, so a new one does not compile until it is said to travel or to stay.

Checkpoints and copies have no method. They encode the whole ledger, so they cannot forget a kind. The two kinds that are too large for that keep their own code: sessions go in batches, and removal notes have rows.
A third large kind would be the time to share that.

## How we checked

We compared the checksums of `rightlink-sim --seed N --trace --messages` before and after. For the layout, 48 runs with 6.5 GB of traces were the same. For the travelling state, 88 runs with 14.5 GB were: seeds 0 to 59, and seeds 1 to 4 of seven kinds.
All 88 had handoffs, 32 had a recovery, and 10 had leaves that came back before their receipt. We saw no take-back in them, and no leaf that was given up. The simulator's tests in `whole_index.rs` and `damage.rs` cover those.
