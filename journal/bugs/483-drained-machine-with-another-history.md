# Bug 483: a drained machine kept the last copy, and `status` said that all was well

An independent test of backups and restored images sent two of three machines back, and vouched for them. It drained the third while that was off. The third returned with 300 confirmed writes that the cluster lacked, and nothing named it.

Its groups still lived, so its replicas were kept as another history. `status` looked for those only among the members. It looked outside the cluster only for replicas of groups that were gone, and its note on removed machines left out any that kept a replica.

Every search for records that the cluster may lack now goes through all the machines that answer (`census/src/diagnosis/remains.rs`). The diagnoses that still ask only the members are about service, such as clocks, memory and quorums.

The test is `rule9-drained-machine-with-another-history-is-reported`, in which `status` listed no problem before the fix. The simulator's operator had missed the bug, since it takes the replicas to save from the census, and not from the printed problems.
