{{- $labels := include "lamina.labels" (list . "store") -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-store
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after the others have reached it.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: peer, port: 7000}
    - {name: admin, port: 7001}
---
# One budget covers all zones and pools.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-store
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- range $pool := .Values.store.pools }}
{{- range $zone := $.Values.zones }}
{{- $name := printf "%s-%s-%s" $.Release.Name $pool.name $zone }}
{{- if gt (len $name) 52 }}
{{- fail (printf "the StatefulSet name %s has more than 52 characters; choose a shorter release or pool name" $name) }}
{{- end }}
{{- $podLabels := printf "%s\nlamina/pool: %q\nlamina/zone: %q" $labels $pool.name $zone }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $podLabels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-store
  replicas: {{ $pool.replicasPerZone }}
  podManagementPolicy: Parallel
  # Rolling updates ignore the disruption budget, and would restart a node in every zone at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $podLabels | nindent 6 }}
  template:
    metadata:
      labels: {{- $podLabels | nindent 8 }}
    spec:
      {{- include "lamina.podSettings" (list $ $zone $.Values.store) | nindent 6 }}
      # A node flushes its write buffer before it stops.
      terminationGracePeriodSeconds: 120
      {{- if $.Values.store.requiresSeparateHosts }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      {{- end }}
      containers:
        - name: lamina
          {{- include "lamina.containerSettings" $ | nindent 10 }}
          # As a variable, the directory would also be the target of `kubectl exec ... lamina status`.
          args: [store, --data-dir=/var/lib/lamina/data]
          env:
            {{- include "lamina.env" (list $ $zone) | nindent 12 }}
            - {name: LAMINA_ADVERTISE, value: "$(LAMINA_NAME).{{ include "lamina.storeSuffix" $ }}"}
            - {name: LAMINA_ROLES, value: {{ join "," $pool.roles | quote }}}
            - {name: LAMINA_ADMIN_LISTEN, value: ":7001"}
            {{- with $.Values.store.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          ports:
            - {name: peer, containerPort: 7000}
            - {name: admin, containerPort: 7001}
          # There is no liveness probe: a restart fixes no fault of a store node, and could remove a needed replica.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /ready}
            periodSeconds: 5
            timeoutSeconds: 2
            # A node that returns needs some seconds to catch up before the next may be evicted.
            successThreshold: 6
          resources: {{ toJson $pool.resources }}
          volumeMounts:
            {{- include "lamina.volumeMounts" $ | nindent 12 }}
            - {name: data, mountPath: /var/lib/lamina}
      volumes: {{- include "lamina.volumes" $ | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $pool.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $pool.diskSize }}}
{{- end }}
{{- end }}
