# promtool test rules alerts_test.yml
# In each test "bad" must fire, and the others, which come close, must not.
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: a halt, but not a backlog that is clearing, or the wait for the start
    interval: 10s
    input_series:
      - {series: 'tallyglass_lag_seconds{instance="bad"}', values: 0+10x60}
      - {series: 'tallyglass_round{instance="bad"}', values: 7x60}
      - {series: 'tallyglass_lag_seconds{instance="clearing"}', values: 100-10x9 0x50}
      - {series: 'tallyglass_round{instance="clearing"}', values: 7+10x60}
      - {series: 'tallyglass_lag_seconds{instance="waiting"}', values: 0x60}
      - {series: 'tallyglass_round{instance="waiting"}', values: 0x60}
    alert_rule_test:
      - {alertname: TallyglassHalted, eval_time: 10s}
      - alertname: TallyglassHalted
        eval_time: 40s
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: bad has no new round}}

  - name: a halt that a member wakes into, but not the waking
    interval: 10s
    input_series:
      - {series: 'up{instance="bad"}', values: 1 0x4 1x9}
      - {series: 'tallyglass_lag_seconds{instance="bad"}', values: 0 stale _x4 58+10x9}
      - {series: 'tallyglass_round{instance="bad"}', values: 7 stale _x4 7x9}
      - {series: 'up{instance="woken"}', values: 1 0x4 1x9}
      - {series: 'tallyglass_lag_seconds{instance="woken"}', values: 0 stale _x4 58 0x8}
      - {series: 'tallyglass_round{instance="woken"}', values: 7 stale _x4 7 42+5x8}
    alert_rule_test:
      - {alertname: TallyglassHalted, eval_time: 60s}
      - alertname: TallyglassHalted
        eval_time: 90s
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: bad has no new round}}

  - name: a halt at a member that is paused again and again, but not the pauses
    interval: 10s
    input_series:
      - {series: 'up{instance="bad"}', values: 1 0 1 0 1 0 1 0 1 0}
      - {series: 'tallyglass_lag_seconds{instance="bad"}', values: 0 stale 18 stale 38 stale 58 stale 78 stale}
      - {series: 'tallyglass_halted{instance="bad"}', values: 0 stale 0 stale 1 stale 1 stale 1 stale}
      - {series: 'up{instance="paused"}', values: 1 0 0 0 1 0 0 0 1 0}
      - {series: 'tallyglass_lag_seconds{instance="paused"}', values: 0 stale _ _ 38 stale _ _ 38 stale}
      - {series: 'tallyglass_halted{instance="paused"}', values: 0 stale _ _ 0 stale _ _ 0 stale}
    alert_rule_test:
      - alertname: TallyglassHalted
        eval_time: 50s
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: bad has no new round}}

  - name: the margin, as a network of 120 decays
    interval: 1m
    input_series:
      - {series: 'tallyglass_margin{instance="bad"}', values: 39-1x39}
      - {series: 'tallyglass_faults_tolerated{instance="bad"}', values: 39x39}
      - {series: 'tallyglass_margin{instance="upgrading"}', values: 39 30x38}
      - {series: 'tallyglass_faults_tolerated{instance="upgrading"}', values: 39x39}
      - {series: 'tallyglass_margin{instance="four"}', values: 1x39}
      - {series: 'tallyglass_faults_tolerated{instance="four"}', values: 1x39}
    alert_rule_test:
      - {alertname: TallyglassMarginLow, eval_time: 14m}
      - alertname: TallyglassMarginLow
        eval_time: 15m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: ticket}, exp_annotations: {summary: The margin is 24}}
      - {alertname: TallyglassMarginCritical, eval_time: 30m}
      - alertname: TallyglassMarginCritical
        eval_time: 31m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: The margin is 8}}

  - name: members by name
    interval: 1m
    input_series:
      - {series: 'tallyglass_member_ok{member="bad"}', values: 0x70}
      - {series: 'tallyglass_member_ok{member="rebooted"}', values: 1x50 0x20}
      - {series: 'tallyglass_member_evidence{member="bad"}', values: 0 1x70}
      - {series: 'tallyglass_member_evidence{member="rebooted"}', values: 0x70}
    alert_rule_test:
      - alertname: TallyglassMemberMissing
        eval_time: 65m
        exp_alerts:
          - {exp_labels: {member: bad, severity: ticket}, exp_annotations: {summary: bad has not taken part for an hour}}
      - alertname: TallyglassMisbehaviour
        eval_time: 1m
        exp_alerts:
          - {exp_labels: {member: bad, severity: ticket}, exp_annotations: {summary: There is proof that bad misbehaved}}

  - name: lag, even if the odd round is quick
    interval: 10s
    input_series:
      - {series: 'tallyglass_lag_seconds{instance="bad"}', values: 2x9 0.1 2x9 0.1 2x9}
      - {series: 'tallyglass_lag_seconds{instance="spiky"}', values: 0.1x9 3 0.1x9 3 0.1x8 3}
    alert_rule_test:
      - alertname: TallyglassLagging
        eval_time: 5m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: ticket}, exp_annotations: {summary: Rounds reach bad 2s late}}

  - name: three late rounds between scrapes, but not one, nor those after a start
    interval: 10s
    input_series:
      - {series: 'tallyglass_late_rounds_total{instance="bad",phase="arrived"}', values: 0x70 1 2x30}
      - {series: 'tallyglass_late_rounds_total{instance="bad",phase="stored"}', values: 0x72 1x29}
      - {series: 'tallyglass_lag_seconds{instance="bad"}', values: 0.008x100}
      - {series: 'process_start_time_seconds{instance="bad"}', values: 0x100}
      - {series: 'tallyglass_late_rounds_total{instance="once",phase="arrived"}', values: 0x70 1x30}
      - {series: 'tallyglass_late_rounds_total{instance="new",phase="arrived"}', values: 0x70 5x30}
      - {series: 'process_start_time_seconds{instance="new"}', values: 0x69 700x31}
    alert_rule_test:
      - alertname: TallyglassLateRounds
        eval_time: 13m
        exp_alerts:
          - exp_labels: {instance: bad, severity: ticket}
            exp_annotations: {summary: 3 rounds in 10 minutes were over 750 ms late at bad}

  - name: one member is slow, but not all by a wrong clock, and a dead one hides nothing
    interval: 10s
    input_series:
      - {series: 'tallyglass_member_share_delay_seconds_sum{instance="a",member="bad"}', values: 0+10x100}
      - {series: 'tallyglass_member_share_delay_seconds_count{instance="a",member="bad"}', values: 0+5x100}
      - {series: 'tallyglass_member_share_delay_seconds_sum{instance="a",member="x"}', values: 0+5x100}
      - {series: 'tallyglass_member_share_delay_seconds_count{instance="a",member="x"}', values: 0+5x100}
      - {series: 'tallyglass_member_share_delay_seconds_sum{instance="a",member="y"}', values: 0+5x100}
      - {series: 'tallyglass_member_share_delay_seconds_count{instance="a",member="y"}', values: 0+5x100}
      - {series: 'tallyglass_member_share_delay_seconds_sum{instance="a",member="dead"}', values: 0x100}
      - {series: 'tallyglass_member_share_delay_seconds_count{instance="a",member="dead"}', values: 0x100}
    alert_rule_test:
      - alertname: TallyglassMemberSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: a, member: bad, severity: ticket}
            exp_annotations: {summary: The shares of bad reach a 1s after most}

  - name: the sealed buffer drains, but not its usual sawtooth
    interval: 10s
    input_series:
      - {series: 'tallyglass_sealed_ahead_seconds{instance="bad"}', values: 470-10x40}
      - {series: 'tallyglass_sealed_ahead_least_seconds{instance="bad"}', values: 470x40}
      - {series: 'tallyglass_sealed_ahead_seconds{instance="usual"}', values: 650-10x19 640-10x20}
      - {series: 'tallyglass_sealed_ahead_least_seconds{instance="usual"}', values: 470x40}
    alert_rule_test:
      - {alertname: TallyglassSealedBufferLow, eval_time: 4m}
      - alertname: TallyglassSealedBufferLow
        eval_time: 5m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: The sealed rounds run out in 2m 50s}}

  - name: agreement is overdue and then stopped, even at a process that misses scrapes
    interval: 10s
    input_series:
      - {series: 'tallyglass_rounds_stop_in_seconds{instance="bad"}', values: 190-10x9 stale _ 70-10x5}
      - {series: 'tallyglass_agreement_overdue{instance="bad"}', values: 0x4 1x4 stale _ 1x5}
      - {series: 'tallyglass_agreement_stopped{instance="bad"}', values: 0x8 1 stale _ 1x5}
      - {series: 'tallyglass_resumes_needed{instance="bad"}', values: 0x11 81x5}
      - {series: 'tallyglass_rounds_stop_in_seconds{instance="recovering"}', values: 20x20}
      - {series: 'tallyglass_agreement_overdue{instance="recovering"}', values: 0x20}
      - {series: 'tallyglass_agreement_stopped{instance="recovering"}', values: 0x20}
      - {series: 'tallyglass_resumes_needed{instance="recovering"}', values: 0x20}
    alert_rule_test:
      - {alertname: TallyglassAgreementOverdue, eval_time: 40s}
      - alertname: TallyglassAgreementOverdue
        eval_time: 50s
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: "Agreement is overdue: rounds stop in 2m 20s"}}
      - {alertname: TallyglassAgreementStopped, eval_time: 50s}
      - {alertname: TallyglassAgreementOverdue, eval_time: 110s}
      - alertname: TallyglassAgreementStopped
        eval_time: 110s
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: "AGREEMENT HAS STOPPED: rounds stop in 1m 40s"}}
      - alertname: TallyglassResumeNeeded
        eval_time: 120s
        exp_alerts:
          - exp_labels: {instance: bad, severity: page}
            exp_annotations: {summary: 81 members without a signing record must resume; run tallyglass status}

  - name: a past that is not coming, but not one that takes days
    interval: 1m
    input_series:
      - {series: 'tallyglass_member_missing_rounds{member="bad"}', values: 30x130}
      - {series: 'tallyglass_member_missing_rounds{member="fetching"}', values: 5000000-1000x130}
      - {series: 'tallyglass_member_missing_rounds{member="whole"}', values: 0x130}
    alert_rule_test:
      - alertname: TallyglassFetchingStalled
        eval_time: 2h
        exp_alerts:
          - {exp_labels: {member: bad, severity: ticket}, exp_annotations: {summary: "bad lacks 30 rounds, and is not getting them"}}

  - name: this machine
    interval: 1m
    input_series:
      - {series: 'tallyglass_clock_error_seconds{instance="bad"}', values: -0.5x20}
      - {series: 'tallyglass_clock_error_seconds{instance="near"}', values: -0.2x20}
      - {series: 'tallyglass_clock_error_seconds{instance="fast"}', values: 0.06x20}
      - {series: 'tallyglass_clock_error_seconds{instance="nearly-fast"}', values: 0.04x20}
      - {series: 'tallyglass_voting{instance="bad"}', values: 0x20}
      - {series: 'tallyglass_voting{instance="rejoining"}', values: 1x12 0x7}
      - {series: 'up{job="tallyglass-member", instance="bad"}', values: 0x20}
      - {series: 'up{job="other", instance="other"}', values: 0x20}
    alert_rule_test:
      - alertname: TallyglassClockWrong
        eval_time: 6m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: ticket}, exp_annotations: {summary: The clock of bad is off by 500ms}}
          - {exp_labels: {instance: fast, severity: ticket}, exp_annotations: {summary: The clock of fast is off by 60ms}}
      - alertname: TallyglassNotVoting
        eval_time: 16m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: ticket}, exp_annotations: {summary: bad does not vote}}
      - alertname: TallyglassDown
        eval_time: 2m
        exp_alerts:
          - {exp_labels: {instance: bad, job: tallyglass-member, severity: page}, exp_annotations: {summary: bad does not answer}}

  - name: slow disks, and members that cannot vote
    interval: 1m
    input_series:
      - {series: 'tallyglass_disk_sync_seconds{instance="bad", folder="keys"}', values: 2x20}
      - {series: 'tallyglass_disk_sync_seconds{instance="bad", folder="data"}', values: 0.01x20}
      - {series: 'tallyglass_member_slow_sync_seconds{instance="a", member="slow"}', values: 0.5x20}
      - {series: 'tallyglass_member_slow_sync_seconds{instance="a", member="mended"}', values: 0.5x9 0x10}
      - {series: 'tallyglass_member_votes{instance="a", member="mute"}', values: 0x20}
      - {series: 'tallyglass_member_votes{instance="a", member="rejoining"}', values: 1x12 0x7}
    alert_rule_test:
      - alertname: TallyglassDiskSlow
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, folder: keys, severity: ticket}
            exp_annotations: {summary: A sync takes 2s on the keys disk of bad}
      - alertname: TallyglassMemberDiskSlow
        eval_time: 16m
        exp_alerts:
          - {exp_labels: {instance: a, member: slow, severity: ticket}, exp_annotations: {summary: A sync takes 500ms at slow}}
      - alertname: TallyglassMemberNotVoting
        eval_time: 16m
        exp_alerts:
          - {exp_labels: {instance: a, member: mute, severity: ticket}, exp_annotations: {summary: "mute is up, and cannot vote"}}

  - name: damage
    interval: 5m
    input_series:
      - {series: 'tallyglass_store_damaged_records_total{instance="sound", kind="seals"}', values: 0x320}
      - {series: 'tallyglass_store_damaged_records_total{instance="bad", kind="seals"}', values: 0x9 1x310}
      - {series: 'tallyglass_store_damaged_records_total{instance="at-start", kind="shares"}', values: _x10 3x310}
    alert_rule_test:
      - {alertname: TallyglassStoreDamaged, eval_time: 40m}
      - alertname: TallyglassStoreDamaged
        eval_time: 1h
        exp_alerts:
          - {exp_labels: {instance: bad, kind: seals, severity: ticket}, exp_annotations: {summary: bad has found damaged seals on its disk}}
          - {exp_labels: {instance: at-start, kind: shares, severity: ticket}, exp_annotations: {summary: at-start has found damaged shares on its disk}}
      - {alertname: TallyglassStoreDamaged, eval_time: 26h}

  - name: unreadable
    interval: 30s
    input_series:
      - {series: 'tallyglass_store_unreadable_records{instance="once", kind="seals"}', values: 0 1 0x10}
      - {series: 'tallyglass_store_unreadable_records{instance="bad", kind="shares"}', values: 0 7x11}
    alert_rule_test:
      - alertname: TallyglassUnreadableFile
        eval_time: 3m
        exp_alerts:
          - {exp_labels: {instance: bad, kind: shares, severity: ticket}, exp_annotations: {summary: bad cannot read back the shares that it has repaired}}

  - name: holes
    interval: 1m
    input_series:
      - {series: 'tallyglass_store_missing_records{instance="stuck", kind="openings"}', values: 0x9 2x60}
      - {series: 'tallyglass_store_missing_records{instance="repaired", kind="openings"}', values: 0x9 2x5 0x60}
      - {series: 'tallyglass_store_missing_records{instance="fetching", kind="openings"}', values: 9000-100x70}
      - {series: 'tallyglass_store_missing_records{instance="fetching", kind="shares"}', values: 300x70}
    alert_rule_test:
      - {alertname: TallyglassHistoryMissing, eval_time: 35m}
      - alertname: TallyglassHistoryMissing
        eval_time: 45m
        exp_alerts:
          - {exp_labels: {instance: stuck, kind: openings, severity: ticket}, exp_annotations: {summary: "stuck lacks 2 records of openings, and is getting none"}}

  - name: disks that lose 0.7 GB a day
    interval: 1m
    input_series:
      - {series: 'tallyglass_disk_free_bytes{instance="bad", folder="data"}', values: 900000000-500000x90}
      - {series: 'tallyglass_disk_size_bytes{instance="bad", folder="data"}', values: 2000000000x90}
      - {series: 'tallyglass_disk_free_bytes{instance="roomy", folder="data"}', values: 500000000000-500000x90}
      - {series: 'tallyglass_disk_size_bytes{instance="roomy", folder="data"}', values: 1000000000000x90}
      - {series: 'tallyglass_disk_free_bytes{instance="roomy", folder="keys"}', values: 90000000x90}
      - {series: 'tallyglass_disk_size_bytes{instance="roomy", folder="keys"}', values: 100000000x90}
    alert_rule_test:
      - alertname: TallyglassDiskFilling
        eval_time: 70m
        exp_alerts:
          - {exp_labels: {instance: bad, folder: data, severity: ticket}, exp_annotations: {summary: The data disk of bad is filling}}
      - alertname: TallyglassDiskFull
        eval_time: 2m
        exp_alerts:
          - {exp_labels: {instance: bad, folder: data, severity: page}, exp_annotations: {summary: The data disk of bad is nearly full}}

  - name: a certificate that was not renewed
    interval: 1m
    input_series:
      - {series: 'tallyglass_tls_certificate_expires_in_seconds{instance="bad"}', values: 605000-60x9}
      - {series: 'tallyglass_tls_certificate_expires_in_seconds{instance="renewed"}', values: 605000-60x4 7776000x4}
    alert_rule_test:
      - {alertname: TallyglassCertificateExpiring, eval_time: 1m}
      - alertname: TallyglassCertificateExpiring
        eval_time: 8m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: ticket}, exp_annotations: {summary: The TLS certificate of bad expires within a week}}

  - name: keys that age, and changes that wait
    interval: 1m
    input_series:
      - {series: 'tallyglass_member_key_age_seconds{member="bad"}', values: 31535000+60x40}
      - {series: 'tallyglass_member_key_age_seconds{member="renewed"}', values: 31535000+60x10 0+60x30}
      - {series: 'tallyglass_changes_pending{instance="stuck"}', values: 1x40}
      - {series: 'tallyglass_changes_pending{instance="carried"}', values: 0x30 1 1 0x8}
    alert_rule_test:
      - {alertname: TallyglassKeysOld, eval_time: 5m}
      - alertname: TallyglassKeysOld
        eval_time: 20m
        exp_alerts:
          - {exp_labels: {member: bad, severity: ticket}, exp_annotations: {summary: The keys of bad are over a year old}}
      - alertname: TallyglassChangeStuck
        eval_time: 32m
        exp_alerts:
          - {exp_labels: {instance: stuck, severity: ticket}, exp_annotations: {summary: 1 renewals or motions wait for a block}}

  - name: rounds that have stopped are not said to stop later
    interval: 10s
    input_series:
      - {series: 'tallyglass_rounds_stop_in_seconds{instance="halted"}', values: 0x9}
      - {series: 'tallyglass_agreement_stopped{instance="halted"}', values: 1x9}
      - {series: 'tallyglass_halted{instance="halted"}', values: 1x9}
      - {series: 'tallyglass_sealed_ahead_seconds{instance="halted"}', values: 24x9}
      - {series: 'tallyglass_sealed_ahead_least_seconds{instance="halted"}', values: 470x9}
      - {series: 'tallyglass_sealed_ahead_seconds{instance="recovering"}', values: -26x9}
      - {series: 'tallyglass_sealed_ahead_least_seconds{instance="recovering"}', values: 470x9}
    alert_rule_test:
      - alertname: TallyglassAgreementStopped
        eval_time: 1m
        exp_alerts:
          - {exp_labels: {instance: halted, severity: page}, exp_annotations: {summary: "AGREEMENT HAS STOPPED: rounds have stopped"}}
      - alertname: TallyglassSealedBufferLow
        eval_time: 1m
        exp_alerts:
          - {exp_labels: {instance: recovering, severity: page}, exp_annotations: {summary: Every sealed round is overdue}}

  - name: replaced keys, but not a newcomer that waits for its seat
    interval: 1m
    input_series:
      - {series: 'tallyglass_keys_replaced{instance="bad"}', values: 1x9}
      - {series: 'tallyglass_keys_replaced{instance="newcomer"}', values: 0x9}
      - {series: 'tallyglass_seated{instance="newcomer"}', values: 0x9}
      - {series: 'tallyglass_voting{instance="newcomer"}', values: 0x9}
      - {series: 'tallyglass_sealed_ahead_seconds{instance="newcomer"}', values: -9000x9}
      - {series: 'tallyglass_sealed_ahead_least_seconds{instance="newcomer"}', values: 470x9}
    alert_rule_test:
      - {alertname: TallyglassNotVoting, eval_time: 8m}
      - {alertname: TallyglassSealedBufferLow, eval_time: 8m}
      - alertname: TallyglassKeysReplaced
        eval_time: 8m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: The seat of bad has keys that it does not hold}}

  - name: a member that holds a switch up, and one that is left behind
    interval: 1m
    input_series:
      - {series: 'tallyglass_upgrade_awaited{instance="late"}', values: 1x70}
      - {series: 'tallyglass_outdated{instance="late"}', values: 0x70}
      - {series: 'tallyglass_upgrade_awaited{instance="bad"}', values: 0x70}
      - {series: 'tallyglass_outdated{instance="bad"}', values: 1x70}
    alert_rule_test:
      - {alertname: TallyglassUpgradeAwaited, eval_time: 50m}
      - alertname: TallyglassUpgradeAwaited
        eval_time: 65m
        exp_alerts:
          - {exp_labels: {instance: late, severity: ticket}, exp_annotations: {summary: The switch to a newer protocol waits for late}}
      - alertname: TallyglassOutdated
        eval_time: 1m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: page}, exp_annotations: {summary: bad does not speak the protocol in force}}

  - name: turns that fail, but not those of dead members
    interval: 1m
    input_series:
      - {series: 'tallyglass_failed_turns_total{instance="bad"}', values: 0+2x70}
      - {series: 'tallyglass_certified_height{instance="bad"}', values: 0+1x70}
      - {series: 'tallyglass_failed_turns_total{instance="a-third-dead"}', values: 0+0.5x70}
      - {series: 'tallyglass_certified_height{instance="a-third-dead"}', values: 0+1x70}
    alert_rule_test:
      - alertname: TallyglassTurnsFailing
        eval_time: 65m
        exp_alerts:
          - {exp_labels: {instance: bad, severity: ticket}, exp_annotations: {summary: 2.0 turns of agreement fail for each block}}
