# This runs only when asked. After the loss of every disk, a job that ran by itself would found an empty cluster.
apiVersion: batch/v1
kind: CronJob
metadata: {name: init}
spec:
  schedule: "@yearly"
  suspend: true
  jobTemplate:
    spec:
      template:
        spec:
          automountServiceAccountToken: false
          restartPolicy: OnFailure
          containers:
            - name: quarry
              image: quarry
              args:
                - init
                - --timeout=10m
                - meta-0.meta.$(NAMESPACE).svc:7400
                - meta-1.meta.$(NAMESPACE).svc:7400
                - meta-2.meta.$(NAMESPACE).svc:7400
                - meta-3.meta.$(NAMESPACE).svc:7400
                - meta-4.meta.$(NAMESPACE).svc:7400
              volumeMounts: [{name: tls, mountPath: /tls}]
          volumes: [{name: tls, secret: {secretName: admin-tls, defaultMode: 0440}}]
---
apiVersion: batch/v1
kind: CronJob
metadata: {name: backup}
spec:
  schedule: "@hourly"
  concurrencyPolicy: Replace
  jobTemplate:
    spec:
      template:
        spec:
          automountServiceAccountToken: false
          restartPolicy: OnFailure
          containers:
            - name: quarry
              image: quarry
              args: [backup, /backup/map.backup]
              # A backup to S3 waits in /tmp until it is whole.
              volumeMounts: [{name: backup, mountPath: /backup}, {name: tls, mountPath: /tls}, {name: tmp, mountPath: /tmp}]
          volumes:
            - {name: backup, persistentVolumeClaim: {claimName: backup}}
            - {name: tls, secret: {secretName: admin-tls, defaultMode: 0440}}
            - {name: tmp, emptyDir: {}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: backup}
spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
