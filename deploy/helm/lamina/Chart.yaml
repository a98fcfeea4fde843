apiVersion: v2
name: lamina
description: A DynamoDB-compatible table service with strictly serializable calls
type: application
version: 0.4.0
appVersion: v0.4.0
kubeVersion: ">=1.27.0-0"
