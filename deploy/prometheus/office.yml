# For a relay with --office. docs/guides/tickets.md says what to do about each.
groups:
  - name: tallyglass-office
    rules:
      - alert: TallyglassOfficeRefuses
        expr: increase(tallyglass_office_refused_total[2m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The office at {{ $labels.instance }} turns orders away"

      - alert: TallyglassOfficeOverdue
        expr: tallyglass_office_overdue_batches > 0
        labels: {severity: page}
        annotations:
          summary: "Tickets that {{ $labels.instance }} has sold are not getting registered"

      - alert: TallyglassOfficeMisses
        expr: |
          increase(tallyglass_office_missed_total[15m]) > 3
          and increase(tallyglass_office_missed_total[15m]) > 0.02 * increase(tallyglass_office_slips_total[15m])
        labels: {severity: ticket}
        annotations:
          summary: "Over 2% of the slips of {{ $labels.instance }} get no postmark in time"
