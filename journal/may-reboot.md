# A gate for reboots

## The problem

With one node dead, its peers' `/readyz` still gave 200. An operator rebooted one of them, and 6 of 12 groups stopped until `vouch`. `status` had warned in a note, but patching tools read no notes, and among 300 machines one is often dead.

## The design

`rightlink may-reboot` and `/may-reboot` take a census, and agree only if the voters that stay are a majority of each group, and the restart check would pass with the rebooted machines as suspects (`census/src/diagnosis/reboots.rs`).

- **A stricter `/readyz` would not do.** It speaks of one machine, and Kubernetes takes an unready pod out of service. One dead machine would make its healthy peers unready.
- **Nor would the machine's own view.** If the link between the other two members is cut, each still hears the leader and is ready, and the machine that is to reboot hears both. So a voter counts only if no other that stays finds it silent. The audit trail is judged by the census too, which sees when a machine has passed over one that is up.
- **The path waits for a census that began after the request.** The console's shared one may be from before the caller's last reboot.

## What the simulator found

`a_reboot_that_is_allowed_stops_no_group` asks under random faults, and reboots if it may. Its first run failed: another member's disk had hung while it was idle, so nobody knew. Most machines of a large cluster are idle, since the edges are on few.
Each machine is now asked to sync first (`AdminRequest::TryDisk`), and does not count if its log has waited 300 ms. A periodic sync would have found the same, but costs every idle machine for ever. Machines of `49cb1986` cannot be asked.

## What is left

The answer reserves nothing, so two scripts that ask together can both be told yes. A lock would need a lease, and a holder that never returns would block all patching.

## A mark that is removed

logind's `RemoveIPC` deletes a user's files in `/dev/shm` when the last session ends. The node went on writing to the nameless file, so its next clean restart counted as a reboot. The log's thread now looks once a second, and at a stop, and writes and locks the file again.
It leaves alone a file that has taken the name, and a directory that is not private, since either may be another's.
