apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: epochlog-broker
spec:
  serviceName: epochlog-nodes
  replicas: 3
  # No node is ready until others run.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: &labels {app.kubernetes.io/name: epochlog, app.kubernetes.io/component: broker}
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
        - name: broker
          image: epochlog
          envFrom:
            - configMapRef: {name: epochlog}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: EPOCHLOG_CONFIG_NODE_ROLE, value: broker}
            - {name: EPOCHLOG_CONFIG_ADVERTISED_HOST, value: $(POD_NAME).epochlog-nodes.$(NAMESPACE).svc}
            # Each role needs its own, because a node deletes the proofs of data directories that it cannot see.
            - {name: EPOCHLOG_CONFIG_PROOF_DIRECTORY, value: /host-shm/epochlog-$(NAMESPACE)-broker}
            - name: EPOCHLOG_CONFIG_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: EPOCHLOG_CONFIG_RACK
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: EPOCHLOG_CONFIG_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          resources:
            requests: {cpu: 2, memory: 4Gi}
            limits: {cpu: 2, memory: 4Gi}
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
        resources: {requests: {storage: 100Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: epochlog-broker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: epochlog, app.kubernetes.io/component: broker}
