# Erasing is a right of its own

## The problem

Every role that could write could delete ranges. In a trial, `expire --depot 17 --before 2072-…` (a slip for 2027) with a scanner's certificate
removed 200,001 records and exited with 0. There are 9,000 such certificates, on sorting floors.

## Options

| Option | Verdict |
|---|---|
| Take range deletes from scanners only | A machine sees only a proxy's certificate. An old proxy would go on passing a scanner's request, and a stolen one needs no scanner |
| Only admins may erase | Safe, but a nightly clean-up of one depot would need the key to the whole cluster, and a caller that reaches only proxies would have no way |
| The proxy states its caller's role in the request | A thief states what he likes |
| A new role, `eraser:DEPOTS` | It has no counterpart for proxies, so it would take two new roles |
| **An ending, `+erase`, for a scanner's or a proxy's role** | Chosen. It follows the rule that a caller gets what both certificates allow. Old certificates lack it, so the default is safe with nothing reissued, and an old proxy cannot even load one that has it |

That left one way round, which the first design missed: a proxy may run on a machine's certificate, and an old one checks its callers by the old
table. Old proxies name their caller on every write, so that a leader can share out its reserve of sessions. New ones name none on a range delete, and a
machine refuses a range delete that names one. The cost is that the few erasers behind one proxy share one allowance of that reserve.

An admin who gave `--cluster` a depot's proxy would have lost `expire`. The other operators' commands learn the machines from a proxy and call them, so
`expire` and `delete` now do that when the proxy is refused. gRPC and HTTP have no range delete.

`expire` asks on a terminal. Without one it goes ahead, as scheduled jobs expect, unless its time is in the future by the caller's own clock. The cluster's
clocks would be a better judge, but only a reader may ask for them.

## What was seen

`access/erasing.rs` tries a scanner, an eraser and an admin at a machine and through three kinds of proxy, and proxies' certificates used directly. It fails
against `53923e61`, as does the test of `expire` in `surprises.rs`. By hand, a proxy of `53923e61` in front of a new node was refused a scanner's `expire`, both on a
proxy's certificate and on a machine's, and the record stayed.

A scanner can still delete or overwrite its depot's records one at a time. Nothing was deleted from the code, and about 90 lines were added.

## Replaced tests

`roles_hold_on_every_machine_whether_it_forwards_or_serves` and two unit tests of `role.rs` demanded that a scanner may delete ranges within its depots. They
now give it `+erase`, so they still test the bounds of its depots. The first adds `--yes` to an `expire` of the year 2100.

## Promises rewritten

D11 was "With no terminal and no `--yes`, a range delete or a new retention changes nothing and exits with 2." It now also names "an `expire` of a time in the future".
