# Input of `promtool test rules`: every rule fires for node "bad", and none fires for node "good".
rule_files: [../../src/polaris_relay/deployment/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'polaris_commit_latency_seconds_bucket{node="bad", le="60"}', values: "0+1x40"}
      - {series: 'polaris_commit_latency_seconds_bucket{node="good", le="60"}', values: "0+2x40"}
      - {series: 'polaris_commit_latency_seconds_bucket{node="bad", le="120"}', values: "0+2x40"}
      - {series: 'polaris_commit_latency_seconds_bucket{node="good", le="120"}', values: "0+2x40"}
      - {series: 'polaris_commit_latency_seconds_bucket{node="bad", le="+Inf"}', values: "0+2x40"}
      - {series: 'polaris_commit_latency_seconds_bucket{node="good", le="+Inf"}', values: "0+2x40"}
      - {series: 'polaris_deadline_seconds{node="bad"}', values: "60x40"}
      - {series: 'polaris_deadline_seconds{node="good"}', values: "60x40"}
      - {series: 'polaris_unprocessed_images{node="bad"}', values: "3x40"}
      - {series: 'polaris_unprocessed_images{node="good"}', values: "1x40"}
      - {series: 'polaris_batches{node="bad"}', values: "5x40"}
      - {series: 'polaris_batches{node="good"}', values: "0+2x40"}
      - {series: 'polaris_unreachable_sites{node="bad"}', values: "2x40"}
      - {series: 'polaris_unreachable_sites{node="good"}', values: "0+0x40"}
      - {series: 'polaris_ledger_recovered{node="bad"}', values: "0+0x40"}
      - {series: 'polaris_ledger_recovered{node="good"}', values: "1x40"}
      - {series: 'up{node="bad", job="polaris"}', values: "0+0x40"}
      - {series: 'up{node="good", job="polaris"}', values: "1x40"}
      - {series: 'process_start_time_seconds{node="bad", job="polaris"}', values: "0+60x40"}
      - {series: 'process_start_time_seconds{node="good", job="polaris"}', values: "0+0.01x40"}
      - {series: 'polaris_link_up{node="bad", link="bad"}', values: "0+0x40"}
      - {series: 'polaris_link_up{node="good", link="good"}', values: "1x40"}
      - {series: 'polaris_backlog_objects{node="bad"}', values: "11+1x40"}
      - {series: 'polaris_backlog_objects{node="good"}', values: "100-1x40"}
      - {series: 'polaris_disk_free_bytes{node="bad"}', values: "900-5x40"}
      - {series: 'polaris_disk_free_bytes{node="good"}', values: "900x40"}
      - {series: 'polaris_disk_capacity_bytes{node="bad"}', values: "1000x40"}
      - {series: 'polaris_disk_capacity_bytes{node="good"}', values: "1000x40"}
      - {series: 'polaris_quarantined_files_total{node="bad"}', values: "0+0x20 1x20"}
      - {series: 'polaris_quarantined_files_total{node="good"}', values: "1x40"}
      - {series: 'polaris_certificate_expiry_timestamp_seconds{node="bad"}', values: "86400x40"}
      - {series: 'polaris_certificate_expiry_timestamp_seconds{node="good"}', values: "8640000x40"}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing", node="good"} or ALERTS{alertstate="firing", link="good"}
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PolarisBatchesLate"}', value: 1}
          - {labels: '{alertname="PolarisPublicationStalled"}', value: 1}
          - {labels: '{alertname="PolarisSitePartitioned"}', value: 1}
          - {labels: '{alertname="PolarisLedgerNotRecovered"}', value: 1}
          - {labels: '{alertname="PolarisNodeDown"}', value: 1}
          - {labels: '{alertname="PolarisNodeRestarting"}', value: 1}
          - {labels: '{alertname="PolarisLinkDown"}', value: 1}
          - {labels: '{alertname="PolarisBacklogGrowing"}', value: 1}
          - {labels: '{alertname="PolarisDiskFilling"}', value: 1}
          - {labels: '{alertname="PolarisCorruptFiles"}', value: 1}
          - {labels: '{alertname="PolarisCertificateExpiring"}', value: 1}
