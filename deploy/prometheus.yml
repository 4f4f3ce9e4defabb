# For one operator's own processes. List the `monitor` address of each. The rules need this job's name, and this interval.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: quillmark
    static_configs:
      - targets: ["127.0.0.1:7402"]
