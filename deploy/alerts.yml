# Prometheus alert rules for nodes scraped under the job name "vatrena".
# The node makes the diagnosis, so these rules agree with its status page. The value of the finding
# metric is its impact: 1 degraded, 2 safety at risk, 3 not serving, 4 payments stopped.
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
          action: "Read `journalctl -u vatrena`. After exit status 5, do not restart it: the log says whether the chain has forked or this node computed wrong results; follow docs/monitoring.md"

      - alert: VatrenaPaymentsStopped
        expr: vatrena_finding == 4
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Payments have stopped, as seen by {{ $labels.instance }}: {{ $labels.code }}"
          action: &read_status "Open http://{{ $labels.instance }}/ or run `vatrena status` for the parties and the action"

      - alert: VatrenaNodeNotServing
        expr: vatrena_finding == 3
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot serve clients: {{ $labels.code }}"
          action: *read_status

      - alert: VatrenaSafetyAtRisk
        expr: vatrena_finding == 2
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} sees the fault tolerance or a key at risk: {{ $labels.code }}"
          action: *read_status

      # A finding of any impact that is present half of the time counts, so that one which never lasts
      # long enough for the rules above is not missed.
      - alert: VatrenaDegraded
        expr: >
          quantile_over_time(0.5, vatrena_finding[4m]) >= 1
          unless on (instance, code) max_over_time(ALERTS{alertstate="firing", severity="critical"}[4m])
        labels: { severity: warning }
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} needs attention: {{ $labels.code }}"
          action: *read_status

      - alert: VatrenaValidatorFaulty
        expr: avg_over_time(vatrena_validator_faulty[4m]) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.validator }} uses one of the tolerated faults, as seen by {{ $labels.instance }}"
          action: *read_status

      # Counters catch what is too short for a scrape to see.
      - alert: VatrenaDeltaBreach
        expr: increase(vatrena_delta_breaches_total[2m]) + increase(vatrena_message_gaps_total[2m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.validator }} missed the delay bound, as seen by {{ $labels.instance }}"
          action: "Ask that member to check its link and CPU. If most validators are named, check this host's link"

      - alert: VatrenaNodePaused
        expr: increase(vatrena_control_stalls_total[2m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} did not run for longer than the delay bound"
          action: "Check the host for a paused virtual machine, swapping, a CPU limit or CPU starvation"

      - alert: VatrenaDiskFillingUp
        expr: vatrena_disk_available_bytes < 6 * 3600 * rate(vatrena_log_bytes_total[30m])
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "At the present load, the data disk of {{ $labels.instance }} is full within 6 hours"
          action: "Give the node a working object store (docs/object-store.md), or enlarge the disk"
