# One job for each cluster. The alert rules and the dashboard select the jobs whose names start with "epochlog".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: epochlog
    static_configs:
      # The metrics.port of every broker and controller. These are the ports of `epochlog cluster start`.
      - targets: ["127.0.0.1:9098", "127.0.0.1:9099", "127.0.0.1:9100", "127.0.0.1:9102", "127.0.0.1:9104", "127.0.0.1:9106"]
