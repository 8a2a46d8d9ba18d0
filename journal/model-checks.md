# Model checks

The simulator samples runs of the real code. Some races need a dozen steps in one order, and it may never draw them.
`crates/model` visits every state of three small models with `stateright`. They follow the code as it is built, not the
starting design. The lazy model uses the real `FactMap` and `Header::half_split`; the rest is restated, so a model can
drift from the code. Run `cargo test -p rightlink-model -- --nocapture` for the counts and counterexamples.

## What holds

| Model | Size | States |
|---|---|---|
| lazy: posts | 3 keys, 2 groups, 3 splits, 1 merge, 1 move, 2 errands at once | 466,722 |
| lazy: relinks | 2 splits, 2 moves, 2 errands at once | 246,774 |
| lazy: relays | 3 splits, 1 move, any 2 relays (and then all, newest first) | 175,784 |
| lazy: walks | 3 groups, leaves only, 2 splits, 3 moves, 1 dropped forwarding fact | 5,100,937 |
| lazy: a search under way | 2 splits, 2 moves, 1 dropped forwarding fact | 1,268,342 |
| handoff | 3 groups, 2 leaves, 4 moves, 2 writes | 474,275 |
| rejoin | 3 replicas, 2 terms, an old or empty disk, and a crash, reboot or power cut | 13,222,125 |
| rejoin | 3 replicas, 3 terms, an old or empty disk | 1,367,239 |
| rejoin | 3 replicas, 2 terms, two wiped disks | 128,519 |
| rejoin | 5 replicas, 2 of which campaign, 2 terms, a wiped disk | 2,220,591 |

In every state of the lazy model a search for each key is also run to its end. Each scenario must reach the dangerous
moments that it names. There are 24 flaws, each of which removes one safeguard, and the checker finds a counterexample
for every one. All of it takes 5 minutes of processor time: 125 s on 8 cores of a machine that was busy with other work.

## Findings

**Three of four is unsafe.** The starting design lets a replica in a group of five rejoin on the word of three others.
Both suspected holes are real, with one lost disk and no other fault. X loses its disk and hears from all but A.

- A is a candidate with X's vote. The others have not heard of its term, so X votes again in it: two leaders in one term,
  in 15 steps.
- A is the leader and has X's acknowledgment. It gets one more and commits. X and the other two elect a log without that
  entry, in 19 steps. Asking the same three twice does not help.

**Asking everyone once is unsafe too**, even in a group of three, and that was what we had built. A leader can commit on
X's forgotten acknowledgment and Y's new one, after Y has reported, and then crash before its own copy is synced
(13 steps). We suspected it from reading the code, and the model confirmed it. X now asks twice: the first round makes
everyone drop its old promises, and only the second is believed. The other cure was never to commit beyond the leader's
own disk. We did not try it: by argument it fails in a group of five when the leader loses its disk as well.

**A right link must not carry its version** into a search, or a group may answer "not yet" for good (9 steps). Reading
and the simulator each found this, and the model confirmed it.

**The lost insert comes with merges.** The run that the checker found, in which dropping the
rest of a post does harm, has a merge in it. A post for a node that has only split goes to the parent of its low key.

## What is not covered

- Membership changes and snapshots. The rejoin bugs that involve learners (see `bugs.md`) were found by reading.
- A leader writes one entry a term, and a follower takes the whole log at once. So the model cannot show whether an
  unproven replica's acknowledgments need to be weightless.
- The mark, beyond "it survives a crash and not a reboot". Rules 5 and 7, surveys, and the forgetting of write ids.
- Merges of interior nodes. Trees of more than three keys.
- Liveness is checked only as invariants ("with no duty left, all agree", "somebody holds the log that is waited for").
  Nothing checks that duties are discharged; the simulator does.
