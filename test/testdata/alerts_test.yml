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
