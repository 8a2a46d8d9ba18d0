# Bug 488: `import` misread more literal zones and dates

Status: fixed.

**Found by** an independent test of the clients and connectors.

| How it showed | Cause | Fix |
|---|---|---|
| A format with `GMT +01:00` was read as UTC, and one with `utc` or `:00Z` was not | The fix of bug 461 compared words that could hold digits and signs | Names are matched as letters in any case, and an offset other than zero leaves the zone to `--time-zone` |
| `02012027` and `270102` were stored in 1970 | Only dates with a full year first were questioned | The day or the month may be first, and in a file the year may have two digits |
| `11500` by `%H%M%S` was 11:50:00 | A spreadsheet had dropped a zero, and the parser takes what digits there are | The time is written again in the format, and refused if a run of digits was shorter than that |

An independent test of that fix found more of each: a format with a fraction, `-00:00`, and dates that had a short year or had lost a zero. Those are fixed too. A literal offset other than zero was [bug 519](519-literal-offset-is-ignored.md).

We considered questioning every number that is no present-day time. That would refuse the exports of scanners whose clocks were never set.

**Tests.** `a_literal_zone_is_utc_only_if_it_has_no_other_offset` and `digits_that_may_be_a_date_or_have_lost_a_zero_are_refused`.
