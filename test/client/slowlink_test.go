package client_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// slowLink forwards connections to address, and passes on about bytesPerSecond of each, either way.
func slowLink(t *testing.T, address string, bytesPerSecond int64) string {
	listener := listen(t)
	pass := func(to io.WriteCloser, from io.Reader) {
		defer to.Close()
		buf := make([]byte, bytesPerSecond/50)
		for err := error(nil); err == nil; {
			var n int
			if n, err = from.Read(buf); err == nil {
				time.Sleep(time.Duration(int64(n) * int64(time.Second) / bytesPerSecond))
				_, err = to.Write(buf[:n])
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", address); err == nil {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

func TestASplitIsAnsweredThoughAPingBehindItIsLate(t *testing.T) {
	s := newStore(t, 1)
	pieces := tiles(400)
	for i := 1; i < len(pieces); i++ {
		boundary := append([]byte(key(i)), make([]byte, 4<<10)...)
		pieces[i-1].Range.End, pieces[i].Range.Start = boundary, boundary
	}
	far, err := client.New(client.Config{Endpoints: []string{slowLink(t, s.cluster.Endpoints[0], 4<<20)}, OnlyEndpoints: true, Timeout: 400 * time.Millisecond})
	require.NoError(t, err)
	defer far.Close()
	// The first shares the client's connection, and the second has its own.
	for range 2 {
		verdicts := make(chan region.Verdict, 1)
		reporter := far.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) { verdicts <- answers[0].Verdict }})
		require.NoError(t, reporter.Announce(pieces, 0))
		require.Eventually(t, func() bool { return len(verdicts) > 0 }, time.Minute, time.Millisecond)
		require.Equal(t, region.Saved, <-verdicts)
	}
}

// The page takes three times the timeout, so only a try that waits for it can succeed. One may fail if the machine stalls.
func TestAScanWaitsForAPageThatIsArriving(t *testing.T) {
	s := newStore(t, 1)
	pieces := tiles(50)
	for i := 1; i < len(pieces); i++ {
		boundary := append([]byte(key(i)), make([]byte, 1<<10)...)
		pieces[i-1].Range.End, pieces[i].Range.Start = boundary, boundary
	}
	s.save(pieces...)
	link := slowLink(t, s.cluster.Endpoints[0], 32<<10)
	require.Eventually(t, func() bool {
		far, err := client.New(client.Config{Endpoints: []string{link}, OnlyEndpoints: true, Timeout: time.Second})
		require.NoError(t, err)
		defer far.Close()
		page, err := far.ScanPage(t.Context(), region.Range{}, region.Filter{}, 0)
		return err == nil && len(page.Spans) == len(pieces)
	}, time.Minute, time.Millisecond)
}
