# Bug 484: the steps for two histories could not back up the later one

An independent test of recoveries followed the runbook after two histories had met. The steps said to start each side in turn and to back it up. But the side with the later writes is a minority, so it never passed its restart check, and `backup` exited with 3.
With three machines of five restored, the larger side could not be backed up either, since some groups had only one member there.

The steps had ignored the read quorum. They now fork the smaller side and back that up. The larger side then takes the emptied machines back, by whatever `status` advises, and the backup is merged into it.
The product's behaviour is unchanged, since a minority must not serve under the old id.

The test is the case `484-steps-for-two-histories`. It takes those steps with three and with five machines, runs the commands as `status` prints them, and demands the writes of both sides. The runbook's variant that keeps the smaller side has no test.
