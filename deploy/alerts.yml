# Example Prometheus alerts. They assume that job "gitfleet" scrapes /metrics on every node.
groups:
  - name: gitfleet
    rules:
      - alert: GitfleetShardLeaderless
        expr: gitfleet_placement_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} follow no leader; check GET /v1/cluster."
      - alert: GitfleetShardsWaitForNodes
        expr: max by (missing_nodes, resume_command) (gitfleet_placement_waiting_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards wait for {{ $labels.missing_nodes }}. Start those nodes. If their disks are lost, run: {{ $labels.resume_command }}"
      - alert: GitfleetLogSyncFailing
        expr: increase(gitfleet_raft_log_sync_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its Raft log; its disk is full or failing."
      - alert: GitfleetRepairStalled
        expr: max(gitfleet_placement_degraded_shards) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards still have a replica on a failed node."
      - alert: GitfleetNodeDown
        expr: up{job="gitfleet"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: GitfleetNodeFaulty
        expr: gitfleet_node_faulty > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because its disk or its workers hang."
      - alert: GitfleetLinkDown
        expr: gitfleet_transport_relayed_peers > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} nodes only through a relay; check the network."
      - alert: GitfleetPlacementLeaderUnreachable
        expr: time() - gitfleet_placement_last_report_timestamp_seconds > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches no placement leader, so its shards cannot be repaired."
      - alert: GitfleetDiskCorruption
        expr: increase(gitfleet_raft_log_corruptions_total[1h]) > 0 or increase(gitfleet_blob_damaged_chunks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} read data with a wrong checksum; check its disk."
      - alert: GitfleetLogSyncSlow
        expr: histogram_quantile(0.99, rate(gitfleet_raft_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log syncs on {{ $labels.instance }} exceeds 50 ms, which delays pushes."
      - alert: GitfleetOverloaded
        expr: sum by (instance) (rate(gitfleet_admission_refusals_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is refusing requests; add nodes or reduce the load."
      - alert: GitfleetDiskFilling
        expr: gitfleet_disk_free_bytes < 10 * 2^30 or predict_linear(gitfleet_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 10 GiB free, or will be full within 6 hours."
      - alert: GitfleetCheckpointsFailing
        expr: increase(gitfleet_raft_checkpoint_errors_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Checkpoints fail on {{ $labels.instance }}, so its Raft log grows; its log names the cause."
      - alert: GitfleetCertificateExpiring
        expr: (gitfleet_tls_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within 14 days."
