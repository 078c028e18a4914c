# docs/deploy.md has the steps.

# The cluster's name, such as prod. It is required, and the disks remember it.
cluster: ""

image:
  repository: localhost/sluice
  tag: "" # the chart's appVersion by default
  pullPolicy: IfNotPresent
  pullSecrets: []

# Two Secrets that you make. Running pods follow changes to both.
certsSecret: sluice-certs # ca.pem, node.pem and node-key.pem, from `sluice certs`
tokensSecret: sluice-tokens # tokens.toml, from `sluice token`

# The text of the first sluice.toml, if workers do not declare all the tools. It only starts the
# cluster: afterwards set it to "" again, and make changes with `sluice config apply`.
config: ""

# How many homes there are. It may grow, and must never shrink.
# Homes take work from the orderer. There are none by default because each is three more replicas. Add them when the
# orderer's thread is the limit. journal/homes.md and journal/scale-out.md have the figures.
homes: 0

# For the three replicas of the orderer, and the three of each home.
replica:
  cpu: "2"
  memoryMiB: 2048 # the request and the limit; GOMEMLIMIT is 300 less
  storage: 20Gi
  storageClassName: ""
  # Keeps a group's replicas on different nodes, or zones. Set it to "" only to try the chart on fewer than three nodes.
  spreadOver: kubernetes.io/hostname
  nodeSelector: {}
  tolerations: []

gateway:
  count: 2
  cpu: "1"
  memoryMiB: 2048
  env: [] # the variables that the configuration names, and OpenTelemetry's
  envFrom: []
  extraVolumes: [] # for a service's ca_file, cert_file, token_file or passfile
  extraVolumeMounts: []
  serviceType: ClusterIP
  nodeSelector: {}
  tolerations: []

backup:
  # With one, such as "@hourly", a CronJob takes backups. There is none by default, since it needs a volume that outlives the replicas' own.
  schedule: ""
  claim: "" # the name of that PersistentVolumeClaim
  keep: 48
  cpu: "1"
  memoryMiB: 512
  nodeSelector: {}
  tolerations: []

monitoring:
  # A ConfigMap with the label grafana_dashboard, for Grafana's sidecar.
  dashboard: true
  # A Secret with a monitor's token under the key "token". If it is set, the chart has a ServiceMonitor for the Prometheus Operator.
  # That has Prometheus collect the metrics. It is off because it needs the Operator and a token, so set it if you run
  # the Operator. No gain was measured, and it has no journal entry.
  tokenSecret: ""
  alerts: true # with tokenSecret, a PrometheusRule has the example alerts
  labels: {} # of those two
