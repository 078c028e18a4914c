{{- $labels := printf "%s\napp.kubernetes.io/component: gateway" (include "sluice.labels" .) -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  type: {{ .Values.gateway.serviceType }}
  # An attempt that was begun over plain HTTP is known only to the gateway that began it.
  sessionAffinity: ClientIP
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: clients, port: 7420 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ int .Values.gateway.count }}
  strategy:
    rollingUpdate: { maxUnavailable: 0, maxSurge: 1 }
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "sluice.pod" (list . .Values.gateway) | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - {{- include "sluice.container" (list . .Values.gateway) | nindent 10 }}
            - {{ if .Values.config }}--config=/config/sluice.toml{{ else }}--gateway{{ end }}
            - --listen=:7420
            - --tokens=/tokens/tokens.toml
          env:
            - {{ include "sluice.memoryLimit" .Values.gateway }}
            {{- range .Values.gateway.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson .Values.gateway.envFrom }}
          ports:
            - { name: clients, containerPort: 7420 }
          # A gateway answers nothing until the cluster has been founded and has a leader. This gives that a day.
          startupProbe:
            httpGet: { scheme: HTTPS, port: clients, path: /health }
            periodSeconds: 2
            failureThreshold: 43200
          livenessProbe:
            httpGet: { scheme: HTTPS, port: clients, path: /health }
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: clients, path: /ready }
            periodSeconds: 5
            timeoutSeconds: 5
          # The Service must have dropped this pod before the drain, or it would bring back the workers that are sent away.
          lifecycle:
            preStop: { sleep: { seconds: 5 } }
          volumeMounts:
            - { name: certs, mountPath: /certs, readOnly: true }
            - { name: tokens, mountPath: /tokens, readOnly: true }
            - { name: tmp, mountPath: /tmp }
            {{- if .Values.config }}
            - { name: config, mountPath: /config, readOnly: true }
            {{- end }}
            {{- range .Values.gateway.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - name: certs
          secret: { secretName: {{ quote .Values.certsSecret }}, defaultMode: 288 } # 0440
        - name: tokens
          secret: { secretName: {{ quote .Values.tokensSecret }}, defaultMode: 288 }
        - name: tmp
          emptyDir: {}
        {{- if .Values.config }}
        - name: config
          configMap: { name: {{ .Release.Name }}-config }
        {{- end }}
        {{- range .Values.gateway.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- if .Values.config }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-config
  labels: {{- $labels | nindent 4 }}
data:
  sluice.toml: {{ toJson .Values.config }}
{{- end }}
