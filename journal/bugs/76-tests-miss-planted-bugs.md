# Bug 76: the tests missed planted bugs

Status: fixed

## How it showed

An outside review planted 55 bugs, or *mutants*, in `61b4a9f`, one at a time. CI passed with 20 of them. Six more failed only a seed, which any change to the protocol
reshuffles, or a count of packets. The numbers below are the review's.

## Cause

Each of these rules matters only in a race that seeds rarely or never reach, or only in a power cut, which no test on real files can cause.

## Fix

Each mutant has a direct test. None was excused as harmless, and no new test found a fault in the code.

## Test

All 26 were planted again in the present code, behind switches that were not committed. Each test passed without its mutant and failed with it, as the last column says.
Tests are in `crates/protocol/src` unless another crate is named. Where the last column shows no harm, the test asserts the rule itself.

| Mutant | The rule that it breaks | Test | With the mutant |
|---|---|---|---|
| 66 | A confirmation settles only its own round and earlier ones | `races::reads::the_confirmation_of_one_round_does_not_settle_a_later_one_that_is_in_flight` | A stale read |
| 67 | A confirmation counts only in its term | `races::reads::a_leader_does_not_count_a_confirmation_that_was_meant_for_its_earlier_term` | A stale read |
| 68 | An unproven replica's receipt is no acknowledgment | `consensus::tests::the_receipt_of_an_unproven_replica_commits_nothing` | An entry is committed on one disk |
| 70 | A leader syncs a membership before it applies it | `consensus::tests::a_leader_waits_for_its_own_disk_before_it_applies_a_membership_but_not_a_command` | It is applied unsynced |
| 71 | An unproven follower serves no read | `races::reads::a_follower_that_is_not_proven_yet_serves_no_read` | It asks for the commit index |
| 72 | A follower reads only if it and the leader are a majority | `races::reads::a_follower_serves_no_read_while_it_and_the_leader_are_no_majority` | Two of four voters go ahead |
| 73 | A commit index commits only the leader's own entry | `consensus::tests::a_commit_index_that_was_fetched_for_a_read_commits_only_the_leaders_own_entry` | An overwritten entry is applied |
| 75 | A forgotten attempt leaves a write in doubt | `client::tests::writes::an_unanswered_attempt_that_is_forgotten_to_make_room_leaves_the_write_in_doubt` | It is called refused |
| 78 | A write that was never sent is refused | `client::tests::writes::a_write_that_would_be_answered_too_late_is_refused_unsent` | It is called written |
| 79 | A forwarded write may be in a log | `races::writes::a_forwarded_write_whose_time_runs_out_is_not_refused` | An applied write is refused |
| 80 | The same, after a later attempt is refused | `races::writes::a_forwarder_does_not_pass_on_a_refusal_while_its_earlier_attempt_is_in_doubt` | An applied write is refused |
| 83 | A proxy's refusal speaks for all its attempts | `proxy::tests::a_refusal_is_passed_on_only_if_no_other_attempt_can_have_applied` | A write in doubt is refused |
| 86 | A proxy stops when its revocations are 5 s old | `proxy::tests::nothing_is_passed_on_once_the_list_of_revoked_names_is_five_seconds_old` | It goes on |
| 89 | A client is served only if its greeting named the cluster | server: `a_proxy_does_not_serve_a_client_that_it_greeted_before_it_knew_its_cluster` | It is served |
| 93 | A repair keeps replicas in different zones | `planner::tests::a_repair_does_not_put_two_replicas_in_one_zone` | Two share a zone |
| 95 | A shrinking group drops a missing member first | `planner::tests::a_group_that_shrinks_drops_a_missing_member_before_a_live_one` | It drops a live one |
| 96 | A group with a missing member is not improved | `planner::tests::no_improvement_moves_a_member_of_a_group_that_has_one_missing` | A seat is moved |
| 105 | A watermark is trusted only once a majority has reported | script `rule9-watermark-waits-for-a-majority` | An acknowledged write is lost |
| 107 | A replica that has left its token takes no part | `races::tokens::a_replica_that_has_left_its_token_takes_no_more_entries` | Its log outgrows its last report |
| 109 | No token is left during a change of membership | `races::tokens::no_token_is_left_while_a_change_of_membership_is_in_the_log` | One is left |
| 110 | A fence bars groups that the roster does not list | `ops::recover::tests::a_fence_also_bars_a_partner_that_the_surviving_roster_does_not_list` | Such a group's handoff is taken |
| 111 | A recovery's roster is synced before it counts as kept | `races::recovery::a_machine_says_that_it_keeps_a_recoverys_roster_only_once_that_is_synced` | It is confirmed unsynced |
| 113 | A recovery waits for handoffs among live groups | script `rule11-handoff-among-live-groups` | Two groups own the same keys |
| 116 | The steps of an erasure are synced in order | cli: `system_calls::a_removed_machine_syncs_its_directory_between_the_steps_of_erasing_it` | `strace` shows no sync |
| 117 | A key is synced before it replaces the old one | cli: `system_calls::each_key_and_certificate_is_synced_before_it_replaces_the_old_one` | The same |
| 120 | A local cluster's settings are synced | cli: `system_calls::the_settings_of_a_local_cluster_are_synced` | The same |

The test of mutant 80 rewrites the leader's second answer into a refusal, and does not really overload the leader.

The review's 41 other mutants in Rust were planted again too, since the code has changed much. All but three still fail the test that caught them then, and each of the 41 fails some test.
Mutant 104 now fails `rule9-image-waits-for-every-voter`. These have gained a direct test, which was seen to fail with the mutant:

| Mutant | The rule that it breaks | Test | Before |
|---|---|---|---|
| 74 | A write at a deposed leader may still apply | `client::tests::writes::a_write_that_waits_at_a_deposed_leader_is_unknown_although_the_new_leader_refuses_it` | Only a test of throughput met it |
| 77 | So may one whose only attempt is unanswered | `client::tests::writes::a_write_whose_time_runs_out_during_its_only_attempt_is_unknown` | Only seeds |
| 103 | A watermark from an earlier start is stale | disk: `watermarks::one_from_before_the_last_start_is_stale` | The disk's tests of watermarks had ceased to catch it |
| 106 | A token is synced before it goes to its holder | `races::tokens::a_token_is_synced_before_it_goes_to_its_holder` | One script, indirectly |

## Tests that changed

The helper of `forgotten_is_passed_on_only_if_no_other_attempt_can_have_applied` takes the kind of failure as an argument. Its assertions are the same.

## Cost

About two seconds of CI. The product is unchanged.

## An independent reading

The reader read every new test, and found none that cannot fail. Mutants 68, 70, 73 and 111 were planted again, and each failed its test. The tests under `strace` passed eight times in eight on crowded cores.
