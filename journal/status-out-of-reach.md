# `status` when no machine can be reached

Behind a load balancer, a forwarded port or a proxy, `status` got the roster, dialled the advertised addresses in vain, and reported every machine down and
every group's keys refused, while puts at the same address worked. It already tried a leaderless group through other machines, but only through those that had
answered at their own addresses.

| Option | Verdict |
|---|---|
| Take the status of whichever machine is behind the address | Its groups would seem to have one replica of three, and the advice would be to bring back machines that are running. A balancer also changes the machine between looks |
| Fail with exit code 3 | Honest, but it says nothing of the groups, and scripts that read the cluster's id from `status --json` would break |
| **Read from every group through the given address, and report only those answers** | Chosen (`census/src/indirect.rs`, about 70 lines in all). A group is seen serving, seen refused, or unknown, as all are behind a proxy |

`forwarded_port.rs` fails against `53923e61`. It also kills two of three machines, and demands that this outage is reported through the same address.

If some machines answer at their own addresses and others do not, the silent ones are still listed as down, beside a line that says which groups they were seen to serve.
