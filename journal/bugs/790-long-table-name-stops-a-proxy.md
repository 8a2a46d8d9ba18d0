# Bug 790: one caller's oversized table name stalls all of a proxy's callers

Status: fixed.

**Found by** an independent test of the guards against one caller.

**How it showed.** A reader sent a proxy a `locate` whose table's name filled the frame. Each such request stalled all the proxy's callers for two seconds.

**Cause.** Nothing bounded the name. The proxy added its own fields, the frame passed its limit, and the machine closed the connection that all the proxy's callers share.

**Fix.** A connection refuses a name that is longer than a key may be. It checks all sizes before roles, so that no denial quotes an oversized field. The name also counts toward the memory of requests that wait for their deadline's machine. By reading, the request's other fields are bounded where they are decoded.

**Cost.** A request that is both too large and not allowed is refused as invalid, and no longer as denied.

**Test.** `a_tables_name_that_fills_the_frame_is_not_passed_on` in `net/clients/hoarding.rs`.
