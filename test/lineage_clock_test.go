package test

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
)

func TestAForcedRecoveryAllowsForAClockThatTheSurvivorHeard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	absent, ahead := c.waitHealthy().IDAt(c.Replicas[0].Addr), time.Now().Add(time.Hour)
	c.loseWrites(func() {
		// Processes share the machine's clock, so the survivor is given the file that pings would have left.
		var heard bytes.Buffer
		require.NoError(t, blockfile.Write(&heard, struct{ Leads map[uint64]time.Duration }{map[uint64]time.Duration{absent: time.Hour}}, nil))
		require.NoError(t, os.WriteFile(filepath.Join(c.Replicas[2].DataDir, core.ClocksFile), heard.Bytes(), 0o600))
		c.issue()
	})
	_, timestamp := c.issue()
	require.Greater(t, timestamp.Time(), ahead)
}

// sleepyLink carries what one member sends back to another who dials it. Once asleep is set it holds back three
// messages, calls wake, delivers them apart as TCP does after a timeout, and carries nothing more.
type sleepyLink struct {
	// inHandshake has it hold the first messages of a new connection.
	inHandshake bool
	asleep      atomic.Bool
	wake        func()
	once        sync.Once
	delivered   atomic.Bool
}

func (l *sleepyLink) carry(near net.Conn, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	go func() { _, _ = io.Copy(far, near) }()
	read := func() []byte {
		buffer := make([]byte, 4096)
		n, _ := far.Read(buffer)
		return buffer[:n]
	}
	for first := true; ; first = false {
		message := read()
		if len(message) == 0 {
			return
		}
		if !l.asleep.Load() {
			if _, err := near.Write(message); err != nil {
				return
			}
			continue
		}
		if first || !l.inHandshake {
			l.once.Do(func() {
				held := [][]byte{message, read(), read()}
				l.wake()
				for _, message := range held {
					_, _ = near.Write(message) // The dialler is right to have hung up.
					time.Sleep(100 * time.Millisecond)
				}
				l.delivered.Store(true)
			})
		}
		return
	}
}

func TestAForcedRecoveryAllowsForAFastClockThoughTheSurvivorsMachineSlept(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct {
		fast, sleep time.Duration
		inHandshake bool
	}{
		"for days, between two pings": {48 * time.Hour, 36 * time.Hour, false},
		"for an hour, in a handshake": {2 * time.Hour, time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clocks, link := clockshim.New(t, 3), &sleepyLink{inHandshake: row.inHandshake}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			t.Cleanup(func() { _ = listener.Close() })
			c := startCluster(t, localcluster.Config{Unpinned: true, PeerVia: func(from, to uint64, address string) (string, error) {
				if (peerLink{from, to}) != (peerLink{3, 1}) {
					return address, nil
				}
				go func() {
					for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
						go link.carry(near, address)
					}
				}()
				return listener.Addr().String(), nil
			}})
			c.issue()
			c.waitHealthy()
			for i, p := range c.Replicas {
				p.Kill()
				p.AddEnv(clocks[i].Env...)
				require.NoError(t, p.Start())
			}
			c.waitHealthy()
			absent, emptied, survivor := c.Replicas[0], c.Replicas[1], c.Replicas[2]
			clocks[0].Step(row.fast)
			require.Eventually(t, func() bool {
				log, _ := os.ReadFile(survivor.LogPath)
				return slices.ContainsFunc(regexp.MustCompile(`ahead=(\w+)`).FindAllSubmatch(log, -1), func(found [][]byte) bool {
					ahead, _ := time.ParseDuration(string(found[1]))
					return ahead > row.fast-time.Minute
				})
			}, patience, 20*time.Millisecond)

			// The survivor is shown nothing of the time that passes.
			link.wake = func() {
				absent.Kill()
				emptied.Kill()
				for _, clock := range clocks {
					clock.Step(row.sleep)
				}
			}
			link.asleep.Store(true)
			require.Eventually(t, link.delivered.Load, patience, 20*time.Millisecond)
			lost := clocks[0].Now()
			require.NoError(t, emptied.Wipe())
			require.NoError(t, emptied.Start())
			c.force(emptied)
			_, timestamp := c.issue()
			require.Greater(t, timestamp.Time(), lost)
		})
	}
}
