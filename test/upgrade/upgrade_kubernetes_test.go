//go:build upgrade

package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

type pod struct {
	Metadata struct{ Name, UID string }
	Spec     struct {
		Containers []struct {
			Image        string
			VolumeMounts []struct{ MountPath string }
		}
	}
	Status struct {
		Conditions []struct{ Type, Status string }
	}
}

func (p pod) isReady() bool {
	return slices.Contains(p.Status.Conditions, struct{ Type, Status string }{"Ready", "True"})
}

func (p pod) isOld() bool { return strings.HasSuffix(p.Spec.Containers[0].Image, ":v0.8.0") }

// kubelet runs the servers' pods as processes of a local cluster, by name and image. Other pods are only marked as ready.
type kubelet struct {
	*kubernetes
	released, current string
	processes         map[string]*localcluster.Process
	// running has the UID of the pod that each process is. down has those that have yet to be ready since they stopped.
	running map[string]string
	down    map[string]bool
	// broken is a pod that does not start.
	broken string
}

// tend makes one pass, and returns the pods as they were before it. It fails if a replica must stop while another is down.
func (k *kubelet) tend() []pod {
	var list struct{ Items []pod }
	require.NoError(k.t, json.Unmarshal([]byte(k.do("get pods -o json")), &list))
	for name, uid := range k.running {
		if slices.ContainsFunc(list.Items, func(p pod) bool { return p.Metadata.UID == uid }) {
			continue
		}
		for other, down := range k.down {
			require.False(k.t, down && other != name && strings.HasPrefix(name, "meta") && strings.HasPrefix(other, "meta"), "%s is deleted while %s is down", name, other)
		}
		k.stop(name)
	}
	for _, p := range list.Items {
		name := p.Metadata.Name
		process := k.processes[name]
		if process != nil && k.running[name] == "" && name != k.broken {
			process.SetBinary(map[bool]string{true: k.released, false: k.current}[p.isOld()])
			require.NoError(k.t, process.Start())
			k.running[name] = p.Metadata.UID
		}
		if process != nil && k.down[name] && name != k.broken {
			status, _ := harness.Get(k.t, nil, "http://"+process.HTTPAddr+"/readyz")
			k.down[name] = status != http.StatusOK
		}
		if ready := !k.down[name]; ready != p.isReady() {
			// If this fails, the next pass tries again.
			_, _ = k.try("patch", "pod", name, "--subresource=status", "--type=merge", "-p", fmt.Sprintf(
				`{"metadata": {"uid": %q}, "status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": "2025-01-01T00:00:00Z"}]}}`,
				p.Metadata.UID, map[bool]string{true: "True", false: "False"}[ready]))
		}
	}
	return list.Items
}

func (k *kubelet) stop(name string) {
	k.processes[name].Stop()
	delete(k.running, name)
	k.down[name] = true
}

func (k *kubelet) await(what string, done func([]pod) bool) (pods []pod) {
	k.t.Helper()
	for deadline := time.Now().Add(3 * harness.Patience); ; time.Sleep(100 * time.Millisecond) {
		if pods = k.tend(); done(pods) {
			return pods
		}
		require.True(k.t, time.Now().Before(deadline), "%s:\n%+v", what, pods)
	}
}

// all waits for the replicas, two feed servers and two planners to be ready, and as wanted.
func all(replicas int, wanted func(pod) bool) func([]pod) bool {
	return func(pods []pod) bool {
		return len(pods) == replicas+4 && !slices.ContainsFunc(pods, func(p pod) bool { return !p.isReady() || !wanted(p) })
	}
}

func requireInitNames(k *kubelet, replicas int) {
	args := k.do("get cronjob init -o jsonpath={.spec.jobTemplate.spec.template.spec.containers[0].args}")
	require.Equal(k.t, replicas, strings.Count(args, ".svc:7400"), args)
	require.Contains(k.t, args, fmt.Sprint("meta-", replicas-1))
}

func TestUpgradeOnKubernetesEndsByItselfAndKeepsAMajority(t *testing.T) {
	t.Parallel()
	old := lastRelease.source(t)
	k := &kubelet{released: lastRelease.build(t), processes: map[string]*localcluster.Process{}, running: map[string]string{}, down: map[string]bool{}}
	var err error
	k.current, err = os.Executable()
	require.NoError(t, err)
	today, err := filepath.Abs("../..")
	require.NoError(t, err)
	k.kubernetes = startKubernetes(t)
	c := harness.StartCluster(t, localcluster.Config{Binary: k.released, Unpinned: true})
	for i, p := range c.Replicas {
		k.processes[fmt.Sprint("meta-", i)] = p
	}
	for _, name := range []string{"feed-0", "feed-1"} {
		k.processes[name], err = c.StartFeed()
		require.NoError(t, err)
	}
	apply := func(folder string) { k.do("apply --validate=strict --warnings-as-errors -k " + folder) }
	apply(old + "/deploy/kubernetes")
	k.await("the last release runs", all(3, pod.isOld))
	load := c.StartLoad()

	apply(today + "/deploy/kubernetes-three")
	requireInitNames(k, 3)
	upgraded := k.await("every pod is upgraded", all(3, func(p pod) bool { return !p.isOld() }))
	awaitVersion(c, state.Newest)
	for _, p := range upgraded {
		require.Contains(t, p.Spec.Containers[0].VolumeMounts, struct{ MountPath string }{"/tmp"}, p.Metadata.Name)
	}

	// A rollout begins with the last pod, and by itself would not look at the first.
	const held = "another replica is not ready"
	k.broken = "meta-0"
	k.stop(k.broken)
	k.await("the API server knows of it", func([]pod) bool {
		said, _ := k.try("delete", "pod", "meta-2", "--dry-run=server", "--as=system:kube-controller-manager")
		return strings.Contains(said, held)
	})
	k.do("delete events --all")
	k.do("set env statefulset/meta QUARRY_LOG_LEVEL=info")
	k.await("the rollout says why it waits", func([]pod) bool {
		return strings.Contains(k.do("get events --field-selector=reason=FailedDelete"), held)
	})
	load.WaitForProgress()

	k.broken = ""
	k.await("the rollout goes on", all(3, func(p pod) bool {
		return !strings.HasPrefix(p.Metadata.Name, "meta") || !slices.ContainsFunc(upgraded, func(before pod) bool { return before.Metadata == p.Metadata })
	}))
	load.WaitForProgress()

	// The cluster grows to five. The apply changes no pod's settings, so nothing restarts.
	var added []*localcluster.Process
	for _, name := range []string{"meta-3", "meta-4"} {
		added = append(added, c.StartSpare())
		k.processes[name] = added[len(added)-1]
		k.stop(name)
	}
	apply(today + "/deploy/kubernetes")
	requireInitNames(k, 5)
	k.await("the new pods run", func([]pod) bool { return k.running["meta-3"] != "" && k.running["meta-4"] != "" })
	for _, p := range added {
		c.Quarry("member", "add", p.Addr)
	}
	k.await("five replicas are ready", all(5, func(p pod) bool { return !p.isOld() }))
	load.WaitForProgress()
	load.Finish(c, c.MemberAddresses()...)

	// A restore scales the replicas to none.
	k.do("scale statefulset/meta --replicas=0")
	clear(k.running)
	clear(k.processes)
	k.await("no replica is left", func(pods []pod) bool { return len(pods) == 4 })
}

// One "kubectl apply" replaces the feed servers without waiting for the replicas.
func TestUpgradeMayBeginWithAFeedServer(t *testing.T) {
	t.Parallel()
	current, err := os.Executable()
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Config{Binary: lastRelease.build(t), Replicas: 1})
	server, err := c.StartFeed()
	require.NoError(t, err)
	store := c.StartNode(1)
	store.Lead(storefeed.Handover{}, 1)
	feed, err := c.NewClient(c.Endpoints()...).Subscribe(t.Context(), client.SubscribeOptions{})
	require.NoError(t, err)
	defer feed.Close()
	server.Stop()
	server.SetBinary(current)
	require.NoError(t, server.Start())
	changes, err := harness.ReadThrough(feed, store.Put([]byte("value"), []byte("key")))
	require.NoError(t, err)
	require.Positive(t, changes)
}
