# Bug 44: small false reports

Status: partly fixed

An outside review listed these. Each was reported without a script.

| How it showed | Cause | Fix | Test, which fails without the fix |
|---|---|---|---|
| Importing `23:59:59Z` and `23:59:60Z` for one parcel counted two records and stored one | The parser reads second 60 as second 59 | A leap second is refused with an error | `a_leap_second_is_not_taken_for_the_second_before_it` in `client/src/scan_key.rs` |
| `9999-12-31T23:59:59Z` was "not a time", though Python prints it | The library's timestamps end a day earlier | The time is computed from its date, clock and offset | `the_last_second_of_the_year_9999_is_a_time`, in the same file |
| Python's `put(None, value)` wrote the empty key | Protobuf takes `None` for a field that is not set | `None` is a `TypeError`, and `put_many` checks every record before it sends any | `test_none_is_not_taken_for_an_empty_key_or_value` |
| Python's `str(Key)`, typed back, named another key | It escaped no backslash, and showed a short key as `b'k'` | It escapes as the program does | `test_the_program_reads_an_awkward_key_back_from_its_text` |
| The guide's wait between two machines of an upgrade ended when no machine answered | `jq -e` of version 1.6 succeeds on empty input | The loop uses `jq -n` and `input`, which fails on it | `the_documented_wait_of_an_upgrade_ends_only_when_every_machine_is_up` in `cli/tests/processes/monitoring.rs` |

## Tests that changed

`test_any_key_can_be_shown` expected `b'k'` for the key `k`, which is the false report. It now expects `k`.

## Cost

Input with a leap second, which was accepted, is refused. `put_many` holds all its encoded records in memory at once.

## Second reading

An independent reader found that `T06+06:00`, an hour with an offset, was refused as a leap second. That is fixed, and the leap second's test failed on it before.
Of 150 random keys that Python printed, `rightlink get` found all but those of exactly 4 or 12 bytes, which print as bounds. That is open: `tests/known-issues/44-python-prints-a-key-as-a-bound.py`.
The change to `test_any_key_can_be_shown` is as strict as before.
