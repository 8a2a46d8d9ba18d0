# Retention and keys of a user's own design

**The problem.** A reading of the manual listed as a loss that retention takes any key of over 12 bytes in its depots for a scan's.

**Which keys those are.** Their first four bytes are a depot that the operator named, and the next eight are a time between 1990 and the horizon. So the fifth byte is zero, and today the sixth is between 2 and 6. No text has that form, nor does a small counter or a time in seconds, milliseconds or nanoseconds.

**Why the rule stays.** A parcel may be any bytes. So each such key is exactly what a client encodes for some scan, and the two puts are the same request. No rule on the stored bytes can keep one and expire the other.

**The two runs.** In one, a Rust program encodes the scan of depot 17, time 2^50 (in 2005) and parcel `0x01`, and passes those 13 bytes to `put`. In the other it builds the same bytes from a tenant, an order number and a flag. The operator then sets a retention for depot 17. The client library and every machine see the same bytes in both, and the first record must go (D61). So the second goes too.

| Option | Verdict |
|---|---|
| Spare keys whose parcel is not text | Scans with binary ids would never expire, and a user's key that ends in text still would |
| Mark scans in the put | The records that are stored have no mark, and neither do backups or the puts of released programs. All their scans would stay for ever |

What protects such keys is that the operator names the depots, and that `set retention` shows what would go and asks.

**Test.** `text_behind_a_depot_never_expires` and `the_expired_ranges_hold_exactly_the_expired_keys` in `crates/core/src/roster/retention.rs`. It was bug 507, and is now [in the fault model](../docs/fault-model.md#a-binary-key-spells-a-scan), by the two runs above. `a_binary_key_that_spells_*` in `crates/sim/tests/sim/retention.rs` replaces the expected failure. It has the same key, and demands the refusal that tells the program.
