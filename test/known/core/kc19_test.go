//go:build known

package cases

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The command runs for about a millisecond in every second, as on a machine that is very short of cores.
func TestKC19_SometimesAStarvedStatusCallsServingReplicasUnreachable(t *testing.T) {
	k := newCluster(t, 3)
	k.mustServe("at first", k.replicas...)
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	defer cancel()
	var output strings.Builder
	status := quarry(ctx, nil, "status", "--endpoints", strings.Join(k.endpoints(), ","))
	status.Stdout, status.Stderr = &output, &output
	must(t, status.Start())
	go func() {
		for status.Process.Signal(syscall.SIGSTOP) == nil {
			time.Sleep(time.Second)
			_ = status.Process.Signal(syscall.SIGCONT)
			time.Sleep(time.Millisecond)
		}
	}()
	_ = status.Wait()
	k.mustServe("afterwards", k.replicas...)
	if strings.Contains(output.String(), "unreachable") {
		t.Fatal(output.String())
	}
}

func TestKC19_Control(t *testing.T) {
	k := newCluster(t, 3)
	eventually(t, "status reaches every replica", func() bool {
		output, _ := k.run("status")
		return strings.Contains(output, k.replicas[2].address) && !strings.Contains(output, "unreachable")
	})
}
