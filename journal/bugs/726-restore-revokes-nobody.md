# Bug 726: `restore` revoked nobody after a rotation, or beside a prune

Status: fixed

## How it showed

An independent test of backups replaced the authority's key under a running follower, and in another run pruned an older link during a restore. Both times a revoked reader got the restored records.

## Cause

The follower noted the authority that it had trusted at its start, and `restore` passed over a list of another authority in silence. The search for the latest list took every failure for a lost link, also "pruned meanwhile" and a failed read.

## Fix

A command's credentials follow their files. The search passes over only missing and damaged links, and fails otherwise. The floor of revisions had the same mistake, and uses the same search. A prune takes the list from the links that it has read. A full copy notes the names of its end.

`restore` warns of names under another authority, and of a backup without a list. It also waits for the proxies if another share or an earlier run has revoked the names.

## Cost

Every restore of a backup with revoked names takes five seconds longer, and not only the first.

## Test

`access::restores::a_follower_outlasts_a_renewal_and_notes_revoked_names_under_the_new_key` and `a_restore_revokes_the_latest_names_although_an_older_link_is_pruned_meanwhile`.
