//go:build known

package cases

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
)

// A second sink, which sends to a folder, looks at the subscription before or after the first has saved its webhook.
func twoSinksStart(t *testing.T, together bool) {
	k, put := fedCluster(t)
	k.mustRun("subscription", "create", "out")
	hook := newReceiver(t, "Quarry-Subscription-Id", nil)
	resuming, noteResuming := context.WithCancel(k.ctx)
	saved, noteSaved := context.WithCancel(k.ctx)
	relay := k.relay(func(sent []byte) {
		// Of a sink's first calls, only the one that takes the subscription over has its whole name.
		if bytes.Contains(sent, []byte("\x03out")) {
			noteResuming()
			<-saved.Done()
		}
	})
	c, err := client.New(client.Config{Endpoints: []string{relay}, OnlyEndpoints: true})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	to, _, err := sink.Config{URL: t.TempDir(), Subscription: "out", Logger: slog.Default()}.Destination()
	require.NoError(t, err)
	ended := make(chan error, 1)
	second := func() { ended <- (&sink.Sink{Client: c, Name: "out", To: to, Logger: slog.Default()}).Run(k.ctx) }
	if together {
		go second()
		<-resuming.Done()
	}
	k.startSink("first", hook.url)
	eventually(t, "a marker comes", hook.passed(put("a")))
	noteSaved()
	if !together {
		go second()
	}
	require.ErrorContains(t, <-ended, "have gone to another destination")
	if !harness.Within(20*time.Second, hook.passed(put("b"))) {
		t.Error("the first sink has ended too")
	}
}

// relay returns an address that leads to the first replica. What is sent there passes once inspect has returned.
func (k *cluster) relay(inspect inspector) string {
	listener, err := net.Listen("tcp", k.newAddress())
	require.NoError(k.t, err)
	k.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", k.endpoints()[0])
			if err != nil {
				_ = near.Close()
				continue
			}
			go func() { _, _ = io.Copy(io.MultiWriter(inspect, far), near); _ = far.Close() }()
			go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
		}
	}()
	return listener.Addr().String()
}

type inspector func(sent []byte)

func (inspect inspector) Write(sent []byte) (int, error) {
	inspect(sent)
	return len(sent), nil
}

func TestLF2_OfTwoSinksThatStartTogetherOneGoesOn(t *testing.T) { twoSinksStart(t, true) }
func TestLF2_Control(t *testing.T)                              { twoSinksStart(t, false) }
