{{/* The name of a group's StatefulSet. It takes the root and the home's number, which is 0 for the orderer. */}}
{{- define "sluice.group" -}}
{{- $home := index . 1 -}}
{{ (first .).Release.Name }}-{{ if $home }}home-{{ $home }}{{ else }}replica{{ end }}
{{- end }}

{{/* A group's replicas, as --replicas takes them. */}}
{{- define "sluice.addresses" -}}
{{- $release := (first .).Release -}}
{{- $group := include "sluice.group" . -}}
{{- range $id := list 1 2 3 -}}
{{ if gt $id 1 }},{{ end }}{{ $id }}={{ $group }}-{{ $id }}.{{ $release.Name }}-peers.{{ $release.Namespace }}.svc:7421
{{- end }}
{{- end }}

{{- define "sluice.labels" -}}
app.kubernetes.io/name: sluice
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What every pod has. It takes the root, and .Values.replica, .Values.gateway or .Values.backup. */}}
{{- define "sluice.pod" -}}
automountServiceAccountToken: false
{{- /* Kubernetes would set variables such as SLUICE_GATEWAY_PORT. */}}
enableServiceLinks: false
terminationGracePeriodSeconds: 45
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
imagePullSecrets: {{ toJson (first .).Values.image.pullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
{{- end }}

{{/* What every container has, likewise. */}}
{{- define "sluice.image" -}}
{{- $ := first . -}}
{{- $own := last . -}}
name: sluice
image: "{{ $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}"
imagePullPolicy: {{ $.Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
resources:
  requests: { cpu: {{ quote $own.cpu }}, memory: {{ int $own.memoryMiB }}Mi }
  limits: { memory: {{ int $own.memoryMiB }}Mi }
{{- end }}

{{/* What every node's container has, likewise. It ends with the arguments that all share. */}}
{{- define "sluice.container" -}}
{{- $ := first . -}}
{{ include "sluice.image" . }}
args:
  - serve
  - --cluster={{ required "set cluster to a name of this cluster's own, such as prod" $.Values.cluster }}
  - --replicas={{ include "sluice.addresses" (list $ 0) }}
  - --certs=/certs
{{- end }}

{{/* Go does not read a container's limit, and up to 300 MiB are outside its heap. */}}
{{- define "sluice.memoryLimit" -}}
{ name: GOMEMLIMIT, value: {{ sub (int .memoryMiB) 300 }}MiB }
{{- end }}
