# Gives each scheduler and cache node its address, such as scheduler-1.nodes.quarry.svc.
apiVersion: v1
kind: Service
metadata: {name: nodes}
spec:
  clusterIP: None
  # No node is ready until it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: quarry}
