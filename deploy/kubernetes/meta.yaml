apiVersion: v1
kind: Service
metadata: {name: meta}
spec:
  clusterIP: None
  # A replica is ready only once it has reached the others, so their names must resolve before then.
  publishNotReadyAddresses: true
  selector: {app: quarry-meta}
  ports: [{name: quarry, port: 7400}, {name: https, port: 7480}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: meta}
spec:
  serviceName: meta
  # A pod is a member only by "quarry init" or "quarry member add". Five outlast a restart beside a dead one, which three do not.
  replicas: 5
  # No replica is ready alone, so all start at once. Updates still go one at a time, and rollout.yaml holds them while any is not ready.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: quarry-meta}}
  template:
    metadata: {labels: {app: quarry-meta}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          minDomains: 3
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: quarry-meta}}
      containers:
        - name: quarry
          image: quarry
          args: [meta, --data=/data/meta, --member-file=/member/meta.member, "--listen=:7400", "--http=:7480", --tls=/tls, --json]
          ports: [{name: quarry, containerPort: 7400}, {name: https, containerPort: 7480}]
          resources: {requests: {cpu: 8, memory: 3Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          # Ten minutes, for a large map on a slow disk.
          startupProbe: {httpGet: {scheme: HTTPS, port: https, path: /livez}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {scheme: HTTPS, port: https, path: /livez}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {scheme: HTTPS, port: https, path: /readyz}, timeoutSeconds: 2, periodSeconds: 2}
          volumeMounts: [{name: data, mountPath: /data}, {name: member, mountPath: /member}, {name: tls, mountPath: /tls}]
      volumes: [{name: tls, secret: {secretName: meta-tls, defaultMode: 0440}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 20Gi}}}
    # This exposes a data volume that was emptied or put back. Keep it out of snapshots.
    - metadata: {name: member}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: meta}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: quarry-meta}}
