global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: lamina
    scheme: https
    tls_config:
      ca_file: admin.crt
      server_name: lamina-admin
    authorization:
      credentials_file: admin-token
    static_configs:
      - targets: ["api-1:7101", "api-2:7101", "api-3:7101"]
      - targets: ["store-1:7001", "store-2:7001", "store-3:7001", "store-4:7001", "store-5:7001", "store-6:7001"]
