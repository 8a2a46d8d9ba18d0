# Bug 527: the Go example read its certificates once

Status: fixed.

**Found by** an independent test of the clients.

**How it showed.** After the authority's key was replaced, its puts failed with "certificate signed by unknown authority".

**Cause.** It built its TLS settings when it started.

**Fix.** It reads the three files for each new connection, which is the whole cost. Unlike the libraries, it does not end a connection by itself when an authority is retired.

**Test.** `tools/release/try-installs go` replaces the key under the running example.
