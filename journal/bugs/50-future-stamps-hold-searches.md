# Bug 50: stamps from the future got another depot's puts refused

Status: fixed

## How it showed

In an outside review one scanner sent a few thousand puts a second with stamps from the future. Half of another depot's puts were refused as `BUSY`.

## Cause

The leader answers such a write with `BUSY`, so its search lasts 1.2 s. All parties shared a machine's 4,096 searches, first come, first served.

## Fix

Searches are shared out as connections are: a party gets another only while it has fewer than seven for each that is free. This holds whatever makes its searches slow.

## Test

`writes_that_are_stamped_in_the_future_leave_searches_for_another_party`. Without the fix the other party's put was answered `BUSY`.

## Cost

One party alone can have 3,584 searches on a machine, where it had 4,096. The callers behind one proxy, or behind one machine's gRPC gateway, count as one party.
