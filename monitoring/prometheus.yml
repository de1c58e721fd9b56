# Put alerts.yml beside this file, and a copy of the directory that `chirpdb user add prometheus --monitor` makes.
rule_files: [alerts.yml]
global:
  scrape_interval: 30s
  evaluation_interval: 30s
scrape_configs:
  - job_name: chirpdb
    scheme: https
    tls_config:
      ca_file: prometheus/ca.pem
      cert_file: prometheus/user.pem
      key_file: prometheus/user.key
      server_name: node.chirpdb
    static_configs:
      - targets: ["a:7400", "b:7400", "c:7400", "d:7400"]
