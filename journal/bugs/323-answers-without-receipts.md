# Bug 323: `where`, counts, exports and the gRPC feed hid a rollback

**Found by** independent tests of the queries and of the clients.

**How it showed.** After all machines had gone back to images, `where` told the client that wrote a scan that there was none. Python clients that had seen it by `where`, `export` or `count` were served the old data by `get`.

**Cause.** The questions to the index carried no receipts, and their answers had none. A response had room for one group's receipt, so those that several groups have a part in went without.

**Fix.** Such responses have a list of receipts, in both protocols. A client keeps them, and asks again with its earlier receipt of any group that has had an election since. A lookup by parcel ends by having the groups check the receipts that were presented, with a question that format 8 has, so it needs no `upgrade finalize`.
If one cannot be checked, the answer has a gap. A refusal as rolled back is no longer turned into a gap. The gRPC feed takes receipts too.

**Cost.** An answer of `where` grows by about 22 bytes for each group. After elections, a Python stream begins again at its cursor once for each such group, and a `where` is repeated once for each 16 of them. Neither was measured.

**Tests.** `a_lookup_by_parcel_gives_receipts_and_checks_them` and `test_every_kind_of_read_gives_receipts_and_checks_them` run on real processes. The second fails with the program from before the fix.
