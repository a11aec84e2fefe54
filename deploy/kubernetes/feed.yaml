apiVersion: v1
kind: Service
metadata: {name: feed}
spec:
  clusterIP: None
  # Subscribers choose among feed servers by themselves.
  publishNotReadyAddresses: true
  selector: {app: quarry-feed}
  ports: [{name: quarry, port: 7500}, {name: https, port: 7580}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: feed}
spec:
  serviceName: feed
  replicas: 2
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: quarry-feed}}
  template:
    metadata: {labels: {app: quarry-feed}}
    spec:
      automountServiceAccountToken: false
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: quarry-feed}}
      containers:
        - name: quarry
          image: quarry
          args: [feed, --data=/data/feed, "--listen=:7500", "--http=:7580", --tls=/tls, --json, --memory=1.5GiB, --log-disk=16GiB]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: QUARRY_ADVERTISE, value: "$(POD).feed.$(NAMESPACE).svc:7500"}
            - {name: QUARRY_ENDPOINTS, value: "meta-0.meta.$(NAMESPACE).svc:7400,meta-1.meta.$(NAMESPACE).svc:7400,meta-2.meta.$(NAMESPACE).svc:7400"}
          ports: [{name: quarry, containerPort: 7500}, {name: https, containerPort: 7580}]
          resources: {requests: {cpu: 4, memory: 2Gi, ephemeral-storage: 20Gi}}
          livenessProbe: {httpGet: {scheme: HTTPS, port: https, path: /livez}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: https, path: /readyz}, timeoutSeconds: 2, periodSeconds: 2}
          volumeMounts: [{name: data, mountPath: /data}, {name: tls, mountPath: /tls}]
      volumes: [{name: data, emptyDir: {}}, {name: tls, secret: {secretName: feed-tls, defaultMode: 0440}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: feed}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: quarry-feed}}
