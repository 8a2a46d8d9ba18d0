# Bug 383: one scanner's fills or feed requests stalled whole machines

Status: partly fixed.

**Found by** an independent test of the guards.

**How it showed.** Thousands of one-row fills got another depot's puts refused, and 2,000 feed requests froze a machine for two seconds.

**Cause.** Each waiting fill was compared with every other. A feed request was charged for its answer, and not for the changes that it looked through.

**Fix.** The keys that may be given a record are one ordered set. A feed request is charged 32 bytes of a poll's budget for each change that it looks at.

**Cost.** A reader that is far behind gets fewer pages in a poll.

**Tests.** Both tests of `races/costly_requests.rs` failed without the fix: ten million changes were looked at in three polls, and 8,000 fills took 130 ms where as many puts took 31.

**What is left.** A tester ran the case of the fills again after the fix, and it still showed. On four busy cores, 5 of another depot's 9 puts failed, after 5.0 s at worst, and then 4 of 13, while the flood stored 26,000 records.
With a flood of plain puts, all 77 were served, and the flood stored 197,500. On `7128165d`, run alone, 5 of 8 failed.
