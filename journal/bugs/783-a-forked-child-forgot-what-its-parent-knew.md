# Bug 783: a forked child forgot what its parent knew

Status: fixed

## How it showed

An independent test of files, Python and the kernel's habits found it. A child was refused once the one machine that the client had been given was dead. After a `chdir` or a `setuid` it had no certificate. It also read from a cluster that had been rolled back behind its parent's writes.

## Cause

The child's client was made from the constructor's arguments alone.

## Fix

Just before a fork, each client copies its cluster's id, its machines, its receipts and its credentials to a place that no other thread locks. The child starts from those. The path of the certificate is made absolute. A fork by a C library is not announced, so that child has what was known at the last fork or at the start.

## Cost

Each fork copies the receipts, one for each group that has answered.

## Test

The three tests of bug 783 in `clients/python/tests/test_fork.py`.
