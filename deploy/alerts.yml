# Prometheus alert rules. They expect the replicas' HTTP ports under the job quarry-meta, the feed
# servers' under quarry-feed, and any gateways' under quarry-gateway.
groups:
  - name: quarry
    rules:
      - alert: QuarryNoLeader
        expr: max(quarry_leader) == 0 or absent(quarry_leader)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No replica leads, so nothing can be saved. "quarry status" says why.

      - alert: QuarryServerDown
        expr: up{job=~"quarry-(meta|feed|gateway)"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: QuarryReplicaNotServing
        # An average, so that a replica which catches up now and then does not reset the wait.
        expr: avg_over_time(quarry_serving[1m]) <= 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve, so the cluster has one failure less to spare. \"quarry status\" says why."

      - alert: QuarryReplicasDisconnected
        expr: quarry_unreachable_voters > 0 unless on () (quarry_serving == 0 or up{job="quarry-meta"} == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a voter that serves, so losing the leader may leave no majority."

      - alert: QuarryGatewayCutOff
        expr: quarry_gateway_replicas < scalar(count(quarry_serving == 1))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot reach every replica that serves."

      - alert: QuarryNeedsGateways
        expr: quarry_network_wait_seconds >= 0.008 unless on (instance) quarry_leader == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Reports to {{ $labels.instance }} wait on the network. Unless that is distance, add gateways, up to one on every twelfth store machine."

      - alert: QuarryHeartbeatsSlow
        expr: |
          sum(rate(quarry_report_duration_seconds_bucket{le="0.02"}[1m]))
            / sum(rate(quarry_report_duration_seconds_count[1m])) < 0.99
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Heartbeat p99 is over 20 ms. Look at the leader's disk and CPU.

      - alert: QuarryOverloaded
        expr: rate(quarry_overload_refusals_total[1m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses work that it has no room for."

      - alert: QuarryElections
        expr: increase(quarry_elections_total[15m]) > 5
        labels: {severity: warning}
        annotations:
          summary: The leader keeps changing. Look at the network between the replicas, and at their disks.

      - alert: QuarryIndexNotReady
        expr: quarry_index_ready == 0 and quarry_serving == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses size queries."

      - alert: QuarryIndexStuck
        expr: quarry_index_position < quarry_applied_position offset 1m and quarry_index_ready == 1
        labels: {severity: warning}
        annotations:
          summary: "The size index of {{ $labels.instance }} is over a minute behind its map, so size queries wait."

      - alert: QuarryIndexMismatch
        expr: increase(quarry_index_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The audit found the size index of {{ $labels.instance }} wrong, and rebuilt it. Suspect its memory, or a bug."

      - alert: QuarryMapHasGaps
        expr: min(quarry_gaps and quarry_serving == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some keys are in no region. "quarry scan --gaps" lists them.

      - alert: QuarryFeedBehind
        expr: quarry_feed_resolved_lag_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The feed on {{ $labels.instance }} is behind. \"quarry lag\" names what holds it."

      - alert: QuarryCertificateExpiring
        expr: quarry_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
