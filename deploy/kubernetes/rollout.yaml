# A rollout of pods that start in parallel waits only for those that it has already replaced, and heeds no disruption
# budget. This has it wait for the others too. Both objects belong to the whole cluster, and serve any namespace.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: quarry-rollout}
spec:
  paramKind: {apiVersion: apps/v1, kind: StatefulSet}
  matchConstraints:
    objectSelector: {matchLabels: {app: quarry-meta}}
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}]
  matchConditions:
    # People, and drains, can still delete a pod.
    - name: by-the-rollout
      expression: request.userInfo.username in ["system:serviceaccount:kube-system:statefulset-controller", "system:kube-controller-manager"]
  variables:
    - name: isReady
      expression: oldObject.status.?conditions.orValue([]).exists(c, c.type == "Ready" && c.status == "True")
    # Scaling down is no rollout.
    - name: stays
      expression: int(oldObject.metadata.name.substring(size(params.metadata.name) + 1)) < params.spec.replicas && !has(params.metadata.deletionTimestamp)
  validations:
    - expression: "!variables.isReady || !variables.stays || params.status.?readyReplicas.orValue(0) >= params.spec.replicas"
      message: another replica is not ready, so this one stays until it is. Mend that one, or delete its pod to replace it first
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: quarry-rollout}
spec:
  policyName: quarry-rollout
  paramRef: {name: meta, parameterNotFoundAction: Allow}
  validationActions: [Deny]
