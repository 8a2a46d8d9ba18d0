# Bug 802: with hundreds of host names, `status` calls running machines down

Status: fixed.

**Found by** an independent test at the limits.

**How it showed.** Of 250 machines with host names, about 145 were counted, and `status` advised starting the rest. An `init` of 1,000 nodes also failed with "no greeting came within 5s", whatever its timeout.

**Cause.** All the names were looked up at once, which overflowed the name server's socket. The C library asks again after 5 s, and a probe had 1.25 s, lookup included. The 5 s of `init` were a machine's patience with a caller on a busy computer.

**Fix.** A process makes 32 lookups at a time (`resolver/src/gate.rs`), those of `init` included. A probe first waits for its name, and `status` says which names had no address. An operator's connection whose opening fails after 5 s or more dials again until its timeout. Neither the 250 names nor an `init` of 1,000 nodes has been run to its end since.

**Cost.** A name that hangs adds a quarter of the timeout to a probe. While all names hang, 128 lookups begin each second.

**Tests.** `lookups_begin_a_few_at_a_time_even_if_all_of_them_hang` in the resolver, and `an_operators_request_outlasts_a_machines_patience_for_a_greeting` in the client.
