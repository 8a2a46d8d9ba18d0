# Each story gives some series, a value a minute, and names all the alerts that fire at some moments.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: A machine dies, and is not replaced in time
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - &member { series: 'rightlink_cluster_groups{job="rightlink", instance="a"}', values: 1x120 }
      - { series: 'up{job="rightlink", instance="b"}', values: 1x4 0x30 }
      - { series: 'rightlink_replica_sound{instance="a", group="1"}', values: 1x40 }
      - { series: 'rightlink_replica_sound{instance="b", group="1"}', values: 1x4 stale }
      - { series: 'rightlink_replica_voters{instance="a", group="1"}', values: 2x40 }
    promql_expr_test:
      - { expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 4m, exp_samples: [] }
      - expr: *firing
        eval_time: 21m
        exp_samples:
          - { labels: '{alertname="RightlinkMachineDown"}', value: 1 }
          - { labels: '{alertname="RightlinkUnderReplicated"}', value: 1 }

  - name: Clients show that a group was rolled back, and later that a machine has missed a recovery
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_groups_rolled_back{instance="a"}', values: 0x4 2x4 0x10 }
      - { series: 'rightlink_recovery_missed{instance="a"}', values: 0x14 1x4 }
      - { series: 'rightlink_groups_lacking_receipts{instance="a"}', values: 0 1 0x17 }
    promql_expr_test:
      - { expr: *firing, eval_time: 1m, exp_samples: [{ labels: '{alertname="RightlinkReceiptUnknown"}', value: 1 }] }
      - { expr: *firing, eval_time: 4m, exp_samples: [] }
      - { expr: *firing, eval_time: 5m, exp_samples: [{ labels: '{alertname="RightlinkRolledBack"}', value: 1 }] }
      - { expr: *firing, eval_time: 12m, exp_samples: [] }
      - { expr: *firing, eval_time: 15m, exp_samples: [{ labels: '{alertname="RightlinkRecoveryMissed"}', value: 1 }] }

  - name: A member is cut off from its leader, though not from Prometheus
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_replica_serving{instance="a", group="1"}', values: 1x40 }
      - { series: 'rightlink_replica_silent_members{instance="a", group="1"}', values: 0x4 1x30 }
      - { series: 'rightlink_ready{instance="b"}', values: 1x4 0x30 }
    promql_expr_test:
      - { expr: *firing, eval_time: 9m, exp_samples: [] }
      - expr: *firing
        eval_time: 21m
        exp_samples:
          - { labels: '{alertname="RightlinkMachineNotReady"}', value: 1 }
          - { labels: '{alertname="RightlinkUnderReplicated"}', value: 1 }

  - name: A replica keeps up, though it is always scraped a little behind, and then it slows down
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_replica_applied_index{instance="a", group="1"}', values: 1000+1000x30 }
      - { series: 'rightlink_replica_applied_index{instance="b", group="1"}', values: 800+1000x9 10000+200x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 12m, exp_samples: [] }
      - { expr: *firing, eval_time: 18m, exp_samples: [{ labels: '{alertname="RightlinkReplicaBehind"}', value: 1 }] }

  - name: One group changes its leader, and then it and the roster lose their majorities
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_replica_serving{instance="a", group="1"}', values: 1x2 0x20 }
      - { series: 'rightlink_replica_serving{instance="b", group="1"}', values: 0x2 1x2 0x20 }
      - { series: 'rightlink_replica_serving{instance="a", group="0"}', values: 1x5 0x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5m, exp_samples: [] }
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="RightlinkRangeRefused"}', value: 1 }
          - { labels: '{alertname="RightlinkRosterStopped"}', value: 1 }

  - name: A follower hears a leader that is not scraped, and then hears none
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_replica_serving{instance="a", group="1"}', values: 0x20 }
      - { series: 'rightlink_replica_leads{instance="a", group="1"}', values: 0x20 }
      - { series: 'rightlink_replica_sound{instance="a", group="1"}', values: 1x5 0x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5m, exp_samples: [] }
      - expr: *firing
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="RightlinkRangeRefused"}', value: 1 }

  - name: A handoff is stuck while every group has a leader, and the roster's group changes its own meanwhile
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_replica_serving{instance="a", group="1"}', values: 1x40 }
      - { series: 'rightlink_cluster_keys_blocked{instance="a"}', values: 0x4 1x4 stale }
      - { series: 'rightlink_cluster_problems{instance="a"}', values: 0x4 1x4 stale }
      - { series: 'rightlink_cluster_keys_blocked{instance="b"}', values: _x10 1x20 }
      - { series: 'rightlink_cluster_problems{instance="b"}', values: _x10 1x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m, exp_samples: [] }
      - { expr: *firing, eval_time: 6m, exp_samples: [{ labels: '{alertname="RightlinkKeysBlocked"}', value: 1 }] }
      - expr: *firing
        eval_time: 21m
        exp_samples:
          - { labels: '{alertname="RightlinkKeysBlocked"}', value: 1 }
          - { labels: '{alertname="RightlinkNeedsAttention"}', value: 1 }

  - name: All the replicas of a group vanish
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_cluster_groups{instance="a"}', values: 2x20 }
      - { series: 'rightlink_replica_serving{instance="a", group="1"}', values: 1x20 }
      - { series: 'rightlink_replica_serving{instance="b", group="2"}', values: 1x4 stale }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m, exp_samples: [] }
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="RightlinkGroupSilent"}', value: 1 }

  - name: Discovery loses every machine
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x4 stale }
      - &member_until_4m { series: 'rightlink_cluster_groups{job="rightlink", instance="a"}', values: 1x4 stale }
    promql_expr_test:
      - { expr: *firing, eval_time: 4m, exp_samples: [] }
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="RightlinkUnwatched"}', value: 1 }
          - { labels: '{alertname="RightlinkAllDown"}', value: 1 }

  - name: Every machine dies, and a proxy is still scraped
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x4 0x10 }
      - *member_until_4m
      - { series: 'up{job="rightlink-proxies", instance="p"}', values: 1x15 }
      - { series: 'rightlink_proxy_ready{job="rightlink-proxies", instance="p"}', values: 1x4 0x10 }
    promql_expr_test:
      - { expr: &paging 'count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})', eval_time: 4m, exp_samples: [] }
      - expr: *paging
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="RightlinkAllDown", job="rightlink"}', value: 1 }
          - { labels: '{alertname="RightlinkProxyCutOff", job="rightlink-proxies"}', value: 1 }

  - name: One cluster of two dies, and its targets go with it
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x4 stale }
      - *member_until_4m
      - { series: 'up{job="rightlink-test", instance="b"}', values: 1x120 }
      - { series: 'rightlink_cluster_groups{job="rightlink-test", instance="b"}', values: 1x120 }
    promql_expr_test:
      - { expr: *paging, eval_time: 4m, exp_samples: [] }
      - { expr: *paging, eval_time: 7m, exp_samples: &all_down [{ labels: '{alertname="RightlinkAllDown", job="rightlink"}', value: 1 }] }
      - { expr: *paging, eval_time: 100m, exp_samples: *all_down }

  - name: Every machine comes back without its volume, and waits to join
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member_until_4m
    promql_expr_test:
      - { expr: *paging, eval_time: 4m, exp_samples: [] }
      - { expr: *paging, eval_time: 7m, exp_samples: *all_down }

  - name: A disk fills, and another is damaged
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_disk_free_bytes{instance="a"}', values: 9000x60 9000-200x45 }
      - { series: 'rightlink_disk_full{instance="a"}', values: 0x99 1x20 }
      - { series: 'rightlink_pages_damaged_total{instance="b"}', values: 0x99 1x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 60m, exp_samples: [] }
      - expr: *firing
        eval_time: 105m
        exp_samples:
          - { labels: '{alertname="RightlinkDiskFilling"}', value: 1 }
          - { labels: '{alertname="RightlinkDiskFull"}', value: 1 }
          - { labels: '{alertname="RightlinkDamagedPages"}', value: 1 }

  - name: The leaves of a machine fill its memory
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x30 }
      - *member
      - { series: 'rightlink_metadata_bytes{instance="a"}', values: 700+10x30 }
      - { series: 'rightlink_metadata_limit_bytes{instance="a"}', values: 1000x30 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="RightlinkMemoryFilling"}', value: 1 }

  - name: A disk hangs, one machine stays slow, and another is slow only once
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x30 }
      - *member
      - { series: 'rightlink_disk_faulty{instance="a"}', values: 0x9 1x20 }
      - { series: 'rightlink_probation_seconds{instance="a"}', values: 0x9 10x20 }
      - { series: 'rightlink_probation_seconds{instance="b"}', values: 0x19 10x10 }
      - { series: 'rightlink_probation_seconds{instance="c"}', values: 0x9 120 60 0x18 }
    promql_expr_test:
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - { labels: '{alertname="RightlinkDiskFaulty"}', value: 1 }
      - expr: *firing
        eval_time: 28m
        exp_samples:
          - { labels: '{alertname="RightlinkDiskFaulty"}', value: 1 }
          - { labels: '{alertname="RightlinkMachineSlow"}', value: 1 }

  - name: Clients lose their routes, and swamp a machine
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_request_failures_total{reason="overloaded"}', values: 0x10 0+600x30 }
      - { series: 'rightlink_request_failures_total{reason="busy"}', values: 0+600x40 }
      - { series: 'rightlink_request_duration_seconds_bucket{kind="scan", le="0.01"}', values: 0+60000x10 600000x30 }
      - { series: 'rightlink_request_duration_seconds_bucket{kind="scan", le="0.1"}', values: 0+60000x40 }
      - { series: 'rightlink_request_duration_seconds_bucket{kind="scan", le="+Inf"}', values: 0+60000x40 }
      - { series: 'rightlink_request_hops_sum', values: 0x10 0+60000x30 }
      - { series: 'rightlink_request_hops_count', values: 0+60000x40 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="RightlinkOverloaded"}', value: 1 }
          - { labels: '{alertname="RightlinkSlow"}', value: 1 }
          - { labels: '{alertname="RightlinkManyHops"}', value: 1 }

  - name: A clock stops, and a certificate comes to its last two weeks
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_time_seconds{instance="a"}', values: 0+60x5 300x20 }
      - { series: 'rightlink_certificate_expiry_seconds{instance="a"}', values: 1210200x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 6m, exp_samples: [] }
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="RightlinkClockOff"}', value: 1 }
          - { labels: '{alertname="RightlinkCertificateExpiring"}', value: 1 }

  - name: No backup is made for a day and a half
    interval: 1m
    input_series:
      - { series: 'rightlink_backup_complete_to_seconds{job="rightlink", instance="a"}', values: -129000x20 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="RightlinkBackupOld"})', eval_time: 9m, exp_samples: [] }
      - { expr: 'count(ALERTS{alertname="RightlinkBackupOld"})', eval_time: 15m, exp_samples: [{ labels: '{}', value: 1 }] }

  - name: Every clock jumps, and expiry stops
    interval: 1m
    input_series:
      - { series: 'up{job="rightlink", instance="a"}', values: 1x120 }
      - *member
      - { series: 'rightlink_expiry_stopped{instance="a"}', values: 0x5 1x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 5m, exp_samples: [] }
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="RightlinkExpiryStopped"}', value: 1 }
