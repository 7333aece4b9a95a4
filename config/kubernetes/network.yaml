# Gives each node its name, also before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: epochlog-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: epochlog}
---
# The clients' bootstrap address.
apiVersion: v1
kind: Service
metadata:
  name: epochlog
spec:
  selector: {app.kubernetes.io/name: epochlog, app.kubernetes.io/component: broker}
  ports:
    - {name: kafka, port: 9092}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: epochlog
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: epochlog}
  ingress:
    - from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: epochlog}
    - from:
        - podSelector: {}
      ports:
        - {port: 9092}
        - {port: 9094}
