# Prometheus alert rules, for the jobs in prometheus.yml. Metrics of the cluster as a whole come from
# the leader, so their rules drop the instance. Between two leaders' scrapes nobody gives them, and the last value
# then stands for up to 3 minutes. So a change of leader does not reset an alert.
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
        expr: up{job=~"quarry-(meta|feed|gateway|sink)"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: QuarryReplicaNotServing
        # An average, so that a replica which catches up now and then does not reset the wait.
        expr: avg_over_time(quarry_serving[2m]) <= 0.5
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
          sum(rate(quarry_report_duration_seconds_bucket{le="0.02"}[3m]))
            / sum(rate(quarry_report_duration_seconds_count[3m])) < 0.99
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Heartbeat p99 is over 20 ms. QuarryDiskSlow names any replica whose disk is the cause. Otherwise look at the leader's CPU and the network between the replicas.

      - alert: QuarryDiskSlow
        # A heartbeat waits out one sync and then takes another.
        expr: quarry_mean_sync_seconds > 0.008
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes {{ $value | humanizeDuration }} to sync. If a majority's are slow, so is every heartbeat."

      - alert: QuarryOverloaded
        expr: rate(quarry_overload_refusals_total[3m]) > 0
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
        expr: quarry_index_position < quarry_applied_position offset 2m and quarry_index_ready == 1
        labels: {severity: warning}
        annotations:
          summary: "The size index of {{ $labels.instance }} is over a minute behind its map, so size queries wait."

      - alert: QuarryIndexMismatch
        expr: increase(quarry_index_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The audit found the size index of {{ $labels.instance }} wrong, and rebuilt it. Suspect its memory, or a bug."

      - alert: QuarryMapHasGaps
        expr: |
          (min(quarry_gaps and quarry_serving == 1)
            or min(quarry_gaps and max_over_time(quarry_serving[3m]) == 1)) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some keys are in no region. "quarry scan --gaps" lists them.

      - alert: QuarryUnhealthy
        expr: |
          (max by (part) (quarry_problems)
            or max by (part) (last_over_time(quarry_problems[3m]))) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Something is wrong with the {{ $labels.part }}. \"quarry status\" says what."

      - alert: QuarryStoresSilent
        expr: |
          (max(quarry_silent_stores)
            or max(last_over_time(quarry_silent_stores[3m]))) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stores do not report. \"quarry stores --silent 30s\" lists them."

      - alert: QuarryRegionsSilent
        expr: |
          (max(quarry_silent_regions)
            or max(last_over_time(quarry_silent_regions[3m]))) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} regions are not reported. \"quarry scan --silent 5m\" lists them."

      - alert: QuarryDataAtRisk
        expr: |
          (max by (risk) (quarry_regions_at_risk{risk=~"last_copy|no_majority"})
            or max by (risk) (last_over_time(quarry_regions_at_risk{risk=~"last_copy|no_majority"}[3m]))) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} regions are at risk: {{ $labels.risk }}. \"quarry status\" says more."

      - alert: QuarryRegionsNeedRepair
        expr: |
          (max by (risk) (quarry_regions_at_risk{risk=~"lacking_copies|lagging|breaking_rules"})
            or max by (risk) (last_over_time(quarry_regions_at_risk{risk=~"lacking_copies|lagging|breaking_rules"}[3m]))) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} regions have yet to be repaired: {{ $labels.risk }}. \"quarry rebalance\" says what holds them up."

      - alert: QuarryOrdersStuck
        expr: |
          (max(quarry_stuck_orders)
            or max(last_over_time(quarry_stuck_orders[3m]))) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} orders are stuck. \"quarry order list\" says what they wait for."

      - alert: QuarryStoresNearlyFull
        expr: |
          (max(quarry_full_stores)
            or max(last_over_time(quarry_full_stores[3m]))) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stores have under 5% of their disk free. \"quarry status\" names them."

      - alert: QuarryNeedsPlanner
        expr: |
          (max(quarry_needs_planner)
            or max(last_over_time(quarry_needs_planner[3m]))) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Regions are waiting to be moved, and no planner is running."

      - alert: QuarryDepartedIDsGrowing
        # Tombstones alone stay below this. The rest are runs, which are kept for good.
        expr: max(quarry_departed_ids) > 2 * max(quarry_regions) + 2 * max(quarry_gaps) + 1e6
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Some store makes up its region IDs or leaves many unused, which costs every replica memory for good.

      - alert: QuarryVersionHeldBack
        expr: max(quarry_newest_cluster_version) > max(quarry_cluster_version)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: An upgrade is unfinished. "quarry status" names the members that it waits for.

      - alert: QuarryNoRecentBackup
        # A replica forgets its last backup when it restarts, and Prometheus does not.
        expr: time() - max(max_over_time(quarry_last_backup_timestamp_seconds[2d])) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Nobody has run "quarry backup" for over a day.

      - alert: QuarryFeedServerMissing
        expr: |
          (max(quarry_missing_feed_servers)
            or max(last_over_time(quarry_missing_feed_servers[3m]))) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A feed server has vanished. "quarry status" names it, and says how to dismiss it.

      - alert: QuarryFeedLostChanges
        expr: increase(quarry_feed_expired_ranges_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A store discarded changes before {{ $labels.instance }} had captured them. Subscribers of those keys must copy them again."

      - alert: QuarrySubscriptionBehind
        expr: |
          (max by (subscription) (quarry_subscription_lag_seconds)
            or max by (subscription) (last_over_time(quarry_subscription_lag_seconds[3m]))) > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The checkpoint of {{ $labels.subscription }} is over an hour old, and stores keep all history since."

      - alert: QuarrySubscriptionExpiring
        expr: |
          (min by (subscription) (quarry_subscription_expiry_seconds / quarry_subscription_ttl_seconds)
            or min by (subscription) (last_over_time(quarry_subscription_expiry_seconds[3m]) / last_over_time(quarry_subscription_ttl_seconds[3m]))) < 0.25
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Nobody saves {{ $labels.subscription }}, which will soon expire and lose its place."

      - alert: QuarrySubscriptionNearMaxHold
        expr: |
          (max by (subscription) (quarry_subscription_hold_ratio)
            or max by (subscription) (last_over_time(quarry_subscription_hold_ratio[3m]))) >= 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subscription }} is so far behind that it will lose its history. \"quarry status\" says when."

      - alert: QuarrySubscriptionLostHistory
        expr: |
          (max by (subscription) (quarry_subscription_history_expired)
            or max by (subscription) (last_over_time(quarry_subscription_history_expired[3m]))) == 1
        labels: {severity: critical}
        annotations:
          summary: "Changes after the checkpoint of {{ $labels.subscription }} are gone, so it must copy its keys again."

      - alert: QuarrySinkWaiting
        expr: quarry_sink_waiting_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "The destination of the sink {{ $labels.instance }} has kept it waiting for over a minute. The sink's log says why."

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
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires within 30 days. Its connections close then."
