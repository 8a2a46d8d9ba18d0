# One commit, measured beside the release and the rivals

**The problem.** The page on performance had figures of a dozen builds, none of them the one that users install. So we took them all again with the packaged program of `504552f6`.
It took turns with `49cb1986` and `cf68eff`, each built with its own release profile. The new program's generator drove all three, so the older ones' figures are not those of their own clients.
Each sitting had a fresh 32-core AMD EPYC virtual machine with Linux 6.18 and ext4. [The page](../docs/performance.md) has the results.

## Commands

They are in `tools/`, and each was given the program with `--program`. `P` stands for `--clients 9000 --connections 14 --preload 1000000`.

| Figure | Command |
|---|---|
| The peaks | `compare/run --only STORE --rates N --seconds 5 --warm-up 1`. N was 1,600,000 for Rightlink and the release, 1,800,000 with two shards, 650,000 for the first version, 1,000,000 for Valkey, 700,000 for PostgreSQL and 70,000 for etcd |
| A minute | The same with `--seconds 60 --warm-up 2`, and `--postgres-log-files` at 400 bytes for each insert. A store's rate rose by a step after a run within 10 ms, and fell after a miss. The last five runs were chosen, in a second sitting. [The table below](#the-comparisons-runs) has all of them. The plot leaves out the two with stolen time, and the stores with one point |
| Held rates | `measure/load -- P --rate N --duration 300s` |
| Scanners | `measure/load --own-network --secure --client-cores 8-30 -- --clients 9000 --preload 1000000 --rate N --duration 10s` |
| An idle client | `measure/load -- --clients 1 --rate 300 --mix 100/0/0 --duration 3s`. The first version took 0.94, 0.88 and 0.85 ms, so it is still the quickest |
| Floors | `measure/floors --seconds 3 idle:300 sync:3 tls:170000 pipelined:900000`. An exchange took 0.172, 0.157 and 0.162 ms, and a sync 0.252, 0.224 and 0.254. An insert needs two exchanges and a sync |
| One depot | `measure/load --server-cores 0-17 --client-cores 18-31 -- P --depots 1 --rate 1400000 --duration 5s --timeline`, of which the last 3 s count |
| Large values | `measure/load -- --clients 1000 --connections 14 --mix 100/0/0 --timeout 2s --duration 5s`, with `--value-bytes 4096 --rate 70000` or `--value-bytes 65536 --rate 6000`. The floor is the mean of three `dd` of 1 GiB at once, with `conv=fdatasync` |
| Faults | `measure/failover --nodes 3 --hosts 0/1/2 --client-cores 8-31 --share 0.6 --warm-up 3 -- --clients 9000 --connections 14`. One depot adds `--lasts 3 --rest 4` and `--depots 1`. The lower rates and the release's runs have `--rate`, and no kill |
| Bulk loads | `measure/bulk --records 2000000`. Each build used its own command |
| Clients | `measure/python --records 400000` on four cores, each build with its own package; `measure/libraries --records 600000`; `measure/analytics`. The examples were built with `--release` |
| The index | `measure/index inserts --rate 150000 --seconds 5 --repeats 3`, and `offered --rate 50000 --seconds 4` on 8 cores, or with `--nodes 300 --cache-mb 128` on 24. There a mix with a tenth of lookups by parcel served 30,000 a second, and 1,412 requests failed |
| Snapshots | `measure/snapshots opening --nodes 300 --cache-mb 128 --seconds 4 --node-cores 0-21 --bench-cores 22-31`. The load's p99 was 124, 447 and 59 ms before, and 469, 150 and 252 meanwhile |
| Atomic writes | `transfers ADDRESS loads 10000 2048 4` |
| The standby | `measure/standby --rate 150000 --weed weed --round-trip 80 --seconds 10 --outage 15 --records 1000000` |
| Many nodes | `measure/scale --nodes 300 --usual-leaves --records 1000000 --server-cores 0-21 --client-cores 22-31 --rate 500000 --clients 9000 --connections 10 fill load`, and `--nodes 1000 --server-cores 0-27 --client-cores 28-31 fill load kill check` |
| Overload | `measure/overload --nodes 12 --server-cores 0-1 --client-cores 2-31 --cache-mb 256 --from-rate 200000 --factors 10,10 -- --clients 9000 --connections 24`. Answers were normal after 1.2 s, and not within 3 s of the second |
| Reconnecting | As for scanners, with `--rate 100000 --duration 11s --reconnect-every 6s` |

The p99 of each 10 s at 500,000 a second was 7.6, 8.0, 8.8, 8.8, 7.7, 8.1, 12, 10.2, 9.4, 12, 13, 10.2, 10.2, 23, 35, 13, 13, 28, 17, 16, 39, 14, 16, 33, 26, 11, 18, 31, 13 and 28 ms. No request failed.

## What to look into first

- **A freeze or a cut under load.** With 200 depots at 528,000 a second, 4.0 to 5.3 million requests were shed in each run, which ended with a kill that emptied the disk. With one depot, 2.3 to 3.4 million were. At 380,000, the cut alone shed 647,000 and 25,000, where [earlier runs](returns.md#measurements) at that rate had shed none. The release shed 2.6 million after its cut at 528,000, but got through its freeze in 389 ms. With one depot it shed 1.5 million. No time was stolen.
- **The forced cut-over's 30 s.** The probe sends one put at a time. We suppose that one was in doubt when its site died, and waited out its timeout. A rehearsal with an earlier build waited 0.8 s.
- **Restores and large values** are slower than in the release. A restore now ends by placing edges, which may be its cause. We profiled neither.

The build of a large index, a store of many extents, zones, proxies, gRPC and absences of minutes were not measured again.

## What nearly misled us

- **PostgreSQL's stock of log files.** With 260 bytes of them for each insert, its p99 over a minute at 200,000 a second was 116 ms. With 400 it was 4.8. We infer that it had run out, and stopped to fill new files with zeros. That one run would have put Rightlink at over four times its rate.
- **The first version collapses under today's generator.** Offered 800,000 a second it served 186,000, with the generator 1.6 s late. So it is offered 650,000, which it serves with a p99 of 131 to 183 ms. With its own generator it has peaked at 630,000 to 677,000.
- **Stolen time comes in spells of minutes,** and takes up to a third of the computer. A run of under 20 s that lost more than a core was repeated once, and both are reported. A sitting ended when three runs in a row had lost over 2.5 cores.
- **A minute flatters the tail.** 700,000 a second stay near 10 ms for a minute, and 500,000 do not for five. The rivals were not run for five minutes.

## The comparison's runs

`tools/compare/plot` reads these lines. The first 21 are the peaks.

```csv
store,offered,achieved,later,p50_ms,p99_ms,worst_10s_ms,cpu_us,errors,wrong,lag_ms,stolen
rightlink,1600000,1099307,1158789,231.42,5013.50,5013.50,5.4,1137433,0,13.1,0.00
released,1600000,1127407,1159376,148.48,5013.50,5013.50,4.7,607247,0,6.5,0.00
rightlink-shards,1800000,1500972,1531528,82.94,3211.26,3211.26,4.5,35647,0,40.2,0.00
first,650000,649946,661940,41.47,183.29,183.29,8.0,0,0,0.9,0.00
postgres,700000,475677,489477,688.13,3735.55,3735.55,15.8,0,0,1.9,0.00
valkey,1000000,782722,750492,561.15,1589.25,1589.25,8.9,0,0,3.0,0.00
etcd,70000,66256,65283,119.30,319.49,319.49,116.0,0,0,0.4,0.00
rightlink,1600000,1230635,1241160,149.50,3964.93,3964.93,4.2,0,0,11.6,0.00
released,1600000,1123342,1157259,251.90,5013.50,5013.50,4.6,635524,0,9.2,0.00
rightlink-shards,1800000,1509343,1537665,103.94,3112.96,3112.96,4.4,345,0,39.4,0.00
first,650000,649966,658988,33.53,131.07,131.07,8.0,0,0,0.7,0.00
postgres,700000,490257,497105,647.17,3375.10,3375.10,15.3,0,0,2.0,0.00
valkey,1000000,815515,811553,540.67,1204.22,1204.22,8.6,0,0,3.2,0.00
etcd,70000,69274,69159,45.57,117.76,117.76,110.0,0,0,0.4,0.00
rightlink,1600000,1242817,1246269,104.45,3801.09,3801.09,4.1,0,0,8.1,0.00
released,1600000,1199068,1213454,128.51,5013.50,5013.50,4.5,112244,0,7.2,0.00
rightlink-shards,1800000,1555151,1588805,73.73,3686.40,3686.40,4.2,0,0,20.7,0.00
first,650000,649916,656701,30.08,154.62,154.62,8.0,0,0,0.7,0.00
postgres,700000,562368,567881,647.17,1277.95,1277.95,13.3,0,0,1.9,0.00
valkey,1000000,817971,821410,512.00,1179.65,1179.65,8.4,0,0,3.3,0.00
etcd,70000,69031,68220,27.14,120.83,120.83,109.8,0,0,0.4,0.00
rightlink,800000,799980,799738,4.32,18.30,39.42,7.9,0,0,0.5,0.00
valkey,400000,399989,399995,6.37,11.78,13.70,14.7,0,0,0.5,0.00
released,700000,699989,699999,4.03,8.26,9.54,8.6,0,0,0.4,0.00
postgres,200000,200000,200000,2.35,4.80,6.50,28.5,0,0,0.4,0.00
first,300000,299998,299999,2.02,9.79,12.86,19.0,0,0,0.4,0.00
rightlink,700000,699990,700001,3.29,7.81,8.96,8.8,0,0,0.5,0.00
valkey,300000,299992,299995,4.96,8.64,9.47,18.2,0,0,0.4,0.00
released,800000,799988,799909,6.27,22.27,27.14,7.6,0,0,0.5,0.00
postgres,250000,249997,249998,3.17,8.83,11.58,25.7,0,0,0.4,0.00
first,400000,399997,399981,2.77,21.63,31.74,14.1,0,0,0.5,0.00
rightlink,800000,799986,799985,3.90,10.81,12.99,7.7,0,0,0.4,0.00
valkey,400000,399991,399991,5.79,10.75,12.03,14.5,0,0,0.4,0.00
released,700000,699987,699977,4.38,10.75,13.76,8.7,0,0,0.4,0.00
postgres,300000,297883,298335,5.09,688.13,724.99,22.3,0,0,6.2,0.36
first,300000,299999,300043,5.89,30.08,33.28,15.7,0,0,2.9,0.86
rightlink,700000,699987,699962,3.66,8.51,9.47,8.8,0,0,0.4,0.00
valkey,350000,349993,349996,6.43,11.65,12.03,16.5,0,0,0.5,0.00
rightlink,700000,699984,699996,3.82,10.05,20.22,8.9,0,0,0.5,0.00
valkey,350000,349993,350003,6.21,11.71,13.05,16.5,0,0,0.5,0.00
postgres,300000,300000,300001,3.63,9.34,11.01,22.1,0,0,0.4,0.00
```
