# docs/runbook.md says what to do about each alert. `promtool test rules alerts.test.yml` tests them.
# "page" means that clients suffer or data is at risk. A "ticket" can wait for the morning.
groups:
  - name: rightlink
    rules:
      - record: rightlink:request_duration_seconds:p99
        expr: histogram_quantile(0.99, sum by (job, kind, le) (rate(rightlink_request_duration_seconds_bucket[2m])))

      - alert: RightlinkRangeRefused
        # A leader that its followers hear may be on a machine that is not scraped yet.
        expr: |
          max by (job, group) (rightlink_replica_serving{group!~"0|.+000000"}) == 0
            unless (max by (job, group) (rightlink_replica_sound) == 1 and max by (job, group) (rightlink_replica_leads) == 0)
        for: 15s
        labels: { severity: page }
        annotations: { summary: "Group {{ $labels.group }} is not serving, so its keys are refused" }

      - alert: RightlinkKeysBlocked
        expr: max by (job) (rightlink_cluster_keys_blocked) == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Some keys cannot be served, although their groups have leaders" }

      - alert: RightlinkRolledBack
        expr: rightlink_groups_rolled_back > 0
        labels: { severity: page }
        annotations: { summary: "A group that {{ $labels.instance }} leads lacks writes that it had confirmed" }

      - alert: RightlinkReceiptUnknown
        expr: rightlink_groups_lacking_receipts > 0
        labels: { severity: ticket }
        annotations: { summary: "A caller has shown {{ $labels.instance }} a receipt that was lost or invented" }

      - alert: RightlinkRecoveryMissed
        expr: rightlink_recovery_missed == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} still serves, although its loss may have been accepted" }

      - alert: RightlinkGroupSilent
        expr: |
          max by (job) (rightlink_cluster_groups)
            - count by (job) (count by (job, group) (rightlink_replica_serving)) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No replica answers for {{ $value }} of the groups" }

      - alert: RightlinkUnwatched
        expr: absent(up{job=~"rightlink.*"} == 1)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Prometheus reaches no machine" }

      # Every other page needs a series from a living member. Looking back a day covers a job that has lost its targets.
      - alert: RightlinkAllDown
        expr: |
          max by (job) (max_over_time(up{job=~"rightlink.*"}[1d]))
            unless max by (job) (rightlink_cluster_groups or rightlink_proxy_ready)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No member of a cluster, and no proxy, answers in the job {{ $labels.job }}" }

      - alert: RightlinkProxyCutOff
        expr: rightlink_proxy_ready == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The proxy {{ $labels.instance }} does not hear from its cluster" }

      - alert: RightlinkDiskFull
        expr: rightlink_disk_full == 1
        for: 15s
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.instance }} is full" }

      - alert: RightlinkMemoryFilling
        expr: rightlink_metadata_bytes > 0.8 * rightlink_metadata_limit_bytes
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is running out of memory for its leaves" }

      - alert: RightlinkDiskFaulty
        expr: rightlink_disk_faulty == 1 unless rightlink_disk_full == 1
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} has hung, or fails its reads" }

      - alert: RightlinkOverloaded
        expr: sum by (job, instance) (rate(rightlink_request_failures_total{reason="overloaded"}[2m])) > 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is turning requests away" }

      - alert: RightlinkUnderReplicated
        expr: |
          sum by (job, group) (rightlink_replica_sound) < max by (job, group) (rightlink_replica_voters)
            or max by (job, group) (rightlink_replica_silent_members * rightlink_replica_serving) > 0
        for: 15m
        labels: { severity: page }
        annotations: { summary: "Group {{ $labels.group }} is still a replica short" }

      - alert: RightlinkMachineDown
        expr: up{job=~"rightlink.*"} == 0
        for: 30s
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: RightlinkNeedsAttention
        expr: max by (job) (rightlink_cluster_problems) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "`rightlink status` has listed problems for a quarter of an hour" }

      - alert: RightlinkMachineSlow
        expr: rightlink_probation_seconds > 0 unless rightlink_disk_faulty == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is much slower than its peers, and leads nothing" }

      - alert: RightlinkMachineNotReady
        expr: rightlink_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} runs, but does not do its part" }

      - alert: RightlinkReplicaBehind
        expr: |
          count by (job, instance) (
            rightlink_replica_applied_index
              < on (job, group) group_left max by (job, group) (rightlink_replica_applied_index offset 1m)
          )
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is more than a minute behind in {{ $value }} of its groups" }

      - alert: RightlinkRosterStopped
        expr: max by (job) (rightlink_replica_serving{group=~"0|.+000000"}) == 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The roster's group is not serving, so no machine can be replaced" }

      - alert: RightlinkDiskFilling
        expr: predict_linear(rightlink_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within six hours" }

      - alert: RightlinkDamagedPages
        expr: increase(rightlink_pages_damaged_total[1h]) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has read damaged pages" }

      - alert: RightlinkSlow
        expr: rightlink:request_duration_seconds:p99 > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The p99 of {{ $labels.kind }}s is above 50 ms" }

      - alert: RightlinkManyHops
        expr: |
          sum by (job) (rate(rightlink_request_hops_sum[5m])) / sum by (job) (rate(rightlink_request_hops_count[5m])) > 0.5
            and sum by (job) (rate(rightlink_request_hops_count[5m])) > 100
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Requests are often passed on between machines" }

      - alert: RightlinkClockOff
        expr: abs(rightlink_time_seconds - timestamp(rightlink_time_seconds)) > 60
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.instance }} is more than a minute off" }

      - alert: RightlinkExpiryStopped
        expr: max by (job) (rightlink_expiry_stopped) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Old records are no longer removed, because the time of day has jumped" }

      # This suits a nightly backup. With `backup --follow`, lower it to five minutes.
      - alert: RightlinkBackupOld
        expr: time() - max by (job) (rightlink_backup_complete_to_seconds) > 36 * 3600
        labels: { severity: ticket }
        annotations: { summary: "The newest backup is over 36 hours old" }

      - alert: RightlinkCertificateExpiring
        expr: rightlink_certificate_expiry_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires within two weeks" }
