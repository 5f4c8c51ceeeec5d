# Alert rules for Polaris Relay. The scrape configuration supplies the site, node and role labels.
# The rules on trends come first. One rule for each kind of problem that `polaris status` shows follows them.
# critical: alerts or saved images are at risk. warning: redundancy is reduced.
groups:
  - name: polaris
    rules:
      - alert: PolarisBatchesLate
        expr: >
          max(increase(polaris_late_commits_total[15m])
          > 0.01 * increase(polaris_commit_latency_seconds_count[15m]))
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of recent batches were committed after the deadline."
      - alert: PolarisNodeRestarting
        # Not changes(): any worker of a gateway may answer a scrape, and their start times differ.
        expr: time() - max_over_time(process_start_time_seconds{job="polaris"}[5m]) < 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} restarts at least every 5 minutes."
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
