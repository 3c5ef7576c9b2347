rule_files: [gateway-alerts.yml]
evaluation_interval: 15s
tests:
  - name: a restart raises no alert
    interval: 15s
    input_series:
      - { series: 'up{job="vatrena-gateway", instance="a"}', values: 1x20 0 1x20 }
      - { series: 'vatrena_gateway_ready{instance="a"}', values: 1x20 _ 1x20 }
      - { series: 'vatrena_gateway_responses_total{instance="a", code="200"}', values: 0+100x20 _ 0+100x20 }
      - { series: 'vatrena_gateway_responses_total{instance="a", code="503"}', values: 0x20 _ 50x20 }
      - { series: 'vatrena_gateway_available_funds{instance="a", currency="EUR"}', values: 100000-1x41 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[10m])
        eval_time: 10m
        exp_samples: []
  - name: each lasting fault raises its alert
    interval: 15s
    input_series:
      - { series: 'up{job="vatrena-gateway", instance="b"}', values: 0x60 }
      - { series: 'vatrena_gateway_ready{instance="a"}', values: 0x60 }
      - { series: 'vatrena_gateway_responses_total{instance="a", code="200"}', values: 0+100x60 }
      - { series: 'vatrena_gateway_responses_total{instance="a", code="429"}', values: 0+5x60 }
      - { series: 'vatrena_gateway_available_funds{instance="a", currency="EUR"}', values: 1000-10x60 }
      - { series: 'vatrena_gateway_late_answers_total{instance="a"}', values: 0+1x60 }
      - { series: 'vatrena_gateway_unreadable_payloads_total{instance="a"}', values: 0x30 1x29 }
      - { series: 'vatrena_gateway_expiry_timestamp_seconds{instance="a", kind="credential"}', values: 86400x60 }
      - { series: 'vatrena_gateway_reload_failed{instance="a", kind="hubs"}', values: 1x60 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples:
          - { labels: "{}", value: 8 }
