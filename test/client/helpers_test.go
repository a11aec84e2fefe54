package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

// store is store 1 of a test cluster, with stores 2 and 3 registered beside it.
type store struct {
	*testing.T
	*client.Client
	cluster  *replicatest.Cluster
	reporter *client.Reporter
	answers  chan client.Answer
}

func newStore(t *testing.T, replicas int) *store {
	t.Parallel()
	return newStoreAlone(t, replicas)
}

// newStoreAlone is for a test whose load would starve the others in this process.
func newStoreAlone(t *testing.T, replicas int) *store {
	cluster := replicatest.Start(t, replicas)
	s := &store{T: t, Client: cluster.Client(), cluster: cluster, answers: make(chan client.Answer, 1<<16)}
	for id := range uint64(3) {
		require.NoError(t, s.RegisterStore(t.Context(), client.Store{ID: id + 1, Address: fmt.Sprintf("store%d:1", id+1)}))
	}
	s.reporter = s.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, a := range answers {
			s.answers <- a
		}
	}})
	return s
}

// syncWasSlow reports whether a leader refused to hand over, as it rightly does if its successor is slow to save an entry.
func syncWasSlow(err error) bool { return err != nil && strings.Contains(err.Error(), " answering") }

func keys(start, end string) region.Range {
	return region.Range{Start: []byte(start), End: []byte(end)}
}

func piece(id uint64, start, end string, version, bytes uint64) region.Report {
	return region.Report{Region: region.Region{
		ID: id, Range: keys(start, end), Epoch: region.Epoch{Version: version}, Leader: 1, Term: 1, Peers: []uint64{1, 2}, Bytes: bytes,
	}}
}

func (s *store) announce(pieces ...region.Report) []client.Answer {
	require.NoError(s, s.reporter.Announce(pieces, 0))
	answers := make([]client.Answer, len(pieces))
	for i := range answers {
		answers[i] = <-s.answers
	}
	return answers
}

func (s *store) save(pieces ...region.Report) {
	for _, a := range s.announce(pieces...) {
		require.NoError(s, a.Err)
	}
}

func (s *store) heartbeat(report region.Report) client.Answer {
	require.NoError(s, s.reporter.Heartbeat(&report, 0))
	return <-s.answers
}

// tiles returns count regions of 10 bytes each that cover the keyspace. Region i+1 starts at key(i).
func tiles(count int) []region.Report {
	pieces := make([]region.Report, count)
	for i := range pieces {
		pieces[i] = piece(uint64(i+1), key(i), key(i+1), 1, 10)
	}
	pieces[0].Range.Start, pieces[count-1].Range.End = nil, nil
	return pieces
}

func key(i int) string { return fmt.Sprintf("k%06d", i) }

// describe lists the map as "ID[start,end)version", with ID 0 for a gap.
func describe(t *testing.T, c *client.Client, r region.Range, filter region.Filter) (spans []string) {
	for span, err := range c.Scan(t.Context(), r, filter) {
		require.NoError(t, err)
		spans = append(spans, fmt.Sprintf("%d[%s,%s)%d", span.ID, span.Range.Start, span.Range.End, span.Epoch.Version))
	}
	return spans
}
