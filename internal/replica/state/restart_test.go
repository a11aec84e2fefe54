package state

import (
	"bufio"
	"bytes"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var benchSnapshot = flag.String("snapshot", "", "a file in which BenchmarkRestart keeps its snapshot for later runs")

// BenchmarkRestart reports the two parts of a restart that do not depend on the snapshot's age.
func BenchmarkRestart(b *testing.B) {
	snapshot, err := os.ReadFile(*benchSnapshot)
	if err != nil {
		l := newLog(b)
		newTraffic().load(l)
		snapshot = l.snapshot()
		l.Map.Close()
		if *benchSnapshot != "" {
			require.NoError(b, os.WriteFile(*benchSnapshot, snapshot, 0o600))
		}
	}
	for b.Loop() {
		l, began := newLog(b), time.Now()
		require.NoError(b, l.Restore(1, bufio.NewReaderSize(bytes.NewReader(snapshot), 1<<20)))
		loaded := time.Now()
		for l.Map.Step() {
		}
		b.ReportMetric(loaded.Sub(began).Seconds(), "load-s")
		b.ReportMetric(time.Since(loaded).Seconds(), "index-s")
		l.Map.Close()
	}
}
