# A damaged TLS record stopped a node

The audit lost one node in `proxies-tls` and three of five in `upgrade-tls`, while its Go clients were short of CPU. Each had panicked in `Session::seal`.
`53923e61` has the same fault. It takes a valid certificate: finish the handshake, and then send a record that cannot be decrypted in place of the greeting.

The listener then wrote a refusal. `seal` assumed that writing to rustls could fail only for want of room, but a session that has failed returns its error from every later write.

`seal` now returns that error, and drops the plain text so that no caller can send it by mistake. Nodes, proxies, the Rust client and `bench` all share it. Making only the listener skip its refusal would have left the other four callers open to the same fault.

On real processes the record made `53923e61` exit with 101, and left this build running. A unit test in `access` sends the same record.
