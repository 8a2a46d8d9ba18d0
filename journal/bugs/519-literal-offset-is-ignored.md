# Bug 519: `import` ignored a literal offset in a time's format

Status: fixed.

**Found by** an independent test of the fix of [bug 488](488-import-misreads-more-times.md).

**How it showed.** With `--time-format '%F %T+02:00'`, `import` asked for a zone such as UTC. Given that, it stored every record two hours late.

**Cause.** To the parser, the offset is text to skip.

**Fix.** A line is refused if its zone has another offset at that time, and the message names the `--time-zone` to give. We do not take the literal for the zone, since a hyphen and digits may be something else.

**Cost.** A format with such a literal that is no offset, as in `%H-%M-05`, must now read it as a field.

**Test.** `a_literal_offset_must_be_that_of_the_time_zone`.

**What the fix broke.** An independent test showed that it took the `-20` of `%d-%m-20%y` for an offset, and its advice then stored every scan 20 hours late. Digits that run into a field, or that a field parts from the sign, are no offset now, and an offset may have seconds. `the_hyphens_of_a_date_are_no_offset` failed without that.
