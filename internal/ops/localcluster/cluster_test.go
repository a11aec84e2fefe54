package localcluster_test

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestMain(m *testing.M) {
	if localcluster.IsChild() {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

func start(t *testing.T, config localcluster.Config) *localcluster.Cluster {
	c, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestACrashEndsTheContextAndQuotesTheLog(t *testing.T) {
	c := start(t, localcluster.Config{Binary: os.Args[0], Dir: t.TempDir(), Replicas: 1})
	c.Replicas[0].Kill()
	require.NoError(t, c.Context().Err(), "a kill that was asked for is no crash")

	_, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleLoad, Args: func(*localcluster.Process) []string { return []string{"nonsense"} }})
	require.NoError(t, err)
	<-c.Context().Done()
	require.ErrorContains(t, context.Cause(c.Context()), "load-1 ended by itself")
	require.ErrorContains(t, context.Cause(c.Context()), "unexpected argument nonsense")
}

func TestAFolderRunsOneClusterAtATime(t *testing.T) {
	config := localcluster.Config{Binary: os.Args[0], Dir: t.TempDir(), Replicas: 1}
	first := start(t, config)
	_, err := localcluster.Start(t.Context(), config)
	require.ErrorContains(t, err, "already running")

	first.Close()
	require.Equal(t, first.Endpoints(), start(t, config).Endpoints())
}

func TestUsageAddsUpOverRestarts(t *testing.T) {
	p := start(t, localcluster.Config{Binary: os.Args[0], Dir: t.TempDir(), Replicas: 1}).Replicas[0]
	p.Stop()
	first := p.Usage()
	require.Positive(t, first.CPU)
	require.NoError(t, p.Start())
	require.NoError(t, p.WaitListening(t.Context()))
	p.Pause()
	p.Stop()
	require.Greater(t, p.Usage().CPU, first.CPU)
	if runtime.GOOS == "linux" {
		require.Positive(t, first.PeakRSSBytes)
	}
}

func TestPauseReturnsOnceEveryThreadHasStopped(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	p := start(t, localcluster.Config{Binary: os.Args[0], Dir: t.TempDir(), Replicas: 1}).Replicas[0]
	for range 100 {
		threads, err := procfs.AllThreads(p.PID())
		require.NoError(t, err)
		p.Pause()
		for _, thread := range threads {
			stat, err := thread.Stat()
			require.NoError(t, err)
			require.Equal(t, "T", stat.State)
		}
		p.Pause()
		p.Resume()
	}
}

func TestReplicasHaveAtMostEightCores(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	c := start(t, localcluster.Config{Binary: os.Args[0], Dir: t.TempDir()})
	owners := map[uint64]int{}
	for _, p := range c.Replicas {
		proc, err := procfs.NewProc(p.PID())
		require.NoError(t, err)
		env, err := proc.Environ()
		require.NoError(t, err)
		require.Contains(t, env, "GOMAXPROCS="+strconv.Itoa(min(8, runtime.GOMAXPROCS(0))))
		status, err := proc.NewStatus()
		require.NoError(t, err)
		for _, cpu := range status.CpusAllowedList {
			owners[cpu]++
			require.True(t, owners[cpu] == 1 || runtime.NumCPU() < 24, "replicas share CPU %d", cpu)
		}
	}
}

func TestAClusterNeverGuessesItsProgram(t *testing.T) {
	_, err := localcluster.New(t.Context(), localcluster.Config{Dir: t.TempDir()})
	require.ErrorContains(t, err, "no program")
}
