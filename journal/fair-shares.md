# Fair shares of a proxy and of a machine's memory

## The problem

A proxy sent all its callers' requests down one connection to each machine, in order. So one caller's 1.6 GB of scans ([bug 46](bugs/46-pipelined-scans.md)), or its 32 MiB of puts on a link of 10 MB/s
([bug 49](bugs/49-long-request-cuts-a-proxy-off.md)), kept another's lookup waiting until it was refused. And each party had 256 MiB of a machine's memory, with no limit on the sum ([bug 65](bugs/65-memory-passes-its-bound.md)).

## A lane for each party

The proxy gives each party a lane of [the windows and queues](windows.md), as the gateway already did. That alone does not do, since a window counts requests and a flood has been sent before its first answer.
So in those lanes a request takes one more place for each kibibyte of its value or page, and a window has at most 4,096. A page is reckoned at 256 bytes a row. Larger rows are caught by the wait that the machine reports.

A proxy that is full refuses the oldest request of its longest queue, as fair queueing in a router does. Stale work for one slow range would otherwise keep all the room until its deadline.

We rejected two designs on paper. A connection for each party would lose the shared packets that a proxy exists for. Sizing the window by the mean of past answers lets a caller open it with small ones, and then ask for gigabytes.

`a_flood_of_large_requests_keeps_no_other_party_waiting` plays a machine that carries 10 MB a second. On real processes, the script of bug 49 had a lookup refused with `621e0d2b`, and none with this change.
That of bug 46 passed with both on that day, as it may on a fast computer, so the model replaces it.

## One share of the memory

All that a party holds over any protocol now counts against 208 MiB for the machine, by the rule that the native buffers had: three quarters of what the others leave. Six parties that take all they can would leave a newcomer
nothing, and its connection would be closed, so each may have 4 MiB until the machine holds an eighth more. Four callers that took a node past 350 MiB now took it to 144, of the 288 that it may have.

Native connections count towards the sum, but are not closed for it, since their own budgets make them wait. Idle connections stay outside it: 9,000 scanners with one certificate hold 144 MiB that way,
and one flood would get their work refused. The party's old cap of 256 MiB stays for their sake.

## Costs, and what was not done

- One party can have about 65 full gRPC batches on a machine, where it had 90. Beside several floods it can have two.
- One party has at most 4 MiB in flight to a group through a proxy, and 2 MiB through a gateway. Without TLS, all callers at one address are one party.
- The native buffers, the waiting values, the searches and the sessions keep budgets of their own, since each is refused or held back in another way.
- [Bug 48](bugs/48-invented-sessions.md#limits) stays open. A leader cannot tell a proxy's callers from ones that a stolen proxy invents, so any larger share for them only moves the number of certificates that it takes.

## Replaced tests

| Test | Change | As strict? |
|---|---|---|
| `tests/known-issues/46-scans-flood-a-proxy.py` | Replaced by the model above | It shows the fault always, where the script did sometimes. It has no real machine |
| `work_is_charged_until_it_ends_…` | The party's allowance is 138 MiB, not 192 | Yes |
| `a_flood_gets_no_modest_client_refused_…` | It counts whose requests are refused, since the flood now loses its oldest in place of its newest. | Yes |

## Every budget at `e06e3247`

This survey was part of the manual.

### Values that wait

The value of a write waits in three places, and each admits it by a budget of 16 MiB for the whole machine (`base/overload/value_budget.rs`). A write that is refused for this has changed nothing.

| Place | Values that it counts | Who gets the budget | The refusal |
|---|---|---|---|
| The queue of the machine's thread | Over 256 bytes | Whoever comes first | `OVERLOADED` |
| Searches. The budget is 8 MiB while the machine is short of memory | All, but it refuses only those over 2 KiB | A group gets at most seven eighths of what the others leave | `BUSY` |
| Leaders, whether the write is proposed or waits for an election, a move or a page | Over 256 bytes | The same | `OVERLOADED`, or `BUSY` during an election or a move |

Those that ask for little may fill a place up to twice its budget: a connection with at most four requests in flight, a group that holds less than a thirty-second of the budget,
or a party whose searches for that group hold as little. The last eighth of the doubled budget is kept back: in the queue for parties that hold under 1 MiB on the machine, and in searches from any one party or group.
So ranges that are dead or slow do not keep writes from the others, and neither does one party, unless it fills a leader's queue. Smaller values are bounded by the limits on the number of requests.
Once several callers together have 32 MiB of values in the queue, it refuses the large values of all. Each request is copied out of the buffer into which it was read, so one that waits keeps no other in memory.

### What connections hold

The native connections of a machine or a proxy share these budgets (`crates/server/src/net/listener/budget.rs`). A party has room in one while it holds less than three quarters of what the others leave.
What it holds beyond three quarters of the whole does not count against them. So one party cannot leave another without room, though several together can.

| Budget | MiB | What happens to a party that has no room |
|---|---|---|
| Unsent replies, and the likely size of those to come | 24 | Its requests wait in their sockets. A connection that has no reply unsent may still ask for two replies at a time, or for 64 KiB of smaller ones, and for one reply if the next budget has no room either |
| Unsent replies alone | 64 | A lookup or a scan is refused as `OVERLOADED`, unless its answer has at most 256 bytes or leaves under 4 KiB unsent. It takes hundreds of slow connections, or answers far larger than a connection's earlier ones |
| Bytes that have been read and not yet decoded | 32 | A request of which 4 KiB or more have arrived, and whose rest is not in the socket, is dropped as it arrives and then refused as `OVERLOADED`. Its connection goes on |

A connection waits only for its own replies, and never for another caller. Replies to writes and to operators are never dropped, and links between machines are not counted.
By the same rule, parties share 208 MiB over all protocols, which includes these budgets.
No bound for the whole machine counts what a connection takes while idle, the first 4 KiB of each buffer, or operators' reports.

### Each attack

| Attack | What happens |
|---|---|
| Connecting and saying little or nothing | Five seconds for the handshake and greeting. When there is no room, the oldest stranger from the address that has the most is turned out |
| A handshake that is long, or comes in tiny pieces | It is cut off after 16 KiB |
| A chain of made-up certificates with many paths through it | More than three intermediates are refused before any is read, from a caller and from a machine that is called |
| A flood of handshakes | They run on threads of their own, which serve addresses in turn. Dialling peers has another thread |
| Holding connections | A party gets at most seven eighths of those that are left. Files are kept back for the disk and the peers. Idle connections count against its memory, so with TLS it gets at most 10,240 native ones, or 3,400 for gRPC and HTTP |
| Half-sent requests, requests under way, unread replies | A machine has 208 MiB for all parties and protocols. A party may hold three quarters of what the others leave, and 4 MiB in any case until the machine holds 234. Beyond that, its gRPC and HTTP connections that ask for more are closed. Its large requests are refused as `OVERLOADED` sooner, by its share of 184 MiB. With its idle connections it never holds over 256 MiB. Native connections are held back long before that, by budgets that all parties share |
| Calls that are small on the wire and large in memory | The same allowance. A gRPC or HTTP request is charged for its stream, its headers, each operation of a batch and what it has found, until its response and its operations have ended. Its connection is charged until it closes for the most streams and frames that it has had at once. A batch or a read that does not fit is refused as `RESOURCE_EXHAUSTED` |
| Small requests for large answers | A replica builds 2 MiB of answers and sends them before it builds more. Parties take turns, and a read that has waited for a second is refused as `OVERLOADED` (`replica/overload/read_backlog.rs`). A party gets 8 MiB of operators' reports at a time |
| A flood of requests | An overloaded machine refuses only connections that have more than four in flight, until 28 MiB of values wait in its queue. It then also refuses values of over 256 bytes from parties that hold a mebibyte or more, and at 32 MiB from all. A proxy and a gateway keep a window and a queue for each party and group, in which values and pages count by their size. A proxy that is full refuses the oldest request of its longest queue, and if none waits, only connections with more than four in flight |
| Requests that keep a machine searching, such as writes stamped in the future | A party gets at most seven eighths of the searches that are left, and cannot take all the memory for their values |
| Writes under invented sessions | A depot gets at most seven eighths of the 24 MiB that a machine keeps for the sessions of all its groups, which is about 250,000. Any group may have a sixteenth. Its known sessions may grow to nine tenths. A caller that floods hundreds of depots can leave the others nothing of that, and keys that are neither scans nor in the first 65,536 depots share one allowance. So a leader keeps 12 MiB more for writes that find no room, and shares it out among parties: about 500 sessions each, or ten once a thousand have taken theirs (`replica/overload/session_reserve.rs`). Beyond that a write is refused as `OVERLOADED` until old sessions are forgotten. A proxy or a gateway is one party, and each of its callers gets at most a quarter of its share |
| Many small range deletes | Where leaves are less than an eighth full already, a range delete removes its keys one by one and cuts no leaf (`ops/records/clear_in_place.rs`). A leader refuses range deletes as `OVERLOADED` while 8,192 are not yet applied |
| A slow HTTP head | Ten seconds and 16 KiB |
| Odd frames that a library warns of | Libraries write to the log only from `RIGHTLINK_LOG=debug` on |
| A flood of health checks | All that are waiting share one answer |
