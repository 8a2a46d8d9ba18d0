# Bug 435: a retry that left its proxy ended as unknown

**Found by** an independent run of the story `proxies-tls`, after the fix of [bug 381](381-proxy-swallows-later-writes.md).

**How it showed.** Fourteen puts ended as unknown when one proxy of a pair or one machine failed, which breaks D71 and D72. `ddb46317` failed none.

**Cause.** That fix confirmed such a retry only if the records still showed the write. Other clients had written these keys again meanwhile.

**Fix.** Every replica takes a digest of what a write from a proxy did: its stamp, keys and value, and whether it was conditional (`ops/records/digest.rs`). The session keeps that until the write is settled. A retry is confirmed if it has that digest, or else if the records show it. So a confirmed write has been stored in either case, on the group's own evidence.

| Option | Verdict |
|---|---|
| Ids that only their owner can use | A proxy sees all that its clients send, so they would have to sign each write. Released and foreign clients do not, and D72 covers them |
| Wait for the key's next write, and order the retry before that | It helps only a key that is written all the time, and the feed would lack the write |
| Digests alone | [They failed before](31-write-ids-of-others.md#an-attempt-that-failed) by their size. With the records to fall back on, a session needs only its last 4,096 |

**What no group can tell.** A stolen proxy may send the very write that a client is yet to make, with its id, stamp and value, and then delete the key. The group sees just the same when an honest proxy passes on a put and a delete and is lost, and there D72 demands a confirmation.
So that write is confirmed until the proxy is revoked, where the fix of bug 381 called it unknown. The thief gains nothing by its foresight, since it may as well delete the key after the confirmation. In format 9, an add-only proxy's write does not pass for a plain put.

**Cost.** Each replica computes a SHA-256 of each write that came through a proxy with TLS, and keeps 18 bytes until it is settled. We did not measure the time.
In format 8 the digests are only in memory, so a restart or a handoff loses them. A retry of a write whose condition failed still ends as unknown if the condition has come to hold.

**Tests.** `a_retry_that_leaves_an_honest_proxy_gets_the_first_answer_from_a_new_leader_after_its_keys_are_written_again` has every kind of write, in both formats.
`a_revoked_proxy_is_doubted_by_a_leader_that_has_its_word_from_a_handoff_and_a_snapshot` again demands that the honest proxy's delete is confirmed, as it did before bug 381.
`a_write_that_a_stolen_proxy_has_foreseen_and_undone_is_not_confirmed` demanded the opposite answer to the same requests. Its successor has the thief miss by one part of the write at a time, and then guess again.
