# Example Prometheus alerts. They assume that job "gitfleet" scrapes /metrics on every node.
# Put the address of your copy of the manual before each runbook_url.
groups:
  - name: gitfleet
    rules:
      - alert: GitfleetShardLeaderless
        expr: gitfleet_placement_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} follow no leader; check GET /v1/cluster."
          runbook_url: docs/runbook.md#shards-without-a-leader
      - alert: GitfleetShardsWaitForNodes
        expr: max by (missing_nodes, resume_command) (gitfleet_placement_waiting_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards wait for {{ $labels.missing_nodes }}. Start those nodes. If their disks are lost, run: {{ $labels.resume_command }}"
          runbook_url: docs/runbook.md#shards-without-a-leader
      - alert: GitfleetLogSyncFailing
        expr: increase(gitfleet_raft_log_sync_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its Raft log; its disk is full or failing."
          runbook_url: docs/runbook.md#full-or-failing-disk
      - alert: GitfleetRepairStalled
        expr: max(gitfleet_placement_degraded_shards) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards still have a replica on a failed node."
          runbook_url: docs/runbook.md#under-replicated-shards
      - alert: GitfleetUnderReplicated
        expr: max(gitfleet_placement_under_replicated_shards) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have fewer than three full copies; restart no node."
          runbook_url: docs/runbook.md#under-replicated-shards
      - alert: GitfleetLatencyHigh
        # Fetches are left out, because the duration of a clone depends on its size.
        expr: histogram_quantile(0.99, sum by (operation, le) (rate(gitfleet_http_request_duration_seconds_bucket{operation=~"advertise|push|fork"}[5m]))) > 0.5 and sum by (operation) (rate(gitfleet_http_request_duration_seconds_count[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.operation }} requests is {{ $value }} s."
          runbook_url: docs/runbook.md#high-latency
      - alert: GitfleetServerErrors
        expr: sum by (instance) (rate(gitfleet_http_errors_total{status=~"5.."}[5m])) > 0.01 * sum by (instance) (rate(gitfleet_http_request_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the requests to {{ $labels.instance }} fail with a 5xx status."
          runbook_url: docs/runbook.md#server-errors
      - alert: GitfleetNodeDown
        expr: up{job="gitfleet"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook_url: docs/runbook.md#node-down-or-faulty
      - alert: GitfleetNodeFaulty
        expr: gitfleet_node_faulty > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because its disk or its workers hang."
          runbook_url: docs/runbook.md#node-down-or-faulty
      - alert: GitfleetLinkDown
        expr: gitfleet_transport_relayed_peers > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} nodes only through a relay; check the network."
          runbook_url: docs/runbook.md#node-down-or-faulty
      - alert: GitfleetPlacementLeaderUnreachable
        expr: time() - gitfleet_placement_last_report_timestamp_seconds > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches no placement leader, so its shards cannot be repaired."
          runbook_url: docs/runbook.md#shards-without-a-leader
      - alert: GitfleetDiskCorruption
        expr: increase(gitfleet_raft_log_corruptions_total[1h]) > 0 or increase(gitfleet_blob_damaged_chunks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} read data with a wrong checksum; check its disk."
          runbook_url: docs/runbook.md#full-or-failing-disk
      - alert: GitfleetLogSyncSlow
        expr: histogram_quantile(0.99, rate(gitfleet_raft_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log syncs on {{ $labels.instance }} exceeds 50 ms, which delays pushes."
          runbook_url: docs/runbook.md#high-latency
      - alert: GitfleetOverloaded
        expr: sum by (instance) (rate(gitfleet_admission_refusals_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is refusing requests; add nodes or reduce the load."
          runbook_url: docs/runbook.md#overload
      - alert: GitfleetDiskFilling
        expr: gitfleet_disk_free_bytes < 10 * 2^30 or predict_linear(gitfleet_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 10 GiB free, or will be full within 6 hours."
          runbook_url: docs/runbook.md#full-or-failing-disk
      - alert: GitfleetCheckpointsFailing
        expr: increase(gitfleet_raft_checkpoint_errors_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Checkpoints fail on {{ $labels.instance }}, so its Raft log grows; its log names the cause."
          runbook_url: docs/runbook.md#full-or-failing-disk
      - alert: GitfleetCertificateExpiring
        expr: (gitfleet_tls_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within 14 days."
          runbook_url: docs/runbook.md#expiring-certificate
