# Two releases in one cluster

The format has since become [the cluster's state](rolling-upgrade.md), which is the option that this entry rejects.

**The problem.** A greeting carried one number, which had to match. It covered the client protocol only, so two builds whose messages to each other differed would have
connected and misread them. Each kind of file had a number of its own, and a change to a log entry or a row changed none of them.

**What we did not build.** The usual handshake lets each connection settle on the newest version that both ends know. That is right for clients, and they
have it. It is wrong between machines: a leader encodes a log entry once, and it travels on and is stored as bytes. Two new machines would agree on the new
format, and the old third would get it anyway. A version in the roster, raised once all machines are new, would work, and would need one release where we need two. But
it is a step for the operator, it ends the way back, and it waits for every dead machine.

**Chosen:** a release writes one format and reads a range, and two work together if each reads what the other writes ([formats.md](../docs/design/formats.md)). One number
covers messages and disks, since the log is both.

**Noticing a change.** A test lists every encoded type from the source. Recorded bytes would cover only the variants that someone thought to record, and many of
the types are private. It fired on its first rebase, at a new field of the roster. It cannot see a layout that is written by hand.

**Tried** with three builds of `cae32b3` that differed only in their numbers: A writes 3 and reads 3, B reads 4 as well, and C writes 4. So this tests the handshake, and no
real change of format, of which there has been none. `tools/release/rolling-upgrade`, five nodes, 5,000 operations a second, unoptimised builds on a busy box:

| | Operations | Failed or wrong | Longest stall, ms |
|---|---|---|---|
| A to B | 75,000 | 0 | 149 |
| B to C | 75,000 | 0 | 207 |
| C back to B | 75,000 | 0 | 168 |
| A to C | Both sides refused, and logged why. The tool failed, as it should | | |

Starting A on a directory that C had used found [a bug](bugs/unnumbered.md#a-directory-of-a-later-format-was-called-a-failed-disk). B then ran on it, and the cluster was whole.
`status` shows a machine that it cannot understand as down, and only the logs say why.

**The systemd unit** passes `systemd-analyze verify`. Its command ran as its user on four machines in a network namespace, with TLS, by the steps of
[operations.md](../docs/operations.md). No systemd was running there, so the `systemctl` lines and the unit's sandbox have not been tried.
