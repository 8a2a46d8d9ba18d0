# Bug 800: lookups of parcels with large scans collapse

Status: open. The repeated reads are gone, but the only run of the flood since then still collapsed. It had development builds on a very busy computer, where two callers got just 2.2 answers a second.

**Found by** an independent test at the limits.

**How it showed.** For parcels with 64 cold scans of 60 KB, two callers of `where` got 29 answers a second, and 200 got none.

**Cause.** Each page read all its candidates, although it holds four of them. The searches of 200 lookups then outlasted their time.

**Fix.** A lookup reads its candidates in order, as many at a time as are likely to fit, and ends the page when the next would not (`machine/parcels/lookup.rs`). The first batch goes by the sizes that the machine has lately seen, so small scans are still read in one step.

**Cost.** A lookup of many small scans takes a further step just after its machine has started or has read a large one. A flood of lookups is still not shed, which is bug 680, and `known_680_a_flood_of_lookups_is_shed_and_spares_the_scanners` shows that.

**Test.** `a_lookup_of_large_scans_reads_each_about_once` in `machine/races/index_pace.rs`.
