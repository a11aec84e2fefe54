# One planner works and the other stands by. Their pods are also where to run an administrator's commands.
apiVersion: apps/v1
kind: Deployment
metadata: {name: planner}
spec:
  replicas: 2
  selector: {matchLabels: {app: quarry-planner}}
  template:
    metadata: {labels: {app: quarry-planner}}
    spec:
      automountServiceAccountToken: false
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: quarry-planner}}
      containers:
        - name: quarry
          image: quarry
          args: [rebalance, --apply, --keep-running]
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: QUARRY_TLS, value: /tls}
            - {name: QUARRY_ENDPOINTS, value: "meta-0.meta.$(NAMESPACE).svc:7400,meta-1.meta.$(NAMESPACE).svc:7400,meta-2.meta.$(NAMESPACE).svc:7400"}
          resources: {requests: {cpu: 1, memory: 2Gi}}
          volumeMounts: [{name: tls, mountPath: /tls}]
      volumes: [{name: tls, secret: {secretName: admin-tls, defaultMode: 0440}}]
