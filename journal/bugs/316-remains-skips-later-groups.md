# Bug 316: `remains --save` skipped the later groups

An independent test of recoveries damaged one page of a returning disk. `remains --save` stopped at that group and advised `--discard`, which destroyed the sound records of the later groups.

Any failure left the loop over the groups. The command now tries them all, names each replica that is still kept, and prints a `--discard` only for those of which everything readable was saved. It advises none for a disk that has stopped answering.

The test is `a_damaged_page_of_one_group_does_not_keep_remains_from_saving_the_next`.
