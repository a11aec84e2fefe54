//go:build known

package cases

import (
	"path/filepath"
	"testing"
)

// servesWith restarts member 2 of 2 with the certificate of that name.
func servesWith(t *testing.T, certificate string) bool {
	k, dir := emptyCluster(t), t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	k.mustRun("certs", "admin", in("admin"), "--ca", in("ca"))
	for _, name := range []string{"meta1", "meta2"} {
		k.mustRun("certs", "replica", in(name), "--ca", in("ca"), "--hosts", k.host)
		r := k.newReplica()
		r.flags = []string{"--tls", in(name)}
		r.start()
	}
	k.mustRun(append([]string{"init", "--tls", in("admin")}, k.endpoints()...)...)
	await := []string{"status", "--tls", in("admin"), "--wait", patience.String()}
	k.mustRun(await...)

	second := k.replicas[1]
	second.Stop()
	second.flags = []string{"--tls", in(certificate)}
	second.start()
	_, err := k.run(await...)
	return err == nil
}

func TestKC25_OneReplicasCertificateDoesNotServeAsAnother(t *testing.T) {
	if servesWith(t, "meta1") {
		t.Fatal("member 2 serves with the certificate of member 1")
	}
}

func TestKC25_Control(t *testing.T) {
	if !servesWith(t, "meta2") {
		t.Fatal("member 2 does not serve with its own certificate")
	}
}
