# An example scrape configuration. docs/monitoring.md shows how to produce the three files that it names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: escrow
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: metrics-token
    file_sd_configs:
      - files: [escrow-targets.json]
