# Fair shares of a proxy and of a machine's memory

## The problem

A proxy sent all its callers' requests down one connection to each machine, in order. So one caller's 1.6 GB of scans ([bug 46](bug-46-pipelined-scans.md)), or its 32 MiB of puts on a link of 10 MB/s
([bug 49](bug-49-long-request-cuts-a-proxy-off.md)), kept another's lookup waiting until it was refused. And each party had 256 MiB of a machine's memory, with no limit on the sum ([bug 65](bug-65-memory-passes-its-bound.md)).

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
- [Bug 48](bug-48-invented-sessions.md#limits) stays open. A leader cannot tell a proxy's callers from ones that a stolen proxy invents, so any larger share for them only moves the number of certificates that it takes.

## Replaced tests

| Test | Change | As strict? |
|---|---|---|
| `tests/known-issues/46-scans-flood-a-proxy.py` | Replaced by the model above | It shows the fault always, where the script did sometimes. It has no real machine |
| `work_is_charged_until_it_ends_…` | The party's allowance is 138 MiB, not 192 | Yes |
| `a_flood_gets_no_modest_client_refused_…` | It counts whose requests are refused, since the flood now loses its oldest in place of its newest. | Yes |
