# Bug 395: retention of a sealed index failed other depots' requests

**Found by** an independent stress test. With 15 million indexed scans, a new retention failed 7,064 of 50,000 requests for other depots.

**Cause.** The sweep counted its work in leaves, and a segment of 2 MiB as one. It proposed up to 900,000 removals in a tick, and never asked whether the last had been applied.

**Fix.** It counts entries. It reads at most 4,096 in a tick, and can stop inside a segment. It proposes at most 512 removals, and no more until those are applied or while its machine's checkpoints are behind.
Removals unseal a segment, which changes its version. So a changed version now spares a candidate only if the group has taken over leaves meanwhile, or most of each batch would wait for the next pass.

**Cost.** A group removes at most 10,000 entries a second. If its entries come faster than that for good, old ones pile up, which costs space and changes no answer.

**What failed.** Our first budgets were four times as large. With a debug build on a crowded computer, one run then failed 502 requests, and another none, but its requests took about 400 ms throughout the sweep.
The build pauses while any member is short of memory. The sweep must not, since it is what frees that memory.

**Test.** `the_sweep_removes_few_entries_at_a_time_and_all_in_one_pass` in `races/index_pace.rs`. Without the bound on removals, 8,192 went at once.
The stress test then failed no request, in one run of a debug build on a crowded computer. Its slowest took 1.5 s, against 0.3 s without the index.
