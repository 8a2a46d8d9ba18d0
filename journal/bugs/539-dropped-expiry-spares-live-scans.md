# Bug 539: once an expiry's note was dropped, deleted live scans were restored

Status: fixed.

**Found by** an independent test of the [notes of why records went](../why-a-record-went.md).

**How it showed.** More depots expired in one group than its notes had room for. Of 10,000 scans that were then deleted one by one, in a depot with no retention, a restore brought back 5,588.

**Cause.** A group that had dropped a note reported all its keys as expired, whatever their depots and dates. Only the latest 4,000 deletes have notes, and only those remove an expired scan.

**Fix.** Notes of expiries and of leaves that were given up are never dropped. Neighbours are joined, those of the nearest depots first. A joined note also covers the later scans between its parts, so a group keeps the latest date that has expired, and the feed's pages and the backup's links carry it.

**Test.** `expiries_that_outgrow_their_room_stay_covered_and_cover_no_other_depot_or_date` and `an_expiry_that_spans_depots_spares_no_later_scan`.

**Cost.** A page of the feed has one more field. Within a joined note, a scan that is older than one that has expired counts as expired, so [bug 341](341-corrected-scan-expires.md) applies to its delete.
