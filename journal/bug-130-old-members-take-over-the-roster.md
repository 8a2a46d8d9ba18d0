# Bug 130: old members can take over the roster's group

The story `hidden-recovery-trusted` of [the audit](promises-in-format-8.md) showed it at `3e73f1c4`, on six machines with `--trust-watermark`.

1. Two machines were given up by `vouch --accept-loss`, and the roster's group changed its members.
2. All were killed. The two restarted beside a third that was restored from an earlier image. Those three had been a majority of the roster's group. Its only witness restarted on an empty disk.
3. Three seconds later the image's replica counted as proven, while all four still waited for their restart check.
4. The other two machines started, so the check passed. A millisecond later an old member led the roster's group.

The two that started last then had "another history", and `status` advised emptying them. No recorded answer was wrong, but that run read nothing back, so we do not know what a later change of the roster would have done. The story now tries one.

A trusted image is case 1 of [the fault model](../docs/fault-model.md). But that says that a write survives if a member that has it answers, so this is a bug (D58).
Ten more runs of the story did not show it, nor did seven of a shorter one that was not kept, nor three without `--trust-watermark`.

The race of step 4 is [mended as bug 119](reading-of-identity.md): the two seconds for silent voters now begin when the restart check has passed. The story was not run again after that.
The bug stays listed, because members that return later than that still meet the other history, and nothing has changed the advice that `status` gives them.
