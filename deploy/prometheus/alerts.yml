# docs/operations.md says what each means and what to do. Every controller reports the whole cluster,
# hence `without (instance)`.
groups:
  - name: retune
    rules:
      - alert: RetuneNoLeader
        expr: max without (instance) (retune_leader_reachable) == 0 or max without (instance) (up{job="retune"}) == 0
        labels: {severity: critical}
        annotations: {summary: "No controller is leading"}

      - alert: RetuneHalted
        expr: max without (instance) (retune_state{state="halted"}) == 1
        labels: {severity: critical}
        annotations: {summary: "The program has halted"}

      - alert: RetuneStoreFilling
        expr: max without (instance) (retune_store_used_ratio) > 0.7
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The store is {{ $value | humanizePercentage }} full, and then ingress is held"}

      - alert: RetuneInputStopped
        expr: |
          max without (instance) (retune_ingest_bytes_per_second) == 0
          and on (job) count by (job) (retune_source_connected)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No input is being acknowledged"}

      - alert: RetuneUnusableSender
        expr: max without (instance, gateway) (retune_gateway_unusable_sender)
        labels: {severity: critical}
        annotations: {summary: "The packets of {{ $labels.sender }} cannot be used: {{ $labels.cause }}; {{ $labels.cure }}"}

      - alert: RetuneSamplesMissing
        expr: min without (instance, gateway, range) (avg_over_time(retune_antenna_arrived_ratio[1m])) < 0.99
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value | humanizePercentage }} of the samples of antenna {{ $labels.antenna }} arrive"}

      - alert: RetuneFeedClipping
        expr: max without (instance, gateway, range) (avg_over_time(retune_feed_clipping[1m])) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Polarisation {{ $labels.pol }} of antenna {{ $labels.antenna }} clips"}

      - alert: RetuneFeedWeak
        expr: max without (instance, gateway, range) (avg_over_time(retune_feed_weak[1m])) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Polarisation {{ $labels.pol }} of antenna {{ $labels.antenna }} has at most a tenth of the usual power"}

      - alert: RetuneStandbyLost
        expr: >
          count without (gateway) (min without (instance) (retune_gateway_report_age_seconds) < 5) < 2
          and max_over_time(count without (gateway) (min without (instance) (retune_gateway_report_age_seconds) < 5)[12h:1m]) >= 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The slice {{ $labels.range }} of {{ $labels.input }} has lost its standby gateway"}

      - alert: RetuneSamplesUnsaved
        expr: max without (instance, count) (retune_gateway_counts_total{count="unsaved"}) > 0
        labels: {severity: critical}
        annotations: {summary: "The gateway at {{ $labels.gateway }} has lost {{ $value }} packets that it could not salvage"}

      - alert: RetuneOutputLate
        expr: max without (instance) (retune_subscription_delay_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.output }} is {{ $value | humanizeDuration }} late for {{ $labels.subscription }}"}

      - alert: RetuneGuestEnded
        expr: |
          max without (instance) (retune_guest_output_ended)
          unless max without (instance) (retune_guest_output_ended offset 30m)
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.output }} has ended: {{ $labels.cause }}"}

      - alert: RetuneInputMissing
        expr: max without (instance) (retune_missing_stretches) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} stretches of input are on no node in service; see `retune status`"}

      - alert: RetuneInputGivenUp
        expr: max without (instance) (increase(retune_lost_tokens_total[30m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Input that lost both its copies has been given up; `retune status` lists it"}

      - alert: RetuneSingleCopies
        expr: max without (instance) (retune_single_copies) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} blocks are on only one node"}

      - alert: RetuneNodeDown
        expr: max without (instance, state) (retune_node_state{state=~"down|silent"})
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is down"}

      - alert: RetuneNodeSlow
        expr: max without (instance) (retune_node_slow)
        for: 15m
        labels: {severity: info}
        annotations: {summary: "The {{ $labels.blame }} of {{ $labels.node }} is slow"}

      - alert: RetuneControllerDown
        expr: up{job="retune"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The controller at {{ $labels.instance }} does not answer"}

      - alert: RetuneSwitchingOften
        expr: max without (instance) (changes(retune_epoch[10m])) > 20
        labels: {severity: info}
        annotations: {summary: "{{ $value }} switches in ten minutes"}
