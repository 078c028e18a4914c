# Three replicas and two gateways on one machine, with TLS and tokens. docs/deploy.md has the steps.
#
# No command here founds a cluster, so none can found a second one after the volumes are lost. Found it once, by hand:
#
#   docker compose exec replica-1 /sluice found localhost:7421 --certs /certs
name: sluice

x-certs: &certs { type: bind, source: ./secrets/certs/node, target: /certs, read_only: true, bind: { create_host_path: false } }

x-node: &node
  image: ${SLUICE_IMAGE:-localhost/sluice:0.5.0}
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: [no-new-privileges:true]
  ulimits: { nofile: 262144 }
  stop_grace_period: 45s # a gateway drains for up to 30 s
  mem_limit: 2g
  environment:
    GOMEMLIMIT: 1748MiB # Go does not read mem_limit, and a replica has about 300 MiB outside Go's heap

# A replica that starts must hear from both of its peers before it votes, so none may depend on another's health.
x-replica: &replica
  <<: *node
  healthcheck:
    test: [CMD, /sluice, replica, "localhost:7421", --certs=/certs]
    interval: 5s
    timeout: 5s

x-gateway: &gateway
  <<: *node
  command:
    - serve
    - &cluster --cluster=${SLUICE_CLUSTER:?give the cluster a name of its own in .env}
    - &replicas --replicas=1=replica-1:7421,2=replica-2:7421,3=replica-3:7421
    - --gateway
    - --listen=:7420
    - --certs=/certs
    - --tokens=/tokens/tokens.toml
  env_file: [{ path: secrets/environment, required: false }] # the variables that the configuration names
  tmpfs: [/tmp]
  volumes:
    - *certs
    # The directory and not the file, or a file that an editor replaces would not be seen.
    - { type: bind, source: ./secrets/tokens, target: /tokens, read_only: true, bind: { create_host_path: false } }
  healthcheck:
    test: [CMD, /sluice, ready, "localhost:7420", --ca=/certs/ca.pem]
    interval: 5s
    timeout: 5s

x-home-1-replicas: &home-1 --home-replicas=1=home-1-1:7421,2=home-1-2:7421,3=home-1-3:7421

services:
  replica-1:
    <<: *replica
    command: [serve, *cluster, *replicas, --id=1, --data=/data, --peer-listen=:7421, --certs=/certs]
    volumes: [*certs, "replica-1:/data"]
  replica-2:
    <<: *replica
    command: [serve, *cluster, *replicas, --id=2, --data=/data, --peer-listen=:7421, --certs=/certs]
    volumes: [*certs, "replica-2:/data"]
  replica-3:
    <<: *replica
    command: [serve, *cluster, *replicas, --id=3, --data=/data, --peer-listen=:7421, --certs=/certs]
    volumes: [*certs, "replica-3:/data"]

  gateway-1:
    <<: *gateway
    ports: ["127.0.0.1:7420:7420"]
  gateway-2:
    <<: *gateway
    ports: ["127.0.0.1:7430:7420"]

  # For another home, copy these three and their volumes with the next number.
  home-1-1:
    <<: *replica
    profiles: [home-1]
    command: [serve, *cluster, *replicas, --home=1, *home-1, --id=1, --data=/data, --peer-listen=:7421, --certs=/certs]
    volumes: [*certs, "home-1-1:/data"]
  home-1-2:
    <<: *replica
    profiles: [home-1]
    command: [serve, *cluster, *replicas, --home=1, *home-1, --id=2, --data=/data, --peer-listen=:7421, --certs=/certs]
    volumes: [*certs, "home-1-2:/data"]
  home-1-3:
    <<: *replica
    profiles: [home-1]
    command: [serve, *cluster, *replicas, --home=1, *home-1, --id=3, --data=/data, --peer-listen=:7421, --certs=/certs]
    volumes: [*certs, "home-1-3:/data"]

  prometheus:
    image: prom/prometheus:v3.5.0
    profiles: [monitoring]
    restart: unless-stopped
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ./alerts.yml:/etc/prometheus/alerts.yml:ro
      - { type: bind, source: ./secrets/certs/ca.pem, target: /etc/prometheus/ca.pem, read_only: true, bind: { create_host_path: false } }
      - { type: bind, source: ./secrets/metrics.token, target: /etc/prometheus/metrics.token, read_only: true, bind: { create_host_path: false } }
      - prometheus:/prometheus
  grafana:
    image: grafana/grafana:12.1.0
    profiles: [monitoring]
    restart: unless-stopped
    ports: ["127.0.0.1:3000:3000"]
    volumes:
      - ./grafana-datasource.yml:/etc/grafana/provisioning/datasources/sluice.yml:ro
      - ./grafana-dashboards.yml:/etc/grafana/provisioning/dashboards/sluice.yml:ro
      - ./dashboard.json:/etc/grafana/dashboards/sluice.json:ro

volumes:
  replica-1:
  replica-2:
  replica-3:
  home-1-1:
  home-1-2:
  home-1-3:
  prometheus:
