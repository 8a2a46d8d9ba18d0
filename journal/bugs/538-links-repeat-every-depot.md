# Bug 538: under a retention, every link had a range for each depot

Status: fixed.

**Found by** an independent test of the [notes of why records went](../why-a-record-went.md).

**How it showed.** With 1,000 depots and 500 empty increments, the backup took 19 MiB in place of 100 KiB, and `--verify` took 62 MiB in place of 15. A week of `--follow` would have needed 11 GiB to restore.

**Cause.** To spare a restore the work, each link passed on all expired ranges until one needed them. But it stored them to do so, and the reader kept what it had read.

**Fix.** A link stores only the expiries that its own pages report. The reader takes 128 links at a time, and lets a key's later expiry take the place of its earlier one unless a link between them replaces that key (`archive/condensed.rs`). Storing differences from an earlier link's set would have made each increment read older links.

**Test.** Those of `condensed.rs`. One compares the fates of records in 1,000 random chains with and without it.

**Cost.** A link has about 40 bytes for each depot in which something expired since the last. Pruning writes a part again when more of its records have expired.
