# Bug 415: running clients went on trusting a retired authority

Status: fixed.

**Found by** an independent check of clients' requests against the promises.

**How it showed.** Ten seconds after `cert retire`, a running `changes --follow` and a Python client still took the answers of a machine with a certificate of the old key.

**Cause.** A Rust client reread its files only when it dialled. Python reread them only after a failure, and gRPC redials by itself with the old roots.

**Fix.** While in use, both reread their files every half second, and drop the connections that were made under an authority which has gone. A Rust client whose own certificate is not valid under the new `ca.pem` still keeps all its earlier files, since that is how a replacement looks halfway.

**Test.** `tests/known-issues/fixed/415-clients-trust-a-retired-authority.py`.
