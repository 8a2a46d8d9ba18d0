# Bug 9: a replacement that was made on a relayed report had one witness

Status: fixed

## How it showed

In an outside review a machine was replaced while a second member was stopped. The third then lost its disk, and the replaced machine came back and served an old value.

## Cause

The holder of the stopped member's token gave its last report to the replacement. That stood in for a voter which had not recorded the claim.

## Fix

Only a disk that something speaks for uses a relayed report (`replica/identity/rejoin.rs`). A watermark alone is [no longer enough](05-restored-image.md#an-image-that-only-the-holder-knew-of).

A token had the same flaw: a copy could use it to take its original's place, with the holder as the only witness. So the token of a machine that keeps a watermark now counts only together with that watermark or the mark.
A machine that can keep none has only its token to show after a reboot (D23), so there a copy can still use it. [The second reading](#second-reading) made that harmless.

## Test

The script `rule12-replacement-needs-every-voter`. With the planted bug `RelayedReportServesAnyDisk`, which is the old rule, the replacement helps to acknowledge a write while the stopped member is away.
`rule12-token-does-not-prove-a-copy` and `TokenProvesACopy` do the same for the token.

## Cost

A replacement waits for a stopped member, and a disk that is moved while a member is down needs `vouch`. A reboot beside a stopped member still needs no operator, unless the machine keeps no watermark.

## Second reading

The case that was left, on a machine without a watermark, could be fixed. An independent reader showed it in the simulator: a copy used the token, the holder lost its disk, and the original overruled an acknowledged write.

A disk with such a token now counts as one that may have forgotten, until a holder that has forgotten nothing reports, or the membership changes (`Token::may_have_been_used`). The test is `rule12-holder-of-a-used-token-forgets`,
which fails with the planted bug `ForgetfulHolderFreesToken`. It costs nothing with default settings. Without watermarks, `vouch` is needed if the holder reboots or loses its disk before the owner returns. The models do not have this rule.

A further reader found no hole in this rule by reading.
