# Bug 444: `--time-format` misread a literal Z, and a month in place of the minute

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** With `--time-zone`, times that ended in a literal `Z` were shifted. The format `%Y-%m-%d %H:%m` took the minute for the month.

**Cause.** The parser passes over literals, and keeps the last reading of a field.

**Fix.** A format that ends in `Z`, `UTC` or `GMT` is in UTC. One that reads a field twice is refused.

**Test.** `a_time_whose_format_spells_out_utc_is_in_no_other_zone`, and `a_format_that_reads_a_field_twice_is_refused`.
