# Bug 799: with many shards, a build of the index takes a node past its bound on memory

Status: open.

**Found by** an independent test at the limits.

**How it showed.** Idle nodes with `--shards 16 --cache-mb 64` and 10 million records went from about 285 MiB to 444 and 457 when the index was turned on. The bound is 320.

**Cause,** in part. Each of a node's 32 leaders sorted in 8 MiB of its own.

**What was done.** A sort's runs, pages and ready queries shrink with its shard's share of the memory. One run then peaked at 389 MiB. `a_shard_with_little_memory_sorts_in_short_runs` tests that part.

**What is left** was not traced. Each leader still reads 1 MiB ahead and has its own outbox, and a group of the index takes entries without limit until a member has measured its shortage. The next design charges all three to the node before they are taken.

**Case.** `tests/known-issues/799-index-build-passes-the-bound.py` stores as many records as three cores can in 45 s. In two runs a node reached 337 and 338 MiB. Three runs on busier cores stayed within the bound, at 282 to 316.
