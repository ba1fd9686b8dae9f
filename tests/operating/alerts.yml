# For `promtool test rules`. Two controllers report the same, and each alert must still fire only once.
rule_files: [../../deploy/prometheus/alerts.yml]
tests:
  - name: a healthy cluster raises nothing, even when a node restarts
    interval: 1m
    input_series:
      - {series: 'up{job="retune", instance="a"}', values: 1x20}
      - {series: 'retune_leader_reachable{job="retune", instance="a"}', values: 1x20}
      - {series: 'retune_state{job="retune", instance="a", state="halted"}', values: 0x20}
      - {series: 'retune_store_used_ratio{job="retune", instance="a"}', values: 0.1x20}
      - {series: 'retune_ingest_bytes_per_second{job="retune", instance="a"}', values: 9x20}
      - {series: 'retune_source_connected{job="retune", instance="a", range="0..8"}', values: 1x20}
      - {series: 'retune_single_copies{job="retune", instance="a"}', values: 0x18 7 0}
      - {series: 'retune_missing_stretches{job="retune", instance="a"}', values: 0x20}
      - {series: 'retune_lost_tokens_total{job="retune", instance="a"}', values: 4096x20}
      - {series: 'retune_node_state{job="retune", instance="a", node="n", state="down"}', values: _ _ _ 1 stale}
      - {series: 'retune_epoch{job="retune", instance="a"}', values: 1x18 2 3}
      - {series: 'retune_gateway_counts_total{job="retune", instance="a", gateway="g", count="late"}', values: 0+9x20}
      - {series: 'retune_gateway_counts_total{job="retune", instance="a", gateway="g", count="unsaved"}', values: 0x20}
      - {series: 'retune_antenna_arrived_ratio{job="retune", instance="a", gateway="g", antenna="3"}', values: 1x9 0 1x9}
      - {series: 'retune_feed_clipping{job="retune", instance="a", gateway="g", antenna="3", pol="0"}', values: 0x9 1 0x9}
      - {series: 'retune_feed_weak{job="retune", instance="a", gateway="g", antenna="3", pol="0"}', values: 0x9 1 0x9}
      # One slice has never had a standby, and the other's is silent for a moment.
      - {series: 'retune_gateway_report_age_seconds{job="retune", instance="a", range="0..8", gateway="g"}', values: 0x20}
      - {series: 'retune_gateway_report_age_seconds{job="retune", instance="b", range="0..8", gateway="g"}', values: 0x20}
      - {series: 'retune_gateway_report_age_seconds{job="retune", instance="a", range="8..16", gateway="h"}', values: 0x20}
      - {series: 'retune_gateway_report_age_seconds{job="retune", instance="a", range="8..16", gateway="i"}', values: 0x9 9 0x9}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: everything is wrong
    interval: 10s
    input_series:
      - {series: 'up{job="retune", instance="a"}', values: 1x120}
      - {series: 'up{job="retune", instance="c"}', values: 0x120}
      - {series: 'retune_leader_reachable{job="retune", instance="a"}', values: 0x120}
      - {series: 'retune_leader_reachable{job="retune", instance="b"}', values: 0x120}
      - {series: 'retune_state{job="retune", instance="a", state="halted"}', values: 1x120}
      - {series: 'retune_store_used_ratio{job="retune", instance="a"}', values: 0.9x120}
      - {series: 'retune_ingest_bytes_per_second{job="retune", instance="a"}', values: 0x120}
      - {series: 'retune_source_connected{job="retune", instance="a", range="0..8"}', values: 0x120}
      - {series: 'retune_subscription_delay_seconds{job="retune", instance="a", subscription="s"}', values: 3x120}
      - {series: 'retune_single_copies{job="retune", instance="a"}', values: 7x120}
      - {series: 'retune_missing_stretches{job="retune", instance="a"}', values: 2x120}
      - {series: 'retune_lost_tokens_total{job="retune", instance="a"}', values: 0x60 4096x59}
      - {series: 'retune_node_state{job="retune", instance="a", node="n", state="down"}', values: 1x120}
      - {series: 'retune_node_state{job="retune", instance="b", node="n", state="silent"}', values: 1x120}
      - {series: 'retune_node_slow{job="retune", instance="a", node="m", blame="disk"}', values: 1x120}
      - {series: 'retune_epoch{job="retune", instance="a"}', values: 1+1x120}
      - {series: 'retune_gateway_unusable_sender{job="retune", instance="a", gateway="g", sender="d"}', values: 1x120}
      - {series: 'retune_gateway_unusable_sender{job="retune", instance="b", gateway="h", sender="d"}', values: 1x120}
      - {series: 'retune_gateway_counts_total{job="retune", instance="a", gateway="g", count="unsaved"}', values: 5x120}
      - {series: 'retune_antenna_arrived_ratio{job="retune", instance="a", gateway="g", antenna="3"}', values: 0.9x120}
      - {series: 'retune_antenna_arrived_ratio{job="retune", instance="b", gateway="g", antenna="3"}', values: 0.9x120}
      - {series: 'retune_feed_clipping{job="retune", instance="a", gateway="g", antenna="3", pol="0"}', values: 1x120}
      - {series: 'retune_feed_weak{job="retune", instance="a", gateway="g", antenna="4", pol="1"}', values: 1x120}
      - {series: 'retune_feed_weak{job="retune", instance="b", gateway="g", antenna="4", pol="1"}', values: 1x120}
      # One standby has gone, and one is paused.
      - {series: 'retune_gateway_report_age_seconds{job="retune", instance="a", range="0..8", gateway="g"}', values: 0x120}
      - {series: 'retune_gateway_report_age_seconds{job="retune", instance="a", range="0..8", gateway="h"}', values: 0x20 stale}
      - {series: 'retune_gateway_report_age_seconds{job="retune", instance="a", range="8..16", gateway="i"}', values: 0x120}
      - {series: 'retune_gateway_report_age_seconds{job="retune", instance="a", range="8..16", gateway="j"}', values: 0x20 10+10x99}
      - {series: 'retune_guest_output_ended{job="retune", instance="a", output="g.out", cause="evicted"}', values: 1x120}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RetuneNoLeader"}', value: 1}
          - {labels: '{alertname="RetuneHalted"}', value: 1}
          - {labels: '{alertname="RetuneStoreFilling"}', value: 1}
          - {labels: '{alertname="RetuneInputStopped"}', value: 1}
          - {labels: '{alertname="RetuneUnusableSender"}', value: 1}
          - {labels: '{alertname="RetuneSamplesMissing"}', value: 1}
          - {labels: '{alertname="RetuneFeedClipping"}', value: 1}
          - {labels: '{alertname="RetuneFeedWeak"}', value: 1}
          - {labels: '{alertname="RetuneStandbyLost"}', value: 2}
          - {labels: '{alertname="RetuneSamplesUnsaved"}', value: 1}
          - {labels: '{alertname="RetuneOutputLate"}', value: 1}
          - {labels: '{alertname="RetuneGuestEnded"}', value: 1}
          - {labels: '{alertname="RetuneInputMissing"}', value: 1}
          - {labels: '{alertname="RetuneInputGivenUp"}', value: 1}
          - {labels: '{alertname="RetuneSingleCopies"}', value: 1}
          - {labels: '{alertname="RetuneNodeDown"}', value: 1}
          - {labels: '{alertname="RetuneNodeSlow"}', value: 1}
          - {labels: '{alertname="RetuneControllerDown"}', value: 1}
          - {labels: '{alertname="RetuneSwitchingOften"}', value: 1}
