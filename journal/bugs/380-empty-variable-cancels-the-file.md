# Bug 380: an empty variable cancelled `tls` or `cluster-id` in the settings file

**Found by** an independent review of the design.

**How it showed.** With `RIGHTLINK_TLS=` from a template, a node whose file had `tls` served callers without certificates. With `RIGHTLINK_CLUSTER_ID=`, it joined another cluster.

**Cause.** "Empty means unset" was written twice. The three flags that all commands share named their own variables, so an empty one counted as given, hid the file's line, and was dropped only later.

**Fix.** One function, `settings::with_variable`, gives every flag its variable, and gives none if that is empty. A flag that is given as `--tls=` still overrides the file, as every flag does.

**Cost.** Whoever turned a file's `tls` off with an empty variable must remove the line.

**Test.** `an_empty_variable_cancels_no_line_of_the_file` failed without the fix.
