# Bug 680: too many lookups by parcel all fail, and take other requests with them

Status: open.

**Found by** offering 20,000 a second to 1,000 nodes on 22 cores.

**Cause.** One is known. Neither a client nor a machine holds lookups back when their searches are slow, and those searches are served before any client's request.

**What failed.** [A window in each](../a-flood-of-lookups.md) ended the collapse in the simulator, and [not on 300 real nodes](../a-flood-of-lookups.md#on-300-real-nodes). It is kept as a patch.

**Test.** `known_680_a_flood_of_lookups_is_shed_and_spares_the_scanners` in `crates/sim/tests/sim/parcel_floods.rs` shows the known cause.
