# A whole configuration for one cluster with TLS. See docs/reference/metrics.md.
# Without TLS, write http for https and remove each tls_config.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  # One job for each cluster. The rules expect its name to begin with "rightlink".
  - job_name: rightlink
    scheme: https
    # A copy, beside this file, of what `rightlink cert issue prometheus --role reader` writes.
    tls_config: &reader
      ca_file: prometheus/ca.pem
      cert_file: prometheus/cert.pem
      key_file: prometheus/key.pem
    # Any machine lists them all. Name two, so that one may be down.
    http_sd_configs:
      - url: https://10.0.0.1:7400/targets
        refresh_interval: 10s
        tls_config: *reader
      - url: https://10.0.0.2:7400/targets
        refresh_interval: 10s
        tls_config: *reader

  # The cluster does not know its proxies, so list any here. See docs/operations.md.
  # - job_name: rightlink-proxies
  #   scheme: https
  #   tls_config: *reader
  #   static_configs:
  #     - targets: ["10.17.0.2:7400", "10.17.0.3:7400"]
