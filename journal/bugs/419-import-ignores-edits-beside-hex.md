# Bug 419: `import` ignored edits beside `key_hex` and `value_hex`

Status: fixed.

**Found by** a reading of the code, and then shown by a unit test.

**How it showed.** An export whose depot, time, parcel or value had been edited was imported with the old key or value, if the line also had the hexadecimal form.

**Cause.** That form took precedence, since the readable one may be inexact.

**Fix.** A readable field must be what an export would print for those bytes, or the line is refused. Times under `micros` are compared as floating-point numbers, since many programs that pass JSON on round them.

**Test.** `an_edit_beside_the_hexadecimal_form_is_refused_and_not_ignored`.
