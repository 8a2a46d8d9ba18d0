# Bug 58: one torn sector of the log stopped every start

Status: fixed

## How it showed

An outside review made one unused sector of the log unreadable on two machines, as a power cut can. Neither started again.

## Cause

Any failed read of the log failed the start, since the sector might hold the newest frame.

## Fix

A piece that cannot be read is read sector by sector. If the readable frames have no gap, and reach every mark and watermark that there is, the bad sectors held
nothing that was confirmed, and are overwritten. Otherwise, and if no mark or watermark speaks for the disk, the start still fails, and names the sector.

## Test

`watermarks::an_unreadable_sector_of_the_log_is_rewritten_only_if_the_watermark_shows_it_to_be_unused`. Without the fix the start failed.

## Cost

None.

## Second reading

An independent reader looked for a confirmed frame that could be overwritten, with a mark that is stale, missing or a stand-in's, and found none. That was by reading only.
