# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: Slashed fires for ten minutes after a fine, also if the node was down, and for no node that was not fined
    interval: 1m
    input_series:
      - { series: 'quillmark_bond{instance="up"}', values: 1000x20 900x40 }
      - { series: 'quillmark_bond{instance="down"}', values: 1000x1 stale _x18 800x40 }
      - { series: 'quillmark_bond{instance="spared"}', values: 1000x1 stale _x18 1000x40 }
    alert_rule_test:
      - { alertname: Slashed, eval_time: 20m, exp_alerts: [] }
      - alertname: Slashed
        eval_time: 29m
        exp_alerts: [exp_labels: { instance: up }, exp_labels: { instance: down }]
      - { alertname: Slashed, eval_time: 32m, exp_alerts: [] }
  - name: AuditorBehind fires two minutes after the auditor has stopped
    interval: 1m
    input_series:
      - { series: 'quillmark_unaudited{instance="node"}', values: 0x4 0+60x70 5x4 }
      - { series: 'quillmark_unaudited_alarm{instance="node"}', values: 120x80 }
    alert_rule_test:
      - { alertname: AuditorBehind, eval_time: 6m, exp_alerts: [] }
      - { alertname: AuditorBehind, eval_time: 7m, exp_alerts: [exp_labels: { instance: node }] }
      - { alertname: AuditorBehind, eval_time: 77m, exp_alerts: [] }
  - name: ProofsBehind fires above half of the venue's own limit
    interval: 1m
    input_series:
      - { series: 'quillmark_backlog{instance="node"}', values: 5 6 }
      - { series: 'quillmark_backlog_limit{instance="node"}', values: 10 10 }
    alert_rule_test:
      - { alertname: ProofsBehind, eval_time: 0m, exp_alerts: [] }
      - { alertname: ProofsBehind, eval_time: 1m, exp_alerts: [exp_labels: { instance: node }] }
  - name: SeatTakenOver fires until the takeover is acknowledged
    interval: 1m
    input_series:
      - { series: 'quillmark_seats_taken_over{instance="node"}', values: 0 1 0 }
    alert_rule_test:
      - { alertname: SeatTakenOver, eval_time: 1m, exp_alerts: [exp_labels: {}] }
      - { alertname: SeatTakenOver, eval_time: 2m, exp_alerts: [] }
