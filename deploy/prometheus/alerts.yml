# Each cluster is one job, whose name starts with "weft". Every node reports the cluster's own series, hence the max.
groups:
  - name: weft
    rules:
      - alert: WeftClusterNotReady
        expr: max by (job) (weft_cluster_ready) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Nothing can be ordered. `weft status` says what the cluster waits for.

      - alert: WeftColdStartWaits
        expr: max by (job) (weft_root_missing_voters) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            The root cannot start until every voter has answered. Start those that `weft status` names.
            If one's process has ended for good, run `weft admin start-without NODE`, which keeps the history.

      - alert: WeftNodeDown
        expr: up{job=~"weft.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. The cluster survives f nodes being down."

      - alert: WeftVoterAbsent
        expr: max by (job) (weft_cluster_absent_voters) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A voter of the root is down or still catching up. Stop no other voter.

      - alert: WeftCopiesMissing
        expr: max by (job) (weft_cluster_under_replicated_segments) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments have fewer than f+1 copies. Add a broker, or raise repair.rate."

      - alert: WeftTooFewRacks
        expr: max by (job) (weft_cluster_segments_in_too_few_racks) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The loss of one rack would lose data: {{ $value }} segments have no copy in a second. See weft status."

      - alert: WeftStandbyBehind
        expr: max by (job) (weft_standby_behind_seconds) > 30
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The standby is more than 30 s behind, and the loss of the primary would lose as much. See weft status on both."

      - alert: WeftTopicIndexBehind
        expr: max by (job) (weft_cluster_late_indexers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The topic index is behind the log, so lag, trims and Kafka's offsets wait. See weft status.

      - alert: WeftArchiveStuck
        expr: max by (job) (weft_archive_stuck) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The archive is stuck, so trims may wait and the disks fill. See weft status.

      - alert: WeftArchiveAwaitsRelease
        expr: max by (job) (weft_archive_awaits_release) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster may be a copy, so it frees no older objects. If no other copy is needed, run the weft admin release that weft status shows.

      - alert: WeftDiskFilling
        expr: weft_disk_free_bytes / weft_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 10% of its disk free. Lower retention.bytes, or trim."

      - alert: WeftDiskFailed
        expr: weft_store_failed_disks > 0
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.instance }} has failed. See weft status."

      - alert: WeftDamagedCopy
        expr: increase(weft_store_damaged_total[1h]) > 0 or increase(weft_root_damaged_logs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data. Check its disk."

      - alert: WeftBatchesLost
        expr: sum by (job) (increase(weft_broker_lost_total[5m]) + increase(weft_broker_refused_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Batches timed out, or were refused for rights, size, quota or disk. Their publishers were told.

      - alert: WeftNodeSlow
        expr: max by (job, node, stage) (max_over_time(weft_cluster_slow_stage_seconds[30s]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} takes {{ $value | humanizeDuration }} in the stage '{{ $labels.stage }}'. See `weft status`."

      - alert: WeftNodeNeedsAttention
        expr: max by (job, node, kind) (weft_cluster_warning) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has trouble with its {{ $labels.kind }}. See `weft status`."

      - alert: WeftAcknowledgementsSlow
        expr: >
          histogram_quantile(0.99,
            sum by (job, stage, le) (rate(weft_broker_wait_seconds_bucket{stage!="parked"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of the stage '{{ $labels.stage }}' is over 100 ms."

      - alert: WeftPublishersWait
        expr: max by (job, instance) (avg_over_time(weft_broker_waiting[5m])) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps publishers waiting. Add brokers, or look for a slow stage."

      - alert: WeftGroupFallingBehind
        expr: max by (job, group) (weft_group_lag) > 1e6 and max by (job, group) (deriv(weft_group_lag[10m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is over a million messages behind, and losing ground."

      - alert: WeftGroupBehind
        expr: max by (job, group) (weft_group_behind_seconds) * on (job, group) group_right max by (job, group, reason) (weft_group_trouble) > 300
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has left a message unread for {{ $value | humanizeDuration }} ({{ $labels.reason }}). `weft groups describe` says more."

      - alert: WeftGroupLostMessages
        expr: max by (job, group) (max_over_time(weft_group_lost[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Up to {{ $value }} messages were deleted before group {{ $labels.group }} had committed them. See `weft groups describe`."
