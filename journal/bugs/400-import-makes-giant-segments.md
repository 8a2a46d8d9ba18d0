# Bug 400: an import between sealed records made giant segments

Status: fixed.

**Found by** an independent test of the tree and its storage.

**How it showed.** Files of 14 MB each stayed one node and were stored twice. One late put for each then took a node to 677 MiB, with a bound of 512.

**Cause.** An import cuts its range out of a segment, and the empty part is a segment too. A segment was split only if its patch showed it to be crowded, and one without pages has no patch.

**Fix.** An empty segment is crowded by its first put, and a crowded one without pages splits as any leaf does. Crowding is also judged when a segment is written from memory or copied.
A segment of over 4 MiB always counts as crowded, so that those of earlier releases are split too.

**A mistake on the way.** Saving a segment could now change what it needs, and a checkpoint saved nodes without telling their indexes. The simulator's seeds failed an assertion there. Saves are now tracked as edits are.

**Test.** `a_bulk_load_between_sealed_records_makes_ordinary_leaves`. The rule for over 4 MiB has no test.
