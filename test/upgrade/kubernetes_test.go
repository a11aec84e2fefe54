//go:build upgrade

package upgrade

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/test/harness"
)

// kubernetes is a real etcd, API server and controller manager, with no node.
type kubernetes struct {
	t         *testing.T
	bins, dir string
}

func startKubernetes(t *testing.T) *kubernetes {
	bins, err := filepath.Abs("../../bin/kubernetes/bin")
	require.NoError(t, err)
	require.DirExists(t, bins, ".ci/run installs it")
	k, host := &kubernetes{t: t, bins: bins, dir: t.TempDir()}, harness.OwnLoopback()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"accounts.key": string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
		"tokens.csv":   "secret,admin,1,system:masters\n",
		"kubeconfig": `{apiVersion: v1, kind: Config, current-context: test, users: [{name: admin, user: {token: secret}}],
  clusters: [{name: test, cluster: {server: "https://` + host + `:26443", certificate-authority: api/apiserver.crt}}],
  contexts: [{name: test, context: {cluster: test, user: admin, namespace: quarry}}]}`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(k.dir, name), []byte(text), 0o600))
	}
	k.serve("etcd --listen-client-urls=http://%s:22379 --advertise-client-urls=http://%[1]s:22379 --listen-peer-urls=http://%[1]s:22380 "+
		"--initial-advertise-peer-urls=http://%[1]s:22380 --initial-cluster=default=http://%[1]s:22380", host)
	k.serve("kube-apiserver --etcd-servers=http://%s:22379 --bind-address=%[1]s --advertise-address=%[1]s --secure-port=26443 --endpoint-reconciler-type=none "+
		"--cert-dir=api --token-auth-file=tokens.csv --service-account-issuer=test --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key", host)
	k.do("get --raw /readyz")
	k.serve("kube-controller-manager --kubeconfig=kubeconfig --leader-elect=false --secure-port=0 --use-service-account-credentials --controllers=%s",
		"statefulset,deployment,replicaset,serviceaccount")
	k.do("create namespace quarry")
	k.do("label --overwrite namespace quarry pod-security.kubernetes.io/enforce=restricted pod-security.kubernetes.io/warn=restricted")
	return k
}

func (k *kubernetes) command(ctx context.Context, line []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(k.bins, line[0]), line[1:]...)
	cmd.Dir, cmd.Env = k.dir, []string{"HOME=" + k.dir, "KUBECONFIG=" + filepath.Join(k.dir, "kubeconfig"), "GOMAXPROCS=2"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// serve starts a program again whenever it ends, since these give up on a busy machine.
func (k *kubernetes) serve(format string, values ...any) {
	line := strings.Fields(fmt.Sprintf(format, values...))
	var running sync.WaitGroup
	var said []byte
	running.Go(func() {
		for ctx := k.t.Context(); ctx.Err() == nil; wake.Sleep(ctx, time.Second) {
			said, _ = k.command(ctx, line).CombinedOutput()
		}
	})
	k.t.Cleanup(func() {
		if running.Wait(); k.t.Failed() {
			k.t.Logf("%s:\n%s", line[0], said[max(0, len(said)-3000):])
		}
	})
}

// try runs kubectl once, and returns its results or else its complaint.
func (k *kubernetes) try(args ...string) (string, error) {
	cmd := k.command(k.t.Context(), append([]string{"kubectl", "--request-timeout=30s"}, args...))
	var complaint strings.Builder
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return complaint.String(), err
	}
	return string(output), nil
}

// do runs kubectl until it succeeds, or finds that an earlier try has.
func (k *kubernetes) do(line string) string {
	k.t.Helper()
	for deadline := time.Now().Add(3 * harness.Patience); ; time.Sleep(250 * time.Millisecond) {
		output, err := k.try(strings.Fields(line)...)
		if err == nil || strings.Contains(output, "(AlreadyExists)") {
			return output
		}
		require.True(k.t, time.Now().Before(deadline), "kubectl %s: %v\n%s", line, err, output)
	}
}
