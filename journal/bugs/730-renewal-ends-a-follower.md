# Bug 730: renewing its certificate ended a follower

Status: fixed

## How it showed

An independent test of backups copied a new key over the old one, and the certificate six seconds later. The follower exited with 2.

## Cause

Each pass loaded the files anew.

## Fix

Every command loads its credentials once. They then follow their files, and keep the earlier ones while those do not fit together.

## Cost

None.

## Test

`access::restores::a_follower_outlasts_a_renewal_and_notes_revoked_names_under_the_new_key`.
