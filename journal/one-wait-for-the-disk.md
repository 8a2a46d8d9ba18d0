# One wait for the disk

## The problem

Since [bug 315](bugs/315-truthful-vouch-loses-a-write.md), a commit wrote and synced the log, and then the watermark. An idle client's insert took 1.2 ms, and under load a write took [2.4 ms longer than a read](where-the-time-goes.md#three-nodes-on-one-computer).

## Why the order mattered

A watermark that is ahead of its log says that the disk has gone back. If both are written at once, an ordinary power cut can leave that state too.

| What a start could make of a log that is one frame short | Verdict |
|---|---|
| A torn write | That is bug 315: a damaged last frame, or a copy from a moment ago, passes for sound. The model `proofs` loses a write with this flaw, `LastWriteMayBeTorn` |
| Lost data | A power cut of the whole site would then cost many groups their majority |
| **Nothing, since the watermark has a copy of the frame** | Chosen. The start completes the log, and the machine sees what it always saw. A damaged last frame is now mended too |

The copy is under the slot's checksum, so a torn slot counts for nothing and the older one decides, as before. A slot has 60 KiB. A larger frame keeps the old order, as does a directory of format 9, which the last release may open again.

**The copy is encrypted.** The watermark is on another disk, by default the system's, which nobody expects to hold records or to need erasing. The key is drawn for each run of the log and is kept only in the log's head. A purge replaces it.
That also settles which log a copy belongs to. One from before another start, or from another disk, cannot be opened, so a frame that a start has cut off never returns.

## Who writes the two files

| Option | An idle insert in an earlier prototype, against 1.15 to 1.37 ms | Verdict |
|---|---|---|
| The machine's thread, through `io_uring` | 0.90 to 0.92 | No. The checks of the files' names and room would then run on a thread that must outlive a hung disk |
| The log's thread, through `io_uring` | Not built | No. Containers often forbid it, so it would be a second way. And as far as we know the kernel, a killed process does not wait for such writes, which could land after its successor has taken the lock |
| **A second thread** | 0.99 to 1.10 | Chosen. It needs no unsafe code, and the simulated file system can fail each of its calls. Whichever thread is the later reports the frame |

The slots are now written directly, as the log is.

## What it gained

One build had a switch for the copy. **The gain is large only on a slow disk,** and each figure is one run.

| Load | In turn | At once |
|---|---|---|
| An idle client's median insert on two idle EPYCs, ms. `49cb1986` took 1.33; 1.53, 1.46 | 1.39; 1.81, 1.49 | 1.33; 1.42, 1.29 |
| The same on a Xeon whose disk and cores others kept busy, in four pairs | 4.6, 389, 2.9, 3.3 | 0.92, 1.2, 1.6, 1.1 |
| 60,000/s there: how much longer an insert took than a lookup, ms | 2.7, 4.1, 1.5 | 1.4, 1.2, 1.2 |
| The same: CPU, µs | 16, 16, 19 | 20, 18, 20 |
| 600,000/s on one shard on an EPYC: median lookup; insert, ms; CPU, µs | 3.0; 5.3; 9.8 | 3.3; 5.1; 10.7 |
| 900,000/s on two shards on the EPYC: the same difference, ms | 2.6 | 1.8 |
| The same: cores in the log's threads; MB/s written | 0.68; 288 | 0.84; 357 |
| The same: the median lookup, ms. That load was near the peak, and the second run had not worked off its first backlog | 3.8 | 14 |

Quicker commits are more frequent, and each wakes one more thread. So the price is up to a tenth more processor time below the peak, and a quarter more bytes under a heavy load. **On a fast disk that is about as much as it gains.** A pause between commits under load might win it back, but our runs of that had too much time stolen to tell.
Two exchanges and a sync take 0.52 ms on the EPYC, so **an idle insert is still 2.6 times its floor,** in the first sitting. Guided builds took 0.87 ms there, which is 1.7 times, and 1.23 and 1.19 in the second. Waking a thread there takes some 50 µs, and an insert wakes 26 on three nodes.
The next design has the machine's thread submit both writes, and poll for a moment before it sleeps.

## What checks it

`disk/tests/disk/copies.rs` cuts the power at each step of a start that completes a log. The disk's seeded test now upgrades to format 10 early in each seed that has a watermark.
The model has a power cut that takes the last write from the log, and the simulator's crashes can leave the watermark ahead of the mark. The model copies only appended writes: with claims too, two faults held in 1.5 million states, but three took too long.
