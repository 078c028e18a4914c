apiVersion: v2
name: sluice
description: Runs AI agents' tool calls as transactions
type: application
version: 0.5.0
appVersion: 0.5.0
# A replica takes its id from the label apps.kubernetes.io/pod-index, and a gateway stops with the sleep action.
kubeVersion: ">=1.30.0-0"
