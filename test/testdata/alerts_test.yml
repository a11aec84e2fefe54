rule_files: [../../deploy/alerts.yml]
# A minute is the default for both scraping and evaluating, and the hardest case for the rules.
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'quarry_leader{instance="a"}', values: 1x40}
      - {series: 'quarry_leader{instance="b"}', values: 0x40}
      - {series: 'quarry_report_duration_seconds_bucket{le="0.02"}', values: 0+995x40}
      - {series: quarry_report_duration_seconds_count, values: 0+1000x40}
      - {series: quarry_index_ready, values: 1x40}
      - {series: quarry_applied_position, values: 10+1000x40}
      - {series: quarry_index_position, values: 0+1000x40}
      - {series: quarry_mean_sync_seconds, values: 0.001x40}
      - {series: quarry_departed_ids, values: 4000000x40}
      - {series: quarry_regions, values: 2000000x40}
      - {series: quarry_gaps, values: 0x40}
      - {series: quarry_sink_waiting_seconds, values: 2x40}
      - {series: 'quarry_problems{part="stores"}', values: 0 1 1 0x40}
      - {series: 'quarry_subscription_expiry_seconds{subscription="s"}', values: 86000x40}
      - {series: 'quarry_subscription_ttl_seconds{subscription="s"}', values: 86400x40}
      - {series: 'quarry_subscription_hold_ratio{subscription="s"}', values: 0.4x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}

  - name: broken promises raise their alerts
    interval: 1m
    input_series:
      - {series: quarry_leader, values: 0x40}
      - {series: 'quarry_report_duration_seconds_bucket{le="0.02"}', values: 0+980x40}
      - {series: quarry_report_duration_seconds_count, values: 0+1000x40}
      - {series: quarry_index_ready, values: 1x40}
      - {series: quarry_applied_position, values: 0+1000x40}
      - {series: quarry_index_position, values: 5x40}
      - {series: quarry_feed_resolved_lag_seconds, values: 30x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="QuarryNoLeader"}', value: 1}
          - {labels: '{alertname="QuarryHeartbeatsSlow"}', value: 1}
          - {labels: '{alertname="QuarryIndexStuck"}', value: 1}
          - {labels: '{alertname="QuarryFeedBehind"}', value: 1}

  - name: a replica that serves only now and then, and has a stale map, hides nothing
    interval: 1m
    input_series:
      - {series: quarry_leader, values: 1x40}
      - {series: 'quarry_serving{instance="a"}', values: 1x40}
      - {series: 'quarry_serving{instance="b"}', values: 0x4 1 0x4 1 0x4 1 0x4 1 0x20}
      - {series: 'quarry_unreachable_voters{instance="a"}', values: 1x40}
      - {series: 'quarry_gaps{instance="a"}', values: 1x40}
      - {series: 'quarry_gaps{instance="b"}', values: 1x23 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="QuarryReplicaNotServing"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="QuarryReplicaNotServing"}', value: 1}
          - {labels: '{alertname="QuarryMapHasGaps"}', value: 1}

  - name: cuts that leave every replica serving
    interval: 1m
    input_series:
      - {series: quarry_leader, values: 1x40}
      - {series: quarry_serving, values: 1x40}
      - {series: quarry_unreachable_voters, values: 1x40}
      - {series: quarry_gateway_replicas, values: 0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="QuarryReplicasDisconnected"}', value: 1}
          - {labels: '{alertname="QuarryGatewayCutOff"}', value: 1}

  - name: a crowded gateway, one that has a burst, and a replica that once led
    interval: 1m
    input_series:
      - {series: 'quarry_leader{instance="leader"}', values: 1x40}
      - {series: 'quarry_leader{instance="follower"}', values: 0x40}
      - {series: 'quarry_network_wait_seconds{instance="leader"}', values: 0.003x40}
      - {series: 'quarry_network_wait_seconds{instance="follower"}', values: 0.01x40}
      - {series: 'quarry_network_wait_seconds{instance="crowded"}', values: 0.009x40}
      - {series: 'quarry_network_wait_seconds{instance="burst"}', values: 0.003x5 0.01 0.003x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m30s
        exp_samples:
          - {labels: '{alertname="QuarryNeedsGateways", instance="crowded"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="QuarryNeedsGateways", instance="crowded"}', value: 1}

  - name: slow followers are named, and not their leader
    interval: 1m
    input_series:
      - {series: quarry_leader, values: 1x10}
      - {series: 'quarry_mean_sync_seconds{instance="leader"}', values: 0.001x10}
      - {series: 'quarry_mean_sync_seconds{instance="follower"}', values: 0.03x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="QuarryDiskSlow", instance="follower"}', value: 1}

  - name: the cluster's own troubles last through a change of leader
    interval: 1m
    input_series:
      - {series: quarry_leader, values: 1x70}
      - {series: 'quarry_problems{instance="a", part="stores"}', values: 1x62 stale}
      - {series: 'quarry_problems{instance="b", part="stores"}', values: _x63 1x7}
      - {series: quarry_silent_stores, values: 1x70}
      - {series: quarry_silent_regions, values: 5x70}
      - {series: 'quarry_regions_at_risk{risk="last_copy"}', values: 1x70}
      - {series: 'quarry_regions_at_risk{risk="lacking_copies"}', values: 1x70}
      - {series: quarry_stuck_orders, values: 1x70}
      - {series: quarry_full_stores, values: 1x70}
      - {series: quarry_needs_planner, values: 1x70}
      - {series: quarry_missing_feed_servers, values: 1x70}
      - {series: quarry_overload_refusals_total, values: 0+1x70}
      - {series: quarry_feed_expired_ranges_total, values: 0x30 1x40}
      - {series: quarry_departed_ids, values: 1200000x70}
      - {series: quarry_regions, values: 1000x70}
      - {series: quarry_gaps, values: 0x70}
      - {series: quarry_cluster_version, values: 3x70}
      - {series: quarry_newest_cluster_version, values: 4x70}
      - {series: 'quarry_subscription_lag_seconds{subscription="s"}', values: 70000x70}
      - {series: quarry_sink_waiting_seconds, values: 0+60x70}
      - {series: 'quarry_subscription_expiry_seconds{subscription="s"}', values: 16400x70}
      - {series: 'quarry_subscription_ttl_seconds{subscription="s"}', values: 86400x70}
      - {series: 'quarry_subscription_hold_ratio{subscription="s"}', values: 0.5x70}
      - {series: 'quarry_subscription_history_expired{subscription="s"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="QuarryUnhealthy"}', value: 1}
          - {labels: '{alertname="QuarryStoresSilent"}', value: 1}
          - {labels: '{alertname="QuarryRegionsSilent"}', value: 1}
          - {labels: '{alertname="QuarryDataAtRisk"}', value: 1}
          - {labels: '{alertname="QuarryRegionsNeedRepair"}', value: 1}
          - {labels: '{alertname="QuarryOrdersStuck"}', value: 1}
          - {labels: '{alertname="QuarryStoresNearlyFull"}', value: 1}
          - {labels: '{alertname="QuarryNeedsPlanner"}', value: 1}
          - {labels: '{alertname="QuarryFeedServerMissing"}', value: 1}
          - {labels: '{alertname="QuarryOverloaded"}', value: 1}
          - {labels: '{alertname="QuarryFeedLostChanges"}', value: 1}
          - {labels: '{alertname="QuarryDepartedIDsGrowing"}', value: 1}
          - {labels: '{alertname="QuarryVersionHeldBack"}', value: 1}
          - {labels: '{alertname="QuarrySubscriptionBehind"}', value: 1}
          - {labels: '{alertname="QuarrySinkWaiting"}', value: 1}
          - {labels: '{alertname="QuarrySubscriptionExpiring"}', value: 1}
          - {labels: '{alertname="QuarrySubscriptionNearMaxHold"}', value: 1}
          - {labels: '{alertname="QuarrySubscriptionLostHistory"}', value: 1}

  - name: a backup counts for a day, though its replica restarts
    interval: 1m
    input_series:
      - {series: quarry_leader, values: 1x1800}
      - {series: quarry_last_backup_timestamp_seconds, values: 0x59 3600x60 0x1680}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 26h30m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 29h
        exp_samples:
          - {labels: '{alertname="QuarryNoRecentBackup"}', value: 1}

  - name: alerts outlast the scrapes in which nobody leads, and end as soon as the new leader says so
    interval: 1m
    input_series:
      - {series: quarry_leader, values: 1x39 0 1x9}
      - {series: quarry_serving, values: 1x39 0 1x9}
      - {series: quarry_gaps, values: 1x41 0x8}
      - {series: 'quarry_problems{instance="a", part="stores"}', values: 1x39 stale}
      - {series: 'quarry_problems{instance="b", part="stores"}', values: _x41 1 0x8}
      - {series: 'quarry_silent_stores{instance="a"}', values: 1x39 stale}
      - {series: 'quarry_silent_stores{instance="b"}', values: _x41 1 0x8}
      - {series: 'quarry_silent_regions{instance="a"}', values: 1x39 stale}
      - {series: 'quarry_silent_regions{instance="b"}', values: _x41 1 0x8}
      - {series: 'quarry_regions_at_risk{instance="a", risk="last_copy"}', values: 1x39 stale}
      - {series: 'quarry_regions_at_risk{instance="b", risk="last_copy"}', values: _x41 1 0x8}
      - {series: 'quarry_regions_at_risk{instance="a", risk="lagging"}', values: 1x39 stale}
      - {series: 'quarry_regions_at_risk{instance="b", risk="lagging"}', values: _x41 1 0x8}
      - {series: 'quarry_stuck_orders{instance="a"}', values: 1x39 stale}
      - {series: 'quarry_stuck_orders{instance="b"}', values: _x41 1 0x8}
      - {series: 'quarry_full_stores{instance="a"}', values: 1x39 stale}
      - {series: 'quarry_full_stores{instance="b"}', values: _x41 1 0x8}
      - {series: 'quarry_needs_planner{instance="a"}', values: 1x39 stale}
      - {series: 'quarry_needs_planner{instance="b"}', values: _x41 1 0x8}
      - {series: 'quarry_missing_feed_servers{instance="a"}', values: 1x39 stale}
      - {series: 'quarry_missing_feed_servers{instance="b"}', values: _x41 1 0x8}
      - {series: 'quarry_subscription_lag_seconds{instance="a", subscription="s"}', values: 4000x39 stale}
      - {series: 'quarry_subscription_lag_seconds{instance="b", subscription="s"}', values: _x41 4000 0x8}
      - {series: 'quarry_subscription_expiry_seconds{instance="a", subscription="s"}', values: 10x39 stale}
      - {series: 'quarry_subscription_expiry_seconds{instance="b", subscription="s"}', values: _x41 10 100x8}
      - {series: 'quarry_subscription_ttl_seconds{instance="a", subscription="s"}', values: 100x39 stale}
      - {series: 'quarry_subscription_ttl_seconds{instance="b", subscription="s"}', values: _x41 100 100x8}
      - {series: 'quarry_subscription_history_expired{instance="a", subscription="s"}', values: 1x39 stale}
      - {series: 'quarry_subscription_history_expired{instance="b", subscription="s"}', values: _x41 1 0x8}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname!="QuarryReplicaNotServing"})
        eval_time: 40m
        exp_samples: [{value: 13}]
      - expr: count(ALERTS{alertstate="firing", alertname!="QuarryReplicaNotServing"})
        eval_time: 41m
        exp_samples: [{value: 13}]
      - {expr: 'ALERTS{alertname!="QuarryReplicaNotServing"}', eval_time: 42m, exp_samples: []}
