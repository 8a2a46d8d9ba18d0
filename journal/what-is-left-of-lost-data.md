# What is left of lost data and wrong answers

Every numbered bug that lost data or answered wrongly is fixed in format 10, or is in [the fault model](../docs/fault-model.md). Their authors, and those who then tried to break the fixes, also named the cases below. Most were found by reading. Each was then staged, and every one of them showed.

## Cases that gave a wrong answer

| Case | Where it is argued | What became of it |
|---|---|---|
| A recovery from a deposed leader stored a batch whose retry had failed, and listed no doubt | [merges](merges.md#two-histories) | Fixed, after it showed on real processes. Every uncommitted batch waits for the operator |
| Copies were rolled back, and a backup was of the other history. A merge removed a record that only the survivor had, or passed over the backup's writes | The same | Fixed, after both showed. Revisions are compared only within one lineage, and otherwise each difference is listed |
| A merge of the remains of a majority that ran on left keys outdated and unlisted, and `--doubtful replace` kept a key that remains had deleted | The same | Fixed, after both showed. Such keys are listed, remains carry their deletes, and the audit's story is strict again |
| Two rolled-back copies could give a revision out again, with or without a `vouch` | [revisions-after-rollbacks](revisions-after-rollbacks.md) | Fixed. Each new leader moves the counter on |
| A restore, a fork, a recovery and `upgrade finalize` let wrong clocks overrule a true one | [The same](revisions-after-rollbacks.md#wrong-clocks-outvoted-a-true-one) | Fixed. They wait until all clocks agree, unless the operator attests to one |
| Before `upgrade finalize`, a flood of deletes could leave deleted, expired scans in a continued backup | [holds](holds.md#before-the-upgrade-is-finalized) | Fixed. The increment is refused. A machine that still runs `49cb1986` keeps that release's fault within one depot |
| `cert revoke` exited with 0 without asking a machine that was drained while it was cut off. A rebooted bare majority took `vouch` from an admin whose revocation a rollback had hidden | [revocations](revocations.md), [suspects](suspects.md) | Fixed, after both showed on real processes. The command names removed machines until they say farewell or `drain --gone` is run. Such a majority takes commands only from each machine's own certificate |
| The audit trail: a rollback asked only its partners, and `/readyz` could be one ping early | [Bug 528](bugs/528-disks-in-turn-lose-the-trail.md#rollbacks-and-the-machine-that-returns) | Fixed, after both lost entries in the simulator. Every start without a mark asks every machine, and one that has been away passes its entries on before it is ready |

## Cases that refuse or mislead

- Eight forgers behind one proxy can turn the alert of a rollback into the lesser one, and an invented recovery is reported while half the machines are away (bug 390). The request is refused in any case.
- A rebooted bare majority of an odd number of machines waits for one more, or for `vouch`, even in groups that have all their members ([suspects](suspects.md)).
- Any caller that may delete can end a continued backup with about 70,000 deletes of expired scans, and `status` does not show it ([holds](holds.md#what-is-left)).
- The fault model has one case more than was planned: [every clock stands still](../docs/fault-model.md#every-clock-stands-still). `fault-model/430-every-clock-stands-still.py` tests what detects it.
