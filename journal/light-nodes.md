# What 300 nodes spend their time on

## The problem

At full size an operation cost the nodes 102 µs, against 5 on three busy ones. The target was 50.

Ten leaders have nearly all the requests. But a tenth of the reads are for old keys and a hundredth of the inserts are late, and those go everywhere. So the cluster is two kinds of node, and each can be reproduced with a few:

| Kind | How many | Its load | As reproduced | Of the 102 µs, by inference |
|---|---|---|---|---|
| A light node | 270 | 117 old reads and 5 late inserts a second | `bench --old-reads 1 --late 1 --overwrites 0 --mix 4/69/27 --zipf 0`, at 122 a second for each node | About 40, at 550 µs for each of its requests |
| A busy triple | 10 | 50,000 requests a second | `bench --depots 1` on three nodes | Up to 40 |
| Reading pages | All | Cold reads and the scrub | | 18, as measured before |

Runs of both kinds had TLS, proxies, values of 16 bytes, real syncs and the release profile. A tunnel device held each packet to or from a node for 1.1 ms. No answer was wrong.

**A light node is woken four or five times for a read, at about 100 µs a time,** which is ten times what a turn takes with warm caches. Three are the least that a read without a lease needs: the request, the follower's confirmation and its arrival.
The profile is flat. Sending is 19% of the machine's thread, over half of it for waking the receiver. `Machine::poll` is 25%, waiting up to 17%, TLS 6% and the codecs 4%.

**A commit costs about 250 µs,** however little it carries. The log and the watermark each make a write and a flush, and on ext4 without a journal a write of the inode too. That is why 142,000 writes a second were only about 20,000 commits.
A busy leader began an exchange for nearly every packet from a proxy, and its three replicas spent over a third of their time in the disk's threads.

## What was built

| Change | What it gains by itself |
|---|---|
| **A busy leader with distant followers paces its exchanges** (`cluster/load/cadence.rs`), and leaves requests in their sockets meanwhile | In the simulator, at 15,000 requests a second and a round trip of 2.4 ms, 2,782 envelopes a second against 4,629, and a p99 of 8.7 ms against 9.6. It is nearly all of the busy triple's gain below |
| **A turn that brought only reads polls only their replicas** (`machine/focus.rs`) | Not timed alone. By the profile, about half of the light node's gain |
| A late exchange is followed by one race and not four, a tick repeats only an overdue question, and the news of a commit is not answered | Up to 5% of a light node's envelopes on a steady network. Races should matter more where one round trip in ten is late, which we could not reproduce |
| A commit does not ask for its files' times, which made Linux 6.13 and later dirty the inode at each write | Not timed alone. It helps only a log that commits more than once in a tick of the kernel |
| A large replica of steady size is weighed seldom | 2.9% of a light node's thread, in one profile with small leaves |
| Quiescent followers send each other half the heartbeats | [Bug 496](bugs/496-idle-machines-send-too-much.md) |

These are three alternating runs of 5 or 6 s on an idle 32-core EPYC, of `e04f9ff2` without and with all but the last row. No request failed.

| Load | Figure | Before | After |
|---|---|---|---|
| 12 light nodes | µs an operation | 625, 590, 544 | 521, 501, 504 |
| | Lookups' median, ms | 5.7, 5.7, 5.6 | 5.7, 5.5, 5.5 |
| A busy triple, 50,000/s through four proxies | µs an operation | 41, 44, 45 | 23, 26, 26 |
| | Writes to the device a second; MB | 17,200, 17,100, 18,000; 50, 50, 52 | 6,200, 6,500, 6,600; 18, 18, 19 |
| | Envelopes a second | 6,800, 7,700, 8,500 | 4,800, 5,800, 5,700 |
| | Lookups' median, ms | 7.7, 7.8, 7.6 | **8.0, 7.9, 7.9** |
| | Inserts' median | 8.6, 8.8, 8.6 | **9.4, 9.3, 9.4** |
| | p99 | 10.6, 11.1, 10.5 | **12.0, 11.9, 11.9** |
| Three nodes with no delay, 500,000/s pipelined | µs an operation | 12.2, 12.1, 12.3 | 12.2, 11.9, 12.0 |
| | Median; p99 | 3.7, 3.6, 3.5; 9.5, 8.2, 7.1 | 3.1, 3.0, 3.4; 6.9, 7.2, 7.5 |

By the shares above, that takes the 102 µs to about 80, before any gain in reading pages. **So these changes do not reach 50.**

**The price of the pace** is on average a quarter of a round trip for a read and half of one for a write, and at most 1 and 2.5 ms. It is off below 10,000 requests a second, and for a machine whose followers have ever answered within 0.38 ms, as on one computer.
Where the proxies are short of cores they batch by themselves, and it gains little: 19, 17 and 20 µs became 18, 16 and 18 on a crowded Xeon.

## What gained nothing

| Design | Result |
|---|---|
| [Fetching a cold read's page during its round](patches/pages-during-the-round.patch), and leaving the machine asleep when it arrives | It removed a quarter of the readers' calls to wake the machine, but each read is then attempted twice. The machines' threads took 519 and 516 µs a request against 519 and 512, side by side. Where most pages were cached, it cost 5% in one run |
| The program's code in huge pages, by a preloaded library | 526 µs against 506, in one run. We had guessed at misses of the TLB. The host may back them with small pages, and this machine has no counters to tell |
| Looking for work that grows with the roster | With 100 simulated machines, such work is about a tenth of a tick. At a start, finding the groups that a machine is a witness of takes groups × machines steps, once |

These were only reckoned:

| Design | Why not |
|---|---|
| Letting a light node's reads gather | At 117 a second, waiting 5 ms saves an eighth of the rounds |
| Heartbeats that wait for a read's packet | About 3% of a light node, and a mate's silence would be less even |
| One flush for the log and the watermark, where they share a device | A third of a commit. But it rests on how one file system implements `fdatasync`, and durability must not |
| Confirming receipts with the outside witnesses less often | They are 26 of a light node's 330 envelopes a second. A lost receipt would be sent again later |

## What stands in the way

The light nodes. They still take about 35 µs of each operation, which alone is over the aim of 20. Three wake-ups for each old read are two thirds of their turns, and what a wake-up costs is set by the hypervisor and by cold caches.
Only a read with fewer steps would change that. A lease needs one wake-up, and gives up Rule 7. A proxy that asked two replicas at once would need two, and one round trip and not two, but that is a new client protocol.
