# Bug 852: `backup` fails at a low limit on open files

Status: fixed.

**Found by** an independent test of clients.

**How it showed.** With a limit of 48 or less and three machines, a backup of eleven parts failed with "Too many open files", and at 40 it advised `--partial`.

**Cause.** Each of the eight workers has a runtime, a socket for each machine and a file, whatever the limit. So 1,024 files would not do for a few hundred machines either.

**Fix.** `backup` and `restore` start only as many workers as the limit allows for that cluster.

**Cost.** They are slower under such a limit.

**Test.** `backup_files::a_backup_and_a_restore_make_do_with_few_open_files`.
