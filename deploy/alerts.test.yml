rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - { series: 'vatrena_delta_seconds{instance="a"}', values: 0.05x10 }
      - { series: 'vatrena_quorum{instance="a"}', values: 2x10 }
      - { series: 'vatrena_finality_age_seconds{instance="a"}', values: 0 0 0 60+60x7 }
      - { series: 'vatrena_assembly_lag_seconds{instance="a"}', values: 0 0 0 9x7 }
      - { series: 'vatrena_disk_size_bytes{instance="a"}', values: 100x10 }
      - { series: 'vatrena_disk_available_bytes{instance="a"}', values: 9x10 }
      - { series: 'vatrena_control_connected{instance="a", validator="b"}', values: 1x10 }
      - { series: 'vatrena_control_connected{instance="a", validator="c"}', values: 1 1 1 0x7 }
      - { series: 'vatrena_delta_breaches_total{instance="a", validator="b"}', values: 0 0 0 0+1x7 }
      - { series: 'vatrena_lane_lag_batches{instance="a", validator="b"}', values: 1x10 }
      - { series: 'vatrena_equivocation_evidence{instance="a", validator="b"}', values: 0 0 0 1x7 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, validator) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="VatrenaNoFinality"}', value: 1 }
          - { labels: '{alertname="VatrenaQuorumAtRisk"}', value: 1 }
          - { labels: '{alertname="VatrenaDiskSpace"}', value: 1 }
          - { labels: '{alertname="VatrenaValidatorAbsent", validator="c"}', value: 1 }
          - { labels: '{alertname="VatrenaDeltaBreach", validator="b"}', value: 1 }
          - { labels: '{alertname="VatrenaLaneLagging", validator="b"}', value: 1 }
          - { labels: '{alertname="VatrenaEquivocation", validator="b"}', value: 1 }
