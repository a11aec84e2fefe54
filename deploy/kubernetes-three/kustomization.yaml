# For a cluster that was founded with three replicas, and is to keep them. See docs/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../kubernetes]
replicas: [{name: meta, count: 3}]
patches:
  - target: {kind: CronJob, name: init}
    patch: |
      - {op: remove, path: /spec/jobTemplate/spec/template/spec/containers/0/args/6}
      - {op: remove, path: /spec/jobTemplate/spec/template/spec/containers/0/args/5}
