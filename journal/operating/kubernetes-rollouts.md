# Rollouts on Kubernetes

## The problem

No replica is ready alone, so the set starts its pods in parallel. Its rollout then waits only for the pods that it has already replaced, which are the higher ones, and disruption budgets
do not apply to it. With `meta-0` not ready, a restart deleted `meta-2` in four runs of four, and so took the majority away.

| Option | Verdict |
|---|---|
| `OrderedReady` | `meta-1` is not made until `meta-0` is ready, which it never is alone. Nor is a lost pod made again while a lower one is down |
| `maxUnavailable: 1` | It is what is wanted, but behind a feature gate that is off in 1.34 |
| A hook that delays the stop until it is safe | The grace period bounds it, the pod cannot be called back, and stopping all three would wait for ever |
| `OnDelete`, and a program that evicts old pods under the budget | A new server with rights over pods, and `kubectl rollout status` no longer works |
| **An admission policy that refuses the controller's delete while the set has a pod that is not ready** | Thirty lines of manifest, stable since 1.30. The controller tries again by itself, and its events give the reason |

Only the last was built. The policy reads the set's own status, which the controller saves even after a delete has failed, so a pod that turns ready lets the rollout go on.
It spares deletes by people, pods that are not ready, and scaling down.

It is in force about a second after it is applied, and a rollout begins at once. So the one upgrade that brings it is not covered, and the manual asks for ready pods then.
A replica that fails in the seconds before its probe says so is not covered either, as it would not be by any way of waiting.

## Upgrades

The upgrade from v0.6.0 never began, since it added a volume claim to pods that the new set had adopted. Those programs can no longer run beside new ones, so the step is now to delete the set
with its pods. From v0.7.0 nothing that is immutable changes, and one `kubectl apply` does it all. That replaces the feed servers before the replicas, so a test holds a new feed server to old replicas.

## The test

`TestUpgradeOnKubernetesEndsByItselfAndKeepsAMajority` runs etcd, an API server and a controller manager of 1.34, and plays the kubelet: each server's pod is a real process of the release that its image
names, ready when its own probe says so, under reports and lookups that are checked. It takes 23 s on three cores.
