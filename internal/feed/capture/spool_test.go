package capture

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// faultyFile is a file in memory, on a disk that has one fault for good.
type faultyFile struct {
	fault string
	ended <-chan struct{}
	data  []byte
}

func (f *faultyFile) hangIn(call string) {
	if f.fault == call+" hangs" {
		<-f.ended
	}
}

func (f *faultyFile) Write(p []byte) (int, error) {
	if f.hangIn("write"); f.fault == "full" && len(f.data) > longValueBytes/4 {
		f.data = append(f.data, p[:len(p)/2]...)
		return len(p) / 2, syscall.ENOSPC
	}
	f.data = append(f.data, p...)
	return len(p), nil
}

func (f *faultyFile) ReadAt(p []byte, at int64) (int, error) {
	switch f.hangIn("read"); f.fault {
	case "damage":
		f.data[len(f.data)/2] ^= 1
	case "unreadable":
		return 0, syscall.EIO
	}
	return bytes.NewReader(f.data).ReadAt(p, at)
}

func (f *faultyFile) Close() error {
	f.hangIn("close")
	return nil
}

func newSlowRoutes(t *testing.T, c *testCluster) *Direct {
	direct := newTestRoutes(t, c)
	direct.connect = func(ctx context.Context, host string, store uint64) (net.Conn, error) {
		conn, err := c.pipe(ctx, host, store)
		return slowLink{conn}, err
	}
	return direct
}

func TestASlowAnswerComesWholeWhateverTheDiskDoes(t *testing.T) {
	for _, fault := range []string{"damage", "unreadable", "full", "create hangs", "write hangs", "read hangs", "close hangs"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, value := newCluster(t, 1, 1, true), make([]byte, longValueBytes)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value)
				c.open(0, value)()
				direct := newSlowRoutes(t, c)
				direct.spools.create = func(string) (spoolFile, error) {
					file := &faultyFile{fault: fault, ended: t.Context().Done()}
					file.hangIn("create")
					return file, nil
				}
				r, now := NewReader(c, direct), c.tick()
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				var got []region.Change
				require.NoError(t, r.Contents(ctx, region.Range{}, now, collect(&got)))
				require.Len(t, got, 1)
				require.True(t, bytes.Equal(value, got[0].Value))
				requireAllGivenBack(t, r)
				require.True(t, direct.spools.spare.TryAcquire(spareBytes))
			})
		})
	}
}

func TestAStoreIsHeardWhileALongBatchArrives(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLongValueOnEachStore(t, 1)
		direct, last, longest := newSlowRoutes(t, c), time.Now(), time.Duration(0)
		direct.Dir = t.TempDir()
		heard := func() { last, longest = time.Now(), max(longest, time.Since(last)) }
		time.AfterFunc(time.Second, func() { c.open(0, make([]byte, longValueBytes))() })
		err := direct.FollowWithin(t.Context(), 1, storewire.Cursor{}, []*storewire.Pool{storewire.NewPool(longBytes)}, heard, func(batch *storewire.Batch) error {
			if heard(); len(batch.Events) > longValueBytes {
				return io.EOF
			}
			return nil
		})
		require.ErrorIs(t, err, io.EOF)
		require.Less(t, longest, timeouts.Default.Detour)
	})
}

// pacedLink carries so many bytes a second from a store.
type pacedLink struct {
	net.Conn
	rate time.Duration
}

func (c pacedLink) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 4<<10)])
	time.Sleep(time.Duration(n) * time.Second / c.rate)
	return n, err
}

func TestSlowStoresKeepNoOtherFromALongFrameWithoutADisk(t *testing.T) {
	for name, test := range map[string]struct {
		// The first store is slow, and has this many frames on the way. The second's link has this rate.
		frames int
		rate   time.Duration
		taken  int64
	}{
		"one has many frames":  {frames: spareBytes / longValueBytes, rate: longValueBytes / 2},
		"they have all memory": {rate: longValueBytes * 4, taken: spareBytes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newLongValueOnEachStore(t, 2)
				direct := newTestRoutes(t, c)
				direct.connect = func(ctx context.Context, host string, store uint64) (net.Conn, error) {
					conn, err := c.pipe(ctx, host, store)
					return pacedLink{conn, []time.Duration{64 << 10, test.rate}[store-1]}, err
				}
				direct.spools.create = func(string) (spoolFile, error) { return nil, io.ErrShortWrite }
				require.True(t, direct.spools.spare.TryAcquire(test.taken))
				now := c.tick()
				scan := func(i int) ([]byte, error) {
					request := &storewire.Scan{Ranges: []storewire.Asked{{Keys: c.regions(i, i+1), Purpose: storewire.Contents}}, Through: now, MaxBytes: leastBytes}
					return direct.Scan(t.Context(), uint64(i+1), storewire.AppendScan(nil, request), new(storewire.Charge).Room(leastBytes))
				}
				var slow sync.WaitGroup
				t.Cleanup(slow.Wait)
				for range test.frames {
					slow.Go(func() { _, _ = scan(0) })
				}
				time.Sleep(time.Second)
				answer, err := scan(1)
				require.NoError(t, err)
				require.Greater(t, len(answer), longValueBytes)
			})
		})
	}
}

func TestSlowFramesThatNoDiskTakesAreBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stores, fit = 3, 2
		c := newLongValueOnEachStore(t, stores)
		direct := newSlowRoutes(t, c)
		direct.spools.create = func(string) (spoolFile, error) { return nil, io.ErrShortWrite }
		require.True(t, direct.spools.spare.TryAcquire(spareBytes-(2*fit+1)*longValueBytes/2))
		memory, ended := storewire.NewPool(longBytes), make(chan error, stores)
		var following sync.WaitGroup
		t.Cleanup(following.Wait)
		for store := range uint64(stores) {
			following.Go(func() {
				ended <- direct.FollowWithin(t.Context(), store+1, storewire.Cursor{}, []*storewire.Pool{memory}, nil, func(*storewire.Batch) error { return nil })
			})
		}
		time.Sleep(time.Second)
		for i := range stores {
			c.open(i, make([]byte, longValueBytes))()
		}
		time.Sleep(time.Minute)
		require.Len(t, ended, stores-fit)
		require.ErrorIs(t, <-ended, errNoSpare)
	})
}

func TestAStoresSlowAnswersKeepItsStreamFromNoLongBatchWithoutADisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLongValueOnEachStore(t, 1)
		direct := newSlowRoutes(t, c)
		direct.spools.create = func(string) (spoolFile, error) { return nil, io.ErrShortWrite }
		request := storewire.AppendScan(nil, &storewire.Scan{Ranges: []storewire.Asked{{Purpose: storewire.Contents}}, Through: c.tick(), MaxBytes: leastBytes})
		var reading sync.WaitGroup
		t.Cleanup(reading.Wait)
		for range storeSpareBytes / longValueBytes {
			reading.Go(func() { _, _ = direct.Scan(t.Context(), 1, request, new(storewire.Charge).Room(leastBytes)) })
		}
		time.AfterFunc(time.Second, func() { c.open(0, make([]byte, 2*longValueBytes))() })
		err := direct.FollowWithin(t.Context(), 1, storewire.Cursor{}, []*storewire.Pool{storewire.NewPool(longBytes)}, nil, func(batch *storewire.Batch) error {
			if len(batch.Events) > longValueBytes {
				return io.EOF
			}
			return nil
		})
		require.Same(t, io.EOF, err)
	})
}
