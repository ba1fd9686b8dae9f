# The token and the authority come from `retune init`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: retune
    scheme: https
    authorization:
      credentials_file: watch.token
    tls_config:
      ca_file: authority.pem
    static_configs:
      - targets: ["head1:7443", "head2:7443", "head3:7443"]
