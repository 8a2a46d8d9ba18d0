# The last checks

The program that `60e59e1e` builds is byte for byte that of `c7cd14cd`, since only the simulator changed between them. Later commits change only tests and documents. [promises-to-60e59e1e](promises-to-60e59e1e.md#final-verdicts) has the check of the promises.

| Check | Commit | Result |
|---|---|---|
| Seeds 85,000,000 to 85,019,999 | `c7cd14cd` | Four violations, all from a fault of the simulator's operator ([bug 104](bugs/104-image-of-a-bare-start.md)) |
| Seeds 86,000,000 to 86,019,999 | `60e59e1e` | No violation in 20,000 |
| `rightlink-torture --duration 30m --seed 88127` | `c7cd14cd` | Every promise held, under 412 faults. Of 11.9 million requests, 373,252 were refused and 55,669 ended as unknown |
| The 256 seeds of [bug 84](bugs/84-overload-during-handoffs.md) | `c7cd14cd` | All passed |
| The outside review's 152 reproductions | `c7cd14cd` | 137 passed. Those of bugs 43 and 64 still show their bugs. The other 13 no longer get through their setup, or meet the wait of bug 79 |
| Those 13, with the least change to their setup | `c7cd14cd` | All passed. In one, a full disk no longer refuses a delete, so it went on without that step |
| The review's 124 controls | `c7cd14cd` | 113 passed. Ten belong to those 13 scripts, and one to bug 64 |
