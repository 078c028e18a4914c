# Example Prometheus rules. Scrape /metrics on every gateway, as the job "sluice". Each reports the
# cluster's figures as well as its own, so the rules take the max of those. Set the thresholds by your load.
groups:
  - name: sluice
    rules:
      - record: sluice:commits:rate1m
        expr: max(rate(sluice_commits_total[1m]))
      - record: sluice:wait_seconds:p50
        expr: histogram_quantile(0.5, sum by (le) (rate(sluice_gateway_wait_seconds_bucket[5m])))
      - record: sluice:wait_seconds:p99
        expr: histogram_quantile(0.99, sum by (le) (rate(sluice_gateway_wait_seconds_bucket[5m])))

      - alert: SluiceGatewayDown
        expr: up{job="sluice"} == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbooks.md#a-node-is-down
      - alert: SluiceNoLeader
        expr: sluice_leader == 0
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} reaches no leader, and commits nothing. See `sluice status`."
          runbook: docs/runbooks.md#a-node-is-down
      - alert: SluiceTwoLeaders
        expr: max(sluice_leaders) > 1
        for: 30s
        annotations:
          summary: "Two replicas say that they lead. Stop the workers, and see `sluice status`."
          runbook: docs/runbooks.md#two-leaders
      - alert: SluiceReplicaOut
        expr: max by (replica) (sluice_replica_caught_up) == 0
        for: 2m
        annotations:
          summary: "Replica {{ $labels.replica }} is down or behind. Restart no other until it is back."
          runbook: docs/runbooks.md#a-node-is-down
      - alert: SluiceNodeSick
        expr: max by (replica) (sluice_replica_sick) > 0 or max by (home, replica) (sluice_home_replica_sick) > 0 or max by (gateway) (sluice_sick_gateway) > 0
        for: 1m
        annotations:
          summary: "A node is much slower than the others, and is being routed around. See `sluice status`."
          runbook: docs/runbooks.md#sick-machines
      - alert: SluiceHomeDown
        expr: sluice_home_up == 0
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} reaches no leader of home {{ $labels.home }}. See `sluice homes`."
          runbook: docs/runbooks.md#a-node-is-down
      - alert: SluiceHomeReplicaOut
        expr: max by (home, replica) (sluice_home_replica_caught_up) == 0
        for: 2m
        annotations:
          summary: "Replica {{ $labels.replica }} of home {{ $labels.home }} is down or behind. Restart no other of that home."
          runbook: docs/runbooks.md#a-node-is-down
      - alert: SluiceHomeLags
        expr: max by (home) (sluice_home_lag_seconds) > 5
        for: 1m
        annotations:
          summary: "Home {{ $labels.home }} is {{ $value | humanizeDuration }} behind the orderer. See `sluice homes`."
          runbook: docs/runbooks.md#overload
      - alert: SluiceHomeInTrouble
        expr: max by (home) (sluice_home_trouble) > 0
        for: 30s
        annotations:
          summary: "Home {{ $labels.home }} delivers nothing. `sluice homes` says why."
          runbook: docs/runbooks.md#a-home-delivers-nothing
      - alert: SluiceCommitsStopped
        expr: sluice:commits:rate1m == 0 and max(sluice_waiting) > 0
        for: 2m
        annotations:
          summary: "Workflows wait, and none commits. See `sluice workflows` and `sluice why`."
          runbook: docs/runbooks.md#workflows-wait
      - alert: SluiceLongWaits
        expr: sluice:wait_seconds:p99 > 2
        for: 10m
        annotations:
          summary: "The wait at p99 is {{ $value | humanizeDuration }}. See `sluice hot`."
          runbook: docs/runbooks.md#workflows-wait
      - alert: SluiceManyRepairs
        expr: max(rate(sluice_repairs_total[5m])) > 0.5 * max(rate(sluice_commits_total[5m]))
        for: 10m
        annotations:
          summary: "There is more than one repair for every two commits. See `sluice hot`."
          runbook: docs/runbooks.md#workflows-wait
      - alert: SluiceOverloaded
        expr: sum(rate(sluice_gateway_refusals_total{code="OVERLOADED"}[5m]) + rate(sluice_gateway_aborts_total{code="OVERLOADED"}[5m])) > 0
        for: 5m
        annotations:
          summary: "Work is being turned away, because a queue or a backlog is full."
          runbook: docs/runbooks.md#overload
      - alert: SluiceOutboxFilling
        expr: max by (service) (sluice_outbox_owed / sluice_outbox_limit) > 0.5
        for: 5m
        annotations:
          summary: "{{ $labels.service }} is owed over half of its max_backlog."
          runbook: docs/runbooks.md#effects-are-late
      - alert: SluiceOutboxStuck
        expr: max by (service) (min_over_time(sluice_outbox_owed[10m])) > 0 and max by (service) (resets(sluice_outbox_owed[10m])) == 0
        for: 10m
        annotations:
          summary: "What {{ $labels.service }} is owed has not fallen for ten minutes."
          runbook: docs/runbooks.md#effects-are-late
      - alert: SluiceEffectsParked
        expr: max(sluice_parked_effects) > 0
        annotations:
          summary: "{{ $value }} effects wait for an operator. See `sluice parked`."
          runbook: docs/runbooks.md#parked-effects
      - alert: SluiceTransactionLeftPrepared
        expr: max(sluice_prepared_age_seconds) > 30
        annotations:
          summary: "A prepared transaction has kept rows locked for {{ $value | humanizeDuration }}. See `sluice status`."
          runbook: docs/runbooks.md#a-transaction-stays-prepared
      - alert: SluicePromiseStaysOpen
        expr: max(sluice_oldest_promise_seconds) > 60
        annotations:
          summary: "A deciding call has kept its rows reserved for {{ $value | humanizeDuration }}, and may stop vacuum. See `sluice status`."
          runbook: docs/runbooks.md#a-promise-stays-open
      - alert: SluiceSubmissionsLate
        expr: max by (name) (sluice_oldest_due_submission_seconds) > 300
        for: 1m
        annotations:
          summary: "A submitted {{ $labels.name }} has been due for {{ $value | humanizeDuration }}. See `sluice status`."
          runbook: docs/runbooks.md#submissions-are-late
      - alert: SluiceNoFreeSlots
        expr: max by (name) (sluice_free_slots) == 0 and max by (name) (sluice_oldest_due_submission_seconds) > 0
        for: 5m
        annotations:
          summary: "No worker has a slot for {{ $labels.name }}, of which some are due. See `sluice status`."
          runbook: docs/runbooks.md#submissions-are-late
      - alert: SluiceSubmissionsParked
        expr: max(sluice_parked_submissions) > 0
        annotations:
          summary: "{{ $value }} submitted workflows wait for an operator. See `sluice submissions --state parked`."
          runbook: docs/runbooks.md#parked-submissions
      - alert: SluiceApprovalsWaiting
        expr: max(sluice_pending_approvals) > 0
        for: 15m
        annotations:
          summary: "{{ $value }} workflows wait for a yes. See `sluice approvals`."
          runbook: docs/watching.md#approvals
      - alert: SluiceCertificateExpiring
        expr: (sluice_gateway_certificate_expiry_seconds > 0) - time() < 30 * 86400
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days. Run `sluice certs` again."
          runbook: docs/operations.md#changing-certificates
