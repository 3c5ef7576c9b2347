# Prometheus alert rules for a node scraped under the job name "vatrena".
# Test them with: promtool test rules deploy/alerts.test.yml
groups:
  - name: vatrena
    rules:
      - alert: VatrenaNodeDown
        expr: up{job="vatrena"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: VatrenaNoFinality
        expr: vatrena_finality_age_seconds > 5 + 40 * vatrena_delta_seconds
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finalizes no blocks; run vatrena status"

      - alert: VatrenaDeltaBreach
        expr: increase(vatrena_delta_breaches_total[2m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Control messages from {{ $labels.validator }} exceeded the delay bound"

      - alert: VatrenaQuorumAtRisk
        expr: 1 + sum without (validator) (vatrena_control_connected) <= vatrena_quorum and min without (validator) (vatrena_control_connected) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no more than a quorum of validators"

      - alert: VatrenaValidatorAbsent
        expr: vatrena_control_connected == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.validator }} is not connected"

      - alert: VatrenaNotVoting
        expr: vatrena_voting == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not vote"

      - alert: VatrenaLeaderChurn
        expr: delta(vatrena_view[10m]) > 5
        labels: { severity: warning }
        annotations:
          summary: "The leader changed more than 5 times in 10 minutes"

      - alert: VatrenaLaneLagging
        expr: vatrena_lane_lag_batches > 0 and ignoring (validator) vatrena_assembly_lag_seconds > 2
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks finalized batches of {{ $labels.validator }}"

      - alert: VatrenaExecutionLagging
        expr: vatrena_execution_lag_seconds > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Execution on {{ $labels.instance }} trails its log"

      - alert: VatrenaEquivocation
        expr: vatrena_equivocation_evidence > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.validator }} signed conflicting proposals; see data/evidence"

      - alert: VatrenaDuplicateKey
        expr: increase(vatrena_duplicate_connections_total[5m]) > 10
        labels: { severity: critical }
        annotations:
          summary: "Two processes use the key of {{ $labels.validator }}"

      - alert: VatrenaDiskSpace
        expr: vatrena_disk_available_bytes < 0.1 * vatrena_disk_size_bytes or predict_linear(vatrena_disk_available_bytes[30m], 6 * 3600) < 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The data disk of {{ $labels.instance }} is under 10% or full within 6 hours"
