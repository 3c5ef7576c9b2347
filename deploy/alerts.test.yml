# The timing of the rules. crates/cli/tests/monitoring evaluates them on the metrics of real nodes.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a restart raises no alert
    interval: 15s
    input_series:
      - { series: 'up{job="vatrena", instance="a"}', values: 1x20 0 1x20 }
      - { series: 'vatrena_finding{instance="a", code="starting"}', values: 0x20 _ 3 3 0x18 }
      - { series: 'vatrena_finding{instance="a", code="abstaining"}', values: 0x20 _ 1 1 1 0x17 }
      - { series: 'vatrena_validator_faulty{instance="b", validator="a"}', values: 0x20 1 1 1 1 0x17 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 10m
        exp_samples: []
  - name: an intermittent fault raises alerts
    interval: 15s
    input_series:
      - { series: 'vatrena_finding{instance="a", code="validator_stall"}', values: 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 }
      - { series: 'vatrena_validator_faulty{instance="a", validator="b"}', values: 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m15s
        exp_samples:
          - { labels: '{alertname="VatrenaDegraded"}', value: 1 }
          - { labels: '{alertname="VatrenaValidatorFaulty"}', value: 1 }
  - name: an intermittent severe finding raises an alert
    interval: 15s
    input_series:
      - { series: 'vatrena_finding{instance="a", code="tolerance_exceeded"}', values: 2 2 0 2 2 0 2 2 0 2 2 0 2 2 0 2 2 0 }
      - { series: 'vatrena_finding{instance="a", code="lane_lag"}', values: 3 3 0 3 3 0 3 3 0 3 3 0 3 3 0 3 3 0 }
    promql_expr_test:
      - expr: count by (code) (ALERTS{alertstate="firing"})
        eval_time: 4m15s
        exp_samples:
          - { labels: '{code="tolerance_exceeded"}', value: 1 }
          - { labels: '{code="lane_lag"}', value: 1 }
  - name: a lasting severe finding raises only its own alert, also after its end
    interval: 15s
    input_series:
      - { series: 'vatrena_finding{instance="a", code="no_quorum"}', values: 0x20 4x20 0x20 }
    promql_expr_test:
      - expr: group by (alertname) (count_over_time(ALERTS{alertstate="firing"}[15m]))
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="VatrenaPaymentsStopped"}', value: 1 }
