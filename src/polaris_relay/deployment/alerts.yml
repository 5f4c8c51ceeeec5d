# Alert rules for Polaris Relay. The scrape configuration supplies the site, node and role labels.
# critical: alerts or saved images are at risk. warning: redundancy is reduced.
groups:
  - name: polaris
    rules:
      - alert: PolarisBatchesLate
        expr: >
          histogram_quantile(0.99, increase(polaris_commit_latency_seconds_bucket[15m]))
          > polaris_deadline_seconds
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of recent batches reached {{ $labels.site }} after the deadline."
      - alert: PolarisPublicationStalled
        expr: polaris_unprocessed_images > 0 and changes(polaris_batches[2m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has {{ $value }} images without a batch and receives no new batches."
      - alert: PolarisSitePartitioned
        expr: polaris_unreachable_sites > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} has no contact with {{ $value }} other sites."
      - alert: PolarisLedgerNotRecovered
        expr: polaris_ledger_recovered == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} restarted and has not reached both other voters. Restart no other ledger."
      - alert: PolarisNodeDown
        expr: up{job="polaris"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer Prometheus."
      - alert: PolarisNodeRestarting
        # Not changes(): any worker of a gateway may answer a scrape, and their start times differ.
        expr: time() - max_over_time(process_start_time_seconds{job="polaris"}[5m]) < 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} restarts at least every 5 minutes."
      - alert: PolarisLinkDown
        expr: min by (link) (polaris_link_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} is down."
      - alert: PolarisBacklogGrowing
        expr: polaris_backlog_objects > 10 and deriv(polaris_backlog_objects[15m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} lacks {{ $value }} images, and the number is rising."
      - alert: PolarisDiskFilling
        expr: >
          predict_linear(polaris_disk_free_bytes[1h], 12 * 3600) < 0
          or polaris_disk_free_bytes < 0.1 * polaris_disk_capacity_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is over 90% full, or will be full within 12 hours."
      - alert: PolarisCorruptFiles
        expr: increase(polaris_quarantined_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} quarantined corrupt files. Repair is automatic; check the disk."
      - alert: PolarisCertificateExpiring
        expr: polaris_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Certificate {{ $labels.certificate }} on {{ $labels.node }} expires within 30 days."
