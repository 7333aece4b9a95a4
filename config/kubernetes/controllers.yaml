apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: epochlog-controller
spec:
  serviceName: epochlog-nodes
  replicas: 5
  ordinals: {start: 1000}
  # No node is ready until others run.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: &labels {app.kubernetes.io/name: epochlog, app.kubernetes.io/component: controller}
  template:
    metadata:
      labels: *labels
    spec:
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext: {runAsNonRoot: true, fsGroup: 9092, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: *labels}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: *labels}
      containers:
        - name: controller
          image: epochlog
          envFrom:
            - configMapRef: {name: epochlog}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: EPOCHLOG_CONFIG_NODE_ROLE, value: controller}
            - {name: EPOCHLOG_CONFIG_ADVERTISED_HOST, value: $(POD_NAME).epochlog-nodes.$(NAMESPACE).svc}
            # Each role needs its own, because a node deletes the proofs of data directories that it cannot see.
            - {name: EPOCHLOG_CONFIG_PROOF_DIRECTORY, value: /host-shm/epochlog-$(NAMESPACE)-controller}
            - name: EPOCHLOG_CONFIG_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          resources:
            requests: {cpu: 1, memory: 3Gi}
            limits: {cpu: 1, memory: 3Gi}
          livenessProbe:
            httpGet: {path: /health/live, port: 9094}
            initialDelaySeconds: 30
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health/ready, port: 9094}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/epochlog}
            - {name: temporary, mountPath: /tmp}
            - {name: host-shm, mountPath: /host-shm}
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}
      volumes:
        - {name: temporary, emptyDir: {}}
        # Proof files must outlive the pod, but not a reboot.
        - {name: host-shm, hostPath: {path: /dev/shm, type: Directory}}
        - {name: machine-id, hostPath: {path: /etc/machine-id, type: File}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources: {requests: {storage: 10Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: epochlog-controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: epochlog, app.kubernetes.io/component: controller}
