# A whole configuration for one cluster. See docs/monitoring.md.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  # One job for each cluster. The rules expect its name to begin with "rightlink".
  - job_name: rightlink
    # Any machine lists them all. Name two, so that one may be down.
    http_sd_configs:
      - url: http://10.0.0.1:7400/targets
      - url: http://10.0.0.2:7400/targets
