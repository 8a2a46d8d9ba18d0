# Bug 477: a restore from S3 hung if the backup had many increments

Status: fixed.

**Found by** an independent check of a record against the promises.

**How it showed.** With no fault, `restore` of a backup with 140 increments printed nothing and never ended. One with 100 worked, and so did a directory. `ddb46317` has the bug.

**Cause.** A request to the store blocks its thread on a Tokio `JoinHandle`, and some callers are themselves tasks. Each wait used one of the task's 128 units of cooperative budget. With none left, the handle left its wake-up to the very runtime that was blocked.

**Fix.** The one function through which all requests go waits on a channel of the standard library. It costs nothing that we know of.

**Test.** `a_backup_of_many_increments_is_restored_from_a_bucket`.
