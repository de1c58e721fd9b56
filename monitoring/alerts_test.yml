# Run with `promtool test rules monitoring/alerts_test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a node is lost, and its copies are rebuilt
    interval: 1m
    input_series:
      - {series: 'up{job="chirpdb",instance="b"}', values: '0x40 1x10'}
      - {series: 'chirpdb_catalog_up{job="chirpdb",instance="a"}', values: '1x60'}
      - {series: 'chirpdb_survey_age_seconds{job="chirpdb",instance="a"}', values: '1x60'}
      - {series: 'chirpdb_nodes{job="chirpdb",instance="a",state="down"}', values: '1x40 0x10'}
      - {series: 'chirpdb_nodes{job="chirpdb",instance="a",state="maintenance"}', values: '0x50'}
      - {series: 'chirpdb_rows_at_risk{job="chirpdb",instance="a"}', values: '9x35 0x15'}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="ChirpDBNodeDown"}', value: 1}, {labels: '{alertname="ChirpDBNodeNotScraped"}', value: 1}]}
      - {expr: *firing, eval_time: 31m, exp_samples: [{labels: '{alertname="ChirpDBNodeDown"}', value: 1}, {labels: '{alertname="ChirpDBNodeNotScraped"}', value: 1}, {labels: '{alertname="ChirpDBRowsAtRisk"}', value: 1}]}
      - {expr: *firing, eval_time: 45m, exp_samples: []}

  - name: maintenance is quiet until it overruns
    interval: 1m
    input_series:
      - {series: 'up{job="chirpdb",instance="b"}', values: '0x60'}
      - {series: 'chirpdb_catalog_up{job="chirpdb",instance="a"}', values: '1x60'}
      - {series: 'chirpdb_survey_age_seconds{job="chirpdb",instance="a"}', values: '1x60'}
      - {series: 'chirpdb_nodes{job="chirpdb",instance="a",state="down"}', values: '0x40 1x20'}
      - {series: 'chirpdb_nodes{job="chirpdb",instance="a",state="maintenance"}', values: '1x40 0x20'}
      - {series: 'chirpdb_rows_at_risk{job="chirpdb",instance="a"}', values: '9x60'}
    promql_expr_test:
      - {expr: *firing, eval_time: 39m, exp_samples: []}
      - {expr: *firing, eval_time: 47m, exp_samples: [{labels: '{alertname="ChirpDBNodeDown"}', value: 1}, {labels: '{alertname="ChirpDBNodeNotScraped"}', value: 1}]}

  - name: third copies that keep missing, but not the few on their way
    interval: 1m
    input_series:
      - {series: 'chirpdb_catalog_up{job="chirpdb",instance="a"}', values: '1x800'}
      - {series: 'chirpdb_survey_age_seconds{job="chirpdb",instance="a"}', values: '1x800'}
      - {series: 'chirpdb_margin_bytes{job="chirpdb",instance="a",margin="2"}', values: '1000x800'}
      - {series: 'chirpdb_third_copies_missing_bytes{job="chirpdb",instance="a"}', values: '1x400 50x400'}
    promql_expr_test:
      - {expr: *firing, eval_time: 700m, exp_samples: []}
      - {expr: *firing, eval_time: 770m, exp_samples: [{labels: '{alertname="ChirpDBThirdCopiesMissing"}', value: 1}]}

  - name: a seal that stays unfinished for a day
    interval: 1m
    input_series:
      - {series: 'chirpdb_catalog_up{job="chirpdb",instance="a"}', values: '1x3000'}
      - {series: 'chirpdb_survey_age_seconds{job="chirpdb",instance="a"}', values: '1x3000'}
      - {series: 'chirpdb_unsealed_oldest_timestamp_seconds{job="chirpdb",instance="a"}', values: '0x1499 90000x1500'}
    promql_expr_test:
      - {expr: *firing, eval_time: 1490m, exp_samples: []}
      - {expr: *firing, eval_time: 2930m, exp_samples: []}
      - {expr: *firing, eval_time: 2960m, exp_samples: [{labels: '{alertname="ChirpDBRecordingsUnsealed"}', value: 1}]}

  - name: stripes that stay short for a day
    interval: 1m
    input_series:
      - {series: 'chirpdb_catalog_up{job="chirpdb",instance="a"}', values: '1x1500'}
      - {series: 'chirpdb_survey_age_seconds{job="chirpdb",instance="a"}', values: '1x1500'}
      - {series: 'chirpdb_versions_weakened{job="chirpdb",instance="a"}', values: '0x20 3x1480'}
    promql_expr_test:
      - {expr: *firing, eval_time: 1450m, exp_samples: []}
      - {expr: *firing, eval_time: 1480m, exp_samples: [{labels: '{alertname="ChirpDBMarginLow"}', value: 1}]}

  - name: maintenance hides no loss
    interval: 1m
    input_series:
      - {series: 'chirpdb_nodes{job="chirpdb",instance="a",state="maintenance"}', values: '1x20'}
      - {series: 'chirpdb_rows_unavailable{job="chirpdb",instance="a"}', values: '0 4x4 0x15'}
      - {series: 'chirpdb_survey_may_be_unavailable{job="chirpdb",instance="a"}', values: '0x10 1x4 0x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - {expr: *firing, eval_time: 3m, exp_samples: [{labels: '{alertname="ChirpDBRowsUnavailable"}', value: 1}]}
      - {expr: *firing, eval_time: 8m, exp_samples: []}
      - {expr: *firing, eval_time: 13m, exp_samples: [{labels: '{alertname="ChirpDBRowsUnavailable"}', value: 1}]}
      - {expr: *firing, eval_time: 18m, exp_samples: []}

  - name: the catalog is lost
    interval: 1m
    input_series:
      - {series: 'chirpdb_catalog_up{job="chirpdb",instance="a"}', values: '1 0x14 1x5'}
      - {series: 'chirpdb_survey_age_seconds{job="chirpdb",instance="a"}', values: '1 stale _x14 1x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - {expr: *firing, eval_time: 3m, exp_samples: [{labels: '{alertname="ChirpDBCatalogDown"}', value: 1}]}
      - {expr: *firing, eval_time: 12m, exp_samples: [{labels: '{alertname="ChirpDBCatalogDown"}', value: 1}, {labels: '{alertname="ChirpDBSurveyMissing"}', value: 1}]}
      - {expr: *firing, eval_time: 18m, exp_samples: []}

  - name: too few nodes return after a power cut
    interval: 1m
    input_series:
      - {series: 'up{job="chirpdb",instance="a"}', values: '1 0x3 1x3'}
      - {series: 'chirpdb_catalog_up{job="chirpdb",instance="a"}', values: '1 stale _x3 1x3'}
    promql_expr_test:
      - {expr: *firing, eval_time: 0m, exp_samples: []}
      - {expr: *firing, eval_time: 3m, exp_samples: [{labels: '{alertname="ChirpDBCatalogDown"}', value: 1}]}
      - {expr: *firing, eval_time: 6m, exp_samples: []}

  - name: a disk fills, fails and is replaced
    interval: 1m
    input_series:
      - {series: 'chirpdb_segment_capacity_bytes{job="chirpdb",instance="a",segment="1"}', values: '100x50'}
      - {series: 'chirpdb_segment_bytes{job="chirpdb",instance="a",segment="1"}', values: '90x20 86x25 0x5'}
      - {series: 'chirpdb_segment_reclaimable_bytes{job="chirpdb",instance="a",segment="1"}', values: '6x20 0x31'}
      - {series: 'chirpdb_segment_failed{job="chirpdb",instance="a",segment="1"}', values: '0x40 1x5 0x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - {expr: *firing, eval_time: 37m, exp_samples: [{labels: '{alertname="ChirpDBDiskNearlyFull"}', value: 1}]}
      - {expr: *firing, eval_time: 43m, exp_samples: [{labels: '{alertname="ChirpDBDiskFailed"}', value: 1}]}
      - {expr: *firing, eval_time: 49m, exp_samples: []}

  - name: a link is slow, and then slower
    interval: 1m
    input_series:
      - {series: 'chirpdb_unsound{job="chirpdb",instance="a",node="3",part="link",state="slow",evidence="it takes 50 ms"}', values: '1 1 stale'}
      - {series: 'chirpdb_unsound{job="chirpdb",instance="a",node="3",part="link",state="slow",evidence="it takes 500 ms"}', values: '_ _ 1 1 stale'}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - {expr: *firing, eval_time: 5m, exp_samples: []}
    alert_rule_test:
      - eval_time: 3m
        alertname: ChirpDBSlowOrFlapping
        exp_alerts:
          - exp_labels: {job: chirpdb, node: "3", part: link, state: slow, severity: warning}
            exp_annotations:
              summary: "A link is slow: node 3."
              description: "The evidence: it takes 500 ms. Work is steered away from it. Mend it, or run `chirpdb cluster drain`."

  - name: the queue backs up
    interval: 1m
    input_series:
      - {series: 'chirpdb_queue_oldest_wait_seconds{job="chirpdb",instance="a"}', values: '0+60x70 0x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 60m, exp_samples: []}
      - {expr: *firing, eval_time: 67m, exp_samples: [{labels: '{alertname="ChirpDBQueueSlow"}', value: 1}]}
      - {expr: *firing, eval_time: 73m, exp_samples: []}

  - name: a job fails, and a restart resets the count
    interval: 1m
    input_series:
      - {series: 'chirpdb_jobs_failed_total{job="chirpdb",instance="a"}', values: '2x4 3x20 0x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="ChirpDBJobsFailing"}', value: 1}]}
      - {expr: *firing, eval_time: 21m, exp_samples: []}
      - {expr: *firing, eval_time: 30m, exp_samples: []}

  - name: a job fails before a node that has started is scraped
    interval: 1m
    input_series:
      - {series: 'chirpdb_jobs_failed_total{job="chirpdb",instance="a"}', values: '_x20 1x60'}
      - {series: 'process_start_time_seconds{job="chirpdb",instance="a"}', values: '_x20 1190x19 2390x40'}
      - {series: 'chirpdb_jobs_failed_total{job="chirpdb",instance="b"}', values: '0x80'}
      - {series: 'process_start_time_seconds{job="chirpdb",instance="b"}', values: '0x80'}
    promql_expr_test:
      - {expr: *firing, eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 21m, exp_samples: [{labels: '{alertname="ChirpDBJobsFailing"}', value: 1}]}
      - {expr: *firing, eval_time: 37m, exp_samples: []}
      - {expr: *firing, eval_time: 41m, exp_samples: [{labels: '{alertname="ChirpDBJobsFailing"}', value: 1}]}
      - {expr: *firing, eval_time: 57m, exp_samples: []}

  - name: a backup is missed
    interval: 1m
    input_series:
      - {series: 'chirpdb_catalog_backup_timestamp_seconds{job="chirpdb",instance="a"}', values: '0x1630 97800x10'}
    promql_expr_test:
      - {expr: *firing, eval_time: 1560m, exp_samples: []}
      - {expr: *firing, eval_time: 1625m, exp_samples: [{labels: '{alertname="ChirpDBBackupOld"}', value: 1}]}
      - {expr: *firing, eval_time: 1635m, exp_samples: []}

  - name: the catalog fills
    interval: 1m
    input_series:
      - {series: 'chirpdb_catalog_limit_bytes{job="chirpdb",instance="a"}', values: '100x40'}
      - {series: 'chirpdb_catalog_bytes{job="chirpdb",instance="a"}', values: '79x17 81x17 50x5'}
    promql_expr_test:
      - {expr: *firing, eval_time: 17m, exp_samples: []}
      - {expr: *firing, eval_time: 34m, exp_samples: [{labels: '{alertname="ChirpDBCatalogNearlyFull"}', value: 1}]}
      - {expr: *firing, eval_time: 38m, exp_samples: []}
