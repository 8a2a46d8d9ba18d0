# Bug 369: `import` merged rounded parcel ids, and a leap second with the one before it

Status: fixed

## How it showed

An independent test of field use saved long numeric ids with a spreadsheet, which wrote twenty of them as `3.40434161094043E+017`. An independent trial imported second 60 with `--time-zone`. In both, different records got one key.

## Cause

Any text passed for a parcel id. The time library reads second 60 as 59, and only times with an offset were checked for that.

## Fix

A parcel in CSV that has the form of a rounded number is a bad line, quoted or not, since some spreadsheets quote every cell. `scan --csv` writes a real id of that form in hexadecimal. A leap second is refused in every format. The library does not say that it met one, so `is_leap_second` changes each `60` in the text and sees whether the second follows.

## Test

`a_parcel_id_that_a_spreadsheet_has_rounded_is_refused` and `a_leap_second_is_refused_however_it_is_written`.
