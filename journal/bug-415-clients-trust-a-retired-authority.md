# Bug 415: running clients go on trusting a retired authority

Status: open.

**Found by** an independent check of clients' requests against the promises.

**How it shows.** After `cert retire`, a new client refuses a machine that has a certificate of the old key. Ten seconds later, a running `changes --follow` and a Python client still take its answers. Python even connects anew after that machine restarts.

**Cause,** from reading. Only a node or a proxy reviews its open connections. A Rust client rereads its files only when it dials. Python rereads them only after a call has failed, and gRPC redials by itself with the old roots.

**Fix to try.** Have both clients reread their files regularly, and close their connections when the authorities have changed.

**Test.** `tests/known-issues/415-clients-trust-a-retired-authority.py`.
