# Bug 315: a truthful `vouch` lost the last write

An independent test of replication cut the power just after a put, and damaged the last frame of one log. The `vouch` that `status` advised then lost the put.

The watermark was synced up to 100 ms after a write was acknowledged, so the damaged frame passed for a torn write. Every batch now waits for the watermark's sync, and the thread that synced it later is gone, as is the simulator's model of the lag.
A start still reads the sector in which earlier builds noted their progress.

This reverses [an earlier decision](../write-path-disk.md), and costs a second sync for each batch. It was not measured again. That entry found an idle client's median insert to take 1.6 ms in place of 1.1.

The script `rule9-truthful-vouch-loses-nothing` failed while the simulator's watermarks lagged. `no_batch_is_reported_before_its_watermark_is_synced` tests the real disk.
