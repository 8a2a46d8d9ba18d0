# Bug 768: a full disk tore the last line of `rewind`'s file

Status: fixed.

**Found by** an independent test of snapshots, on real processes of `d796e2ab`.

**How it showed.** The disk of `--revert-writes FILE` filled after 12,800 records had been reverted. `import` refused the file, which was their only copy.

**Cause.** A write that failed left what it had written.

**Fix.** The file is cut back to its last synced length. The records beyond that have not been reverted.

**Cost.** None. A power cut or SIGKILL within the write itself can still leave half a line, which `import` names and which can be removed.

**Test.** `rewind::the_file_of_a_rewind_that_ran_out_of_room_can_be_imported`, on processes.
