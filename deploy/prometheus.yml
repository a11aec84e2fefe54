# Prometheus's settings for Quarry. Put in your own host names, and give it a reader's certificate:
#   quarry certs reader /etc/prometheus/quarry-tls
# The rules work at any scrape interval up to the default of a minute.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: quarry-meta
    scheme: https
    tls_config: &reader
      ca_file: quarry-tls/ca.crt
      cert_file: quarry-tls/tls.crt
      key_file: quarry-tls/tls.key
    static_configs:
      - targets: [meta1.example:7480, meta2.example:7480, meta3.example:7480, meta4.example:7480, meta5.example:7480]
  - job_name: quarry-feed
    scheme: https
    tls_config: *reader
    static_configs:
      - targets: [feed1.example:7580, feed2.example:7580]
  - job_name: quarry-gateway
    scheme: https
    tls_config: *reader
    static_configs:
      - targets: [gateway1.example:7380]
  - job_name: quarry-sink
    scheme: https
    tls_config: *reader
    static_configs:
      - targets: [sink1.example:7680]
