# Bug 791: slow feeds by depot take a node past its memory bound

Status: fixed.

**Found by** an independent test of the guards against one caller.

**How it showed.** Sixteen gRPC feeds of 256 depots each, whose readers were slow, took a node to 432 MiB, or to 1,086 with large values, where its bound was 272.

**Cause.** Each range of a feed asked for its page at once. The gateway charged 32 KiB for each, but a page ends with the row that passes that size, and keeps the buffers into which it was read.

**Fix.** A feed of several ranges waits for 32 pages at a time, and its ranges take turns. If none comes for 100 ms it asks for 32 more, so that ranges which are down hold back no others. A page under way is charged at three times the largest that the feed has had.

**Cost.** A feed of 256 ranges takes eight round trips for its first pages. Each 32 ranges that are silent delay the others by 100 ms. A caller's allowance holds fewer feeds that are catching up.

**Test.** `a_feed_of_many_ranges_asks_for_few_pages_at_once_unless_those_do_not_come` in the client's tests.
