# Installing, containers and small computers

## The problem

A trial as a new user found no package, image or dashboard. `cargo package` failed, since the crates beneath the client had no versions, and `protoc` refused the schema for Go.
[The manual](../docs/testing.md#what-has-not-been-run) says what has been run since.

## Packages

`tools/package` calls `tar`, `dpkg-deb`, `pip wheel` and `cargo package`. It takes a built program, so CI packs its one debug build, in 22 s, and tries the tarball, the `.deb`, the wheel and the Go example in 14 s.
A program on the packaged crates and `cargo install --git` took 47 and 69 s without optimisation, and nine minutes of CPU between them, so those two are run by hand.

- Versions were not enough. Cargo resolves one packaged crate against another only if that may be published, so the client and the five beneath it lost `publish = false`. They must be packaged together.
- `cargo install --git` still needs the name `rightlink-cli`, since the repository has other programs.
- The `.deb` restarts nothing, against Debian's custom. An unattended upgrade would otherwise restart every machine at once.
- The Go stubs are generated at each build, which also tests `go_package`. The Java options state the names that were the defaults, so no program changes.

## The StatefulSet

With no container engine at hand, four network and mount namespaces on a minimal Debian ran the manifest's own commands, variables and mounts, as its user and with TLS.
One member was killed, and a second was replaced by a new pod. With the host's `/dev/shm` the cluster served. With an empty one it refused until the first returned.

- The runbook advised mounting a new directory of the host's as `/dev/shm`. That belongs to root, so a node that is not root could keep no mark there. The manifest makes the user's directory first.
- A drained node exits with 0, and Kubernetes would start it again as a new machine. Its container now stays, idle. So there is no liveness probe, which would restart it.

## A fresh machine, and two cores

On a minimal Debian 12, `./demo` and `./test` named the `apt-get` command to a user without `sudo`. As root, `./demo` installed its packages and named the command for Rust. Given a toolchain, it built, without optimisation, and ran.
Debian 12's Go is too old for the Go modules here, so `./test --all` now names the command for a newer one.

The tests of real processes ran there without root, on two cores. That found two faults, which more cores hide:

- **Tests that start a second cluster never ended.** With four cores or fewer one cluster runs at a time, so the second waited for the first. A test's clusters now share a turn.
- **A flood of cancelled gRPC calls closed its connection,** in three runs of three. With one thread in the gateway, the connection's task seems to have run ahead of those that it had spawned, until their charges overdrew the caller.
  Reading now waits while more than 200 have yet to start, and three runs of three passed.

All 254 then passed, in 17 minutes. The other crates' tests were not run there.
