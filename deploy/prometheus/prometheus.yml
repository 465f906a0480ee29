# Scrapes a secure cluster. For one without TLS, leave out scheme, tls_config and authorization.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: weft
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: prometheus.token # weft tokens create prometheus --watch '*'
    static_configs:
      - targets: [a.example:7400, b.example:7400, c.example:7400]
