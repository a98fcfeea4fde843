# docs/operate/kubernetes.md explains these values.

image:
  # Required: where deploy/build-image pushed the image.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Required: three or more values of zoneLabel. Each zone gets the same number of nodes.
zones: []
zoneLabel: topology.kubernetes.io/zone
# The region of every zone, as ZONE: REGION, if they are in three regions. See docs/operate/regions.md.
regionsByZone: {}

# The names of existing Secrets. A change of their content needs no restart.
secrets:
  # ca.crt and node.pem, from `lamina certs create`.
  nodeCertificates: lamina-node
  # token, tls.crt and tls.key, for the status page and the metrics.
  admin: lamina-admin
  # credentials.toml.
  credentials: lamina-credentials
  # tls.crt and tls.key: the certificate that clients see.
  clientCertificate: lamina-client-tls

store:
  # Each pool is one StatefulSet per zone. A large cluster has a pool for each role.
  pools:
    - name: store
      roles: [sequencer, log, storage]
      replicasPerZone: 2
      diskSize: 500Gi
      # An encrypted class with volumeBindingMode WaitForFirstConsumer. The default is the cluster's.
      storageClassName: ""
      # The cache takes about half of the memory limit. A CPU limit would add pauses.
      resources:
        requests: {cpu: 4, memory: 16Gi}
        limits: {memory: 16Gi}
  # Keeps store nodes on separate machines. Turn it off only for a trial.
  requiresSeparateHosts: true
  # Each flag is a variable: --rebuild-delay is LAMINA_REBUILD_DELAY.
  env: []
  nodeSelector: {}
  tolerations: []

api:
  replicasPerZone: 1
  # s3://BUCKET/PREFIX for the continuous backup. Without it, the cluster keeps none.
  backupURL: ""
  # An existing account, such as one that may write to the backup's bucket.
  serviceAccountName: ""
  resources:
    requests: {cpu: 4, memory: 4Gi}
    limits: {memory: 4Gi}
  service:
    type: ClusterIP
    annotations: {}
  env: []
  nodeSelector: {}
  tolerations: []
