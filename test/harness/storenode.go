package harness

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

// TimeToErr is how long a node is given to do what it must not.
const TimeToErr = time.Second

// MemoryFolder is a storenode.Engine that a test can copy at any moment.
type MemoryFolder struct {
	mu      sync.Mutex
	Saved   uint64
	records map[string][]byte
	Changes []region.Change
	// Around, if set, is called before and after each save.
	Around atomic.Pointer[func(b storenode.Batch, saved bool) error]
}

func NewFolder() *MemoryFolder { return &MemoryFolder{records: map[string][]byte{}} }

func (f *MemoryFolder) Copy() *MemoryFolder {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &MemoryFolder{Saved: f.Saved, records: maps.Clone(f.records), Changes: slices.Clone(f.Changes)}
}

func (f *MemoryFolder) Save(b storenode.Batch) (saves uint64, err error) {
	if around := f.Around.Load(); around != nil {
		if err := (*around)(b, false); err != nil {
			return 0, err
		}
		defer func() { err = (*around)(b, true) }()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, keys := range b.Clear {
		f.Changes = slices.DeleteFunc(f.Changes, func(c region.Change) bool { return keys.Contains(c.Key) })
	}
	f.Changes = append(f.Changes, b.Changes...)
	slices.SortStableFunc(f.Changes, func(a, b region.Change) int { return bytes.Compare(a.Key, b.Key) })
	maps.Copy(f.records, b.Records)
	f.Saved++
	return f.Saved, nil
}

func (f *MemoryFolder) Saves() (uint64, error) { return f.Copy().Saved, nil }

func (*MemoryFolder) Discard(region.Timestamp) error { return nil }

func (*MemoryFolder) Measure(region.Range) (uint64, uint64, []byte, error) { return 0, 0, nil, nil }

func (f *MemoryFolder) Records(prefix string, yield func([]byte) error) (err error) {
	records := f.Copy().records
	for _, name := range slices.Sorted(maps.Keys(records)) {
		if err == nil && strings.HasPrefix(name, prefix) && records[name] != nil {
			err = yield(records[name])
		}
	}
	return err
}

func (f *MemoryFolder) Between(keys region.Range, after, through region.Timestamp) []region.Change {
	return slices.DeleteFunc(f.Copy().Changes, func(c region.Change) bool {
		return !keys.Contains(c.Key) || c.Timestamp <= after || c.Timestamp > through
	})
}

func (f *MemoryFolder) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) (err error) {
	for _, c := range f.Between(keys, after, through) {
		if err == nil {
			err = yield(c)
		}
	}
	return err
}

func (f *MemoryFolder) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) (err error) {
	all := f.Between(keys, 0, at)
	for i, c := range all {
		if err == nil && (i+1 == len(all) || !bytes.Equal(all[i+1].Key, c.Key)) {
			err = yield(c)
		}
	}
	return err
}

func (c *Rig) AwaitStore(id uint64, wanted func(client.Store) bool) {
	require.Eventually(c.T, func() bool {
		stores, _ := c.Client.AllStores(c.T.Context())
		return slices.ContainsFunc(stores, func(s client.Store) bool { return s.ID == id && wanted(s) })
	}, Patience, 10*time.Millisecond)
}

// Claim makes a report in any store's name.
func (c *Rig) Claim(r region.Region) {
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	require.NoError(c.T, reporter.Announce([]region.Report{{Region: r}}, 0))
	require.Eventually(c.T, func() bool {
		held, err := c.Client.Locate(c.T.Context(), r.Range.Start)
		return err == nil && held.ID == r.ID && held.Epoch == r.Epoch
	}, Patience, 10*time.Millisecond)
}
