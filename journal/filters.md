# Filters

## The problem

A hub's floor list read 706,092 rows into Python to find 1,766, in 2.3 s. Nothing could choose records by their values.

## Choices

| Question | Chosen | Passed over, and why |
|---|---|---|
| Where rows are dropped | The machine reads one plain page, and then drops rows from it. The cursor is that page's | Testing each record as the leaf is read saves a copy. But it would put a branch into the loop of every scan, and need its own care for snapshots, segments and the hidden index. This way a filter examines at most 256 KiB, and has no new race |
| On the wire | A new operation, with the text | A field of the scan, which an older proxy would drop in silence. gRPC has two new methods for that reason. A tree of messages in place of the text would have needed a parser in each language |
| Counts | The client counts the keys of the matches | Counting on the machine would save those keys, for one more kind of answer. A filter that matches few sends few |
| Its share of a machine | That of a count: each page takes a whole turn of the budget for reads | The size of its answer, by which plain scans go. A filter that matches nothing would then be free |
| JSON | One pass of `serde_json` that keeps only the text of the named fields | Building the value, which allocates for every field and recurses. Skipping does neither, so 30,000 nested arrays are no danger |
| Types | None is converted, and text must be in quotes | Taking an unquoted word for text. `.sorted = True` would then match nothing, and say nothing |

Whole numbers are compared in 128 bits, since parcel ids of 20 digits are common and a float has 16. None of the options on the right was built.

The command reads each `--filter` alone before it joins them. Otherwise an open quote in one would swallow the next.

## What the measurements changed

The job is to find 2,000 of one depot's 700,000 records by `.belt = 4`, in values of about 100 bytes. One thread of one machine serves them all.
The first three were found on three busy cores, so trust only their ratios.

| Finding | Cause | Change |
|---|---|---|
| A count took 0.19 to 0.22 s, half of it in `serde_json` | Every value was parsed, at about 280 ns | A sieve searches for the quoted name, and tests whatever follows it. If nothing passes and the value has no backslash, the record is dropped unparsed. Otherwise the parser decides. The count took 0.055 to 0.11 s |
| A new client's filtered scan took 1.8 to 2.9 s, and 0.4 s after any plain scan | We blamed cold leaves. In truth a client begins with pages of 16 KiB, and doubles them only after full answers. The limit was for the bytes examined, so it never grew | The scan's limits are for the matches |
| Beside four counts with 16 tests that all records pass, a lookup's median was 52 ms | A page was bounded by its bytes, and such a filter goes over them about 35 times | A page also ends after as much work as one search of 256 KiB |

## Figures

These are of `tools/measure/analytics`, in a release build on an idle 32-core EPYC, with three nodes on 8 cores and Python on 4 others. They are seconds.

| | Three rounds |
|---|---|
| An export that is filtered in Python, with `json.loads` | 2.67, in one round |
| With the filter | 0.095, 0.076, 0.098 |
| As a scan, which asks for one page at a time | 0.22, 0.23, 0.24 |
| As a count | 0.10, 0.056, 0.056 |

Those were before a page was bounded by its work. With that, the export took 0.089 to 0.095 s, and the scan 0.20 to 0.23 s. One thread's lookups at the same depot then took, in one run of 3 s each:

| Beside | Median, ms | p99 | Longest |
|---|---|---|---|
| Nothing | 0.32 | 0.6 | 3.1 |
| Four exports to Parquet, which their clients hold back | 0.59 | 5.7 | 9.2 |
| Four counts with one test that few records pass | 5.7 | 11.5 | 14.5 |
| Four counts with 16 tests that all pass | 6.9 | 14.6 | 20.4 |

So the kind of filter no longer matters much. But filtered counts have nothing to hold them back, and keep the leader's budget for reads full. We take it that a lookup then waits for several
polls of eight pages each. Charging a filtered page more would shorten that.
