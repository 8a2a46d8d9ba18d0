# Bug 800: lookups of parcels with large scans collapse

Status: open. The repeated reads are gone, and the flood is served if cores are free. It still collapses on crowded ones.

**Found by** an independent test at the limits.

**How it showed.** For parcels with 64 cold scans of 60 KB, two callers of `where` got 29 answers a second, and 200 got none.

**Cause.** Each page read all its candidates, although it holds four of them. The searches of 200 lookups then outlasted their time.

**Fix.** A lookup reads its candidates in order, as many at a time as are likely to fit, and ends the page when the next would not (`machine/parcels/lookup.rs`). The first batch goes by the sizes that the machine has lately seen, so small scans are still read in one step.

**Cost.** A lookup of many small scans takes a further step just after its machine has started or has read a large one. A flood of lookups is still not shed, which is bug 680, and `known_680_a_flood_of_lookups_is_shed_and_spares_the_scanners` shows that.

**Test.** `a_lookup_of_large_scans_reads_each_about_once` in `machine/races/index_pace.rs`.

**Case** of what is left: `tests/known-issues/800-lookups-of-large-scans-collapse.py`. It missed in the runs in which two callers got 21 answers a second or more: 200 callers then got 43, and 600 got 101, with no failure. In one more run, 200 got 28 and 61 calls failed. The original script agreed, with 79 and 146, where `d796e2ab` gave none.
When it shared its three cores with three other cases, two callers got 6.6 answers a second, and 200 got 0.1.
