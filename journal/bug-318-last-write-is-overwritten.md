# Bug 318: the last copy of a write was overwritten with no report

Status: fixed after a clean stop, and open after a crash.

An independent test of replication stopped a leader after a put, and restored and vouched for the other two machines. The leader returned, and the put was overwritten like a deposed leader's.
The log said that an entry is committed only with the next entries or checkpoint. A machine that is stopping now logs it at once. `rule9-last-write-is-kept-after-a-stop` failed without that.

We also logged it at every tick, which kept the write if the power failed 100 ms later. That changed the outcome of six simulated tests, at least three of which also fail at other seeds without it. It was taken out until they are understood.
An untried idea would close the gap: a replica that is vouched for leaps to a far higher term, and no tail is overwritten from beyond such a leap. Many a truthful `vouch` would then be followed by `remains`.

`known-318-power-fails-after-the-last-write` shows what is left.
