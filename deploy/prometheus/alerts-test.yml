# promtool test rules alerts-test.yml. All is well for 30 minutes, and then everything goes wrong.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="weft",instance="a"}', values: 1x29 0x40}
      - {series: 'weft_cluster_ready{job="weft",instance="a"}', values: 1x29 0x40}
      - {series: 'weft_root_missing_voters{job="weft",instance="a"}', values: 0x29 1x40}
      - {series: 'weft_cluster_absent_voters{job="weft"}', values: 0x29 1x40}
      - {series: 'weft_cluster_under_replicated_segments{job="weft"}', values: 0x29 7x40}
      - {series: 'weft_cluster_segments_in_too_few_racks{job="weft"}', values: 0x29 7x40}
      - {series: 'weft_cluster_slow_stage_seconds{job="weft",node="2",stage="disk"}', values: _x30 0.2x40}
      - {series: 'weft_cluster_warning{job="weft",node="2",kind="certificate"}', values: _x30 1x40}
      - {series: 'weft_standby_behind_seconds{job="weft",role="primary"}', values: 0.4x29 60+60x40}
      - {series: 'weft_cluster_late_indexers{job="weft"}', values: 0x29 1x40}
      - {series: 'weft_archive_stuck{job="weft"}', values: 0x29 1x40}
      - {series: 'weft_archive_awaits_release{job="weft"}', values: 0x29 1x40}
      - {series: 'weft_disk_free_bytes{job="weft",instance="a"}', values: 50x29 5x40}
      - {series: 'weft_disk_size_bytes{job="weft",instance="a"}', values: 100x70}
      - {series: 'weft_store_damaged_total{job="weft",instance="a"}', values: 0x29 1x40}
      - {series: 'weft_broker_lost_total{job="weft"}', values: 0x29 0+1x40}
      - {series: 'weft_broker_refused_total{job="weft"}', values: 0x70}
      - {series: 'weft_broker_wait_seconds_bucket{job="weft",stage="store",le="0.1"}', values: 0+10x29 290x40}
      - {series: 'weft_broker_wait_seconds_bucket{job="weft",stage="store",le="1.0"}', values: 0+10x70}
      - {series: 'weft_broker_wait_seconds_bucket{job="weft",stage="store",le="+Inf"}', values: 0+10x70}
      - {series: 'weft_broker_waiting{job="weft",instance="a"}', values: 0x29 1x40}
      - {series: 'weft_group_lag{job="weft",group="billing"}', values: 10x29 2000000+1000x40}
      - {series: 'weft_group_behind_seconds{job="weft",group="billing"}', values: 0x29 60+60x40}
      - {series: 'weft_group_trouble{job="weft",group="billing",reason="restarting"}', values: _x30 1x40}
      - {series: 'weft_group_lost{job="weft",group="billing"}', values: 0x29 90x5 0x35}
    promql_expr_test:
      - expr: max_over_time(ALERTS[29m])
        eval_time: 29m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="WeftClusterNotReady"}', value: 1}
          - {labels: '{alertname="WeftColdStartWaits"}', value: 1}
          - {labels: '{alertname="WeftNodeDown"}', value: 1}
          - {labels: '{alertname="WeftVoterAbsent"}', value: 1}
          - {labels: '{alertname="WeftCopiesMissing"}', value: 1}
          - {labels: '{alertname="WeftTooFewRacks"}', value: 1}
          - {labels: '{alertname="WeftStandbyBehind"}', value: 1}
          - {labels: '{alertname="WeftTopicIndexBehind"}', value: 1}
          - {labels: '{alertname="WeftArchiveStuck"}', value: 1}
          - {labels: '{alertname="WeftArchiveAwaitsRelease"}', value: 1}
          - {labels: '{alertname="WeftDiskFilling"}', value: 1}
          - {labels: '{alertname="WeftDamagedCopy"}', value: 1}
          - {labels: '{alertname="WeftBatchesLost"}', value: 1}
          - {labels: '{alertname="WeftNodeSlow"}', value: 1}
          - {labels: '{alertname="WeftNodeNeedsAttention"}', value: 1}
          - {labels: '{alertname="WeftAcknowledgementsSlow"}', value: 1}
          - {labels: '{alertname="WeftPublishersWait"}', value: 1}
          - {labels: '{alertname="WeftGroupBehind"}', value: 1}
          - {labels: '{alertname="WeftGroupFallingBehind"}', value: 1}
          - {labels: '{alertname="WeftGroupLostMessages"}', value: 1}
