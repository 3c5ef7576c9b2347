# Prometheus alert rules for gateways scraped under the job name "vatrena-gateway". See docs/gateway.md.
# Test them with: promtool test rules deploy/gateway-alerts.test.yml
groups:
  - name: vatrena-gateway
    rules:
      - alert: VatrenaGatewayDown
        expr: up{job="vatrena-gateway"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: "Read `journalctl -u vatrena-gateway`"

      - alert: VatrenaGatewayNotReady
        expr: vatrena_gateway_ready == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not follow the network"
          action: "Read /ready and the gateway's log, and check its credential and the validators"

      - alert: VatrenaGatewayRefusing
        expr: >
          sum by (instance) (rate(vatrena_gateway_responses_total{code=~"429|503"}[2m]))
          > 0.01 * sum by (instance) (rate(vatrena_gateway_responses_total[2m]))
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} answers over 1% of the requests with 429 or 503"
          action: "The hub's log has the cause, which is in the body of each answer"

      - alert: VatrenaGatewayFundsRunningOut
        expr: predict_linear(vatrena_gateway_available_funds[30m], 3600) < 0 and deriv(vatrena_gateway_available_funds[30m]) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The settlement account in {{ $labels.currency }} will have no funds within an hour"
          action: "Have the issuer fund it, unless its credit limit suffices"

      - alert: VatrenaGatewayLateAnswers
        expr: increase(vatrena_gateway_late_answers_total[2m]) > 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "The hub at {{ $labels.instance }} answers instant payments after their deadline"
          action: "Check how far the hub's cursor is behind, and add partitions"

      - alert: VatrenaGatewayUnreadablePayloads
        expr: increase(vatrena_gateway_unreadable_payloads_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has received a payload that it cannot decrypt or parse"
          action: "The gateway's log names the sender and the cause"

      - alert: VatrenaGatewayExpiring
        expr: >
          vatrena_gateway_expiry_timestamp_seconds{kind!="revocation_list"} - time() < 7 * 86400
          or vatrena_gateway_expiry_timestamp_seconds - time() < 0
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.kind }} of {{ $labels.instance }} has expired, or will within a week"
          action: "Replace it; see docs/gateway.md"

      - alert: VatrenaGatewayReloadFailed
        expr: vatrena_gateway_reload_failed == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use its changed {{ $labels.kind }}, and keeps the previous state"
          action: "The gateway's log has the cause. Correct the file before the next restart"
