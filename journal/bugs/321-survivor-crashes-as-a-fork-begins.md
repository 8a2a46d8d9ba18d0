# Bug 321: a survivor that crashed as a fork began was left out

An independent test of forks killed a survivor just as the others entered the new cluster. It could not start again, since its seeds were now in another cluster, and `status` advised a fork without its records.

`--leave-cluster` now counts as naming the node's cluster, so its seeds are not asked. A fork's first roster also names the survivors, so a later run needs `--without` to leave one out.

`rule11-fork-waits-for-a-survivor-that-crashed` failed without the second change. The first has no test of its own.
