# Example Prometheus rules, for a job named shapeshift. The thresholds are a place to start.
# Each links to its entry in docs/failures.md. Point the links at your own copy if you keep one.
groups:
  - name: shapeshift
    rules:
      - alert: NodeDown
        expr: up{job="shapeshift"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer. The last line of its log says why."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-node-is-down

      - alert: NodeNotServing
        expr: shapeshift_serving == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a majority of the sites or of the system group, or has not joined."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-node-does-not-serve

      - alert: SiteUnreachable
        expr: sum by (site) (shapeshift_peers{state="up"} and on (instance) shapeshift_serving == 1) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No serving node hears from {{ $labels.site }}."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-site-is-down-or-cut-off

      - alert: GroupWithoutLeader
        expr: shapeshift_leaderless_replicas > 0 and on (instance) shapeshift_serving == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has replicas with no leader. Their keys may be unavailable."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#something-is-waiting

      - alert: GroupsWaiting
        expr: sum by (reason) (shapeshift_waiting_replicas{reason!~"voter-change|few-voters|dispute|disk-full|history|backlog|merge"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} replicas cannot serve ({{ $labels.reason }}). `shapeshift groups` names the nodes that they wait for."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#something-is-waiting

      - alert: NodeAwaited
        expr: count by (awaited) (shapeshift_awaited) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes wait for {{ $labels.awaited }}. Start it, or if no disk was restored from a copy, run `shapeshift recover --no-disk-was-restored`."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-restarted-voter-waits

      - alert: VoterChangeWaiting
        expr: sum(shapeshift_waiting_replicas{reason=~"voter-change|few-voters"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} groups serve, but have too few voters or cannot safely change them. `shapeshift groups` names what they wait for."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#something-is-waiting

      - alert: CopiesMissing
        expr: sum by (reason) (shapeshift_missing_copies{reason=~"no-room|unplaced"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} copies cannot be made ({{ $labels.reason }}). `shapeshift groups` names their nodes."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-copy-is-missing

      - alert: RowDamaged
        expr: increase(shapeshift_damaged_reads_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "A row on {{ $labels.instance }} did not match its checksum. No client was given it, but the machine's memory may be bad."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-replica-differs

      - alert: ReplicaDiffered
        expr: increase(shapeshift_divergences_total[1h]) > 0 or on (instance) shapeshift_waiting_replicas{reason="rebuild"} > 0
        labels: {severity: page}
        annotations:
          summary: "A replica on {{ $labels.instance }} differed from the majority, and may have given wrong answers. It is rebuilt, but the cause is not mended."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-replica-differs

      - alert: BarredDataSetAside
        expr: shapeshift_barred_data_set_aside > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has set aside files that may have keys which its site is barred from. It cannot erase them without risking other data."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#barred-keys-are-not-erased

      - alert: ReplicasDisagree
        expr: sum(shapeshift_waiting_replicas{reason="dispute"}) > 0
        labels: {severity: page}
        annotations:
          summary: "Replicas differ, no majority says which is right, and their keys are not served. `shapeshift groups` names them, and `shapeshift check --trust` settles it."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-replica-differs

      - alert: ClockWrong
        expr: shapeshift_clock_outvoted == 1 and abs(shapeshift_clock_offset_seconds) > 0.005
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} disagrees with the others, and is ignored. Check its time service."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-wall-clock-is-wrong

      - alert: ClockSkew
        expr: shapeshift_clock_skew_seconds > shapeshift_clock_epsilon_seconds or shapeshift_clock_lead_seconds > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster time of {{ $labels.instance }} may be too far from its peers', so unrelated writes may take revisions out of order."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-wall-clock-is-wrong

      - alert: PledgesOff
        expr: shapeshift_pledges{state=~"clock-.*"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not rely on --clock-error ({{ $labels.state }}), so writes are slower. Check its time service."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-node-makes-no-pledges

      - alert: PledgesIgnored
        expr: shapeshift_pledges_disagreeing_peers > 0 unless on () shapeshift_pledges{state=~"clock-.*"} == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Some peers' clocks seem further from that of {{ $labels.instance }} than --clock-error, so writes are slower. Check their time services and the routes."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-node-makes-no-pledges

      - alert: RequestsFailing
        expr: >
          sum(rate(shapeshift_requests_total{op!="batch",outcome=~"overloaded|unavailable|unknown"}[5m]))
          / sum(rate(shapeshift_requests_total{op!="batch"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: More than 1% of requests are refused or time out.
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#too-much-load

      - alert: RequestsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(shapeshift_request_seconds_bucket{op!="batch"}[5m]))) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The 99th percentile latency is over a second. `shapeshift groups` shows where.
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#too-much-load

      - alert: DiskSlow
        expr: histogram_quantile(0.99, rate(shapeshift_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms to sync its log. Check its disk."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-disk-is-slow

      - alert: MachineSlow
        expr: avg_over_time(shapeshift_slow_cpu[10m]) > 0.2
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gets too little CPU, so it has stopped leading. Check its host and its quota."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-machine-is-slow

      - alert: DiskFull
        expr: shapeshift_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, so its groups refuse puts. Add a node to its site, make room, or delete and compact."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-disk-is-nearly-full

      - alert: DiskFillingUp
        expr: predict_linear(shapeshift_disk_free_bytes[1h], 24 * 3600) < shapeshift_disk_reserve_bytes
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} will be full within a day."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-disk-is-nearly-full

      - alert: StoreStalling
        expr: rate(shapeshift_store_stalled_seconds_total[5m]) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} cannot keep up with its writes."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-disk-is-slow

      - alert: CertificateExpiring
        expr: shapeshift_certificate_remaining_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} runs out within 30 days."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-certificate-is-expiring

      - alert: NodeSaturated
        expr: avg_over_time(shapeshift_loop_load[5m]) > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The event loop of {{ $labels.instance }} is at over 80% of its capacity. Add a node to its site."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#too-much-load

      - alert: AnswersWaitForMemory
        expr: shapeshift_answers_waiting > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Large reads wait for memory on {{ $labels.instance }}. Have clients page, or raise --memory-mib."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#too-much-load

      - alert: LinkFull
        expr: shapeshift_link_pressure > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The link of {{ $labels.instance }}'s site is nearly full ({{ $labels.direction }}), and no plan relieves it."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-link-is-full

      - alert: LinkCut
        expr: shapeshift_detours > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $labels.site }} only through other nodes. Check the network between them."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#a-link-is-cut

      - alert: PacketLoss
        expr: shapeshift_peer_loss_ratio > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} loses over 1% of its packets for {{ $labels.site }}. Check the network between them."
          runbook_url: https://github.com/shapeshift-kv/shapeshift/blob/main/docs/failures.md#packet-loss
