# Kubernetes

Plain manifests, since a chart or an operator would be more than could be checked.

- StatefulSets count from 1, so a pod has its node's name and picks its file from one secret.
- A node rewrites its file when it renews its credential. A secret is read-only, so the file is copied to the volume, and only once.
- Builders join with a group's token, as any scaling group does. Until its secret exists, their pods wait.
- There is no liveness probe. One that times out on a full machine would kill a builder for being busy.
- From version 1.28, with cgroups of version 2, the kubelet sets `memory.oom.group` on each container. A step that passed the container's limit between two looks would have killed the builder, and then the next one. So the builder owns its cgroup there, and the kernel ends a step at its own limit. Several steps can still reach the container's limit together, so the builder also clears that setting. The kernel then kills the largest process with its step. That is the builder only if no step has a larger one, as when they hold their memory in files. The other cure, the kubelet's `singleProcessOOMKill`, is often out of a user's reach.

**What was checked.** An API server and a controller manager of version 1.34.3, with no kubelet, accepted the manifests with strict validation, and made the ten pods and six claims.
Those pods' commands then ran as plain processes under root, with other paths and loopback addresses. All became ready, a cache node and a builder came back from SIGTERM, and a build succeeded.

**Not checked:** building the image, the cluster's DNS, volumes' permissions for the user without root, a guarded builder in a privileged pod, its cgroups there, and a rolling update.
