# docs/RUNBOOK.md says what to do, under each alert's name. Thresholds are
# fractions of what the chain allows, so they suit any number of members.
groups:
  - name: tallyglass
    rules:
      # These two leave about five minutes at most. The process has waited already, so they have no "for".
      - alert: TallyglassAgreementStopped
        expr: >
          last_over_time(tallyglass_rounds_stop_in_seconds[1m])
          and last_over_time(tallyglass_agreement_stopped[1m]) == 1
        labels: {severity: page}
        annotations:
          summary: "AGREEMENT HAS STOPPED: rounds {{ if gt $value 0.0 }}stop in {{ $value | humanizeDuration }}{{ else }}have stopped{{ end }}"

      - alert: TallyglassAgreementOverdue
        expr: >
          last_over_time(tallyglass_rounds_stop_in_seconds[1m])
          and last_over_time(tallyglass_agreement_overdue[1m]) == 1
          unless last_over_time(tallyglass_agreement_stopped[1m]) == 1
        labels: {severity: page}
        annotations:
          summary: "Agreement is overdue: rounds {{ if gt $value 0.0 }}stop in {{ $value | humanizeDuration }}{{ else }}have stopped{{ end }}"

      - alert: TallyglassResumeNeeded
        expr: tallyglass_resumes_needed > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} members without a signing record must resume; run tallyglass status"

      - alert: TallyglassHalted
        # A process that is just back has too few samples to show a change. One that
        # keeps missing scrapes never has enough, so its own last verdict counts too.
        expr: >
          (tallyglass_lag_seconds > 10 and changes(tallyglass_round[30s]) == 0
          unless min_over_time(up[30s]) == 0)
          or (last_over_time(tallyglass_lag_seconds[2m]) > 30 and last_over_time(tallyglass_halted[2m]) == 1)
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no new round"

      - alert: TallyglassMarginCritical
        expr: tallyglass_margin <= 0.25 * tallyglass_faults_tolerated
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The margin is {{ $value }}"

      - alert: TallyglassMarginLow
        expr: tallyglass_margin < 0.75 * tallyglass_faults_tolerated
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The margin is {{ $value }}"

      - alert: TallyglassMemberMissing
        expr: tallyglass_member_ok == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} has not taken part for an hour"

      - alert: TallyglassLagging
        expr: quantile_over_time(0.5, tallyglass_lag_seconds[2m]) > 1
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "Rounds reach {{ $labels.instance }} {{ $value | humanizeDuration }} late"

      # The gauge above shows only the newest round at each scrape. A process that is just back is late while it links up.
      - alert: TallyglassLateRounds
        expr: >
          sum without (phase) (increase(tallyglass_late_rounds_total[10m])) >= 3
          unless time() - process_start_time_seconds < 11 * 60
        labels: {severity: ticket}
        annotations:
          summary: '{{ printf "%.0f" $value }} rounds in 10 minutes were over 750 ms late at {{ $labels.instance }}'

      # Against the median member, since a wrong clock here would shift them all.
      - alert: TallyglassMemberSlow
        expr: >
          rate(tallyglass_member_share_delay_seconds_sum[5m]) / rate(tallyglass_member_share_delay_seconds_count[5m])
          - ignoring (member) group_left quantile without (member) (0.5,
          rate(tallyglass_member_share_delay_seconds_sum[5m]) / (rate(tallyglass_member_share_delay_seconds_count[5m]) > 0))
          > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The shares of {{ $labels.member }} reach {{ $labels.instance }} {{ $value | humanizeDuration }} after most"

      - alert: TallyglassSealedBufferLow
        # In a halt no sealed round is used up, and the halt has an alert of its own. A chain for draws keeps none ahead.
        expr: >
          tallyglass_sealed_ahead_seconds < 0.5 * (tallyglass_sealed_ahead_least_seconds > 0)
          unless (tallyglass_halted == 1 or tallyglass_seated == 0)
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "{{ if gt $value 0.0 }}The sealed rounds run out in {{ $value | humanizeDuration }}{{ else }}Every sealed round is overdue{{ end }}"

      - alert: TallyglassFetchingStalled
        expr: min_over_time(tallyglass_member_missing_rounds[1h]) > 0 and delta(tallyglass_member_missing_rounds[1h]) >= 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} lacks {{ $value }} rounds, and is not getting them"

      - alert: TallyglassNotVoting
        expr: tallyglass_voting == 0 unless tallyglass_seated == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not vote"

      - alert: TallyglassMemberNotVoting
        expr: tallyglass_member_votes == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} is up, and cannot vote"

      # A third of the members, if they are dead, fail half a turn for each block.
      - alert: TallyglassTurnsFailing
        expr: increase(tallyglass_failed_turns_total[1h]) / clamp_min(delta(tallyglass_certified_height[1h]), 20) > 1
        labels: {severity: ticket}
        annotations:
          summary: '{{ printf "%.1f" $value }} turns of agreement fail for each block'

      - alert: TallyglassKeysReplaced
        expr: tallyglass_keys_replaced == 1
        labels: {severity: page}
        annotations:
          summary: "The seat of {{ $labels.instance }} has keys that it does not hold"

      - alert: TallyglassClockWrong
        # Three fast clocks let colluders learn a value early, so the limit ahead is a quarter of the head start.
        expr: abs(tallyglass_clock_error_seconds) > 0.25 or tallyglass_clock_error_seconds > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}"

      - alert: TallyglassDiskFilling
        expr: >
          tallyglass_disk_free_bytes < 0.1 * tallyglass_disk_size_bytes
          or predict_linear(tallyglass_disk_free_bytes[6h], 14 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.folder }} disk of {{ $labels.instance }} is filling"

      - alert: TallyglassDiskFull
        expr: tallyglass_disk_free_bytes{folder="data"} < 1e9 or tallyglass_disk_free_bytes < 1e7
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.folder }} disk of {{ $labels.instance }} is nearly full"

      - alert: TallyglassDiskSlow
        expr: tallyglass_disk_sync_seconds > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A sync takes {{ $value | humanizeDuration }} on the {{ $labels.folder }} disk of {{ $labels.instance }}"

      - alert: TallyglassMemberDiskSlow
        expr: tallyglass_member_slow_sync_seconds > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A sync takes {{ $value | humanizeDuration }} at {{ $labels.member }}"

      # Not increase(), which would miss damage that was found before the first scrape.
      - alert: TallyglassStoreDamaged
        expr: >
          tallyglass_store_damaged_records_total > 0
          unless tallyglass_store_damaged_records_total == tallyglass_store_damaged_records_total offset 1d
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damaged {{ $labels.kind }} on its disk"

      - alert: TallyglassUnreadableFile
        expr: tallyglass_store_unreadable_records > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot read back the {{ $labels.kind }} that it has repaired"

      # One kind may wait for another, so progress in any of them counts.
      - alert: TallyglassHistoryMissing
        expr: >
          tallyglass_store_missing_records > 0
          unless on (instance) sum by (instance) (delta(tallyglass_store_missing_records[30m])) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} records of {{ $labels.kind }}, and is getting none"

      - alert: TallyglassMisbehaviour
        expr: tallyglass_member_evidence > 0
        labels: {severity: ticket}
        annotations:
          summary: "There is proof that {{ $labels.member }} misbehaved"

      - alert: TallyglassKeysOld
        expr: tallyglass_member_key_age_seconds > 365 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The keys of {{ $labels.member }} are over a year old"

      - alert: TallyglassCertificateExpiring
        expr: tallyglass_tls_certificate_expires_in_seconds < 7 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within a week"

      - alert: TallyglassChangeStuck
        expr: tallyglass_changes_pending > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} renewals or motions wait for a block"

      - alert: TallyglassUpgradeAwaited
        expr: tallyglass_upgrade_awaited == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The switch to a newer protocol waits for {{ $labels.instance }}"

      - alert: TallyglassOutdated
        expr: tallyglass_outdated == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not speak the protocol in force"

      - alert: TallyglassDown
        expr: up{job=~"tallyglass.*"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
