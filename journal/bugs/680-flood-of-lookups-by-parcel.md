# Bug 680: too many lookups by parcel all fail, and take other requests with them

Status: fixed.

**Found by** offering 20,000 a second to 1,000 nodes on 22 cores.

**How it showed.** On 100 nodes with four cores, which serve about 30,000 lookups a second, ten times that left 400 a second after eight seconds. Inserts beside them failed, and a refusal took 9 s.

**Cause.** Nothing held lookups back. A client had no window for a request without a key, and repeated each at another machine after 120 ms of silence. A machine let 512 read at a time however slow their searches were, and those are served before any client's request. Searches then outlasted their time, and were wasted.

**Fix.** A client's lookups are a flow with a window and a queue, like the requests for one group. A machine keeps them in a fair queue, in front of a window that goes by the wait of their searches. See [the design](../a-flood-of-lookups.md#the-second-attempt).

**Cost.** A client's first burst of lookups leaves in rounds, from 128, and a machine's from 16. While a client's lookups are slow, it waits up to twice as long as the last one took before it leaves a silent machine that answers pings.

**Tests.** `a_flood_of_lookups_is_shed_and_spares_the_scanners` in `crates/sim/tests/sim/parcel_floods.rs` was expected to fail, and passes with its load and limits unchanged. `a_caller_that_looks_up_few_parcels_is_served_beside_a_flood_at_its_machine` tests the shares.
