# Bug 69: over a slow link a page never arrived, and a large put was never sent

Status: fixed

## How it showed

An outside review scanned 300 records of 1 KB over a link of 400 kbit/s, with a timeout of 30 s. The link carried 1.4 MB, and the scan returned no row.
An independent reader then showed the other direction: a put of 60 KB never succeeded over 100 kbit/s in 15 s, while ten puts of 6 KB took 5 s.

## Cause

Only a whole response counted as a sign of life, and a ping waits behind whatever is crossing the link. So the client closed the connection after two to four seconds, and began again. Had it kept the connection,
it would still have repeated the request every 1.5 s, and filled the link with copies. A proxy gave every request two seconds, however it was getting on.

## Fix

- The Rust client and the proxy tell their router of bytes that complete no response (`client/connections/transfer.rs`). Such bytes end a silence. While one response has been arriving for over 120 ms,
  no request on that connection is overdue, and later scans ask for pages that the link carries in half a second. Each full page that comes quickly doubles that size again.
- Only the receiver can see how a request is getting on. So a machine or a proxy reports a frame that keeps arriving, if the client's `Hello` asked for that. A report counts like part of a slow response.
- A proxy's two seconds begin anew with each such sign on its own link, up to its client's deadline. It passes the reports on, so that its client sends no copies.

## Test

`client/tests/slow_link.rs` in the protocol crate, and `a_response_that_takes_seconds_to_arrive_is_waited_for` in the client crate. `slow_links.rs`, among the tests of real processes, puts and gets 60 KB
over 100 kbit/s, once on a client's link and once on its proxy's. Without the reports, both puts end as unknown.

## Cost

`Hello` has a new field, `wants_progress`. A machine that sends or receives slowly but steadily keeps its requests until their deadlines, where the client used to turn to another.
If the first two packets of a put take over 120 ms, a copy may go to another machine before the first report comes, and share the link.
A link that brings nothing at all for over two seconds is still taken for broken.

## Second reading

An independent reader found no way for a smaller page to skip or repeat a row, or to make no progress: the machine sets the cursor, and takes a row before it looks at the size. That was by reading.

## The first page

A client learns a link's speed only from a slow response, and its first page from each machine was of full size. If that outlasted the timeout, the scan was refused although its range served, which is against B7.
A command begins afresh each time. Through a proxy and a link of 320 kbit/s, `rightlink scan` of 399 records of 1 KB printed no row and exited with 3, in each of three runs.

The first page from each machine is now of 16 KiB, and the rule that was there doubles it or fits it to the link. The same command prints all 399 records in 10.5 s.
`a_new_clients_first_page_crosses_a_slow_link`, in `client/tests/slow_link.rs`, was expected to fail, and passes. Two other tests there have [a new beginning](../replaced-tests.md#two-tests-of-a-slow-link-bug-69).

The cost is that a client, a proxy or a gateway takes four smaller pages from each machine before its first full one. The protocol has always allowed short pages.
A link that slows down suddenly can still cost one refusal, after which the scan can go on from its cursor. A link below about 26 kbit/s needs a longer timeout than the default.

An independent reader could not break this. 80 scans of 20,000 records with values of up to 64 KiB were exact, in both directions, with and without limits, directly and through a proxy.
A backup of those 25 MB from six machines took no longer than before. No document promises a least size for a page, and each is still one read.

That reader found one more cost, by reading, and did not measure it. A client whose answers all stay below 8 KiB keeps asking for 16 KiB. A machine [lends a quiet leaf](../following-the-bottleneck.md) to its I/O thread
only if the leaf is smaller than that, and leaves hold up to 32 KiB. So the machine's own thread now copies the rows of most such short scans.

## Through gRPC

The pages of a gRPC stream are fitted to the gateway's links to other machines, and not to its caller's link. At 320 kbit/s, with its default timeout, the Python client was refused during a scan of the same 399 records.
`test_known_69_a_scan_crosses_a_slow_link`, in `clients/python/tests/test_slow_link.py`, showed that.
It never passed by chance in 125 runs, 113 of them with 18 copies on three cores and the node or the test paused at random.

We tried to begin every stream with a page of 16 KiB, and to double it, so that a stream which is reopened after its deadline would get further. The scan was refused all the same.
The likely reason is that the gateway reads ahead as far as flow control allows, so a new stream waits behind the large pages that the old one has left in the connection.

So a `ScanRequest` now has `max_bytes`, after which its stream ends. The Python client asks for 16 KiB at first, and then for what its last stream brought in an eighth of the timeout, but at most sixteen times as much.
The test, now `test_a_scan_crosses_a_slow_link`, passes unchanged. The cost is a new stream after 16 KiB, and after about 270 KiB and 4 MiB. An older gateway ignores the field.
