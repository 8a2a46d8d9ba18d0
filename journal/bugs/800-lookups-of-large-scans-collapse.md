# Bug 800: lookups of parcels with large scans collapse

Status: fixed.

**Found by** an independent test at the limits.

**How it showed.** For parcels with 64 cold scans of 60 KB, two callers of `where` got 29 answers a second, and 200 got none.

**Causes.**

1. Each page read all its candidates, although it holds four of them.
2. Nothing held lookups back ([bug 680](680-flood-of-lookups-by-parcel.md)), so on crowded cores their searches outlasted their time.
3. A lookup's sixteenth page competed with new lookups' first ones, and its refusal wasted the other fifteen.
4. A read whose page had come joined the end of its leader's queue again. The disk outran the answers, so most pages were dropped unused and read again.

**Fixes.**

1. A lookup reads its candidates in order, as many at a time as are likely to fit, and ends the page when the next would not (`machine/parcels/lookup.rs`). The first batch goes by the sizes that the machine has lately seen, so small scans are still read in one step.
2. Lookups have [windows and queues](../a-flood-of-lookups.md#the-second-attempt).
3. A later page goes ahead of its own caller's first pages, at the client and at the machine.
4. Reads take their turns before they go to the disk, and are answered as soon as their pages come (`replica/overload/read_backlog.rs`).

**Cost.** A lookup of many small scans takes a further step just after its machine has started or has read a large one. A replica has the disk read for about 4 MiB of large answers at a time, so a caller's cached read can wait behind its cold ones.

**Tests.** `ten_times_the_peak_of_lookups_of_large_scans_serves_as_many_whole_answers` in `crates/sim/tests/sim/parcel_floods.rs` counts the goodput, which without the last three fixes was one whole answer in four seconds. `a_lookup_of_large_scans_reads_each_about_once` in `machine/races/index_pace.rs` and `a_burst_of_cold_large_reads_reads_each_page_about_once` in `machine/races/memory.rs` count the reads.
