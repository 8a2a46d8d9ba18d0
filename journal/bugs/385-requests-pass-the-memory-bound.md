# Bug 385: cursors, lists of depots and replies to `where` passed the memory bound

**Found by** independent tests of the guards and of the design.

**How it showed.** Nodes with a bound of 272 MiB reached 600 to 1,676.

**Cause.** A cursor was charged only after it had been decoded, and a selection was charged a constant. Three lists of large replies lacked `where` and summaries.

**Fix.** A cursor is charged for its number of pieces before it is decoded, and may have 100,000. The charge alone did not refuse a caller's first cursor of 300,000. A selection over gRPC lists at most 10,000 runs of depots, and is charged for them. `Outcome::is_read` names every outcome, and replaces the three lists.

**Cost.** A longer list of depots needs several calls. Operators' reports are still not dropped for lack of room.

**Tests.** `a_cursor_with_too_many_pieces_is_refused` was written with the limit. `a_list_of_depots_beyond_the_limit_is_refused` and `unread_replies_to_lookups_of_parcels_and_to_summaries_are_bounded` failed without the fix.
