# Bug 413: a lagging member drops the last copy of a leaf

Status: open. No fix has been tried.

An independent test of the core found it on real processes. A machine that was down while a range left its group drops its old copy when it returns, even if a recovery found no other.

`Replica::is_unsalvaged` consults the roster's unfound keys only for removed groups. To hold the member back until every group has a leader would let one dead group stop the repair of others, so the leaves would have to be set aside.

The script `known-413-laggard-drops-the-last-copy` shows it.
