# Bug 44: small false reports

Status: fixed

An outside review listed these. Each was reported without a script.

| How it showed | Cause | Fix | Test, which fails without the fix |
|---|---|---|---|
| Importing `23:59:59Z` and `23:59:60Z` for one parcel counted two records and stored one | The parser reads second 60 as second 59 | A leap second is refused with an error | `a_leap_second_is_not_taken_for_the_second_before_it` in `client/src/scan_key.rs` |
| `9999-12-31T23:59:59Z` was "not a time", though Python prints it | The library's timestamps end a day earlier | The time is computed from its date, clock and offset | `the_last_second_of_the_year_9999_is_a_time`, in the same file |
| Python's `put(None, value)` wrote the empty key | Protobuf takes `None` for a field that is not set | `None` is a `TypeError`, and `put_many` checks every record before it sends any | `test_none_is_not_taken_for_an_empty_key_or_value` |
| Python's `str(Key)`, typed back, named another key | It escaped no backslash, and showed a short key as `b'k'` | It escapes as the program does | `test_the_program_reads_an_awkward_key_back_from_its_text` |
| The guide's wait between two machines of an upgrade ended when no machine answered | `jq -e` of version 1.6 succeeds on empty input | The loop uses `jq -n` and `input`, which fails on it | `the_documented_wait_of_an_upgrade_ends_only_when_every_machine_is_up` in `cli/tests/processes/monitoring.rs` |
| `check` lifted an operator's `hold moves`, so retention resumed | Both used one timer, which `check` overwrote and then cleared | `check` holds the same work under a name of its own | `a_check_does_not_lift_an_operators_hold_on_retention` in `cli/tests/processes/expiry.rs` |
| `vouch` spoke of a dead machine's disk when its address led to another member, and could have vouched for that one | It never compared the id in the answer with the roster | It refuses an address of one member at which another answers. For an address that the roster lacks, it says who answered. The word goes over the connection that was checked. `hold`, which said that it had told every machine, checks too | `vouch_and_hold_do_not_take_one_machine_for_another` in `cli/tests/processes/commands.rs` |
| `bench` exited with 0 although requests had failed | Only wrong answers counted | It prints its report and exits with 4 | `bench_does_not_succeed_if_its_requests_fail`, in the same file |
| The failure metric's `denied` stayed at 0 | Only the machine's replies were counted, and a denied request never reaches it | Connections count whatever they refuse, and the gateway counts its denials | `denials_are_counted_in_every_protocol` in `cli/tests/processes/access/roles.rs` |
| `/readyz` succeeded on a machine that was far behind | A replica did not compare itself with its mates | Pulses carry each replica's size, and `/readyz` applies the limits of `status` | `a_replica_is_not_ready_while_it_is_far_behind` in `sim/tests/sim/status.rs` |
| During long moves, `status` said that keys are not served exactly once | A run in a handoff is served by nobody, and the next run shares a fence with it. So one bucket of the checksum could be off at every look | Leaders also report the checksum of their open handoffs, and a bucket that those account for is in order | `neighbouring_runs_that_move_one_after_the_other_are_no_problem_and_hide_no_gap` in `census/src/diagnosis/tests.rs`. We never saw this alarm on real processes, so the cause is from reading |

The review also suspected these two, and both were real.

| How it showed | Cause | Fix | Test, which fails without the fix |
|---|---|---|---|
| After a crash between the two writes of `cert rotate`, the authority issued certificates that nobody accepts | It signed with the old key under the new certificate's name | It finds the certificate of its key. `cert retire` refuses until the rotation is repeated, and each rename is synced | `a_rotation_that_stops_between_its_two_files_leaves_an_authority_that_works` in `access/src/tests.rs` |
| The Rust client's `admin` panicked on a timeout of `Duration::MAX` | The deadline overflowed | It has the same limit as `Client` | `an_operators_request_takes_any_timeout` in `client/tests/client/main.rs` |

## Tests that changed

The split storm of `tools/audit` took `bench`'s exit code 0 to mean no wrong answer. It now takes 0 or 4, which are the runs that exited with 0 before, and
also reads the count. The known issues' scripts that load a cluster with `bench` take both codes too.

`test_any_key_can_be_shown` expected `b'k'` for the key `k`, which is the false report. It now expects `k`.
It also expected `17` for `str(Key(17))`, which `get` reads as another key. It now expects that of `repr`, and the exact bytes of `str`.

## Cost

Input with a leap second, which was accepted, is refused. `put_many` holds all its encoded records in memory at once.

A script that runs `bench` through an overload or a fault must now expect exit code 4. A pulse has up to 6 more bytes for each group, and a machine's status up to 640 more for each group that it
leads with a handoff open. A machine that is far behind is unready. One request of an operator's waits at most eight minutes.

## Second reading

An independent reader found that `T06+06:00`, an hour with an offset, was refused as a leap second. That is fixed, and the leap second's test failed on it before.
Of 150 random keys that Python printed, `rightlink get` found all but those of exactly 4 or 12 bytes, which printed as bounds. `str` now prints those as plain text with escapes, which the program reads
as the same bytes both as a key and as a bound, and `repr` keeps the readable form. The test of awkward keys has such keys now, and failed on them before.
The change to `test_any_key_can_be_shown` is as strict as before.

A further reader found the fault of `vouch` in `remains`, where it destroyed data. It opened a connection for each request, so a name that changed machines had one replica saved and another dropped. `remains` now checks who answers as `vouch` does, and
does everything over that connection. `remains_drops_no_replica_of_a_machine_that_was_not_meant` in `cli/tests/processes/recovery.rs` failed without this. It shares its setting, and the forwarder of `vouch`'s test, with the tests that had them, whose assertions are the same.

The scripts and tools that now take `bench`'s exit code 4 accept the same runs as before.

Another reader read the change to `remains`, and found no way to drop a replica over a second connection. A connection that is lost while the sound pages of a damaged leaf are read is opened again, but that save always fails, so nothing is dropped.
The shared setting and forwarder make the same steps as the code that they replace, and both older tests keep every assertion.
