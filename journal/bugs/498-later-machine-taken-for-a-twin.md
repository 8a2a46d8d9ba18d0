# Bug 498: a machine of the later history was taken for a twin

An independent check of a record against the promises found it on real processes, in 16 runs of 18. A machine joined after images were taken, and was off while all others were restored. Another joined, and got its number. When the first returned, it was told to empty its disk, which had the last copy of its writes, or it fenced most of the cluster.

Rosters were compared only by gossip, which comes every 180 ms and goes to one neighbour. The handshake was quicker. It chose between the two processes by their machine's number alone, and then let their replicas exchange incarnations.

Every challenge now has its sender's ancestry before it, in the same envelope. A receiver of another history stands aside with the sender, and does not echo (`machine/messages.rs`). Without an echo there is no verdict on twins, and no replica hears the process.
Both messages exist in formats 7 and 8. A challenge grows by a signature for each remembered term of the roster's group, of which there are at most 256. An earlier release answers it with its whole roster if that is newer, and its own challenges compare nothing.

The test is `a_machine_of_another_history_is_compared_before_its_start_is_accepted`.
