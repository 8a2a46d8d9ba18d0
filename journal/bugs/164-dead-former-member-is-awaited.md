# Bug 164: a group stayed on two copies, waiting for a dead former member

Three of 900 new seeds failed at `621e0d2b`. None lost a write or gave a wrong answer.

## Seed 91000381

A seat was given to a machine that died, and then to another. Meanwhile one of the three voters lost its disk. The roster lists the dead machine as *leaving* until the move is over, and an empty replica names all who are listed as witnesses.
So the emptied voter waited for the dead machine. The newcomer counted the dead machine and the emptied voter as two losses, and waited too. The move therefore never ended, and the roster never stopped listing the dead machine.
The group served on two copies for good, and a drain of the emptied machine hung.

The roster's names are there for one case: an old disk and a lagging peer agree on a membership that is long past. That cannot be so if a majority of the membership's voters are proven, and none of their logs has a later one, since the
next membership is committed by such a majority. The names are now left out then.

We considered counting voters that have only a watermark as well. One of those may be an image, and after a `vouch` it would serve with the lagging peer, so we did not.

`rule9-former-member-is-not-awaited` fails without the change.

## Seeds 91000131 and 91000305

A cluster of two machines was sealed for its upgrade, and one of them lost its watermark. A sealed machine needs a majority's answers, and a bare computer does not count, so it waited. `status` asked for `vouch`, which ends the wait.
The simulated operator gave that word only when every machine waited. It now also does when half of the machines are bare during an upgrade, and still only if `status` asks. The product did not change.

## Two later seeds

Of 600 new seeds at `c71756c5`, two failed. Neither lost a write or gave a wrong answer.

- **93000227.** A tenth machine was admitted just as the operator restarted the other nine with `--leave-cluster`, and the fork did not take place. `status` then names the nine, but gives no `fork` command, and says that their groups are electing. That is [mended](214-ready-before-enrolled.md#bug-215-no-fork-command-beside-a-newcomer).
- **93000441.** A put was refused as overload just after a power cut, and `status` did not list an overload. That is open.
