# See docs/install.md. It needs Kubernetes 1.31 or later, and three machines.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: quarry
resources: [service.yaml, scheduler.yaml, cache.yaml, builder.yaml]
images:
  - name: quarry
    newName: registry.example/quarry
    newTag: latest
