# Bug 406: adding machines paged for refused keys

Status: fixed.

**Found by** an independent trial of the manual.

**How it showed.** `RightlinkRangeRefused` fired while every key was served.

**Cause.** Only a leader reports that its group serves, and Prometheus looked for new machines once a minute.

**Fix.** The alert holds off while a follower hears a leader and no scraped replica is that leader. Faster discovery alone would have left a race with the 15 s of the rule. Going by the followers alone would have hidden a leader that is heard and does not serve.

**Test.** `deploy/alerts.test.yml`.
