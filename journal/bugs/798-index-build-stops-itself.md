# Bug 798: with many shards and a small cache, a build of the index all but stops

Status: fixed.

**Found by** an independent test at the limits.

**How it showed.** Idle nodes with eight shards and 64 MiB of cache indexed 1,200 to 14,000 of 12 million records a second, under "All is well".

**Cause.** The sorts filled the memory, and a machine that is short of memory paused the sorts, which alone could free it. It also took only 256 KiB of entries for each checkpoint, which came every five seconds.

**Fix.** A sort's buffers shrink with its shard's share of the memory, and it writes its pieces early instead of pausing. **That alone changed nothing:** three runs made 700 to 12,600 a second. A machine whose entries wait for a checkpoint now takes one every 100 ms, and one run then made 78,000 a second. `status` names the machine that is short.

**Cost.** Such a machine takes up to ten checkpoints a second while the index is on. The build is still several times slower than with one shard.

**Tests.** `a_leader_that_has_no_memory_to_spare_goes_on_sorting` and `a_member_that_has_no_memory_to_spare_hastens_its_checkpoints_for_the_build` in `machine/races/index_pace.rs`.
