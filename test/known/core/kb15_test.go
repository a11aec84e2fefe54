//go:build known

package cases

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

// storeBehindReaders sends a new store's first report to a replica that has room for 512 connections, beside
// readers that dial again when they are closed. Fewer of them than that may be turned away ahead of the store.
func storeBehindReaders(t *testing.T, readers int) (took time.Duration) {
	k := emptyCluster(t)
	r := k.newReplica()
	r.wrap = []string{"prlimit", "--nofile=1024"}
	r.start()
	k.found()

	var crowd sync.WaitGroup
	defer crowd.Wait()
	ctx, stop := context.WithTimeout(t.Context(), 4*patience)
	defer stop()
	var dials atomic.Int64
	for range readers {
		crowd.Go(func() {
			for ctx.Err() == nil {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", r.address)
				if err != nil {
					return
				}
				dials.Add(1)
				release := context.AfterFunc(ctx, func() { _ = conn.Close() })
				_, _ = io.WriteString(conn, "QMC1")
				_, _ = io.Copy(io.Discard, conn)
				release()
				_ = conn.Close()
			}
		})
	}
	eventually(t, "every reader has dialled", func() bool { return dials.Load() >= int64(readers) })

	began, before := time.Now(), dials.Load()
	c := k.connect()
	answered := make(chan struct{}, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) { answered <- struct{}{} }})
	defer reporter.Close()
	require.NoError(t, reporter.Heartbeat(new(report(1, "a", 1)), 0))
	select {
	case <-answered:
	case <-time.After(patience):
		t.Fatal("the store got no answer")
	}
	if ahead := dials.Load() - before; ahead >= 512 {
		t.Fatalf("%d readers were turned away while the store waited for its first answer", ahead)
	}
	return time.Since(began)
}

func TestKB15_AStoreThatDialsDoesNotWaitBehindReadersThatHaveNoRoom(t *testing.T) {
	if took := storeBehindReaders(t, 3000); took > time.Second {
		t.Fatalf("the store waited %v for its first answer", took)
	}
}

func TestKB15_Control(t *testing.T) { storeBehindReaders(t, 300) }
