# Bug 737: after two recoveries, one merge removed what another had restored

Status: fixed.

**Found by** an independent test of suspected losses, on real processes of `d796e2ab`.

**How it showed.** Two recoveries each lost 50 records. With `--doubtful replace`, the merge of the later backup removed the 50 that the older had just restored, and exited with 0.

**Cause.** A backup that was further on than the cutoff was taken to have had every record that the keys had. That is false once they have a record which an earlier recovery lost. Reading showed three more ways in: a repeated merge, since the first run moved the cutoff past the earlier recovery; two backups that both precede the last of several recoveries; and `--doubtful replace` itself, which removed records across a change of lineage.

**Fix.** Keys that come to have writes from both sides of a recovery get a cutoff that no backup has passed. `--doubtful replace` removes a record only if the backup shows a delete that is later than all that the keys have: in a machine's remains, or in an increment that removed that very record. If a later backup merely lacks the key, it is listed again, with exit 1.

**Cost.** After a power cut that began a new lineage, or after such a mixture, the operator has to delete by hand the records that a full copy lacks. They are listed.

**Test.** `no_backup_removes_a_record_that_an_earlier_recovery_may_have_kept_from_it`, and the stories of `merge_model.rs`.
