# Planted bugs

A test that passes says little until it has been seen to fail. So twenty mistakes are kept in the protocol, switched
off, and every test run switches each on in turn.

## How they are kept

| Option | Verdict |
|---|---|
| Patches, applied to a copy of the source | Not built. A change to `protocol` took about 25 s to reach the tests on a busy machine, so nineteen would take eight minutes |
| A cargo feature | Not built. Cargo unifies features, so one `cargo build --release` of the workspace would put them in the server |
| `planted!(Name)`, constant `false` without `debug_assertions` | Chosen. One build, and all nineteen run in under a second. It costs up to three lines at each site |

The switch is for one thread, so the trials run side by side. A debug build of the server holds the bugs, but nothing in
it can switch them on.

## What catches them

`cargo test -p rightlink-scenario --test planted -- --ignored` tries each bug against every script, and against seeds from
0 upwards. These figures are from one run, with 48 scripts (49 for the three that needed more than 30 seeds). They change
with the protocol, so the tests rely only on the scripts.

| Bug | Harm that its script shows | Scripts that fail | First seed that fails |
|---|---|--:|--:|
| `AcknowledgeOnOneDisk` | "written" while both followers' disks hang | 4 | 3 |
| `AcknowledgeBeforeSync` | the same | 2 | 10 |
| `WriteIgnoresFences` | an acknowledged write is lost in a move | 1 | 0 |
| `ReadIgnoresFences` | a key that has just moved is "absent" | 2 | 1 |
| `ReadWithoutRound` | a deposed leader gives the old value | 2 | 63 |
| `ScanRepeatsLastRow` | rows come twice | 18 | 1 |
| `ScanSkipsFenceKey` | rows are missing | 38 | 0 |
| `ForgetPost` | an orphan | 39 | 0 |
| `DropRestOfFact` | a parent stays behind for good | 2 | 3 |
| `LastFactWins` | the same | 1 | 3 |
| `ApplyRetryAgain` | a retry undoes a later write | 4 | 9 |
| `ForgetWriteIdsOnMove` | the same, after a move | 1 | 9 |
| `TakeAnyHandoff` | two groups serve one key | 2 | 2 |
| `CallUnknownRefused` | a committed write is "refused" | 2 | 0 |
| `VoteWithoutProof` | a restored disk elects a leader that lacks a write | 8 | 3 |
| `VoteForOlderLog` | the same, after the others gave their word | 1 | 28 |
| `FreePageEarly` | after a crash, the checkpoint names a page that is gone | 1 | 50 |
| `ServeDamagedPage` | the keys of a damaged page are "absent" | 3 | 1 |
| `SickLeaderStays` | writes stall behind a hung disk | 3 | 74 |

`SickLeaderStays` has since stopped harming writes, and is caught by reads.
`RaftDuringInstall` was added after that run. Its script shows a write acknowledged on a snapshot that is only in memory.
`SpareFollowerConfirms` came later still. Its script shows a deposed leader that counts the follower which it did not ask, and gives the old value.

## The hard ones

- **`ReadWithoutRound`** was caught by the script that pauses a leader, and a few commits later it was not. A leader that
  wakes from a pause usually sees from its own clock that it has heard nobody, and steps down before it reads. The timer
  hid the bug. Its script now stops the leader's clock as well.
- **`FreePageEarly`** escaped the first script for it, which cut the power under load. The bug needs a page to be written
  between two checkpoints, and another to have been released before that. Mending does both.
- **`VoteForOlderLog`** needs a witness that reports its log and then vanishes before it can be elected. Its script hangs
  that witness's disk to hold the gap open.
- **Three were at first caught for the wrong reason.** `WriteIgnoresFences`, `ApplyRetryAgain` and `ForgetWriteIdsOnMove`
  each skip the line that notes a dangerous moment, and their scripts failed on the missing moment before they looked at the
  value. Now only harm counts as a catch: a wrong outcome, or a violation.

## Bugs that others planted

We chose the bugs above ourselves, so they say little about the ones that we did not think of. An outside review planted 62
more, and our tests missed 13. Of those in the protocol, some survived everything, and others fell to one or two seeds in
200, which the next change to the protocol would have reshuffled.

Most of them need one particular message to come late while its neighbours arrive. A script can only cut a whole link, and
an envelope carries many messages, so whatever shows a deposed leader that a follower confirms it also tells it of the new term.

| Option | Verdict |
|---|---|
| Loops over seeds and delays, as in the review's own witnesses | Not built. They find the race by luck, and cannot say when they have stopped finding it |
| Script commands that filter messages | Not built. The messages are private to `protocol`, and would all have to become public |
| Three real machines driven by hand, inside `protocol`, with one envelope for each message | Chosen: `machine/races`. A test holds back the messages that it names, and asserts that its race took place. All 13 run in 0.1 s |

Each test was run with its bug switched on, in a scratch copy, and failed as shown. The numbers are the review's.

| No. | Bug | Test in `machine/races` | How it failed |
|--:|---|---|---|
| 22 | A read joins a round that began before it | `a_read_does_not_share_a_round_...` | a stale read |
| 23 | A follower confirms a deposed leader | `a_follower_does_not_confirm_...` | a stale read |
| 24 | A new leader gives out its commit index too early | `a_new_leader_gives_out_no_...` | a stale read |
| 58 | A follower takes an old answer for its newest question | `a_follower_does_not_take_a_late_...` | a stale read |
| 60 | An unproven replica confirms reads | `a_replica_on_a_restored_disk_does_not_confirm_...` | a stale read |
| 61 | Messages for an earlier incarnation are taken | `a_message_for_an_earlier_incarnation_...` | it answered; no harm is shown |
| 26 | The vote is forgotten at a restart | `a_vote_outlasts_a_restart` | two votes in one term |
| 63 | A restored replica may vote in the newest term | `a_replica_on_a_restored_disk_does_not_vote_...` | two votes in one term |
| 27 | A vote is sent before it is synced | `a_vote_is_synced_before_it_is_sent` | a vote left a stalled disk |
| 65 | The batch after the synced one counts as synced | `a_leader_counts_its_own_disk_...` | a write on one disk was acknowledged |
| 28 | A deposed leader says "not leader" of a write in its log | `a_deposed_leader_does_not_refuse_...` | a committed write was refused |
| 64 | A forwarded write that is never answered is refused | `a_machine_does_not_refuse_...` | the same |
| 34 | A split forgets the keys that have no date | `a_key_without_a_date_outlasts_...` | expiry removed the key |
| 39 | A quiet leaf's cursor is one row too far | the script `scan-quiet-leaf-in-pages` | every third row was missing |

### All 62 again, in the rewritten code

Much of the code that held them has been rewritten since. We put the outside review's 62 bugs, or their equivalents, into a scratch copy of `db058a0`, and ran for each only the test that should catch it.
No seed and no torture was run.

| Caught by | Numbers |
|---|---|
| The disk's tests | 1, 3, 4, 6 to 13 |
| `machine/races` | 22, 23, 24, 26, 27, 28, 34, 58, 63, 64, 65 |
| Other unit tests, and the client's | 14, 33, 43, 44, 45, 57 |
| Scripts | 25, 29, 31, 32, 36, 37, 39, 62 |
| Staged tests in the simulator | 35, 38, 40, 41, 42 |
| Real processes | 2, 5, 15 to 21, 48, 51 to 56 |
| Python | 47, 49, 50 |
| Not at first | 46, 60 |

- **60**, an unproven replica that confirms reads, passed its own test. A change elsewhere had made the test [miss its race](replaced-tests.md#a-sixth-reading). It catches the bug again.
- **46**, a scan that ends at an empty page, had fallen only to a test of rolling restarts, which we did not run. The client's own tests now give it empty pages.
- **36** and **62** fail their scripts on a missing moment and on a stall, and not on a wrong answer.

### Bugs planted in the new safety code

We added 24 of our own, and ran the unit tests and the scripts of the rule that each breaks. Only nine were caught. Seeds might have found some of the rest, but each now has a direct test, which was seen to fail.

| Area | Bug | Caught by |
|---|---|---|
| Incarnations | A claim is announced before it is synced | a script, by a stall; now also `races/incarnations` |
| | A witness reports before it has synced the claim | **new:** `races/incarnations` |
| | A leader that hears of a claim at second hand keeps the old acknowledgments | **new:** the same. A write on one disk was acknowledged |
| | A replaced disk does not record that it is out of date | **new:** the same |
| | A mark passes on an incarnation that was claimed on another computer | **new:** the same |
| | A checkpoint leaves out a claim that is not synced yet | **new:** a unit test |
| Tokens | A token is handed over before it is synced | `rule9-token-reboot-while-one-is-down` |
| | A token is confirmed without a majority | a unit test |
| | A token is confirmed twice, with the fence left in | **new:** a unit test. The fence stops the harm, so we tried no script |
| Watermarks | A watermark is proof by itself; it is trusted without waiting for the reports | `rule9-watermark-yields-to-reports`, both |
| | A stale watermark is kept; a watermark is not synced | the disk's tests, both |
| Recovery | A fenced group takes a handoff from a lost group; it goes on giving nodes away | **new:** `ops/recover`, both |
| | A superseded successor adopts a leaf; a salvaged leaf forgets its undated keys | **new:** the same, both |
| | A roster that has not heard of the recovery lifts the fence | **new:** `races/recovery` |
| | A new era keeps the retention | **new:** the roster's tests |
| | Of two survivors, the one with the older log wins | `rule11-deposed-leader-survives`, which was written meanwhile |
| | A giver's stranded copy wins over the receiver's later one | **new:** `rule11-stranded-leaf-is-older` |
| Streams | A receiver joins the pieces of two streams; so does a handoff's log | **new:** `transfer/tests`, both |
| | A snapshot's view does not keep a node that changes | a unit test |

## Scripts that were wrong

The first runs also found two real bugs, which are in [bugs.md](bugs/unnumbered.md). The other failures were mistakes in the scripts.

- Three bounds counted split entries, though one entry can cut a node into several. They now count leaves and levels.
- The fan-out script allowed 600 relays and saw 687. Relays cost five messages a machine for every 100 ms in which there is
  news, so that bound measured how long the storm took. It keeps its bound and its keys, but holds the posts until the
  storm is over. So it shows that news of 200 leaves travels together, and no longer says anything of a lasting storm.
  A second script now does: see [replaced-tests.md](replaced-tests.md).
- Two scans expected to be refused at a key that is not a fence.
- Three scripts demanded service in the instant of a restart or a vouch. They now wait for a leader first.
- One expected a write to be refused after it had gone down a dead connection. "Unknown" was the truth; a new client is
  refused.
- One sent its read over a connection that a paused machine could not yet accept, and so missed its race. One looked for a
  moment before the poll that reports it.
