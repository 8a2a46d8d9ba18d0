# Bug 769: a purge of one of two scans that share an entry never succeeded

Status: fixed.

**Found by** an independent test of earlier leads, on real processes of `d796e2ab`.

**How it showed.** Two scans had one depot and time, and parcel ids that differed only after 1,011 bytes. A purge of one exited with 1 each time.

**Cause.** The index cuts long ids short, so the entry was the other scan's too, and rightly stayed. The command accepted that only if the purged key itself had a record again.

**Fix.** It accepts an entry that any record needs. The entry has nothing that the other scan's key lacks.

**Cost.** None.

**Test.** `purge::an_entry_of_the_index_that_another_scan_shares_holds_up_no_purge`, on processes.
