# Bug 454: an older history serves on if the later disk runs the last release

An independent test of the fix of [bug 436](bug-436-older-history-serves.md) found it on real processes, in 4 runs of 4. Three machines were restored from images, two of them with this program, and a setting was changed. The third then returned on its later disk with `ddb46317`. The other two went on serving the older history. They stop if the third runs this program.

The likely cause is that the old program stands aside in silence when it learns of the other history, so the others never compare. We have not tried a fix, and the bug is open.
