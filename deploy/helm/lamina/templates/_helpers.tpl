{{/* The labels of a component. The argument is (list ROOT COMPONENT). */}}
{{- define "lamina.labels" -}}
app.kubernetes.io/name: lamina
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* The domain and port after a store pod's name. */}}
{{- define "lamina.storeSuffix" -}}
{{ .Release.Name }}-store.{{ .Release.Namespace }}.svc:7000
{{- end }}

{{/* One store node of each zone. */}}
{{- define "lamina.seeds" -}}
{{- $addresses := list }}
{{- range .Values.zones }}
{{- $addresses = append $addresses (printf "%s-%s-%s-0.%s" $.Release.Name (first $.Values.store.pools).name . (include "lamina.storeSuffix" $)) }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{/* Every store node, for `lamina init`. */}}
{{- define "lamina.storeAddresses" -}}
{{- $addresses := list }}
{{- range $pool := .Values.store.pools }}
{{- range $zone := $.Values.zones }}
{{- range until (int $pool.replicasPerZone) }}
{{- $addresses = append $addresses (printf "%s-%s-%s-%d.%s" $.Release.Name $pool.name $zone . (include "lamina.storeSuffix" $)) }}
{{- end }}
{{- end }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{/* The pod fields of both components. The argument is (list ROOT ZONE COMPONENT_VALUES). */}}
{{- define "lamina.podSettings" -}}
{{- $root := index . 0 }}
{{- $values := index . 2 -}}
nodeSelector: {{ merge (dict $root.Values.zoneLabel (index . 1)) $values.nodeSelector | toJson }}
tolerations: {{ toJson $values.tolerations }}
imagePullSecrets: {{ toJson $root.Values.image.pullSecrets }}
automountServiceAccountToken: false
# Service links would add LAMINA_ variables, which are flags.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "lamina.containerSettings" -}}
image: {{ printf "%s:%s" .Values.image.repository (default .Chart.AppVersion .Values.image.tag) | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The variables of both components. The argument is (list ROOT ZONE). */}}
{{- define "lamina.env" -}}
- {name: LAMINA_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
- {name: LAMINA_ZONE, value: {{ last . | quote }}}
{{- with (first .).Values.regionsByZone }}
- {name: LAMINA_REGION, value: {{ get . (last $) | required (printf "regionsByZone lacks zone %s" (last $)) | quote }}}
{{- end }}
- {name: LAMINA_JOIN, value: {{ include "lamina.seeds" (first .) | quote }}}
- {name: LAMINA_CERTS_DIR, value: /etc/lamina/node}
- {name: LAMINA_ADMIN_TOKEN_FILE, value: /etc/lamina/admin/token}
- {name: LAMINA_ADMIN_TLS_CERT, value: /etc/lamina/admin/tls.crt}
- {name: LAMINA_ADMIN_TLS_KEY, value: /etc/lamina/admin/tls.key}
- {name: LAMINA_LOG_JSON, value: "true"}
{{- end }}

{{- define "lamina.volumeMounts" -}}
- {name: node, mountPath: /etc/lamina/node, readOnly: true}
- {name: admin, mountPath: /etc/lamina/admin, readOnly: true}
- {name: temporary, mountPath: /tmp}
{{- end }}

{{- define "lamina.volumes" -}}
- {name: node, secret: {secretName: {{ .Values.secrets.nodeCertificates | quote }}, defaultMode: 0440}}
- {name: admin, secret: {secretName: {{ .Values.secrets.admin | quote }}, defaultMode: 0440}}
- {name: temporary, emptyDir: {}}
{{- end }}
