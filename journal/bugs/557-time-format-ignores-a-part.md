# Bug 557: `import` ignored a part of some time formats

Status: fixed. `ddb46317` has it too.

**Found by** an independent test of imports.

**How it showed.** With the slip `--time-format '%F %H:%M:%s'`, two scans of one minute became one record, and the command exited with 0. With `%I:%M PM`, the evening was stored as the morning. `UTC–05:00` with an en dash was read as UTC.

**Cause.** The parser accepts `%s`, and `%I` without `%p`, and then builds a time from the other fields. Our search for a literal offset knew no dashes.

**Fix.** A format with `%s`, a literal `PM`, or an hour of twelve without `%p` is refused, with the field to use. A dash counts as a minus sign.
An independent test of that found more of the kind, such as `%W` for the second, and two fractions. So a field that we do not list is now refused, and so is an ending such as `AM` or `p. m.`.
Other literal text is still only matched, even a word for the afternoon in another language.

**Test.** `a_format_is_refused_if_a_part_of_the_time_would_be_ignored`, which failed without the fix.
