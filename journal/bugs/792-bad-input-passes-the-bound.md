# Bug 792: a bad list of depots, or a forged cursor, takes a node past its memory bound

Status: fixed.

**Found by** an independent test of the guards against one caller.

**How it showed.** 120 gRPC calls with 4 MB of junk in `depots`, whose refusals were not read, took a node to 681 MiB of the 272 that it may have. Three cursors of 15 MiB, each with one piece and millions of receipts, took it to 346.

**Cause.** The refusal quoted the whole list, in a header for which nobody is charged. A cursor was charged only for its pieces until it had been decoded.

**Fix.** Every gRPC status is cut to 900 bytes, and the refusal of a list quotes only the start of the entry at fault. A cursor is charged by its length before it is decoded, as it was afterwards.

Our first version charged any cursor so. A long one that was plainly damaged was then refused as an overload, which the Python tests forbid.

**Cost.** A longer message loses its middle.

**Tests.** `a_refusal_quotes_little_of_its_request` in `grpc/failure.rs`, and `a_cursor_with_millions_of_receipts_is_refused` in `processes/access/long_lists.rs`.
