{{- with .Values.backup.schedule }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-backup
  labels: {{- include "sluice.labels" $ | nindent 4 }}
spec:
  schedule: {{ quote . }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 3
      template:
        spec:
          {{- include "sluice.pod" (list $ $.Values.backup) | nindent 10 }}
          restartPolicy: Never
          containers:
            - {{- include "sluice.image" (list $ $.Values.backup) | nindent 14 }}
              args:
                - backup
                - {{ regexReplaceAll "\\d=" (include "sluice.addresses" (list $ 0)) "" }}
                - /backups
                - --keep={{ int $.Values.backup.keep }}
                - --certs=/certs
              volumeMounts:
                - { name: certs, mountPath: /certs, readOnly: true }
                - { name: backups, mountPath: /backups }
          volumes:
            - name: certs
              secret: { secretName: {{ quote $.Values.certsSecret }}, defaultMode: 288 }
            - name: backups
              persistentVolumeClaim: { claimName: {{ required "set backup.claim to a PersistentVolumeClaim of your own" $.Values.backup.claim | quote }} }
{{- end }}
