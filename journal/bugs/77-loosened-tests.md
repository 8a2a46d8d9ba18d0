# Bug 77: tests that were loosened, or expected a fault

Status: fixed

## How it showed

An outside review read [the record of changed tests](../replaced-tests.md), and listed those that were still weaker than they had been. It also found that seed 50002644 failed by a fault of its judge,
and that torture in CI used neither proxies nor TLS.

## Cause

Most of the tests had been changed together with the design, and a promise had been narrowed to match.

In the seed, a machine had been drained and had left. Then every member was lost, and the recovery went on from a roster that still listed that machine. The judge demanded that no machine is missing, and the simulated operator did nothing about one that could never return.

## Fix

| The review's finding | Now |
|---|---|
| Torture in CI has no proxies, TLS or watermarks | `./test` runs a second torture beside the first, with `--secure --trust-watermarks --proxies 2` |
| The judge of seed 50002644 | The judge is unchanged. The operator now drains such a machine again, as a real one would, and the seed fails if that is refused for 30 s |
| Torture excuses any delay of expiry after more than five outages | It excuses only a delay that its own count of outages accounts for. The simulator also bounds the delay of each outage |
| `rule12-abandoned-claim` expects the fault | It no longer demands that the sound process is fenced. The old, strict demand is back as `known-63-abandoned-claim-evicts`, which is expected to fail, since that part of [bug 63](63-refusal-after-a-clean-stop.md) is open |
| `rule9-token-spent-by-a-late-mount` expects the fault | The old demand holds by default, and is `rule9-token-outlasts-a-late-mount`. This script now runs only without a watermark, where `rule9-stand-in-spends-the-token` shows that the refusal is needed |
| The test of a deep pipeline runs without the window | It runs with it again ([bug 60](60-window-and-slow-disks.md)) |
| A slow leader's slowest write may take 1,250 ms, not 1,000 | The window that delayed it is gone, and the test demands exactly 1,000 ms of the client as it ships. With the window it took 1,222 |
| A lost request is sent again after 1,500 ms, not 600 | It is 600 ms again, as described below |
| The simulator wipes a disk where it once restored one | It restores it again, whatever the mark covers (`19a1d40`) |
| Eight stories of the audit fail, and the tests' dependencies are not pinned | The audit was replaced, and they are pinned |

The try after 600 ms had gone when [resending was found to feed overloads](../probing.md). It is back only for a request that is *alone* in having been overtaken on its connection (`wait_or_hedge` in `client/router.rs`).
An overload or a slow disk delays many, and those wait 1.5 s as before. A write first asks by a `locate` whether its range is up, since a copy that went to a frozen machine would turn a clean refusal into doubt.

Writing the test of expiry showed that the guide was wrong. An outage of the whole cluster delays expiry by its length *and* by the time since the last checkpoint. The guide now says so.

These stay as they are:

- **The audit lets "All is well" be a second out of date.** That is what promise D89 says. A machine cannot know of a partition until a request has waited for it.
- **Torture's disaster judges healthy ranges only once they all have leaders.** It was never stricter. In ten runs, eight of them on crowded cores, nothing was refused before that either. The simulator's disaster allows no healthy request to fail at any time.

The models still lack the newer rules of identity, and CI leaves out their two longest checks.

## Test

`a_drained_machine_that_a_recovery_lists_again_can_be_drained_again`, in `crates/sim/tests/sim/rivals.rs`, tells the seed's story, since the seed itself now draws other faults. Without the second drain it fails as the seed did, with "m5 is still taken for missing".

`only_an_outage_of_every_machine_delays_expiry_and_by_little_more_than_its_length` is in `crates/sim/tests/sim/retention.rs`.

In `client/tests/retries.rs`, `a_lost_request_on_an_answering_connection_is_sent_again_later` fails without the early try. `requests_that_are_late_together_are_not_taken_for_lost` fails if every late request gets one,
and `a_write_that_seems_lost_but_waits_for_a_dead_range_is_still_refused_cleanly` fails without the `locate`.

## Tests that changed

- The tests of a slow leader and of a lost request have their old limits.
- Torture's excuse for late expiry gains a condition, and loses none.
- `rule12-abandoned-claim` loses its demand for the fault, and keeps the others.
- The simulator's clusters that lose a majority gain the second drain. It does nothing unless the roster lists a machine that has left.

## Cost

The two tortures run at the same time, so CI takes no longer on a computer with cores to spare. A lone request that takes over 600 ms, while later ones are answered, may be sent twice.

## An independent reading

The two tortures were run together once, on four cores, and both passed. The verdicts on the changed tests are in [the record](../replaced-tests.md#the-tests-of-bugs-65-71-72-and-77).
