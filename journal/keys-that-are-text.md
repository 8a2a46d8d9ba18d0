# Which keys are scans, and which are text

**The problem.** `where` exited with 0 without a scan that was dated in nanoseconds at depot 1094795585, whose bytes are `AAAA`. A key counted as text if its depot's bytes were each `0x20` or more and its time was after the year 9999. So did selections by time and `count --by depot`. The manual admitted it.

**Why some rule is needed.** `fleet/van1/position` is a scan at depot 1718379877 for all that the store can tell. Any rule misjudges some key, so the question is which.

| Option | Verdict |
|---|---|
| No rule: every key of over 12 bytes is a scan's | `count --since` would count every key of text, and `where 1Z9` would list `customer:id:1Z9`. That is a new wrong answer for a common use |
| Move the limit from the year 9999 to a first byte of `0x20` | It keeps selections as plain ranges, and covers nanoseconds until 2043. But `u64::MAX` and `i64::MAX`, which programs use for "no time", would still be lost |
| Refuse such a put while the index is on | A machine cannot tell it from a put of text, and selections need no index |
| **Text is what spells text:** UTF-8 in the first 12 bytes, with no control character in the first five | Chosen. It is one function, `is_text`. What it misjudges has the same bytes as a key of text, and each constructor that can fail refuses it |

Control characters are allowed from the sixth byte on, so that `users\0alice` stays text.

**The cost.** A binary key with a prefix of text, such as `user:` and eight random bytes, now counts as a scan's, as two random keys in five already did. A selection by time with no end reads past the text that begins like one of its depots, and drops it in the client. A count asks for those pieces by depot, since only that tells the two apart. `ScanKey::encode` cannot fail, so a Rust program that wants the refusal calls `ScanKey::checked`.

**Stored data.** An index of format 9 lacks the entries. Building it again at `finalize` would take one line, but would leave `where` partial for hours on a large cluster. So each group owes only its keys from `0x20202020` on, once, as it passes into format 10. A first version forgot the handoffs that cross that moment. A handoff now says whether its giver had passed it, and the leaves of an open one are owed whole.

**Tests.** `counts::a_scan_is_found_however_it_is_dated_and_text_is_not`, and `scans_that_format_9_took_for_text_are_owed_once_*`. The model in `counts::any_selection_*` had the old rule. It now has the new one, and a depot of text besides. Its first form wrongly demanded that a character which is cut at the twelfth byte be whole.

**A mistake.** The handoff's flag first went into a tagged field of `Handed`. That struct begins with one that has tagged fields itself, so the two prefixes were confused: the simulator's seeds served entries as records, and a log of format 9 was misread. Only the unit tests and scripts had been run. The flag is now an item of the payload, and `tests/formats.rs` refuses such a struct.
