# The time of a build, and of `./test`

At `49cb1986` a fresh clone took 488 s to show a cluster on 32 cores, and 19 minutes to run `./test`. The targets were 150 s and six minutes, with no loss of speed in what users install.
The figures below are from two sittings on idle 32-core EPYC virtual machines, with Rust 1.95.

## The release build

With `codegen-units = 1`, `protocol` generated code on one thread for 176 s. `cli` was a program, which Cargo starts only when all crates beneath it are complete, and it took another 247 s.
As a library it starts once their metadata is ready.

| Profile | `cli` is | Build, s | Processor-seconds |
|---|---|---|---|
| Thin LTO, 1 unit | a program | 583 beside the other builds, and 488 alone in an earlier run | 1,787 |
| Thin LTO, 1 unit: now `dist` | a library | 367, beside `./test` | 1,698 |
| Thin LTO, 16 units | a library | 126 | 2,071 |
| No LTO, 16 units, no line tables | a library | 92 | 1,503 |
| No LTO, 16 units: now `release` | a library | 115 with the downloads, and 99 without, until `./demo` printed its first figures | |

Each is one run. The long builds use one or two cores for most of their time, so they ran beside the others.

The peak is `tools/measure/load -- --clients 9000 --preload 1000000 --duration 8s --rate 1600000 --connections 14`, with the profiles taking turns. No answer was wrong.
In the first sitting all had the generator of `49cb1986`, and in the last round the host withheld about 20 processor-seconds from each. In the second, each had its own generator, and both were of one source.

| Thousands a second | Runs | Mean |
|---|---|---|
| `49cb1986`: thin LTO, 1 unit | 1,010, 1,014, 1,044, 1,045, 906 | 1,004 |
| Thin LTO, 16 units | 998, 984, 1,000, 1,044, 875 | 980 |
| No LTO, 16 units | 976, 1,079, 1,005, 1,032, 903 | 999 |
| Second sitting: thin LTO, 1 unit | 1,104, 970, 1,110, 1,100, 1,077, 1,003, 963 | 1,047 |
| No LTO, 16 units | 1,088, 1,003, 1,011, 1,117, 942, 936, 928 | 1,004 |

| 100,000 a second from 9,000 scanners with TLS, for 6 s | Thin LTO, 1 unit | No LTO, 16 units |
|---|---|---|
| The nodes' µs an operation | 56, 54, 56, 47 | 52, 52, 53, 48 |
| Median, ms | 4.2, 3.5, 4.1, 4.2 | 4.3, 4.4, 3.7, 4.4 |
| p99, ms | 114, 12, 58, 14 | 11, 47, 9.9, 8.7 |

**We believed that a build without LTO peaked a quarter lower, and it does not.** The build that had shown that was also incremental, which we take to be the cause, though we did not measure it again.

After the first sitting we dropped LTO altogether. The second put that in doubt: the plain build was behind in 9 of all 12 pairs, by 2.6% on average, with a standard error of 1.6%.
That may be noise, but it does not show that nothing is lost. So the packages, the image and the manual's `cargo install` keep the old settings, as the profile `dist`. `./demo` and the measuring tools use `release`.

| Option | Verdict |
|---|---|
| Thin LTO with 16 units, for everything | It is no faster than no LTO, and 126 s leaves little room for the downloads |
| Keep `release`, and give `./demo` a profile of its own | Everyone who measures a change would wait six minutes, and the tour's `target/release` would move |

## `./test`

One run that was not incremental ended its build at 167 s, the tests that compute at 411 and those on real time at 671. Shards, torture and the disaster come after that.

| Stage | Seconds | Processor-seconds | Without `--all`, now |
|---|---|---|---|
| `sim` | 238 | 5,319 | 40 s, without its 15 longest modules |
| `model` | 175 | 549 | 36 s, without two models |
| The examples in comments | 240 | 838 | 22 s, whole |
| `cli` | 259 | | 42 s, with the tests of eight modules of processes |

There are only two such examples. The stage was building the workspace again, and held Cargo's lock meanwhile. A library that both a build script and the program use, such as `anyhow`, got debug information or not by the targets that were chosen.
Dependencies now never have any, so `--doc`, `--lib` and `--test NAME` all share one build.

The build takes half of the six minutes, so all the tests cannot fit. `--all` passes no filter, and so cannot lose a test. More clusters at once would shorten `cli`, but might starve tests that run on real time, and we did not try it.
Nor did we try less optimisation for the dependencies, which take the build's first minute.

`./test` then took 333 s from an empty `target`, while another build ran beside it. Two tests failed in that run for reasons of their own, and neither cut it short.
The disk's four longest modules, which had taken 66 s, were then left to `--all` too. A run of `4cedc592` on a third machine ended its build at 176 s and the tests that compute at 255, but took 393 s in all.
Three tests failed in it, and one of those held the last phase for 138 s by waiting in vain. That phase's other stages took at most 39 s.
The source of `8de2145d` passed in 264 s, from a fresh clone on an idle computer that had the crates already. `--all` took 1,456 s there, beside other work on four of its cores. Each is one run.

`./test` had also failed with `RUST_BACKTRACE=1`, and CI had not. One test measures the memory of its whole process, into which, we think, another test's backtrace loaded the debug information, and CI built without any.
That test now runs itself again in a process of its own. CI builds as a user does, and sets the variable.

## All of CI

`./test --all` had grown to 29.3 minutes, against a limit of 30. The tests that compute took about 11, with 7,650 processor-seconds in the simulator's tests and 6,640 in its sweeps of seeds.
The six phases after them took about 15 one after another, on mostly idle cores.

| Option | Verdict |
|---|---|
| Build the simulator at `opt-level = 3`, in a profile of its own | Built and dropped. Twelve seeds took 35 processor-seconds in place of 46, in one run on a busy computer, and the second build took 1,500. We had guessed twice the speed, since many small functions were not inlined |
| Mend its hot spots | It has none. In profiles of the seeds and of each sweep, `memmove` took up to 10%, and nothing else over 5% |
| Raise the level of the whole debug build | Not tried. It lengthens `./test`, and some known issues need slow nodes |
| Run the sweeps beside the later phases | Chosen. They have the idle scheduling class and a third of the cores, so a test on real time takes a core from them at once. They get all cores before the disaster, which waits for them |
| Join the light phases | Chosen. Shards share one with the upgrades, and torture one with the audit. Each is lighter than the phase on real time |
| Lower the simulator's priority | Chosen, but not measured. The builds of the last release and of the packages are long chains, which had to share each core with its threads |

Only the test programs are given the idle class. A starved Cargo would hold the lock of the build directory, for which every other stage waits.

In one run on an idle 32-core EPYC, the two joined phases took 158 and 131 s beside the sweeps, where the four had taken about nine minutes. The sweeps got 8.4 cores on average, and were stopped after 400 s.
All other stages passed but the audit's story `lost-answers`, which could not lose an answer in any of its ten turns. The same program lost all ten on another computer, at a load average of 190.
So we doubt that the shared cores were the cause, and suspect that `nft`, whose failure the rig ignores, did not work on the first. We did not check that.
