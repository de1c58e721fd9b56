# Prometheus alert rules for ChirpDB. They expect the nodes of a cluster under the job name chirpdb.
groups:
  - name: chirpdb
    rules:
      - alert: ChirpDBRowsUnavailable
        expr: max by (job) (chirpdb_rows_unavailable) > 0 or max by (job) (chirpdb_survey_may_be_unavailable) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some rows have no copy within reach."
          description: "`chirpdb cluster status` names the versions and nodes. Bring those back, or else ingest the original again."

      - alert: ChirpDBCatalogDown
        # A node gives no metrics until it has reached the catalog once, since that has the users.
        expr: max by (job) (chirpdb_catalog_up or up{job="chirpdb"} * 0) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node reports that it can reach the catalog, without which nothing can be read or written."
          description: "Start a majority of its members. `chirpdb list` says what it waits for."

      - alert: ChirpDBRowsAtRisk
        expr: |
          max by (job) (chirpdb_rows_at_risk) > 0
          unless max by (job) (chirpdb_nodes{state="maintenance"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some rows have only one copy within reach."
          description: "A large rebuild takes hours. If the number does not fall, look for full disks."

      - alert: ChirpDBThirdCopiesMissing
        expr: |
          max by (job) (chirpdb_third_copies_missing_bytes) > 0.01 * max by (job) (chirpdb_margin_bytes{margin="2"})
          unless max by (job) (chirpdb_nodes{state="maintenance"}) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Some manifests, or recordings that were placed by hand, would not survive two lost nodes."
          description: "Third copies of rows go only on disks that are over a quarter free. Bring back any node that is down, drop some signals, or add nodes."

      - alert: ChirpDBMarginLow
        expr: max by (job) (chirpdb_versions_weakened) > 0
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "For a day, some stripes have lacked files, and so would survive fewer lost nodes than they should."
          description: "`chirpdb cluster status` gives the bytes at each margin. If they do not change, look for nodes that are down and for full disks."

      - alert: ChirpDBRecordingsUnsealed
        expr: time() - (max by (job) (chirpdb_unsealed_oldest_timestamp_seconds) > 0) > 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A seal was tried over a day ago and has not finished, so two lost nodes could still take some of its recording."
          description: "`chirpdb seal NAME` seals it, or says what is in the way. In SQL, `versions` has the column `sealed`."

      - alert: ChirpDBNodeDown
        expr: max by (job) (chirpdb_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The catalog counts a node as down, and it is not under maintenance."
          description: "`chirpdb cluster status` names it."

      - alert: ChirpDBNodeNotScraped
        expr: |
          up{job="chirpdb"} == 0
          unless on (job) (
            max by (job) (chirpdb_nodes{state="maintenance"}) > 0 and max by (job) (chirpdb_nodes{state="down"}) == 0
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics."
          description: "The node is down or waits for the catalog, or Prometheus's credential has been withdrawn."

      - alert: ChirpDBSurveyMissing
        expr: max by (job) (chirpdb_catalog_up) unless max by (job) (chirpdb_survey_age_seconds < 900)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No node knows how many copies there are, so a loss would go unseen."
          description: "Run `chirpdb cluster status`."

      - alert: ChirpDBSlowOrFlapping
        expr: max by (job, node, part, segment, state) (chirpdb_unsound{state!="down"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.part }} is {{ $labels.state }}: node {{ $labels.node }}{{ with $labels.segment }}, segment {{ . }}{{ end }}."
          description: >-
            {{ range printf "topk(1, chirpdb_unsound{job=%q,node=%q,part=%q,segment=%q})" $labels.job $labels.node $labels.part $labels.segment | query }}The evidence: {{ .Labels.evidence }}. {{ end }}Work is steered away from it. Mend it, or run `chirpdb cluster drain`.

      - alert: ChirpDBDiskFailed
        expr: chirpdb_segment_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Segment {{ $labels.segment }} on {{ $labels.instance }} has failed."
          description: "Its copies are being rebuilt on others. Replace the disk."

      - alert: ChirpDBDiskNearlyFull
        expr: (chirpdb_segment_bytes - chirpdb_segment_reclaimable_bytes) / chirpdb_segment_capacity_bytes > 0.85 unless chirpdb_segment_failed == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Segment {{ $labels.segment }} on {{ $labels.instance }} is over 85% full."
          description: "Dump and drop old recordings, or add disks and run `chirpdb cluster rebalance`."

      - alert: ChirpDBQueueSlow
        expr: max by (job) (chirpdb_queue_oldest_wait_seconds) > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A job has been queued for over an hour."
          description: "`chirpdb jobs --active` shows what it waits behind."

      - alert: ChirpDBJobsFailing
        # A count that has risen before a process is first scraped shows no increase.
        expr: >-
          sum by (job) (
            increase(chirpdb_jobs_failed_total[15m]) > 0
            or (chirpdb_jobs_failed_total and time() - process_start_time_seconds < 15 * 60)
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "A job has failed in the last 15 minutes."
          description: "`chirpdb jobs` lists it, and `chirpdb job ID` says why."

      - alert: ChirpDBBackupOld
        expr: time() - max by (job) (chirpdb_catalog_backup_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The catalog has not been backed up for over a day."
          description: "Run `chirpdb catalog backup FILE` daily."

      - alert: ChirpDBCatalogNearlyFull
        expr: max by (job) (chirpdb_catalog_bytes / chirpdb_catalog_limit_bytes) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The catalog is over 80% full, and at 100% refuses new work."
          description: "Drop versions that are no longer needed."
