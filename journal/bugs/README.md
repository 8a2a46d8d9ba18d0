# The numbered bugs

An outside review listed bugs 1 to 77 at `61b4a9f`, independent tests found 701 to 802 at `d796e2ab`, and later work and tests found the rest. [Limits](../../docs/limits.md#known-issues) says what is still open.

| Bug | | Status |
|---|---|---|
| [1](01-stale-mark.md) | A stale mark or watermark vouched for an old disk | fixed |
| [2](02-log-that-does-not-fit.md) | A store that went back applied entries that were never committed | fixed |
| [3](03-forked-history.md) | A replica with another history kept its wrong leaves, and led | fixed |
| [4](04-old-disk-and-late-mount.md) | An old disk and a late mount outvoted the intact disk | fixed |
| [5](05-restored-image.md) | A machine that was restored with its watermark was believed | fixed, and the rest is in the fault model |
| [5](05-moved-keys.md) | A client that saw a write was served the older value once the key had moved | fixed in format 10 |
| [6](06-two-copies.md) | Two members ran on other disks, and the originals returned | fixed |
| [7](07-lone-copy.md) | A copy from a cluster of one served and took writes | fixed |
| [8](08-watermark-missed-a-start.md) | A watermark that missed one start vouched for an old disk | fixed |
| [9](09-replacement-with-one-witness.md) | A replacement that was made on a relayed report had one witness | fixed |
| [10](10-original-after-a-vouch.md) | After `vouch` for a copy, the original's mark still counted | fixed |
| [11](11-interrupted-erasure.md) | An interrupted erasure revived a drained founder as a cluster of one | fixed |
| [12](12-recovery-erases-machines-it-never-named.md) | A recovery on one forgotten disk made a healthy cluster erase itself | fixed |
| [13](13-group-of-one.md) | A recovery left a group of one member, which took records | fixed |
| [14](14-serving-group-given-up.md) | A recovery destroyed a serving group that only the operator could not reach | fixed |
| [15](15-empty-disk-for-survivor.md) | A recovery took a machine with an unmounted volume for the survivor | fixed |
| [16](16-salvage-gives-up.md) | Ten seconds of read errors made the salvage give up everything | fixed |
| [17](17-retired-majority-takes-writes.md) | A retired majority served on, and what it acknowledged was destroyed | fixed, but for what no protocol covers |
| [18](18-late-member-not-read.md) | A member that returned before the salvage was never read | fixed |
| [19](19-status-advises-draining-the-last-copy.md) | `status` advised draining the machine that had the last copy | fixed |
| [20](20-write-on-one-disk.md) | A cluster that had grown to three machines acknowledged writes on one disk | fixed |
| [21](21-removed-files.md) | A node whose files were removed went on acknowledging | fixed |
| [22](22-another-disks-identity.md) | The scrub overwrote another disk's identity | fixed |
| [23](23-short-read.md) | One short read at a start cut the log for good | fixed |
| [24](24-lost-stamp.md) | A lost stamp discarded a sound store | fixed |
| [25](25-sound-writes-given-up.md) | Giving up a damaged page destroyed the sound writes beside it | fixed |
| [26](26-stranded-run-is-dropped-whole.md) | A stranded run was dropped whole when one leaf of it came back | fixed |
| [27](27-hung-read-blocks-recovery.md) | One hung read blocked every recovery | partly fixed |
| [28](28-ranges-told-once.md) | The ranges that may have lost writes were told once | fixed |
| [29](29-merge-overwrites-newer-puts.md) | `restore --merge` overwrote puts that were acknowledged while it ran | fixed |
| [30](30-range-delete-strikes-twice.md) | A range delete whose answer was lost ran twice | fixed |
| [31](31-write-ids-of-others.md) | A depot's proxy could use up the write ids of machines and of other depots | [fixed](../sessions-by-way.md) |
| [32](32-import-again-is-undone.md) | A failed `import` landed its puts after the repeat that it advised | [fixed](../sessions-by-way.md) |
| [33](33-python-scan-ends-early.md) | An interrupted Python scan ended early, with no error | fixed |
| [34](34-python-fork-loses-writes.md) | Forked Python workers with threads lost acknowledged puts | fixed |
| [35](35-member-cut-off.md) | `status` was well with a member that was cut off | fixed |
| [36](36-check-without-a-copy.md) | `check` was complete although a replica had no records | fixed |
| [37](37-dead-cluster-pages-nobody.md) | A cluster that was wholly dead paged nobody | fixed |
| [38](38-init-takes-a-spare.md) | `init` founded a second cluster on a spare of a live one | fixed |
| [39](39-resumed-backup-deletes-sound-parts.md) | A resumed backup deleted sound parts on a passing read error | fixed |
| [40](40-local-up-deletes-other-directories.md) | A failed `local up` deleted directories that it never made | fixed |
| [41](41-merge-keeps-reverted-values.md) | `restore --merge` kept values older than the backup's, in silence | fixed |
| [42](42-python-close-hides-a-write.md) | Closing a Python client turned a stored put into `ValueError` | fixed |
| [43](43-plain-grpc-changes-cluster.md) | A gRPC caller that names no cluster passes into another | fixed |
| [44](44-small-false-reports.md) | Small false reports | fixed |
| [45](45-revoked-caller-at-start.md) | A revoked certificate wrote whenever a node started | fixed, but for what no protocol covers |
| [46](46-pipelined-scans.md) | A burst of scans took gigabytes, and deposed the leader | fixed |
| [47](47-grpc-escapes-the-allowance.md) | gRPC and HTTP/2 escaped a party's 256 MiB | fixed |
| [48](48-invented-sessions.md) | Invented sessions filled all three replicas, or collided in their hash table | fixed |
| [49](49-long-request-cuts-a-proxy-off.md) | A reader cut a proxy off from the machines | fixed |
| [50](50-future-stamps-hold-searches.md) | Stamps from the future got another depot's puts refused | fixed |
| [51](51-idle-connections-and-small-range-deletes.md) | Idle connections and small range deletes held memory without a bound | fixed |
| [52](52-caller-fills-the-log.md) | Any certificate could fill the log, and a crafted manifest panicked `backup --verify` | fixed |
| [53](53-dead-range-lookups.md) | Lookups of a dead range hung and then crashed healthy machines | fixed |
| [54](54-stalled-group-takes-keys.md) | A group that could commit nothing went on taking healthy groups' records | fixed |
| [55](55-group-elects-for-ever.md) | A group that elected for ever was never taken for down, and filled every machine's searches | fixed |
| [56](56-dead-range-uses-up-a-callers-places.md) | A dead range used up a caller's places and retries, so its healthy ranges were refused | fixed |
| [57](57-hung-read.md) | One hung read blocked its keys for good, and leaked every freed page | fixed |
| [58](58-torn-log-sector.md) | One torn sector of the log stopped every start | fixed |
| [59](59-passing-fault-at-boot.md) | A passing fault at boot kept a node down for good | fixed |
| [60](60-window-and-slow-disks.md) | The Rust client refused requests that the cluster could take | fixed |
| [61](61-stamp-from-the-future.md) | A proxy or client kept a stamp from the future, and passed no write | fixed |
| [62](62-full-disks.md) | Full disks needed an operator | partly fixed |
| [63](63-refusal-after-a-clean-stop.md) | Two sound disks refused after a clean stop | fixed, but for an abandoned replacement and what the fault model refuses |
| [64](64-refusal-after-a-power-loss.md) | Two sound disks refuse after one loses power while the third is down | part of the fault model |
| [65](65-memory-passes-its-bound.md) | Memory passed its bound | fixed |
| [66](66-all-edges-in-one-group.md) | Every depot's edge could sit in one group | fixed |
| [67](67-format-number.md) | A directory of an earlier build was called damaged | fixed |
| [68](68-stale-survey.md) | A stale survey refused healthy keys for up to a minute | fixed |
| [69](69-slow-link.md) | Over a slow link a page never arrived, and a large put was never sent | fixed |
| [70](70-repair-doubles-up-in-a-zone.md) | A repair left a majority in one zone, although three zones were up | fixed |
| [71](71-memory-grows-with-leaves.md) | Memory grew with the number of leaves | fixed by [segments](../segments.md) |
| [72](72-too-many-pages.md) | Scattered inserts left a leaf in more than five pages | fixed |
| [73](73-large-clusters.md) | What large clusters refused, and their restarts from the root | partly fixed |
| [74](74-refusal-on-hearsay.md) | The client refused a healthy range on the word of a machine that was cut off | fixed |
| [75](75-python-last-probe.md) | Python's last probe hid the reason for a refusal | fixed |
| [76](76-tests-miss-planted-bugs.md) | The tests missed planted bugs | fixed |
| [77](77-loosened-tests.md) | Tests that were loosened, or expected a fault | fixed |
| [78](78-python-hangs-after-an-interruption.md) | An interrupted call could make a Python client hang for ever | fixed |
| [79](79-half-of-the-machines-wait.md) | After a restart of the whole cluster, a group that is whole waits for other machines | fixed, but for what the fault model refuses |
| [80](80-short-cursor-is-denied.md) | A scanner was denied the cursor of its own scan | fixed |
| [81](81-unreadable-index-is-not-reported.md) | `status` says that all is well of a node whose index is unreadable | fixed |
| [82](82-founders-lose-power.md) | Founders that lose power before their first sync need an operator | fixed |
| [83](83-bench-keeps-old-addresses.md) | `bench` never looked up a name again | fixed |
| [84](84-overload-during-handoffs.md) | An overloaded cluster gathered its edges, and served much less than it could | fixed |
| [85](85-restart-waits-for-a-drained-machine.md) | A cluster that restarted just after a drain waited for the drained machine | fixed |
| [86](86-copies-of-queued-requests.md) | Requests that waited in an overloaded machine's queue were sent again | fixed |
| [87](87-no-advice-beside-a-cut-off-voter.md) | `status` gave no `vouch` while the third member was cut off | fixed |
| [88](88-searches-keep-asking-a-dead-leader.md) | Searches kept asking a leader that had died just after a pause | fixed |
| [89](89-queues-that-outlast-the-timeout.md) | Slow machines serve little when their queues outlast the timeout | fixed |
| [90](90-reading-outlasts-the-deadline.md) | The simulator took one node that moved during a long reading for two | fixed |
| [91](91-word-for-a-drained-machine.md) | The simulated operator vouched for the roster of a drained machine | fixed |
| [92](92-probe-of-an-overloaded-cluster.md) | The simulator demanded that an overloaded cluster refuse nothing | fixed |
| [93](93-old-copy-of-a-retired-group.md) | A machine restored from an old copy kept its replica of a retired group until an operator came | partly fixed; the rest is a limit |
| [94](94-retry-under-another-name.md) | A write was applied twice when its client's certificate got another name | fixed |
| [95](95-unwritable-output.md) | `get` said "no such record" when it could not write its output | fixed |
| [96](96-upgrade-looks-like-damage.md) | A build with a new format took every older store for damaged | fixed |
| [97](97-import-gives-up-on-a-slow-cluster.md) | `import` gave up on a cluster that was only slow | fixed |
| [98](98-busy-founder.md) | `local up` gave up on a founder that was busy entering the cluster, and so could not start 1,000 nodes on six cores | fixed |
| [99](99-kill-returns-early.md) | `local` could take a dying node for ended | fixed |
| [100](100-one-machine-takes-all.md) | After the loss of a zone, a lone machine was given a copy of the whole database | taken back |
| [101](101-no-rolling-upgrade.md) | No build before format 7 can be upgraded a machine at a time | closed, since only the last release is supported |
| [102](102-upgrade-leaves-different-rosters.md) | An upgrade from format 6 could leave the machines with different rosters | fixed |
| [103](103-groups-that-were-never-born.md) | The simulated operator did not wait for groups that were never born | fixed |
| [104](104-image-of-a-bare-start.md) | The simulated operator gave no word for an image of a machine that had started bare | fixed |
| [105](105-handoff-needs-both-groups.md) | A range in the middle of a handoff needs both groups | open |
| [106](106-unborn-groups-outlast-elections.md) | Groups that were never born can stay for long | fixed |
| [107](../real-networks.md) | Silent addresses, slow names, unfit certificates, cancelled calls, forks and SIGHUP stopped a sound cluster or its callers | fixed |
| [120](120-condition-fails-by-an-old-state.md) | A condition could fail by a state that a follower had left behind | fixed |
| [130](130-old-members-take-over-the-roster.md) | Old members can take over the roster's group | fixed |
| [152](152-survey-keeps-every-range.md) | A survey kept every range of every other group | fixed |
| [164](164-dead-former-member-is-awaited.md) | A group stayed on two copies, waiting for a dead former member | fixed |
| [165](165-a-copy-waits-for-its-own-vote.md) | A copy waited for a leader that could not commit without it | fixed |
| [170](170-the-clusters-clock-gains.md) | The cluster's clock gained, so records could expire early | fixed |
| [181](181-a-group-is-founded-twice.md) | A founder that had left its group founded it again, and a fork counted it as intact | fixed |
| [202](../crowded-box.md) | Hundreds of nodes on one computer refused requests while the cluster changed | fixed |
| [214, 215](214-ready-before-enrolled.md) | A machine was ready before it was enrolled, and `status` gave no `fork` command beside a newcomer | fixed |
| [266](266-slow-disk-in-a-bulk-load.md) | A bulk load could take a node with a slow disk past its memory bound | fixed |
| [280](280-a-copy-tells-its-leader.md) | It still did, beside a learner or a second copy | fixed |
| [281](280-a-copy-tells-its-leader.md) | `fork` refused the command that `status` gave | fixed |
| [282](282-a-copy-loses-a-segment.md) | An interrupted copy could lose a segment | fixed |
| [283](283-offers-pile-up-in-a-recovery.md) | Offers piled up during a recovery | fixed |
| [300, 301](../reading-of-the-last-changes.md#shown-and-mended) | One caller's invented receipts got others refused | fixed |
| [302](302-proof-before-its-sync.md) | Power cuts during a promotion could stop a group | fixed |
| [303](303-last-attempt-is-unanswered.md) | A write with a short timeout ended as unknown while disks hung | fixed |
| [304](../the-last-check.md#bug-304) | A segment that was read during its layout could be counted wrongly | fixed |
| [305](305-python-late-puts.md) | Python's abandoned puts replaced confirmed ones | fixed |
| [306](306-restart-revives-deadlines.md) | A restart of all nodes revived deadlines that had passed | fixed |
| [307](307-paused-leader-logs-lapsed-writes.md) | A paused leader logged writes that had lapsed | fixed |
| [308](308-interrupted-commands.md) | An interrupted command's change could overtake a later one | fixed |
| [309](309-condition-ignores-a-pending-delete.md) | A condition failed by a record that an earlier delete then removed | fixed |
| [310](310-library-retry-says-refused.md) | A gRPC library's retry was called refused although the put was stored | fixed |
| [311](311-restarts-delay-expiry.md) | Each restart of all nodes delayed expiry for good | fixed |
| [312](312-writes-into-idle-connections.md) | A write went into an idle connection to a frozen machine | fixed |
| [313](313-idle-group-logs-a-write.md) | An idle group logged a write after it had lost its majority | fixed |
| [314](314-long-refusals.md) | Long fences made a batch's refusals too large to arrive | fixed |
| [315](315-truthful-vouch-loses-a-write.md) | A truthful `vouch` lost the last write | fixed |
| [316](316-remains-skips-later-groups.md) | `remains --save` skipped the later groups | fixed |
| [317](317-later-leaf-is-dropped.md) | A returning disk dropped a later copy of a leaf | fixed |
| [318](318-last-write-is-overwritten.md) | The last copy of a write was overwritten with no report | fixed |
| [319](319-recovery-gives-up-a-whole-segment.md) | A recovery gave up a whole segment | fixed |
| [320](320-witness-with-a-new-disk.md) | A witness with a new disk never got its receipt again | fixed |
| [321](321-survivor-crashes-as-a-fork-begins.md) | A survivor could not restart during a fork | fixed |
| [322](322-restart-misses-a-recovery.md) | A restart missed a recovery after one rollback | fixed |
| [323](323-answers-without-receipts.md) | `where`, counts, exports and the gRPC feed hid a rollback | fixed |
| [324](324-removed-watermark.md) | A removed watermark went unnoticed | fixed |
| [325](325-remains-go-unreported.md) | Remains went unreported at a reused address, or on an earlier release | fixed |
| [326, 327](326-absent-leaver-goes-last.md) | A dead member was removed too late | fixed |
| [328](328-leader-that-is-not-answered.md) | A leader that nobody answered kept a majority from serving | fixed |
| [329](329-replaced-machine-is-too-old-to-compare.md) | A replaced machine needed an operator after 512 elections | fixed; a drained one is a limit |
| [330](330-fork-reports-wrongly.md) | `fork` reported without looking | fixed |
| [331](331-overlapping-prunes.md) | Overlapping prunes destroyed a backup | fixed |
| [332](332-finished-backup-overwritten.md) | A second run overwrote a finished backup | fixed |
| [333](333-delete-drops-expired-records.md) | One delete dropped expired records from a backup | fixed |
| [334](334-shares-of-two-divisions.md) | Shares of different divisions passed for a backup | fixed |
| [335](335-restore-shares-and-a-prune.md) | The shares of a restore missed records after a prune | fixed |
| [336](336-follower-and-a-remounted-disk.md) | A follower wrote into a bare mount point | fixed |
| [337](337-backup-drops-a-given-up-leaf.md) | A backup dropped the records of a leaf that was given up | fixed |
| [338](338-increment-vouches-for-lost-files.md) | An increment vouched for a backup that lacked a file | fixed |
| [339](339-advice-to-discard-a-backup.md) | `backup` advised discarding the only copy | fixed |
| [340](340-restore-at-without-an-end.md) | `restore --at` took later writes from a backup of format 7 | fixed |
| [341](341-corrected-scan-expires.md) | A scan that was corrected and then expired is restored with its old value | fixed |
| [342](342-share-restores-into-wrong-cluster.md) | A share of a restore wrote into a cluster with other records | fixed |
| [343](343-partial-backup-skips-live-ranges.md) | `--partial` left out live ranges | fixed |
| [344](344-restore-of-a-growing-backup.md) | An interrupted restore of a growing backup was refused | fixed |
| [345](345-follower-ends-at-a-fault.md) | `--follow` ended at any fault of its bucket | fixed |
| [346](346-sound-backup-called-damaged.md) | A sound backup was called damaged beside a prune | fixed |
| [347](347-partial-share-reported-whole.md) | A partial share was reported as a whole backup | fixed |
| [348](348-backup-over-a-slow-link.md) | A backup failed on a steady link of 20 Mbit/s | fixed |
| [349](349-mistyped-bucket-setting.md) | `backup` panicked at a mistyped setting of S3 | fixed |
| [350](350-interrupted-first-feed.md) | After an interrupted first read, the feed missed deletes | fixed |
| [351](351-cursor-passes-undelivered-lines.md) | `changes` saved its cursor before its lines were safe | fixed |
| [352](352-cut-off-group-expires.md) | A group that was cut off removed records by a lifted retention | fixed |
| [353](353-index-swept-before-its-records.md) | The index lost entries whose records were still there | fixed |
| [354](354-leaves-taken-back-unindexed.md) | Leaves that a giver took back were never indexed | fixed |
| [355](355-entries-become-records.md) | Entries of the index became records | fixed |
| [356](356-blocked-index-hides-records.md) | A record that blocked the index was hidden or dropped | fixed |
| [357](357-lost-entries-forgotten.md) | A drain forgot that entries had been given up | fixed from format 9 on |
| [358](358-where-vouches-too-far.md) | A partial answer vouched for a time that the index had not reached | fixed |
| [359](359-scan-with-a-wild-time.md) | A scan that was dated in nanoseconds was left out | fixed |
| [360](360-slow-clock-lowers-restored-revisions.md) | One slow clock gave restored records lower revisions | fixed |
| [361](361-index-repeats-its-work.md) | The index did its work again for each debt | fixed |
| [362](362-first-feed-stops-at-a-dead-range.md) | A first feed held back all keys behind a dead range | fixed |
| [363](363-edited-export-loses-values.md) | An export with one more column was imported with its values emptied | fixed |
| [364](364-records-taken-for-a-title.md) | `import` skipped records as a title | fixed |
| [365](365-utc-plus-one.md) | `--time-zone UTC+1` stored every record two hours late | fixed |
| [366](366-named-zone-is-ignored.md) | `import` ignored the zone that a time names | fixed |
| [367](367-records-dated-in-1970.md) | `import` dated day numbers, and milliseconds under `micros`, in 1970 | fixed |
| [368](368-python-selection.md) | Python's `Selection` was empty at its second use, and read `"17"` as two depots | fixed |
| [369](369-import-merges-records.md) | `import` merged rounded parcel ids, and a leap second with the one before it | fixed |
| [370](370-date-as-a-bound.md) | A date as a bound took every later depot | fixed |
| [371](371-feed-stays-with-a-cut-off-machine.md) | A Python or gRPC feed stayed with a machine or a proxy that was cut off | fixed |
| [372](372-where-stays-with-a-cut-off-machine.md) | `where` stayed with a machine that was cut off | fixed |
| [373](373-python-streams-ignore-the-timeout.md) | Python's feeds, counts and exports ignored the timeout, and hung beyond 200 streams | fixed |
| [374](374-feed-never-ends-with-a-large-cursor.md) | Python's feed never ended once its cursor passed 4 MiB | fixed |
| [375](375-dead-range-holds-up-async-client.md) | Through one `AsyncClient`, a dead range got a healthy range's puts refused | fixed |
| [376](376-python-believes-cut-off-machines.md) | With one zone cut off, new Python clients were refused keys that were served | fixed |
| [377](377-python-put-many-blames-sound-records.md) | One huge value made `put_many` call sound records invalid | fixed |
| [377](377-failed-import-denies-its-changes.md) | A failed `import` said that nothing was changed | fixed |
| [378](378-invented-receipt-refuses-others.md) | One invented receipt got other callers refused | fixed |
| [379](379-add-only-role-deletes.md) | An add-only role could send a delete | fixed |
| [380](380-empty-variable-cancels-the-file.md) | An empty variable cancelled `tls` or `cluster-id` in the settings file | fixed |
| [381](381-proxy-swallows-later-writes.md) | A stolen proxy got puts confirmed and not stored | fixed |
| [382](382-two-commands-on-one-authority.md) | Two `cert` commands at once could destroy the authority's key | fixed |
| [383](383-small-requests-stall-a-machine.md) | One scanner's fills or feed requests stalled whole machines | fixed |
| [384](384-count-freezes-the-gateway.md) | A reader's counts froze the gateway | fixed |
| [385](385-requests-pass-the-memory-bound.md) | Cursors, lists of depots and replies to `where` passed the memory bound | fixed |
| [386](386-connection-outlives-its-intermediate.md) | Connections outlived an expired intermediate | fixed |
| [387](387-exported-text-becomes-formulas.md) | `scan --csv` turned users' text into formulas | fixed |
| [388](388-acts-without-an-audit-entry.md) | Some acts left no entry in the audit trail | fixed, and `hold` from format 9 on |
| [389](389-proxies-blur-the-audit-trail.md) | A proxy hid behind another, and a flood folded the entries of others | fixed |
| [390](390-callers-word-raises-alarms.md) | A caller's word raised alarms, and silenced one | fixed in format 9 |
| [391](391-callers-use-up-a-proxys-sessions.md) | The callers of one depot used up the sessions of a proxy | fixed |
| [392](392-flipped-bit-between-machines.md) | Without TLS, a flipped bit was stored | fixed |
| [393](393-endless-retention.md) | One roster entry crashed every machine, at every start | fixed |
| [394](394-index-build-fills-memory.md) | Building the parcel index made every group refuse puts | fixed |
| [395](395-index-sweep-stalls-requests.md) | Retention of a sealed index failed other depots' requests | fixed |
| [396](396-retention-wedges-full-disks.md) | A shorter retention wedged full disks that held segments | fixed |
| [397](397-import-spends-a-full-followers-reserve.md) | An import used up a full follower's reserve | fixed |
| [398](398-index-build-passes-the-memory-bound.md) | The index's build took nodes to twice their memory bound | fixed |
| [399](399-short-scans-pass-the-memory-bound.md) | Short scans of sealed records passed the memory bound | fixed |
| [400](400-import-makes-giant-segments.md) | An import between sealed records made giant segments | fixed |
| [401](401-deleted-records-keep-their-room.md) | Records that were deleted one by one kept their room | fixed |
| [402](402-scattered-damage-stops-a-segment.md) | Damage in three different leaves stopped a whole segment | fixed |
| [403](403-more-shards-refuse-puts.md) | Raising `--shards` made a healthy cluster refuse puts | fixed |
| [404](404-empty-leaver-is-ready.md) | `/readyz` said 200 of an empty voter that was being drained | fixed |
| [405](405-statefulset-update-stops-two.md) | An update of the StatefulSet stopped a second machine | fixed |
| [406](406-adding-machines-pages.md) | Adding machines paged for refused keys | fixed |
| [407](407-drains-at-once-pass-the-guard.md) | Drains that began together passed the guard on zones | fixed |
| [408](408-finalize-overlooks-callers.md) | `finalize` overlooks callers that it shuts out | fixed |
| [409](409-advice-that-does-not-help.md) | Three messages gave advice that did not help | fixed |
| [410](410-misspelt-variable-is-ignored.md) | A misspelt variable was ignored | fixed |
| [411](411-unfinished-copy-is-not-salvaged.md) | A recovery destroyed a survivor's unfinished copy | fixed |
| [412](412-recovery-stores-a-failed-claim.md) | A recovery stores a claim that had failed | fixed, but for the fault model |
| [413](413-laggard-drops-the-last-copy.md) | A lagging member dropped the last copy of a leaf | fixed |
| [414](414-standing-aside-fails-livez.md) | A machine that stood aside failed `/livez` | fixed |
| [415](415-clients-trust-a-retired-authority.md) | Running clients went on trusting a retired authority | fixed |
| [416](416-python-where-outlasts-its-timeout.md) | While a range was down, Python's `where` waited anew for each page | fixed |
| [417](417-records-left-in-tmpdir.md) | A killed prune or restore left records in `TMPDIR` | fixed |
| [418](418-finalize-beside-the-last-release.md) | `finalize` split a cluster that still had machines of `ddb46317` | fixed |
| [419](419-import-ignores-edits-beside-hex.md) | `import` ignored edits beside `key_hex` and `value_hex` | fixed |
| [420](420-import-drops-nulls.md) | `--extra-fields keep` dropped fields that were null | fixed |
| [421](421-long-pipe-is-imported-unvalidated.md) | A long pipe was imported before its bad line was met | fixed |
| [422](422-ignored-signals-end-a-command.md) | A command died of signals that it should have ignored | fixed |
| [423](423-library-retries-end-early.md) | A gRPC library stopped retrying after its second attempt | fixed |
| [424](424-feed-tears-a-line.md) | An interrupted `changes` left half a line | fixed |
| [425](425-spreadsheet-changes-an-export.md) | An export that a spreadsheet had only opened and saved came back changed | fixed |
| [426](426-import-misreads-joined-files.md) | `import` misread joined files, padded headers and rounded numbers in JSON | fixed |
| [427](427-two-feeds-share-a-cursor.md) | Two runs of `changes` could share a cursor | fixed |
| [428](428-fork-beside-an-earlier-release.md) | `fork` stopped halfway at a survivor of the earlier release | fixed |
| [429](429-interrupted-command-waits-for-nothing.md) | An interrupted command that had sent nothing waited out its timeout | fixed |
| [430](430-old-gateways-ignore-deadlines.md) | A gateway of an earlier release ignores the deadline of a gRPC write | fixed |
| [431](431-loopback-is-taken-for-a-trial.md) | On loopback, any cluster served a caller that named none | fixed |
| [432](432-shards-refuse-sound-deadlines.md) | Nodes with shards refused deadlines that had not passed | fixed |
| [433](433-first-put-after-a-recovery.md) | The first put of a client that was idle through a recovery ended as unknown | fixed |
| [434](434-paused-proxy-revives-a-deadline.md) | A paused proxy revived a deadline that had passed | fixed |
| [435](435-retry-off-a-proxy-ends-as-unknown.md) | A retry that left its proxy ended as unknown | fixed |
| [436](436-older-history-serves.md) | Of two histories, the older could serve | fixed |
| [437](437-refused-range-delete.md) | A refused range delete dropped expired records from a backup | fixed |
| [438](438-retention-hides-deletes.md) | A refused or cancelled retention hid deletes from a backup | fixed |
| [439](439-old-backup-drops-expired-records.md) | A backup that `ddb46317` began still dropped expired records | fixed |
| [440](440-restore-takes-an-earlier-point.md) | A restore took an earlier point unasked | fixed |
| [441](441-follower-without-a-manifest.md) | A follower was silent when its manifest was gone | fixed |
| [442](442-another-run-finishes-first.md) | A follower ended if another run finished the full copy first | fixed |
| [443](443-late-note-of-the-last-link.md) | A late request broke the next backup in its place | fixed |
| [444](444-time-format-misreads.md) | `--time-format` misread a literal Z, and a month in place of the minute | fixed |
| [445](445-one-party-takes-every-place.md) | A burst of range deletes got those of others refused | fixed |
| [446](446-answer-without-tls.md) | A machine with TLS answered in plain text | fixed |
| [447](447-honest-or-stolen-proxy.md) | A group cannot always tell an honest proxy from a stolen one | fixed in format 10 |
| [448](448-python-waits-for-ever-for-a-retry.md) | Python's blocking client could wait for ever for a retry | fixed |
| [449](449-seed-ends-in-a-fork.md) | `status` took a transfer of the lead for an election, and a seed's judge allowed no fork | fixed |
| [450](450-merge-overwrites-a-later-write.md) | After an attempt at bug 41, `restore --merge` replaced a newer value with an older one | fixed |
| [451](451-repair-passes-through-two-voters.md) | A repair passed through two voters, and one more kill stopped the group | fixed |
| [452](452-recovery-drops-a-conditional-write.md) | A recovery set back a confirmed conditional write | fixed |
| [453](453-stash-drops-records-of-the-former-index.md) | A stash left out records in the index's former range | fixed |
| [454](454-old-node-stands-aside-alone.md) | An older history served on if the later disk ran the last release | fixed |
| [455](455-proxy-raises-revisions.md) | Any proxy could take a group's revisions to their ceiling | fixed |
| [456](456-restoring-computers-clock.md) | A fast clock on the computer that restores can later lower revisions | fixed, but for the fault model |
| [457](457-expired-line-stops-an-import.md) | While the roster's group is down, an expired line stops an import | fixed |
| [458](458-old-survivor-gives-entries-as-records.md) | A survivor of the earlier release gives index entries as records | fixed |
| [459](459-backup-obeys-a-range-delete-late.md) | A following backup obeyed a range delete late | fixed |
| [460](460-feeds-that-share-a-file.md) | Two feeds that appended to one file lost lines | fixed |
| [461](461-literal-zones-and-fields.md) | The fix of bug 444 misread other formats | fixed |
| [462](462-emptied-cell-is-ignored.md) | `import` ignores an emptied cell beside its hexadecimal form | fixed |
| [463](463-retiring-group-gives-receipts.md) | A drain could make `where` report a false rollback | fixed |
| [464](464-check-miscounts-records.md) | `check` miscounted records that were sealed while it read | fixed |
| [465](465-bench-serves-late-answers.md) | `bench` counted an answer that came after its timeout as served | fixed |
| [466](466-older-copy-goes-by-an-earlier-build.md) | An older copy mistook index entries and records for each other | fixed |
| [467](467-full-follower-stops-relief.md) | One full disk took the other machines past their memory bound | fixed |
| [468](468-full-follower-stops-sealing.md) | One full disk of three had every put refused | fixed |
| [471](471-no-command-reads-a-drained-machine.md) | No command read a drained machine's copy once no member was left | fixed |
| [472](472-restarting-survivor-is-given-up.md) | The advised command gave up a restarting survivor at once | fixed |
| [473](473-second-fork-is-refused.md) | A second fork refused a survivor that had not heard the first one end | fixed |
| [474](474-drained-machine-waits-for-a-member.md) | A drained machine runs on if no member confirms its removal | fixed in format 10 |
| [475](475-revert-ignores-an-unfinished-copy.md) | `delete --unreadable` ignored a laggard's unfinished copy | fixed |
| [476](476-horizon-goes-back.md) | An increment dropped expired scans after a clock went back | fixed |
| [477](477-restore-from-s3-hangs.md) | A restore from S3 hung if the backup had many increments | fixed |
| [478](478-line-joined-to-another-feeds.md) | A feed joined a line to one that another feed had left unfinished | fixed |
| [479](479-refused-drain-exits-as-bad-input.md) | A drain that lost a race with another exited as for bad input | fixed |
| [480](480-index-build-stands-still.md) | The index's build stood still on nodes with a small cache | fixed |
| [481](481-large-values-pass-the-bound.md) | A flood of large values passes the memory bound | partly fixed |
| [482](482-overload-keeps-edges-on-filling-disks.md) | An overloaded cluster left edges on a disk that was short of room | fixed |
| [483](483-drained-machine-with-another-history.md) | A drained machine kept the last copy, and `status` said that all was well | fixed |
| [484](484-steps-for-two-histories.md) | The steps for two histories could not back up the later one | fixed |
| [485](485-partial-backup-through-a-proxy.md) | A partial backup through a proxy left out live ranges | fixed |
| [486](486-more-times-as-bounds.md) | `delete --to now` emptied every later depot | fixed |
| [487](487-wild-time-has-no-depot.md) | `count --by depot` left out a scan with a wild time | fixed |
| [488](488-import-misreads-more-times.md) | `import` misread more literal zones and dates | fixed |
| [489](489-damage-hides-a-response.md) | A flipped bit could hide a whole response from the Python client | fixed |
| [490](490-slow-link-fails-large-calls.md) | Large calls failed over a slow link | fixed, but for one very large value |
| [492](492-drain-misses-its-cancellation.md) | A waiting `drain` did not notice that it was cancelled | fixed |
| [493](493-last-copy-counts-as-no-records.md) | `status` said that a last copy had about 0 records | fixed |
| [494](494-overload-is-shed-late.md) | A client takes about five seconds to begin refusing an overload early | open |
| [495](495-planner-misses-its-earlier-limits.md) | The planner moves more and balances less well than its earlier limits allow | open |
| [496](496-idle-machines-send-too-much.md) | An idle machine sends 11 envelopes a second, where the limit was under ten | open |
| [497](497-standing-aside-does-not-spread.md) | Standing aside did not reach every shard and machine | fixed |
| [498](498-later-machine-taken-for-a-twin.md) | A machine of the later history was taken for a twin | fixed |
| [499](499-later-disk-fences-restored-machines.md) | A returning later disk fenced the restored machines | fixed |
| [500](500-restart-stashes-deleted-records.md) | A survivor's restart stashed deleted records, and the advised merge brought them back | fixed |
| [501](501-reused-number-hides-an-act.md) | A caller that reused its numbers erased again with no audit entry | fixed |
| [503](503-requests-fail-after-a-host-fails.md) | When a host of a busy cluster fails, requests can fail although the survivors can carry the load | partly fixed |
| [504](504-overload-of-slow-cores-is-forwarded.md) | Near its peak, a cluster on slow cores sometimes forwards too many requests and serves too few | partly fixed |
| [505](505-no-fork-advised-while-groups-serve.md) | `status` advised no fork while the groups served | fixed |
| [506](506-large-index-builds-slowly.md) | The build of a large index slows tenfold, and a retention passes the memory bound | fixed |
| [507](../keys-that-read-as-scans.md) | Retention takes a binary key for a scan's | open |
| [508](508-both-clocks-are-ahead.md) | A record expires early if both clocks are ahead | partly fixed |
| [509](509-drained-survivor-leaves-a-fork.md) | `fork` can end as unfinished if one of its machines is being drained | fixed |
| [510](510-one-party-fills-a-leader.md) | One party's large values got another's writes refused | fixed |
| [511](511-summaries-fill-the-trail.md) | Summaries could leave the audit trail no room for entries | fixed |
| [512](512-range-delete-during-a-full-copy.md) | A backup can miss a range delete during its full copy | fixed |
| [513](513-idle-feed-reports-a-delete.md) | An idle feed reports a delete in the index's range | fixed |
| [514](514-index-group-is-copied-slowly.md) | A group of the index is copied slowly after a burst | fixed |
| [515](515-prune-ends-at-a-broken-connection.md) | A prune ended at one broken connection to S3 | fixed |
| [516](516-repeated-command-has-one-entry.md) | A command that is repeated under its old number has one audit entry | fixed |
| [517](517-flood-through-many-machines.md) | A flood through many machines gets others' writes refused | fixed |
| [518](518-delete-to-a-word.md) | `delete --to null` emptied every later depot | fixed |
| [519](519-literal-offset-is-ignored.md) | `import` ignored a literal offset in a time's format | fixed |
| [520](520-recovery-waits-at-each-damaged-place.md) | A recovery waited three seconds at each damaged place | fixed |
| [521](521-open-recovery-enrols-nobody.md) | Only a fork could finish a recovery, with six of seven machines up | fixed |
| [522](522-shards-hide-a-range-delete.md) | With shards, an increment missed a range delete | fixed |
| [523](523-lifted-retention-hides-deletes.md) | After a retention was lifted, deletes of some live scans missed the backup | fixed |
| [524](524-stale-group-hides-anothers-records.md) | A scan missed a key that was put after the parcel index was turned off | fixed |
| [525](525-lagging-leader-takes-late-writes.md) | A leader whose clock lagged took writes that had been given up | fixed |
| [526](526-long-link.md) | Over a long link, clients never reached a healthy cluster | fixed |
| [527](527-go-example-reads-certificates-once.md) | The Go example read its certificates once | fixed |
| [528](528-disks-in-turn-lose-the-trail.md) | Replacing the disks in turn lost the audit trail | fixed |
| [529](529-drained-machine-speaks-for-the-cluster.md) | A drained machine of an old release spoke for the cluster | fixed |
| [530](530-imports-shut-each-other-out.md) | Two imports of one input shut each other out | fixed |
| [531](531-retention-ends-after-a-leap.md) | After a recovery, a change of the retention hid deletes from a backup | fixed |
| [532](532-ended-retention-hides-deletes.md) | A retention that had long ended, or was refused, hid deletes from a backup | fixed |
| [533](533-merged-scan-stays.md) | A scan that was merged back and deleted stayed in the backup | fixed |
| [534](534-follower-asks-a-drained-machine.md) | A following backup failed every other pass once its first machines had gone | fixed |
| [535](535-late-retention.md) | A backup dropped scans that a late retention had removed | fixed |
| [536](536-trail-lacks-a-retention.md) | An increment that read only new disks' trails dropped expired scans | fixed from format 9 on |
| [537](537-parked-write-ends-as-unknown.md) | A forwarded write that waited for a first commit ended as unknown | fixed |
| [538](538-links-repeat-every-depot.md) | Under a retention, every link of a backup had a range for each depot | fixed |
| [539](539-dropped-expiry-spares-live-scans.md) | Once a note of an expiry was dropped, deleted live scans were restored | fixed |
| [540](540-notes-outgrow-their-bounds.md) | Notes of removals could outgrow a node's memory and a full disk's reserve | fixed |
| [541](541-delete-during-the-changeover.md) | A backup missed a delete just before it copied what a retention had left | fixed from format 9 on |
| [542](542-partial-backup-skips-a-segment.md) | One damaged leaf made a partial backup leave out its whole segment | fixed |
| [543](543-waiting-scans-hold-up-a-connection.md) | Scans that wait for a dead group hold up their connection's other requests | fixed |
| [544](544-probation-on-a-shared-disk.md) | Machines that share a saturated disk put each other on probation | fixed |
| [546](546-moving-edges-cost-forwards.md) | Too many requests are forwarded when right edges move | fixed |
| [547](547-stale-scan-beside-a-replaced-process.md) | A simulated scan returned an old value after an image was restored beside a replaced process | fixed |
| [548](548-copy-of-a-shared-dictionary.md) | A Python call raised `RuntimeError` beside other threads' calls | fixed |
| [549](549-first-relayed-write-has-no-deadline.md) | A new client's write had no deadline if it came with an id | fixed |
| [550](550-damaged-leaf-holds-back-a-backup.md) | One damaged leaf kept a continued backup from saving the keys after it | fixed |
| [551](551-kept-replica-with-a-damaged-page.md) | `remains --save` left out the sound pages of a kept replica's damaged leaf | fixed |
| [552](552-status-overlooks-an-interrupted-finalize.md) | `status` said that all was well after an interrupted finalize | fixed |
| [553](553-old-release-is-taken-for-a-partition.md) | `status` blamed the network for a machine of the last release | fixed |
| [554](554-forgotten-write-loses-its-cause.md) | A forgotten write lost its cause if its first attempt was answered last | fixed |
| [555](555-unanswered-greeting.md) | A cut during a greeting parted two machines for good | fixed |
| [556](556-feed-stops-within-a-replaced-range.md) | A feed that stopped within a replaced range lost records from its copy | fixed |
| [557](557-time-format-ignores-a-part.md) | `import` ignored a part of some time formats | fixed |
| [558](558-tls-clients-reconnect-at-once.md) | Requests fail while thousands of TLS clients reconnect | open |
| [559](559-undated-writes-are-refused.md) | A Python write without a deadline is refused although its caller still waits | fixed |
| [560](560-snapshot-amends-a-missing-segment.md) | A snapshot amends a segment that the replica lacks | fixed |
| [561](561-image-from-just-after-a-vouch.md) | A replica from just after a `vouch` waited for ever | fixed |
| [562](562-outage-hides-the-keys-after-damage.md) | After an outage, two damaged leaves kept a following backup from saving the keys after them | fixed |
| [563](563-increment-gives-up-within-damage.md) | `backup --incremental` never got past a long run of damaged leaves | fixed |
| [564](564-greeting-shares-the-dials-deadline.md) | Without TLS, machines over about 1.25 s apart never linked | fixed |
| [565](565-old-reader-misses-a-delete.md) | During an upgrade, a feed missed a delete for good | fixed |
| [566](566-activation-recorded-before-the-seal.md) | A machine that was not sealed recorded an activation | fixed |
| [567](567-lagging-member-taken-for-another-history.md) | A member that has lagged since a `vouch` is taken for another history | open |
| [568](568-new-connection-lapses-writes.md) | A busy Python client's writes failed when it opened another connection | fixed |
| [569](569-shards-keep-uneven-seats.md) | After a repair, one shard kept a seat too many and another one too few | fixed in format 9 |
| [570](570-increment-stops-among-dead-ranges.md) | `backup --incremental` never got past a long run of ranges that were down | fixed |
| [571](571-increment-outlasts-a-flapping-machine.md) | `backup --incremental` did not end while a machine came and went | fixed |
| [630](630-released-snapshot-is-listed.md) | A released snapshot is still listed | fixed |
| [641](641-late-replies-are-dropped.md) | Replies that come late to slow readers are dropped | fixed |
| [660](660-chores-outrun-a-slow-group.md) | Expiry and merges outrun a group that applies its log slowly | fixed |
| [661](661-stalls-after-twins.md) | A group stops, or a drain does not end, after a machine has had twins | partly fixed |
| [680](680-flood-of-lookups-by-parcel.md) | Too many lookups by parcel all fail, and take other requests with them | fixed |
| [701](701-put-into-a-dropped-table.md) | A put was confirmed into a table that had been dropped and made again | fixed |
| [702](702-crash-undoes-a-table-drop.md) | A crash made machines forget a drop that they had confirmed | fixed |
| [703](703-where-shows-other-tables.md) | `where` showed the records of other tables | fixed |
| [704](704-forged-proof-reads-any-table.md) | An edited `proof` read any record of any table | fixed |
| [705](705-selection-by-depot-in-a-table-of-bytes.md) | A feed or a count by depot in a table of bytes was empty, and said that it was complete | fixed |
| [706](706-final-refusals-from-an-old-roster.md) | A machine that was cut off gave final refusals from its old roster | fixed |
| [707](707-stale-where-hides-a-rollback.md) | A stale `where` told a client that its rolled-back scan had never been there | fixed |
| [708](708-broken-link-makes-where-partial.md) | One broken link made `where` wait out its timeout and end partial | fixed |
| [709](709-grpc-where-at-a-cut-off-machine.md) | GRPC's `Where` said OK with no scans at a machine that was cut off | fixed |
| [710](710-watermark-is-lost-with-its-host.md) | A restart of the roster's leader made every stale `where` partial while a range was down | fixed |
| [711](711-drop-makes-where-partial.md) | Dropping a large table made `where` stall and exit with 3 | fixed |
| [712](712-dropped-table-stays-in-a-cold-leaf.md) | A dropped table's records stayed in a leaf that was not in memory | fixed |
| [713](713-atomic-write-judged-as-one-put.md) | An atomic write was judged as if it were one put | fixed |
| [714](714-audit-lists-a-refused-delete.md) | The audit trail listed a delete in another table that no role had allowed | fixed |
| [715](715-keys-of-tables-are-printed-with-their-prefix.md) | A table's keys were printed with their internal prefix | fixed |
| [716](716-follower-misses-tables.md) | A follower took its tables from a machine that was cut off | fixed |
| [717](717-point-has-later-tables.md) | A point of one moment had the tables of a later one | fixed |
| [718](718-old-follower-leaves-out-tables.md) | A follower of `49cb1986` left out every table | fixed |
| [719](719-old-proxy-behind-a-new-one.md) | `finalize` overlooked an old proxy behind a new one | fixed |
| [720](720-old-prune-strips-a-backup.md) | A prune by `49cb1986` erased the tables' names and the revoked names | fixed |
| [721](721-paused-prune-removes-another-backup.md) | A paused prune removed the increments of a new backup | fixed |
| [722](722-restore-takes-another-tables-point.md) | A restore took the old point of one that had restored a table | fixed |
| [723](723-repeated-restore-leaves-half-a-table.md) | A repeated restore left half a table, or could not go on | fixed |
| [724](724-repeated-delete-hides-the-first.md) | A repeated delete hid the first from a point | fixed |
| [725](725-printed-ranges-do-not-merge.md) | The ranges that we printed did not work in the merge that we advised | fixed |
| [726](726-restore-revokes-nobody.md) | `restore` revoked nobody after a rotation, or beside a prune | fixed |
| [727](727-sound-backup-is-refused.md) | `restore` refused a backup that `--verify` had called sound | fixed |
| [728](728-no-exception-for-a-table.md) | A point named no exception for a table's expired records | fixed |
| [729](729-restore-denies-making-tables.md) | `restore` said that nothing was changed after it had made tables | fixed |
| [730](730-renewal-ends-a-follower.md) | Renewing its certificate ended a follower | fixed |
| [731](731-backup-is-cut-in-the-index.md) | Backups were cut inside the parcel index | fixed |
| [732](732-full-backup-never-ends.md) | One late scan that expired kept a reader's full backup from ending | fixed |
| [733](733-deletes-end-a-backup.md) | Deletes of expired scans end a backup that has a hold | fixed |
| [734](734-failed-prune-fills-the-disk.md) | A prune that ran out of room kept that room | fixed |
| [735](735-repeated-merge-forgets-a-retention.md) | A repeated merge neither set nor named a table's retention | fixed |
| [736](736-merge-after-a-fork-removes-records.md) | A merge after a recovery and a fork removed records that nobody had deleted | fixed |
| [737](737-later-merge-removes-what-an-earlier-restored.md) | After two recoveries, one merge removed what another had restored | fixed |
| [738](738-renumbered-table-is-a-plain-add.md) | A table with another number than in the backup was merged as a plain add | fixed |
| [739](739-remains-of-a-lost-table.md) | No command could read the remains of a table that the survivor had never heard of | fixed |
| [740](740-fork-raises-the-format.md) | A fork raised the format unchecked | fixed |
| [741](741-crash-loses-a-stash.md) | A crash lost the stash of a recovery that had ended | fixed |
| [742](742-backup-hides-a-delete.md) | A backup of members that ran on hid their delete from the merge of their remains | fixed |
| [743](743-finalize-advises-deleting-long-keys.md) | `finalize` advised deleting records that no table could take | fixed |
| [744](744-recovery-keeps-half-an-atomic-write.md) | A recovery from a survivor that was copying kept half of an atomic write | fixed |
| [745](745-merged-stash-skips-a-delete.md) | A merged stash made the put of an atomic write and not its delete | fixed |
| [746](746-refused-act-closes-the-way-back.md) | One refused request kept the earlier release from starting | fixed |
| [747](747-refused-drain-removed-the-machine.md) | `drain --gone` removed a machine and said that nothing was changed | fixed |
| [748](748-upgrade-status-overlooks-obstacles.md) | `upgrade status` listed neither a wrong clock nor reserved keys | fixed |
| [749](749-rewind-destroys-its-snapshot.md) | `rewind` destroyed the snapshot that it was reading | fixed |
| [750](750-keep-misses-some-of-the-snapshot.md) | A keep succeeds, and a part of the snapshot lapses | fixed |
| [751](751-keep-at-a-starting-machine-ends-the-snapshot.md) | A keep at a machine that has just started ends the snapshot | fixed |
| [752](752-new-snapshot-is-too-old-beside-another.md) | A snapshot that has just been given is too old | fixed |
| [753](753-snapshot-after-a-purge-loses-its-history.md) | A snapshot that is opened soon after a purge loses its history | fixed |
| [754](754-feed-at-a-snapshot-is-wrong.md) | A feed at a snapshot stops there in silence | fixed |
| [755](755-purge-leaves-the-value.md) | A purge exited with 0 and left the value in the machines' files | fixed |
| [756](756-build-stores-a-purged-entry.md) | A build of the index stored a purged scan's entry afterwards | fixed |
| [757](757-narrow-role-releases-anothers-snapshot.md) | A narrow role works out the id of another's snapshot, and releases it | fixed |
| [758](758-keep-shows-others-keys.md) | The answer to a keep shows other tenants' keys | fixed |
| [759](759-slow-answer-opens-a-second-snapshot.md) | A slow or lost answer leaves snapshots that nobody can name | fixed |
| [760](760-released-snapshot-stays-open.md) | A released snapshot stays open | fixed |
| [761](761-rewind-names-no-table.md) | `rewind` without `--table` said that nothing was deleted in all keys | fixed |
| [762](762-cancelled-reads-leave-their-snapshots.md) | Consistent reads that are cancelled or closed leave their snapshots | fixed |
| [763](763-healthy-ranges-become-gaps.md) | Healthy ranges become gaps | fixed |
| [764](764-one-caller-gets-others-snapshots-refused.md) | One reader, or one hold a second, gets other callers' snapshots refused | fixed |
| [765](765-hold-is-ended-with-no-audit-entry.md) | A proxy or a backup ends any hold, and the trail has no entry | fixed |
| [766](766-snapshot-keeps-other-tables-history.md) | A snapshot of one table keeps the old values of others | fixed |
| [767](767-consistent-read-of-own-depots-is-denied.md) | A scanner is denied a consistent read of its own depots | fixed |
| [768](768-rewinds-file-is-torn.md) | A full disk tore the last line of `rewind`'s file | fixed |
| [769](769-purge-waits-for-a-shared-entry.md) | A purge of one of two scans that share an entry never succeeded | fixed |
| [770](770-atomic-and-rewind-did-not-wait-out-a-killed-command.md) | `atomic` and `rewind` neither waited out a killed command nor left a note | fixed |
| [771](771-a-dying-command-passed-for-a-live-one.md) | A dying command passed for a live one, and a full folder took no note | fixed |
| [772](772-a-cancelled-write-replaced-the-next.md) | A cancelled write replaced the next one, if another was under way | fixed |
| [773](773-put-many-paired-keys-with-other-values.md) | `put_many` paired keys with other keys' values | fixed |
| [774](774-a-feed-took-pages-of-an-earlier-walk.md) | A feed took pages that had been fetched for an earlier walk | fixed |
| [775](775-import-guessed-in-a-table-of-bytes.md) | `import` guessed at separators and headers in a table of bytes | fixed |
| [776](776-a-key-had-two-forms-in-json.md) | A key of bytes had two forms in JSON | fixed |
| [777](777-where-missed-the-parcels-of-a-saved-list.md) | `where --file` missed the parcels of a saved list | fixed |
| [778](778-an-exported-key-lost-its-byte-order-mark.md) | An exported key lost its leading U+FEFF | fixed |
| [779](779-a-feed-was-complete-too-early-after-a-suspension.md) | A feed said that it was complete too early after a suspension | fixed |
| [780](780-the-cursor-passed-lines-unread-in-a-tcp-socket.md) | The cursor passed lines that a local reader over TCP had not read | fixed |
| [781](781-python-aborted-at-its-exit.md) | Python aborted at its exit beside a daemon thread | fixed |
| [782](782-an-asynchronous-export-stalled-the-event-loop.md) | An asynchronous export stalled the event loop | fixed |
| [783](783-a-forked-child-forgot-what-its-parent-knew.md) | A forked child forgot what its parent knew | fixed |
| [784](784-import-refused-an-address-of-three-lines.md) | `import` refused an address of three lines | fixed |
| [785](785-bench-wrote-among-imported-history.md) | `bench` wrote among imported history | fixed |
| [786](786-three-flipped-bytes-lose-a-leaf.md) | One damaged byte on each replica loses a whole leaf | fixed |
| [787](787-one-host-stops-a-group-during-a-move.md) | The loss of one host stops a group during a move | fixed from format 11 on |
| [788](788-hung-disk-keeps-its-leads.md) | Where syncs are slow, a leader whose disk hangs keeps its groups for seconds | fixed |
| [789](789-ready-while-behind-or-hung.md) | `/readyz` is 200 on a node that is far behind, or whose disk hangs | fixed |
| [790](790-long-table-name-stops-a-proxy.md) | One caller's oversized table name stalls all of a proxy's callers | fixed |
| [791](791-feeds-by-depot-pass-the-bound.md) | Slow feeds by depot take a node past its memory bound | fixed |
| [792](792-bad-input-passes-the-bound.md) | A bad list of depots, or a forged cursor, takes a node past its memory bound | fixed |
| [793](793-lookups-at-an-old-snapshot-pass-the-bound.md) | Lookups at an old snapshot take a node past its memory bound | fixed |
| [794](794-shared-reads-keep-a-drained-node-running.md) | Shared reads keep a drained node running | fixed |
| [795](795-short-stall-drops-slow-readers-answers.md) | After a short stall, slow readers lose their answers and shut out other callers | fixed |
| [796](796-index-build-does-not-give-way.md) | A build of the index does not give way to requests | open |
| [797](797-returned-machine-is-left-idle.md) | A sound machine that returns from a pause or a cut is left idle | fixed |
| [798](798-index-build-stops-itself.md) | With many shards and a small cache, a build of the index all but stops | fixed |
| [799](799-shards-pass-the-memory-bound-in-a-build.md) | With many shards, a build of the index takes a node past its bound on memory | fixed |
| [800](800-lookups-of-large-scans-collapse.md) | Lookups of parcels with large scans collapse | fixed |
| [801](801-index-stays-behind-on-an-idle-cluster.md) | After a bulk load the index stays behind on an idle cluster | fixed |
| [802](802-status-calls-named-machines-down.md) | With hundreds of host names, `status` calls running machines down | fixed |
| [803](803-a-routes-neighbours-showed-others-keys.md) | A route's neighbours showed others' keys | fixed |
| [804](804-shards-hide-a-spares-room.md) | With shards, a large group was neither repaired nor drained although a spare had room | fixed |
| [805](805-unknown-recovery-is-refused-as-busy.md) | A request that names an unknown recovery is refused as busy | fixed |
| [806](806-format-10-was-changed.md) | One upgraded machine makes every machine of `d796e2ab` panic | fixed |
| [807](807-the-simple-way-lost-a-batch.md) | The manual's simple way lost a batch | fixed |
| [808](808-repair-fills-shared-disks.md) | The repair of one host filled the disks of the others | fixed |
| [809](809-a-load-through-a-proxy-placed-no-edge.md) | A load through a proxy placed no edge | fixed |
| [810](810-clock-does-not-leap-after-a-fork.md) | After a fork or a recovery that lost no keys, no hold counted | fixed |
| [811](811-a-narrow-role-was-told-of-no-other-machine.md) | A role for some depots was told of no other machine | fixed |
| [812](812-snapshot-read-of-a-dropped-table.md) | `get --snapshot` and `rewind` found nothing in a table that was made again | fixed |
| [813](813-backup-without-a-hold-is-refused.md) | A backup without a hold is refused although it lacks nothing | open |
| [814](814-setting-aside-fills-the-disk.md) | Setting replicas aside filled the disk | fixed |
| [815](815-hung-segment-is-not-supplied.md) | A replica on which a segment's read hangs gives none of it to a repair | fixed |
| [816](816-bucket-with-object-lock.md) | A backup to a bucket with Object Lock failed at its first file | fixed |
| [817](817-follower-stands-still-in-silence.md) | A follower stood still in silence | fixed |
| [818](818-mixed-compression-fills-small-machines.md) | Small machines that joined were filled, if only some records compressed | fixed |
| [819](819-large-past-or-failed-read-costs-history.md) | A large past, or one failed read, costs a snapshot its history | fixed |
| [820](820-history-of-one-full-disk.md) | A snapshot is too old at one leader, although other replicas have its history | fixed |
| [821](821-one-caller-takes-all-places-for-snapshots.md) | One caller can take all the places for snapshots | fixed |
| [822](822-name-is-used-again-in-format-10.md) | Before `upgrade finalize`, a dropped table's name was used again while a cut-off group served it | fixed |
| [823](823-table-is-refused-at-a-machine-without-mates.md) | A machine whose own groups were down refused to look a table up | fixed |
| [824](824-undone-drop-removes-later-records.md) | A merge took a drop that had been undone for a delete of later records | fixed |
| [825](825-where-gives-up-at-a-machine-without-mates.md) | `where` at a machine whose own groups were down left out scans that it could read | fixed |
| [826](826-idle-machine-with-a-hung-disk-is-ready.md) | An idle machine whose disk hangs stays ready | fixed from format 10 on |
| [827](827-next-command-did-not-wait-for-an-interrupted-one.md) | The next command did not wait for one that was interrupted | fixed |
| [828](828-put-right-after-cancel-was-replaced.md) | A write that began right after `task.cancel()` was replaced by the cancelled one | fixed |
| [829](829-bench-wrote-into-a-table-of-bytes.md) | `bench` wrote among the real records of a table of bytes | fixed |
| [830](830-bounds-of-bytes-had-escapes-in-json.md) | Bounds in a table of bytes still had escapes in JSON | fixed |
| [831](831-killed-prune-keeps-its-room.md) | A killed prune kept its room for good | fixed |
| [832](832-late-end-of-a-full-copy.md) | A full copy that was ended late named too early an exception for timed tables | fixed |
| [833](833-python-aborted-at-exit-in-a-finalizer.md) | Python still aborted at its exit, if a daemon thread was running a finalizer | fixed |
| [834](834-lost-drop-of-a-lost-table-in-format-10.md) | Before format 11, a merge missed the drop of a table that a recovery had lost | fixed |
| [835](835-dropped-table-is-found-empty.md) | A scan of a dropped table was empty and complete | fixed |
| [836](836-sealing-after-a-rewind-destroys-the-snapshot.md) | Half a minute after a rewind had stopped for lack of room, its snapshot was lost | fixed |
| [837](837-snapshot-of-a-dead-group-is-called-closed.md) | A keep or a release called a snapshot closed while its group was down | fixed |
| [838](838-status-counts-overwrites.md) | `status` counts overwritten records until a slow pass corrects it | open |
| [839](839-write-beneath-a-cancelled-task.md) | A write beneath a cancelled task could still replace the next one | fixed |
| [840](840-python-aborts-beside-a-foreign-thread.md) | Python still aborts at its exit beside a thread that `threading` did not start | fixed |
| [841](841-drain-of-a-dead-node-fills-its-disk.md) | The drain of a dead node fills the disk that it shared | fixed |
| [842](842-closed-client-kept-its-thread.md) | A closed Python client kept its thread | fixed |
| [843](843-repeated-restore-leaves-a-table-empty.md) | A repeated restore leaves a table empty, and exits with 0 | fixed |
| [844](844-hung-leaf-is-given-up-whole.md) | A leaf whose reads hang is given up with its sound parts | fixed |
| [845](845-backup-takes-an-unconfirmed-roster.md) | A backup calls itself whole with a roster that nobody has confirmed | fixed |
| [846](846-remains-go-into-a-second-table.md) | The remains of a lost table go into `recovered-N`, beside the table that a merge has made | fixed |
| [847](847-rewind-says-that-a-lost-snapshot-can-be-read.md) | `rewind` says that a snapshot can still be read, although its history has gone | fixed |
| [848](848-recovery-is-advised-during-an-exchange.md) | `status` advises a recovery where a `vouch` would do | fixed |
| [849](849-status-omits-a-backup-that-a-recovery-ended.md) | `status` says nothing of a backup that a recovery has ended | fixed |
| [850](850-full-follower-is-ready.md) | A follower whose disk is full is called ready | fixed |
| [851](851-fresh-start-miscounts-shards.md) | A full follower misjudges its node's files if it has shards | fixed |
| [852](852-backup-runs-out-of-files.md) | `backup` fails at a low limit on open files | fixed |
| [853](853-waiting-read-finds-a-dropped-table-empty.md) | A read that waited through a drop found the table empty | fixed |
| [854](854-table-list-is-old-and-exits-with-0.md) | `table list` printed an old list, and exited with 0 | fixed |
| [855](855-other-header-is-stored-as-a-record.md) | `import` stored a header such as `Name,Code` as a record | fixed |
| [856](856-keep-through-a-dropped-table-succeeds.md) | A snapshot was kept through the view of a dropped table | fixed |
| [857](857-partial-keep-is-called-refused.md) | A keep or a release that had acted on some ranges was called refused | fixed |
| [858](858-another-name-takes-a-hold-over.md) | Another name with the role `backup` could take a hold over | fixed |
| [859](859-check-counts-entries-as-records.md) | `check` counted entries of the parcel index as records | fixed |
| [860](860-messages-print-keys-of-tables-wrongly.md) | Some messages printed a table's keys as scans or as raw bytes | fixed |
| [861](861-local-up-misses-a-new-node.md) | `local up` could not kill a node that had only just started | fixed |
| [862](862-a-return-does-not-relieve-the-survivors.md) | A machine that returns to busy survivors stays idle, while they shed requests | fixed |
| [863](863-steal-time-puts-machines-on-probation.md) | A hypervisor's stalls put sound machines on probation | fixed in simulation |
| [864](864-handoff-accepted-by-an-old-report-of-room.md) | A group takes records although a member's disk has just become nearly full | fixed |
| [865](865-write-of-an-aborted-task-replaces-the-next.md) | In Rust, the write of an aborted task could replace the next one | fixed |
| [866](866-handlers-put-is-replaced.md) | The put of a signal's handler was replaced by the one that it had interrupted | fixed |
| [867](867-ctrl-c-leaves-keys-blocked.md) | After Ctrl-C, an `AsyncClient` could write each key only once | fixed |
| [868](868-writes-of-a-key-are-refused-one-by-one.md) | Python's writes of one key took a whole timeout to be refused | fixed |
| [869](869-header-with-a-number-is-stored.md) | The header `sha256,file` was stored as a record | fixed |
| [870](870-cold-data-follows-copies-onto-a-full-disk.md) | Balancing can overfill a disk just after set-aside replicas have been copied to it | open |
| [871](871-restore-in-format-9-never-ends.md) | A restore into a cluster of format 9 never ends if commits take over 100 ms | fixed |
| [872](872-handoff-drops-history-at-hand.md) | A handoff drops a leaf's history although the leader has it in memory | fixed |
| [873](873-history-stays-behind.md) | A leaf moves without the history that only its leader has lost | open |
| [874](874-lookups-are-refused-over-long-links.md) | Lookups by parcel are refused over long links | partly fixed |
| [875](875-a-flapping-machine-serves-no-term.md) | A machine that keeps pausing beside congested peers serves no term | fixed |
| [876](876-a-scan-closes-its-clients-window.md) | A scan closes the window of its client's other requests | fixed |
| [877](877-merged-leaves-end-a-backup.md) | Merges of emptied leaves end a backup that has a hold | fixed |
| [878](878-an-overload-begins-below-the-peak.md) | The first seconds of an overload can be served below the peak | open |
