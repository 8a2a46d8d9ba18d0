# Bug 486: `delete --to now` emptied every later depot

Status: fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** `delete --from 17/2027-01-01 --to now --yes` also removed depots 18 and 200. So did a bound in Unix seconds, a date with the day first, `+18`, and a depot and a time with no slash between them.

**Cause.** Each is valid as text or as a depot, and the list of forms that are refused as misleading lacked them.

**Fix.** They are on that list, so every command refuses them, and prints a real key of such a form with an escape.
We did not refuse every range with a time at one end and text at the other. The feed and `status` print such ranges, and programs give them back. Any other word is therefore still text, which lies after all depots.

**Test.** `a_time_in_any_common_form_is_no_bound`.
