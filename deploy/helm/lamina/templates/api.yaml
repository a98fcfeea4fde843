{{- $labels := include "lamina.labels" (list . "api") -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson .Values.api.service.annotations }}
spec:
  type: {{ .Values.api.service.type }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: client, port: 8000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-api
  labels: {{- $labels | nindent 4 }}
spec:
  # The count is rounded up, so at least one pod may be evicted.
  maxUnavailable: 10%
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- range $zone := .Values.zones }}
{{- $podLabels := printf "%s\nlamina/zone: %q" $labels $zone }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-api-{{ $zone }}
  labels: {{- $podLabels | nindent 4 }}
spec:
  replicas: {{ $.Values.api.replicasPerZone }}
  # An old pod stops only when a new one is ready, so a release that cannot join the store replaces none.
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 100%}
  selector:
    matchLabels: {{- $podLabels | nindent 6 }}
  template:
    metadata:
      labels: {{- $podLabels | nindent 8 }}
    spec:
      {{- include "lamina.podSettings" (list $ $zone $.Values.api) | nindent 6 }}
      {{- with $.Values.api.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      terminationGracePeriodSeconds: 45
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $podLabels | nindent 14 }}
      containers:
        - name: lamina
          {{- include "lamina.containerSettings" $ | nindent 10 }}
          args: [api]
          env:
            {{- include "lamina.env" (list $ $zone) | nindent 12 }}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # The brackets suit both IP versions.
            - {name: LAMINA_ADVERTISE, value: "[$(POD_IP)]:7100"}
            - {name: LAMINA_LISTEN, value: ":8000"}
            - {name: LAMINA_ADMIN_LISTEN, value: ":7101"}
            - {name: LAMINA_CREDENTIALS_FILE, value: /etc/lamina/credentials/credentials.toml}
            - {name: LAMINA_TLS_CERT, value: /etc/lamina/client/tls.crt}
            - {name: LAMINA_TLS_KEY, value: /etc/lamina/client/tls.key}
            - {name: LAMINA_DRAIN_DELAY, value: 8s}
            {{- with $.Values.api.backupURL }}
            - {name: LAMINA_BACKUP_URL, value: {{ quote . }}}
            {{- end }}
            {{- with $.Values.api.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          ports:
            - {name: client, containerPort: 8000}
            - {name: peer, containerPort: 7100}
            - {name: admin, containerPort: 7101}
          readinessProbe:
            # An overloaded node sheds new connections on the client port, and must stay in the Service.
            httpGet: {scheme: HTTPS, port: admin, path: /ready}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /health}
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson $.Values.api.resources }}
          volumeMounts:
            {{- include "lamina.volumeMounts" $ | nindent 12 }}
            - {name: credentials, mountPath: /etc/lamina/credentials, readOnly: true}
            - {name: client, mountPath: /etc/lamina/client, readOnly: true}
      volumes:
        {{- include "lamina.volumes" $ | nindent 8 }}
        - {name: credentials, secret: {secretName: {{ $.Values.secrets.credentials | quote }}, defaultMode: 0440}}
        - {name: client, secret: {secretName: {{ $.Values.secrets.clientCertificate | quote }}, defaultMode: 0440}}
{{- end }}
