apiVersion: apps/v1
kind: Deployment
metadata: {name: builder}
spec:
  replicas: 4
  selector:
    matchLabels: &labels {app: quarry, role: builder}
  template:
    metadata: {labels: *labels}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30 # above term_grace
      containers:
        - name: node
          image: quarry
          command: [sh, -ec]
          args:
            - |
              [ -e node.json ] || quarry join - -o node.json </secret/token
              # With cgroups of version 2, a kill for memory takes the whole container unless each step has its own.
              if [ -e /sys/fs/cgroup/cgroup.controllers ]; then set -- --owns-cgroup; fi
              exec quarry node node.json --monitor :7410 "$@"
          workingDir: /data
          ports: [{name: monitor, containerPort: 7410}]
          readinessProbe: {httpGet: {path: /ready, port: monitor}, periodSeconds: 2}
          resources: {limits: {cpu: 8, memory: 16Gi}} # which give its slots and its steps' memory
          securityContext: {privileged: true} # to guard its steps
          volumeMounts: [{name: data, mountPath: /data}, {name: secret, mountPath: /secret}]
      volumes:
        - {name: data, emptyDir: {}}
        - {name: secret, secret: {secretName: builders, defaultMode: 0400}}
