# Bug 518: `delete --to null` emptied every later depot

Status: fixed.

**Found by** an independent test of the clients, as a lead.

**How it showed.** `delete --from 17 --to null --yes` exited with 0, and removed depot 18 too. So did `@1700000000`.

**Cause.** A bound that is not recognised is text, and text lies above every depot. Each earlier fix had added forms to a list.

**Fix.** `delete` refuses any `--to` of plain text if the range's first record is a scan. Every command also refuses `@SECONDS` and a date with its month in words.

**Cost.** Whoever means such a range must escape the bound's first character. A range of text keys is deleted as before.

**Tests.** `a_delete_of_scans_does_not_end_at_a_word_unless_that_is_escaped` and `a_time_in_any_common_form_is_no_bound`.

**A second attempt.** An independent test of the fix put a record that is no scan at the start of a depot, and every depot was emptied again. The refusal now also holds if the first key lies below all text. The first test has that case, and failed.
