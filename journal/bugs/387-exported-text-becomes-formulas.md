# Bug 387: `scan --csv` turned users' text into formulas

Status: fixed.

**Found by** an independent test with a spreadsheet.

**How it showed.** A spreadsheet ran a parcel id or a value that began with `=`. One formula read another row, and made a link of it.

**Cause.** Cells were quoted for CSV, which says nothing about formulas.

**Fix.** Such text goes in the hexadecimal column, so the export still comes back exactly. That covers `=`, `@`, and a sign that begins no plain number, also after a semicolon, a tab or a line's end, since a spreadsheet that splits there ignores our quotes. The usual remedy, a leading apostrophe, was not chosen: `import` could not tell it from an apostrophe of the user's. The cost is that such text is not readable in the export.

**Test.** `no_cell_of_an_export_begins_a_formula_whatever_a_spreadsheet_splits_at`.
