# Speed through gRPC and Python

gRPC calls peaked at 82,000 a second. Python's `put_many` wrote 45,000 records a second, and `get_many` read 17,000.

## Python

`get_many` asked for 48 keys a call, since so many of the largest values fit one response. It spent its time on round trips. It now sizes each batch after the first by the largest value that it has seen, up to 2,000 keys. If larger values then
fill a response, the keys that were refused are asked for again, 48 at a time.

`put_many` spent 13 to 15 µs of its own on a record, on a busy computer, and waited for one call of 1,000 at a time. Timed apart, an object for each put cost 6.3 µs to build, measure, name, copy and free, much of it in the garbage collector.
Filling in one message cost 1.0. So batches are built in place, and a record's setbacks are made only when it fails. That left 9.3 µs. A batch of 2,000 goes as four calls at once, which four threads of the gateway serve.

- **Not built: whole batches on background threads,** which would overlap all of Python's work with the wait. After Ctrl-C such a thread would go on retrying under ids that are not settled, and could overwrite a later put.
- **Not larger than 2,000,** which is what a gateway has in flight for one party. A batch is charged twice the memory that it was, so what is refused for that is sent again, 500 at a time.

## gRPC

Under `h2load`, about a fifth of the gateway's samples were in `axum`'s five middleware layers, each of which cloned and boxed all beneath it for every call, and more in the allocator on their behalf. The checks are now one function
(`gateway/src/front.rs`), and the store's calls skip the router. What is left is spread over `h2`, `hyper`, `tonic`, a task for each call, and the client's queue.

## Figures

These are thousands a second, on a quiet 32-core EPYC, with three nodes on 8 cores. `53923e61` ran once, with its own Python package, and `23a3ddfd` three times in the same sitting.

| | `53923e61` | Now | Goal |
|---|---|---|---|
| `put_many` of 100,000 records (`tools/measure/python`) | 50 | 78, 85, 81 | 3 times: missed |
| `get_many` | 34 | 114, 113, 116 | 5 times: missed |
| `Get` of one key, from `h2load` with 1,800 calls in flight, for 3 s. Its answers were not checked | 183 | 216, 223, 214 | 2 times: missed |

The standard workload was not run over gRPC.
