package storetest

import (
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"testing"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

// TestEngine is TestStorage for a storenode.Engine, and checks its records and its count of saves too. open is given
// folders that are empty, or that it has closed.
func TestEngine(t *testing.T, open func(dir string) (_ storenode.Engine, closeIt func() error)) {
	with := func(dir string, use func(storenode.Engine)) {
		engine, closeIt := open(dir)
		defer func() { must(t, closeIt()) }()
		use(engine)
	}
	with(t.TempDir(), func(e storenode.Engine) { TestData(t, engineStorage{e}) })

	const writers, each = 8, 50
	dir := t.TempDir()
	// last has, by count, what the batch put in the record that they all set.
	var last sync.Map
	with(dir, func(e storenode.Engine) {
		var saving sync.WaitGroup
		for writer := range writers {
			saving.Go(func() {
				for i := range each {
					value := fmt.Sprint(writer, " ", i)
					saves, err := e.Save(storenode.Batch{Records: map[string][]byte{"last": []byte(value)}})
					if _, repeated := last.LoadOrStore(saves, value); err != nil || repeated {
						t.Errorf("Save gave the error %v, and the count %d a second time: %t", err, saves, repeated)
					}
				}
			})
		}
		saving.Wait()
		must(t, e.Discard(1))
	})
	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	with(copied, func(e storenode.Engine) {
		saves, err := e.Saves()
		must(t, err)
		want, _ := last.Load(saves)
		if got := records(t, e, "last"); saves != writers*each || len(got) != 1 || got[0] != want {
			t.Fatalf("after %d saves the count is %d, whose batch had %q, and the folder has %q", writers*each, saves, want, got)
		}
		testBatches(t, e)
	})
}

func records(t *testing.T, e storenode.Engine, prefix string) (values []string) {
	must(t, e.Records(prefix, func(value []byte) error {
		values = append(values, string(value))
		return nil
	}))
	return values
}

func testBatches(t *testing.T, e storenode.Engine) {
	first := storenode.Batch{Records: map[string][]byte{"p": []byte("outside"), "p0": []byte("outside")}}
	var names []string
	for i, key := range awkwardKeys {
		first.Changes, names = append(first.Changes, region.Change{Key: []byte(key), Timestamp: 5}), append(names, fmt.Sprint(i))
		first.Records["p/"+key] = []byte(names[i])
	}
	second := storenode.Batch{
		Clear: []region.Range{{Start: []byte("a"), End: []byte("ab")}, {Start: []byte("\xff")}}, Changes: []region.Change{{Key: []byte("a"), Timestamp: 3}},
		Records: map[string][]byte{"p/": nil},
	}
	for _, batch := range []storenode.Batch{first, second} {
		_, err := e.Save(batch)
		must(t, err)
	}
	if got := records(t, e, "p/"); !slices.Equal(got, names[1:]) {
		t.Fatalf("Records gave %q, and should give %q", got, names[1:])
	}
	want := append(slices.DeleteFunc(history(first.Changes), func(c region.Change) bool {
		return slices.ContainsFunc(second.Clear, func(keys region.Range) bool { return keys.Contains(c.Key) })
	}), second.Changes...)
	want.sort()
	compare(t, "History after a Clear", want, false, func(yield func(region.Change) error) error {
		return e.History(region.Range{}, 0, math.MaxUint64, yield)
	})
}

// engineStorage refuses what has been discarded, as a storenode.Node does.
type engineStorage struct{ storenode.Engine }

func (s engineStorage) Save(changes []region.Change) error {
	_, err := s.Engine.Save(storenode.Batch{Changes: changes})
	return err
}
