# No command takes effect after a later one

## The problem

The network dropped the request of `set retention 1h` for some seconds. The command exited with 4, and its kernel went on sending. The operator ran
`set retention off` and imported 1,000 old records. Then the first request arrived, and all 1,000 were removed. Every request had the same flaw: the last to
arrive won. A write's id stops a second application, but not a late first one.

## Options

| Option | For | Against |
|---|---|---|
| A version of the settings, which each `set` names and raises | Exact, and any machine can pass it on | A new log entry, so nothing before `upgrade finalize`. It covers neither holds nor range deletes |
| The machine orders its connections, with no new field | It covers old tools too | The numbers of connections do not rise across I/O threads, and the core never hears of a connection that has sent nothing |
| A range delete fails if its range was written since it was issued | Exact | Scanners write all the time, so deleting a busy depot would never succeed |
| Refuse a range delete whose `WriteId::stamp` is old | No new field | Old clients keep a stamp for a minute, so a command would have to wait that long before it exits |
| **A deadline on the cluster's clock** | It covers every change, in any range, through any proxy | A command that is killed ends before its deadline |
| **A ticket from the machine that obeys** | Exact and free of clocks, even for a killed command | It orders only what one machine obeys |

None but the last two was built. The aim was one mechanism, and it took two, since each fails where the other works. They share one rule and one field
(`Validity`): a change begins only while its sender is known to be waiting.

**The deadline.** A sender adds the time for which it will wait to the last stamp that it heard. A leader checks that just before it proposes. From then on the
log keeps the order: a later write to the same keys is behind the entry, or the entry is never committed. Between machines no field was needed, since an envelope
has its sender's clock and a query its time left. A command that stops trying early waits for its deadline before it exits with 4.

**The ticket** (`machine/tickets.rs`). The tool asks the machine for its status, and gets a rising number. The machine refuses a lower number than one that it has
obeyed, whether or not that command changed anything. Settings and drains are taken only by the roster's leader, to which the others refer the tool, and each
election voids that leader's tickets. A tool that is refused in this way is evidently alive, so it draws another.

Both are fields of the clients' protobuf. No log entry or peer's message changed, so they work in format 7.

## Each request

| Request | Why it cannot come after a later one |
|---|---|
| `set`, `cert revoke`, `cert reinstate`, `drain`, `drain --cancel` | A ticket of the roster's leader, and a deadline. `drain` used to send nothing if the machine was draining already, which would not have shut out a late cancellation |
| `hold`, and the holds of `check` | A ticket of each machine, and a deadline. `hold` succeeds only if every machine has answered |
| `vouch`, `remains --discard`, `fork` | The same. A ticket is good for one process, so a word about one disk never reaches the next start |
| `upgrade finalize` | The same. Besides, the format only rises, so no later command undoes it |
| A move, `delete --in-handoff` | A ticket of the machine that passes it on, and a deadline at the group's leader. A move changes no record, and the other touches only leaves that still cannot be read |
| The steps of `vouch --accept-loss` and `delete --unreadable` | A deadline. Those for a live group have no ticket, since hundreds go through one machine at once. A recovery's steps name its number, and a reversion touches only a leaf that is still damaged |
| A range delete, `expire`, `put`, `delete`, and the puts of `import` and `restore` | A deadline for each step, which a proxy passes on |
| `init`, a machine's request to join, scattering before a load | None is needed. A member refuses the first, the roster remembers who has left, and the last changes no record |

## What is left

- A write of a command that was **killed** can land until its `--timeout` has passed. So can a setting whose connection broke, unless a later setting has been made.
- A change that is in the log of a group with no majority is committed when the group returns. Only a later command for the same group is ordered after it, so the manual says to repeat a `set`.
- The deadline assumed that the leader's copy of the cluster's clock lags the one that gave the stamp by less than the margin. That was wrong: see [bug 525](bugs/525-lagging-leader-takes-late-writes.md).
- Machines, proxies and tools of `53923e61` ignore both fields. gRPC has neither, and no operator's request.
- A group that is cut off from the roster goes on expiring by its old setting. `set` names its machines, and they now refuse old puts in place of losing them.

## Costs

A write grows by about six bytes. An operator's change takes one more round trip, and settings need the roster's leader to be reachable. After a recovery's leap of the clock,
each write in flight is refused once more. A slow link could make every attempt of an import late, so after one such refusal a patient write names its latest deadline.
At first an import also waited out the writes that only reserve its ids. They change no record, and one test took 180 s for it, so they are exempt.
About 330 lines were added, without tests, and about 20 deleted. Throughput was not measured.

## Replaced tests

`locate_and_admin_reach_their_machine` demanded an unknown outcome of a `vouch` at a machine that hangs up on every request. That machine now never gets the command,
so the test demands a refusal there, and an unknown outcome at one that gives a ticket and then hangs up.

## Promises rewritten

D6 ended "A deadline cancels nothing else." Before that it now says "A write that is in no log by its `not_after` is never applied."

## A command that is killed

D107 said that no write lands after its command has exited, while the guide excepted a command that was killed. We looked for a way to make the stronger one true.

**It cannot hold for every later writer.** Take a write that the network holds up, and a later write of the same key that is confirmed meanwhile. In one run the first command was killed in between, and in the other it still waits. The cluster has heard the same in both.
To refuse the write in the first run, it must refuse it in the second. A live command could send it again, but would then never finish on a key or a range that is written more often than once in a round trip. Deleting a busy depot is such a case.

| Option | Verdict |
|---|---|
| Refuse a command's write if its keys have changed since it was sent | Not built, for that reason. It would also make every `put` read its leaf, and so fail on a damaged one |
| A second process that outlives the command | Not built. The caller waits for the one that it has killed |
| Have a write hold only while its connection is open | The close travels behind the write that is held up |
| **A note on the command's computer, which the next command heeds** | Chosen. A script that kills a command and tries again is the usual case |

A command notes until when its writes may land, in a locked file beside the marks (`cli/src/killed.rs`). `put`, `delete`, `expire`, `import` and `restore` first wait out any such file of their cluster that nobody holds. Commands that only read do not wait.
At first a `restore` that was run again waited two minutes, since it gives each write twelve timeouts to outlast an outage. An attempt now names one timeout, and only a write that has been refused as late names all of its time.
Commands also wait out SIGUSR1, SIGUSR2, SIGALRM and SIGXCPU now, as they did four other signals. D107 and the guide both say what is left: after a crash or SIGKILL, other writers must wait for the timeout.
`a_command_waits_out_the_writes_of_one_that_was_killed_before_it` is the test.
