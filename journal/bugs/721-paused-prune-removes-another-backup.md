# Bug 721: a paused prune removed the increments of a new backup

Status: fixed

## How it showed

An independent test of backups paused a prune with its requests under way, emptied the place and made a new backup there. The prune removed the new links, and exited with 0.

## Cause

A link's name had only its number. By reading we found two more ways: a late `N.pruned` spoilt the new backup, and a prune that listed the files after the pause removed the new parts too.

## Fix

From format 11 on, the names that have only a number begin with a label of their backup. A prune makes sure after listing the files that the place still holds its backup. A check before each removal would not do, since the request may be under way already, and buckets have no conditional delete that we could rely on.

## Cost

Scripts that know a link's exact name must allow for the label. A new backup of a cluster in an earlier format has none, and is still open to a late removal.

## Test

`backup_overlaps::a_prune_that_was_paused_does_no_harm_to_a_new_backup_in_its_place`.
