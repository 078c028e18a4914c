{{- if .Values.monitoring.dashboard }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels:
    {{- include "sluice.labels" . | nindent 4 }}
    grafana_dashboard: "1"
data:
  sluice.json: {{ .Files.Get "dashboard.json" | toJson }}
{{- end }}
{{- with .Values.monitoring.tokenSecret }}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ $.Release.Name }}
  labels:
    {{- include "sluice.labels" $ | nindent 4 }}
    {{- with $.Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels:
      {{- include "sluice.labels" $ | nindent 6 }}
      app.kubernetes.io/component: gateway
  endpoints:
    - port: clients
      scheme: https
      authorization:
        credentials: { name: {{ quote . }}, key: token }
      tlsConfig:
        serverName: {{ $.Release.Name }}.{{ $.Release.Namespace }}.svc
        ca:
          secret: { name: {{ quote $.Values.certsSecret }}, key: ca.pem }
{{- end }}
{{- if and .Values.monitoring.tokenSecret .Values.monitoring.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "sluice.labels" . | nindent 4 }}
    {{- with .Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec: {{ .Files.Get "alerts.yml" | fromYaml | toJson }}
{{- end }}
