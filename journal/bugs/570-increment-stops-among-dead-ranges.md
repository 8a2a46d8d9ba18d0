# Bug 570: `backup --incremental` never got past a long run of ranges that were down

Status: fixed. It was left by the fix of [bug 563](563-increment-gives-up-within-damage.md).

**Found by** an independent test of that fix.

**How it showed.** With three of five machines down, 55 neighbouring ranges were dead. Three commands in a row left out the same 24 of 69 readable depots, and each said that it had stored what it could read.

**Cause.** Keys that one group served at the last increment are asked about in order, and with few machines left to ask, each dead range takes up to two seconds. Only damage renewed the command's patience, since we feared that a dead group is refused a leaf at a time, and the command would run for hours.

**Fix.** Any refusal of keys that the last pass did not get to renews it. That deletes the special case.

Our fear was not borne out. In eight runs with 60,000 to 150,000 records in leaves of 16, and a timeout of 1 s, the command ended after 12 to 16 s. It may still hold where a machine knows only single leaves of a dead group.

**Cost.** In an outage the command goes on until it has crossed every such run. Two of the finder's layouts took 164 and 173 s, and lacked no readable key.

**Test.** `an_increment_saves_the_keys_after_a_long_run_of_ranges_that_are_down` fails without the fix. Its first drafts did not, since three sound machines refuse a dead range at once.
