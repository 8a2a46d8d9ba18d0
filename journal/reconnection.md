# When thousands of TLS clients dial at once

When 9,000 TLS scanners at 100,000/s reconnected once to three nodes on 8 cores, about 30,000 requests failed, and each scanner dialled about 12 times.
The target is no failure, two dials, and normal service within 2 s. At that load [none failed](short-turns.md#the-first-sitting), in two runs. At a third of the size, on a busy machine, they help and do not always suffice.

## Causes

These come from reading the code and from the routing client's tests, and not from a profile.

1. **A client could not tell a busy machine from a frozen one.** It dialled another every 100 ms, and dropped each dial after 2 s. If handshakes wait 3 s, one scanner on a virtual clock
   dialled 15 times and failed all of its 55 writes. It now dials twice, and fails none.
2. **A lost connection was made again for any request,** however rare, even by a client that had its two. So a reconnection left scanners with three connections.
3. **The generator then ran out of files.** It closed idle connections without telling their routers, and dialled again for the next request, so the handshakes did not end. Real scanners would not do that.

## Changes

- **A node or proxy that cannot begin a handshake at once says so,** in six bytes that cost no cryptography. The client then dials no other machine for a request for 2 s, and keeps that dial for 4 s.
  A machine without a queue sends nothing, so a frozen one is passed over as quickly as before. One that freezes just after the notice costs a client without other connections 2 s.
- **The second cause remains.** With [this patch](patches/third-connection.patch), which applies to the commit that adds it, a client with two connections has a rare request forwarded, also for a leader
  whose connection it has lost. But seed 10579 then fails the simulator's check of `status`. Whether the patch causes that or only reveals it is not known. The measurements below include the patch.
- The generator tells a router when it closes an idle connection, and closes third connections first.
- **Sessions resume,** by tickets that the node does not store. Its keys change with its TLS files, so no ticket outlasts the trust in an authority. A ticket carries the caller's chain, which the guard
  judges for revocation and dates. The client checks the dates of the machine's chain. In the generator each scanner has its own tickets. The library's tickets last six to twelve hours, and none is sent
  later on an open connection, so a scanner that has been connected for longer makes a full handshake. So does everyone after a node restarts. Nodes and proxies dial as before.

Handshakes were already confined to at most four threads, on half of a node's cores, and that is unchanged. Three nodes that share 8 cores therefore have twelve such threads.

## Measurements

3,000 TLS scanners at 15,000/s, for 11 s with `--reconnect-every 6s`, and 6,750 files a process. These are **debug builds on a box with a load average of 90 to 195**, old and new in turn.
The old program was built from a slightly different commit than the base of the new. No answer was wrong. Service counts as normal when no request takes over 100 ms.

| Nodes' cores, shared with other work | Build | Failed | Dials each | Normal after, s |
|---|---|---|---|---|
| 12 | Old | 26,043; 29,395; 0 | 6.1; 8.3; 2.0 | 6.0; 12.6; 0.8 |
| 12 | New | 0; 3,782\*; 0 | 1.1; 1.9\*; 1.9 | 0.5; 4.9\*; 1.5 |
| 4 | Old | 31,815; 36,109; 35,849 | 13.8; 6.8; 10.6 | 11.9; 8.1; 9.4 |
| 4 | New | 16,764; 0\*; 16,046\* | 4.1; 2.3\*; 3.2\* | 6.5; 5.2\*; 6.3\* |

The load ends 5 s after the reconnection, so a time near or above that shows no recovery under load.
\* These runs were already 0.8 to 3.9 s behind before the reconnection, and no old run was. The new build also made more dials at the start in four runs of six (2.8 to 4.6 each, against 1.7 to 3.0).
We did not find out whether that was the box or the change. The generator's warm-up did not wait for its dials, and second connections may now be made later.

What each change gains by itself was not measured, nor what resuming saves.

## Not built

- **Taking a completed TCP connection for progress.** The kernel completes it for a frozen process too, so a new client would wait for frozen machines.
- **Fewer handshake threads, or a lower priority for them,** now that clients wait.

## In order, and first connections first

With 3,000 scanners and three nodes on one core, handshakes come half as fast again as they can be done, so the last should wait for about a second. But the newest went first, and the oldest waited until their requests failed.

- **The line is now served in order** while its oldest caller has waited for less than 2 s, which is half a client's patience. After that the newest goes first, as before, since the others are about to give up.
- **A client whose dial was queued makes no other** for once or twice as long as it waited, while it has a connection.

These are `--release` builds on a busy Xeon, in turn, with 1,500 requests a second and a timeout of 2 s. The two changes were not measured apart.

| | Failed | Dials | p99, ms |
|---|---|---|---|
| Before | 378, 843. Five other runs had 170 to 957 | 4,633, 5,210 | Timeouts |
| Now | 0, 0 | 4,286, 4,400 | 864, 1,827 |

On an idle EPYC, 9,000 scanners at 100,000 a second reconnected to three nodes on 8 cores with 1.8 dials each. None failed, that second's p99 was 577 ms, and the next one's 22. That is one run.
