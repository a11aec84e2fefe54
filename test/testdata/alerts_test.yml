rule_files: [../../deploy/alerts.yml]
tests:
  - name: a healthy cluster raises nothing
    interval: 15s
    input_series:
      - {series: 'quarry_leader{instance="a"}', values: 1x40}
      - {series: 'quarry_leader{instance="b"}', values: 0x40}
      - {series: 'quarry_report_duration_seconds_bucket{le="0.02"}', values: 0+995x40}
      - {series: quarry_report_duration_seconds_count, values: 0+1000x40}
      - {series: quarry_index_ready, values: 1x40}
      - {series: quarry_applied_position, values: 10+1000x40}
      - {series: quarry_index_position, values: 0+1000x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}

  - name: broken promises raise their alerts
    interval: 15s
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
    interval: 15s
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
    interval: 15s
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
    interval: 15s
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
