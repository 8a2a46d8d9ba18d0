# Bug 707: a stale `where` told a client that its rolled-back scan had never been there

Status: fixed

Found by an independent test of the clients.

## How it showed

All machines went back to images. The client that had written a lost scan called `where` with `max_staleness`, and got no scans, no gap and a staleness of 4 ms. Its other reads were refused as rolled back.

## Cause

The watermark speaks for every group, but an answer that went by it had only the receipts of the groups that were read. So the client doubted no other.

## Fix

A machine keeps the terms of its latest round beside the watermark, and such an answer has their receipts unless the client knows them. A host that gives a guest only its watermark gives those terms too. If a receipt cannot be checked, the answer is still whole, but has no terms, so the client asks about that group again next time.

## Cost

A client's first stale lookup has a receipt of each group, as its first exact one does.

## Test

The script `index-stale-lookup-shows-a-rollback`.
