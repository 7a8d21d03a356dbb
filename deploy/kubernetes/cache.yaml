apiVersion: apps/v1
kind: StatefulSet
metadata: {name: cache}
spec:
  # Another number needs a change of members too: see docs/changing.md.
  replicas: 3
  ordinals: {start: 1} # so each pod has its node's name
  serviceName: nodes
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels {app: quarry, role: cache}
  template:
    metadata: {labels: *labels}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: *labels}}
      containers:
        - name: node
          image: quarry
          command: [sh, -ec]
          args:
            # The node writes its renewed credential to its file, so that is copied only once.
            - |
              if [ ! -e node.json ]; then
                install -m 600 "/secret/$NAME.json" new.json
                sync new.json
                mv new.json node.json
              fi
              exec quarry node node.json --monitor :7410
          workingDir: /data
          env:
            - {name: NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports: [{name: monitor, containerPort: 7410}]
          readinessProbe: {httpGet: {path: /ready, port: monitor}, periodSeconds: 2}
          resources: {requests: {cpu: 2, memory: 4Gi}}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: data, mountPath: /data}, {name: secret, mountPath: /secret}]
      volumes:
        - name: secret
          secret:
            secretName: nodes
            defaultMode: 0440
            items:
              - {key: cache-1.json, path: cache-1.json}
              - {key: cache-2.json, path: cache-2.json}
              - {key: cache-3.json, path: cache-3.json}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cache}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: quarry, role: cache}
