# Bug 547: a simulated scan returned an old value after an image was restored beside a replaced process

Status: open

**Found by** running a script with more seeds than CI does, while trying a fix of [bug 528](bug-528-disks-in-turn-lose-the-trail.md). It shows without that fix too.

**How it showed.** With seed 128 of `rule9-image-beside-a-replaced-process-that-was-cut-off`, a scan returns the value from before a confirmed put.

**Cause.** It is not known, nor whether the system or the script is at fault. It may be a case of [bug 5](bug-05-restored-image.md). No fix was tried.

**Test.** CI has none. `SEEDS=129 cargo test --workspace --test scripts rule9-image-beside-a-replaced-process-that-was-cut-off` shows it.
