# Bug 104: the simulated operator gave no word for an image of a machine that had started bare

Status: fixed. The fault was in the simulator's operator, and not in the store.

## How it showed

Four of 20,000 new seeds failed on `c7cd14cd` with "a replica is CatchingUp": 85004677, 85006292, 85009125 and 85016819. In each, every machine had restarted, and all waited for one that was no witness of its roster.

## Cause

That machine had started with neither a mark nor a watermark, and had been imaged to another computer before it had proof of its roster. The image's watermark therefore knew of no recoveries, and the cluster rightly waited for `vouch --roster-only`
([bug 79](79-half-of-the-machines-wait.md)). The simulated operator gives that word only for a machine that has really started bare, and the simulator kept that fact for each computer. It did not pass it on with an image.

## Fix

An image that includes the watermark inherits the fact. The word is still given only if the latest start found no watermark that knows of recoveries, and only if `status` asks for it.

## Test

The four seeds are in `failed-seeds.txt`. Each fails without the change.

## Cost

None to the store.
