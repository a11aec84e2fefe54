package poll

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func socketPair(t *testing.T, owe func(int)) (*Socket, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	socket := &Socket{TCPConn: accepted}
	require.NoError(t, socket.Adopt(Main, owe))
	t.Cleanup(func() { _, _ = client.Close(), socket.Close() })
	return socket, client
}

func TestWritesToAClientThatDoesNotReadAreKeptInOrder(t *testing.T) {
	var owed atomic.Int64
	socket, client := socketPair(t, func(bytes int) { owed.Add(int64(bytes)) })
	random := rand.NewChaCha8([32]byte{})
	var want bytes.Buffer
	for piece := make([]byte, 70_001); owed.Load() < 4<<20; {
		_, _ = random.Read(piece)
		_, err := io.MultiWriter(socket, &want).Write(piece)
		require.NoError(t, err)
	}
	got := make([]byte, want.Len())
	_, err := io.ReadFull(client, got)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want.Bytes(), got))
	require.NoError(t, socket.Drained(t.Context()))
	require.Zero(t, owed.Load())
}

// Each socket is read in pieces of any size, by turns on either loop and on its own goroutine.
func TestEveryByteAndThenTheEndArrivesHoweverASocketIsRead(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	for seed := range uint64(50) {
		socket, client := socketPair(t, func(int) {})
		random := rand.New(rand.NewPCG(seed, 0))
		want := make([]byte, random.IntN(300_000))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(want)
		running.Go(func() {
			defer client.Close()
			lengths := rand.New(rand.NewPCG(seed, 1))
			for rest := want; len(rest) > 0; time.Sleep(time.Duration(lengths.IntN(300)) * time.Microsecond) {
				n, err := client.Write(rest[:min(len(rest), 1+lengths.IntN(1<<lengths.IntN(17)))])
				assert.NoError(t, err)
				rest = rest[n:]
			}
		})
		running.Go(func() {
			var got []byte
			read := func() error {
				piece := make([]byte, 1+random.IntN(1<<random.IntN(17)))
				n, err := socket.Read(piece)
				got = append(got, piece[:n]...)
				if err == nil && random.IntN(10) == 0 {
					return errors.ErrUnsupported
				}
				return err
			}
			for !errors.Is(socket.Lend(read), io.EOF) && !errors.Is(read(), io.EOF) {
				socket.Move([]*Loop{Main, Background}[random.IntN(2)])
			}
			assert.True(t, bytes.Equal(want, got), "seed %d", seed)
		})
	}
}

func TestAStepThatWaitsHoldsUpOnlyItsOwnSocket(t *testing.T) {
	release, arrived := make(chan struct{}), make(chan byte)
	defer close(release)
	for i := range byte(5) {
		socket, client := socketPair(t, func(int) {})
		idle := make(chan struct{})
		go func() {
			lent := sync.OnceFunc(func() { close(idle) })
			_ = socket.Lend(func() error {
				lent()
				var one [1]byte
				_, err := socket.Read(one[:])
				if err == nil {
					arrived <- one[0]
					<-release
				}
				return err
			})
		}()
		<-idle
		time.Sleep(time.Millisecond)
		_, err := client.Write([]byte{i})
		require.NoError(t, err)
		require.Equal(t, i, <-arrived)
	}
}

func TestClosingEndsLendAndReadsAndWrites(t *testing.T) {
	for _, lends := range []bool{false, true} {
		socket, _ := socketPair(t, func(int) {})
		for !socket.Backlogged() {
			_, err := socket.Write(make([]byte, 1<<20))
			require.NoError(t, err)
		}
		time.AfterFunc(10*time.Millisecond, func() { _ = socket.Close() })
		read := func() error { _, err := socket.Read(make([]byte, 1)); return err }
		if lends {
			require.ErrorIs(t, socket.Lend(read), net.ErrClosed)
		}
		require.ErrorIs(t, read(), net.ErrClosed)
		require.NoError(t, socket.Drained(t.Context()))
	}
}

func TestTimersFireOnceAndNotEarlyUnlessStopped(t *testing.T) {
	const count = 500
	random := rand.New(rand.NewPCG(1, 0))
	fired := make(chan time.Duration, 2*count)
	for range count {
		wait, began := time.Duration(random.IntN(20_000))*time.Microsecond, time.Now()
		timer := Main.NewTimer(func() { fired <- time.Since(began) - wait })
		timer.Set(time.Hour)
		timer.Set(wait)
		stopped := Main.NewTimer(func() { fired <- -1 })
		stopped.Set(time.Second)
		stopped.Stop()
	}
	Main.NewTimer(func() { close(fired) }).Set(1100 * time.Millisecond)
	seen := 0
	for late := range fired {
		require.GreaterOrEqual(t, late, time.Duration(0))
		seen++
	}
	require.Equal(t, count, seen)
}
