# Input of `promtool test rules`: every rule fires for node "bad", and none fires for node "good".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'polaris_late_commits_total{node="bad"}', values: "0+1x40"}
      - {series: 'polaris_late_commits_total{node="good"}', values: "0+0x40"}
      - {series: 'polaris_commit_latency_seconds_count{node="bad"}', values: "0+2x40"}
      - {series: 'polaris_commit_latency_seconds_count{node="good"}', values: "0+2x40"}
      - {series: 'up{node="bad", site="bad", job="polaris"}', values: "0+0x40"}
      - {series: 'up{node="good", site="good", job="polaris"}', values: "1x40"}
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
      - {series: 'polaris_problems{site="bad", kind="alerts_not_delivered"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="alerts_not_delivered"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="pipeline_broken"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="pipeline_broken"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="storage_failing"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="storage_failing"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="batches_differ"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="batches_differ"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="files_lost"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="files_lost"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="subtraction_failed"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="subtraction_failed"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="publication_stalled"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="publication_stalled"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="site_partitioned"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="site_partitioned"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="ledger_not_recovered"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="ledger_not_recovered"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="disk_full"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="disk_full"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="second_copies_missing"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="second_copies_missing"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="object_store_failing"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="object_store_failing"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="images_partial"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="images_partial"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="detectors_lost"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="detectors_lost"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="watcher_down"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="watcher_down"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="watcher_failing"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="watcher_failing"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="watcher_waiting"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="watcher_waiting"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="files_withheld"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="files_withheld"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="disk_not_mounted"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="disk_not_mounted"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="relays_down"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="relays_down"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="files_unavailable"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="files_unavailable"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="bad", kind="disk_refilling"}', values: "1x40"}
      - {series: 'polaris_problems{site="good", kind="disk_refilling"}', values: "0+0x40"}
      # A second ledger, at another site, sees the same late batches and the same image without a batch.
      - {series: 'polaris_late_commits_total{node="other"}', values: "0+1x40"}
      - {series: 'polaris_commit_latency_seconds_count{node="other"}', values: "0+2x40"}
      - {series: 'polaris_problems{site="other", kind="publication_stalled"}', values: "1x40"}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing", node="good"} or ALERTS{alertstate="firing", link="good"} or ALERTS{alertstate="firing", site="good"}
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PolarisBatchesLate"}', value: 1}
          - {labels: '{alertname="PolarisPublicationStalled"}', value: 1}
          - {labels: '{alertname="PolarisSitePartitioned"}', value: 1}
          - {labels: '{alertname="PolarisObjectStoreFailing"}', value: 1}
          - {labels: '{alertname="PolarisSecondCopiesMissing"}', value: 1}
          - {labels: '{alertname="PolarisLedgerNotRecovered"}', value: 1}
          - {labels: '{alertname="PolarisNodeDown"}', value: 1}
          - {labels: '{alertname="PolarisNodeRestarting"}', value: 1}
          - {labels: '{alertname="PolarisLinkDown"}', value: 1}
          - {labels: '{alertname="PolarisBacklogGrowing"}', value: 1}
          - {labels: '{alertname="PolarisDiskFilling"}', value: 1}
          - {labels: '{alertname="PolarisCorruptFiles"}', value: 1}
          - {labels: '{alertname="PolarisCertificateExpiring"}', value: 1}
          - {labels: '{alertname="PolarisAlertsNotDelivered"}', value: 1}
          - {labels: '{alertname="PolarisPipelineBroken"}', value: 1}
          - {labels: '{alertname="PolarisStorageFailing"}', value: 1}
          - {labels: '{alertname="PolarisBatchesDiffer"}', value: 1}
          - {labels: '{alertname="PolarisFilesLost"}', value: 1}
          - {labels: '{alertname="PolarisSubtractionFailed"}', value: 1}
          - {labels: '{alertname="PolarisDiskFull"}', value: 1}
          - {labels: '{alertname="PolarisImagesPartial"}', value: 1}
          - {labels: '{alertname="PolarisDetectorsLost"}', value: 1}
          - {labels: '{alertname="PolarisSiteDown"}', value: 1}
          - {labels: '{alertname="PolarisWatcherDown"}', value: 1}
          - {labels: '{alertname="PolarisWatcherFailing"}', value: 1}
          - {labels: '{alertname="PolarisWatcherWaiting"}', value: 1}
          - {labels: '{alertname="PolarisFilesWithheld"}', value: 1}
          - {labels: '{alertname="PolarisDiskNotMounted"}', value: 1}
          - {labels: '{alertname="PolarisRelaysDown"}', value: 1}
          - {labels: '{alertname="PolarisFilesUnavailable"}', value: 1}
          - {labels: '{alertname="PolarisDiskRefilling"}', value: 1}
  # The rules that fire once for the cluster have no label that could name the healthy node.
  - interval: 1m
    input_series:
      - {series: 'polaris_late_commits_total{node="good"}', values: "0+0x40"}
      - {series: 'polaris_commit_latency_seconds_count{node="good"}', values: "0+2x40"}
      - {series: 'polaris_problems{site="good", kind="files_lost"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="good", kind="subtraction_failed"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="good", kind="publication_stalled"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="good", kind="images_partial"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="good", kind="files_withheld"}', values: "0+0x40"}
      - {series: 'polaris_problems{site="good", kind="detectors_lost"}', values: "0+0x40"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
  # The relays of base are dead, which explains every fault until main-archive is cut after 20 minutes.
  - interval: 1m
    input_series:
      - {series: 'polaris_problems{site="base", kind="relays_down"}', values: "1+0x40"}
      - {series: 'polaris_problems{site="summit", kind="site_partitioned"}', values: "1+0x40"}
      - {series: 'polaris_problems{site="main", kind="site_partitioned"}', values: "1+0x40"}
      - {series: 'polaris_problems{site="archive", kind="site_partitioned"}', values: "1+0x40"}
      - {series: 'polaris_link_up{site="summit", link="summit-base"}', values: "0+0x40"}
      - {series: 'polaris_neighbor_contact{site="summit", link="summit-base"}', values: "0+0x40"}
      - {series: 'polaris_neighbor_contact{site="base", link="summit-base"}', values: "0+0x40"}
      - {series: 'polaris_link_up{site="main", link="base-main"}', values: "0+0x40"}
      - {series: 'polaris_neighbor_contact{site="main", link="base-main"}', values: "0+0x40"}
      - {series: 'polaris_neighbor_contact{site="base", link="base-main"}', values: "0+0x40"}
      - {series: 'polaris_link_up{site="archive", link="base-archive"}', values: "0+0x40"}
      - {series: 'polaris_neighbor_contact{site="archive", link="base-archive"}', values: "0+0x40"}
      - {series: 'polaris_neighbor_contact{site="base", link="base-archive"}', values: "0+0x40"}
      - {series: 'polaris_link_up{site="main", link="main-archive"}', values: "1x20 0+0x20"}
      - {series: 'polaris_link_up{site="archive", link="main-archive"}', values: "1x20 0+0x20"}
      - {series: 'polaris_neighbor_contact{site="main", link="main-archive"}', values: "1x20 0+0x20"}
      - {series: 'polaris_neighbor_contact{site="archive", link="main-archive"}', values: "1x20 0+0x20"}
    promql_expr_test:
      - expr: count by (alertname, site, link) (ALERTS)
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PolarisRelaysDown", site="base"}', value: 1}
      - expr: count by (alertname, site, link) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PolarisRelaysDown", site="base"}', value: 1}
          - {labels: '{alertname="PolarisLinkDown", link="main-archive"}', value: 1}
          - {labels: '{alertname="PolarisSitePartitioned", site="main"}', value: 1}
          - {labels: '{alertname="PolarisSitePartitioned", site="archive"}', value: 1}
  # Dead: the ledgers of summit and archive, one ledger of base, and every node of main but its gateway.
  - interval: 1m
    input_series:
      - {series: 'up{job="polaris", site="summit", site_role="source", role="ledger", node="summit-0"}', values: "0+0x40"}
      - {series: 'up{job="polaris", site="summit", site_role="source", role="relay", node="summit-1"}', values: "1+0x40"}
      - {series: 'up{job="polaris", site="base", site_role="standby", role="ledger", node="base-0"}', values: "0+0x40"}
      - {series: 'up{job="polaris", site="base", site_role="standby", role="ledger", node="base-1"}', values: "1+0x40"}
      - {series: 'up{job="polaris", site="base", site_role="standby", role="ledger", node="base-2"}', values: "1+0x40"}
      - {series: 'up{job="polaris", site="main", site_role="primary", role="ledger", node="main-0"}', values: "0+0x40"}
      - {series: 'up{job="polaris", site="main", site_role="primary", role="relay", node="main-1"}', values: "0+0x40"}
      - {series: 'up{job="polaris", site="main", site_role="primary", role="gateway", node="main-2"}', values: "1+0x40"}
      - {series: 'up{job="polaris", site="archive", site_role="archive", role="ledger", node="archive-0"}', values: "0+0x40"}
      - {series: 'up{job="polaris", site="archive", site_role="archive", role="relay", node="archive-1"}', values: "1+0x40"}
      - {series: 'polaris_problems{site="base", kind="ledger_majority_lost"}', values: "1+0x40"}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing", alertname!="PolarisNodeDown"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PolarisLedgerMajorityLost", site="summit"}', value: 1}
          - {labels: '{alertname="PolarisSiteDown", site="main"}', value: 1}
  # main is cut off with the manifest of an image that base has published. After 20 minutes the summit is silent.
  - interval: 1m
    input_series:
      - {series: 'polaris_problems{site="main", site_role="primary", kind="publication_stalled"}', values: "1+0x40"}
      - {series: 'polaris_problems{site="main", site_role="primary", kind="site_partitioned"}', values: "1+0x40"}
      - {series: 'polaris_problems{site="summit", site_role="source", kind="site_partitioned"}', values: "1+0x20 stale"}
      - {series: 'polaris_problems{site="summit", site_role="source", kind="publication_stalled"}', values: "0+0x10 1+0x9 stale"}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PolarisPublicationStalled"}', eval_time: 9m, exp_samples: []}
      - expr: count(ALERTS{alertname="PolarisPublicationStalled", alertstate="firing"})
        eval_time: 19m
        exp_samples: [{labels: "{}", value: 1}]
      - expr: count(ALERTS{alertname="PolarisPublicationStalled", alertstate="firing"})
        eval_time: 39m
        exp_samples: [{labels: "{}", value: 1}]
