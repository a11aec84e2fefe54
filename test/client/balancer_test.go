package client_test

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// balancer gives each connection to the next of the replicas.
func balancer(t *testing.T, replicas []string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for i := 0; ; i++ {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", replicas[i%len(replicas)]); err == nil {
				go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestOneAddressForAllReplicasServesEveryClient(t *testing.T) {
	s := newStore(t, 3)
	address := balancer(t, s.cluster.Endpoints)
	for counter := range uint64(12) {
		c, err := client.New(client.Config{Endpoints: []string{address}})
		require.NoError(t, err)
		require.NoError(t, c.SetRetention(t.Context(), 1<<42))
		verdict := make(chan region.Verdict, 1)
		reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { verdict <- answers[0].Verdict }})
		require.NoError(t, reporter.Announce([]region.Report{sized(1, counter, counter+1)}, 0))
		require.Equal(t, region.Saved, <-verdict)
		span, err := c.Locate(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, counter+1, span.Bytes)
		c.Close()
	}
}
