rule_files: [office.yml]
tests:
  - name: an office in trouble, and a healthy one
    interval: 1m
    input_series:
      - {series: 'tallyglass_office_refused_total{instance="bad"}', values: 0+1x20}
      - {series: 'tallyglass_office_overdue_batches{instance="bad"}', values: 1x20}
      - {series: 'tallyglass_office_missed_total{instance="bad"}', values: 0+2x20}
      - {series: 'tallyglass_office_slips_total{instance="bad"}', values: 0+30x20}
      - {series: 'tallyglass_office_refused_total{instance="good"}', values: 5x20}
      - {series: 'tallyglass_office_overdue_batches{instance="good"}', values: 0x20}
      - {series: 'tallyglass_office_missed_total{instance="good"}', values: 0+0.3x20}
      - {series: 'tallyglass_office_slips_total{instance="good"}', values: 0+30x20}
    alert_rule_test:
      - alertname: TallyglassOfficeRefuses
        eval_time: 20m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: The office at bad turns orders away}}
      - alertname: TallyglassOfficeOverdue
        eval_time: 20m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: Tickets that bad has sold are not getting registered}}
      - alertname: TallyglassOfficeMisses
        eval_time: 20m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: ticket}, exp_annotations: {summary: Over 2% of the slips of bad get no postmark in time}}
