# Five controllers and three brokers in three zones. See docs/operating/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [network.yaml, controllers.yaml, brokers.yaml]
images:
  - {name: epochlog, newName: registry.example.com/epochlog, newTag: 0.5.0}
# With a hash in its name, a change of the settings would restart a broker and a controller at once, without being asked.
generatorOptions: {disableNameSuffixHash: true}
configMapGenerator:
  - name: epochlog
    literals:
      - EPOCHLOG_CONFIG_CONTROLLERS=1000@epochlog-controller-1000.epochlog-nodes:9093,1001@epochlog-controller-1001.epochlog-nodes:9093,1002@epochlog-controller-1002.epochlog-nodes:9093,1003@epochlog-controller-1003.epochlog-nodes:9093,1004@epochlog-controller-1004.epochlog-nodes:9093
      - EPOCHLOG_CONFIG_DATA_DIRECTORY=/var/lib/epochlog/data
      - EPOCHLOG_CONFIG_LISTEN_HOST=0.0.0.0
      - EPOCHLOG_CONFIG_PEER_PORT=9093
      - EPOCHLOG_CONFIG_LOG_FORMAT=json
      # Only the policy in network.yaml protects the ports. docs/operating/security.md says how to turn on TLS.
      - EPOCHLOG_CONFIG_ALLOW_UNAUTHENTICATED=true
