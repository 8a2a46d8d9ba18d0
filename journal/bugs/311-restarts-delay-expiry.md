# Bug 311: Each restart of all nodes delayed expiry for good

An independent test of consensus found it. After three restarts, with under a second of downtime in all, a new record went 43 s late. The cluster's clock began again from the last checkpoint, which an idle machine takes every 20 s.

## The fix

A checkpoint also has the computer's boot id and monotonic time. A process that starts in the same boot adds the time since then, up to a minute. The limit keeps a machine that was away for days from moving the others' clock. The row needs format 9.

We rejected three other ways. Adding the time of day that has passed would cover reboots, but a clock that is wrong after a boot would then remove records early. Starting from a saved upper bound would make the clock gain at each restart, until expiry stopped. Saving it every second would keep idle disks syncing.
So a reboot of every computer at once still costs its outage and up to 20 s more, as the design says.

## The test

`only_a_reboot_of_every_machine_delays_expiry_and_by_little_more_than_its_length` demands no delay after processes are killed. In the case that first showed the bug, the record now goes 1 s late.
