# Five replicas in three zones, with feed servers, planners and a backup. See docs/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: quarry
images:
  - name: quarry
    newName: registry.example/quarry
    newTag: v0.9.0
resources: [rollout.yaml, meta.yaml, feed.yaml, planner.yaml, jobs.yaml]
patches:
  # The root is read-only, and a sink or a watch that is far behind needs a temporary folder.
  - target: {group: apps}
    patch: |
      - {op: add, path: /spec/template/spec/volumes/-, value: {name: tmp, emptyDir: {}}}
      - {op: add, path: /spec/template/spec/containers/0/volumeMounts/-, value: {name: tmp, mountPath: /tmp}}
replacements:
  # Every pod is confined as the replicas' are.
  - source: {kind: StatefulSet, name: meta, fieldPath: spec.template.spec.securityContext}
    targets:
      - {select: {group: apps}, fieldPaths: [spec.template.spec.securityContext], options: {create: true}}
      - {select: {kind: CronJob}, fieldPaths: [spec.jobTemplate.spec.template.spec.securityContext], options: {create: true}}
  - source: {kind: StatefulSet, name: meta, fieldPath: spec.template.spec.containers.0.securityContext}
    targets:
      - {select: {group: apps}, fieldPaths: [spec.template.spec.containers.0.securityContext], options: {create: true}}
      - {select: {kind: CronJob}, fieldPaths: [spec.jobTemplate.spec.template.spec.containers.0.securityContext], options: {create: true}}
  # The jobs reach the cluster as the planners do.
  - source: {kind: Deployment, name: planner, fieldPath: spec.template.spec.containers.0.env}
    targets:
      - {select: {kind: CronJob}, fieldPaths: [spec.jobTemplate.spec.template.spec.containers.0.env], options: {create: true}}
