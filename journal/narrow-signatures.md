# Signatures that say what a function may touch

Every part of a machine was handed `Env`. Of 752 functions that took it, 456 took it mutably, and a reader could not tell from a signature whether a function sent a message, wrote to the disk or only read the time.
[An earlier tidying](tidying-the-protocol.md) had left it, since the parts would otherwise take half a dozen arguments each.

We listed what each function uses, itself and through its calls. A fifth need only the time, the roster and the limits. Two fifths also talk to peers, but never reach the disk. Few need the disk alone.

| Option | Verdict |
|---|---|
| Pass a view, an outbox and the storage as three arguments | Not built. Nearly every call changes, and most functions would take two of the three |
| Borrowed views, made by `env.view()` | Not built. Such a call borrows all of `Env`, so it cannot stand beside `&mut env.storage` |
| Nested parts, which every use names | Not built. `env.now` is read in 262 functions |
| Nested parts, of which each dereferences to the next, as the contexts of rustc's type checker do | Chosen. Calls read as before |

| Functions that take | Before | After |
|---|---|---|
| `&mut Env` | 456 | 236 |
| `&Env` | 296 | 64 |
| `Network`, which cannot reach the disk | | 275 |
| `Context`, which changes nothing | | 135 |
| `Storage` alone | | 42 |

A script gave each function the narrowest type by the names that it calls, and the compiler's errors widened the wrong guesses. The full traces of seeds 0 to 39, with every message, were the same before and after. We did not time it.

**The aim of 100 functions with `&mut Env` is missed.** Those that are left use the disk or the machine's identity and also talk, or call something that does. To narrow them, they would have to return what they want sent.

**It has a price.** A dereference borrows the whole, so about 150 lines that hold two parts at once must spell them out, as `env.net.cx.now`. `Context` has no mutable dereference, so every change to the roster, the limits or the clock must name `cx`.

## Deadlines

`Deadline`, `Issuer`, `ClockSamples` and `PeerClocks` lay in four files of three layers. They are now `base/deadline/`, whose head follows a deadline hop by hop. For that `ClockSamples` became generic over its peer, and `PeerClocks` no longer reads a heartbeat.
`Stamp`, `Run`, `Reading` and `Validity` are a request's fields, so they stay beneath it in one file of `wire`. No type was merged: each hop has other bounds on the next clock.

## The twelve rules

`ops/rules.rs` already checks rules 1, 2, 8 and 10 around each command in debug builds, and `replica/apply.rs` asserts 6 and 11 in every build. The other six are not properties of one applied entry, so we added nothing.
