# Bug 420: `--extra-fields keep` dropped fields that were null

Status: fixed.

**Found by** a reading of the code, and then shown by a unit test.

**How it showed.** The stored object lacked each member whose value was `null`.

**Cause.** Nulls were removed as the line was parsed, because an export gives a text key's depot as null.

**Fix.** A null counts as left out only where a field is looked up by its role.

**Test.** `a_null_is_kept_with_the_other_extra_fields`.
