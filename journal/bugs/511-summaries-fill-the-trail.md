# Bug 511: summaries could leave the audit trail no room for entries

Status: fixed.

**Found by** a reading of [the trail's limits](../audit-trail.md#limits). It was shown on the trail alone.

**How it showed.** Once the summaries of some thousand certificates had taken the trail's 4 MiB, every new entry was folded at once. A drain was then listed without its machine.

**Cause.** A certificate's summary cannot be folded further, and yet it counted toward the bound.

**Fix.** The bound counts only what can be folded.

**Rejected.** Dropping old summaries would remove the last record of what a certificate did, and a machine that still had them would send them back.

**Cost.** Beyond the 4 MiB, each machine keeps one summary for each certificate and kind of act that has been folded. That is about 350 bytes, or 2.4 KB with the longest keys. Only the authority can add certificates.

**Test.** `the_summaries_of_many_certificates_leave_room_for_new_entries`.
