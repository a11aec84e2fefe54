package main

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func open(tb testing.TB, path string, reseed bool) *database {
	db, err := openDatabase(tb.Context(), path, origin{}, reseed)
	require.NoError(tb, err)
	tb.Cleanup(db.close)
	return db
}

func contents(t *testing.T, db *sql.DB) map[string]string {
	rows, err := db.QueryContext(t.Context(), "SELECT key, value FROM data")
	require.NoError(t, err)
	defer rows.Close()
	all := map[string]string{}
	for rows.Next() {
		var key, value string
		require.NoError(t, rows.Scan(&key, &value))
		all[key] = value
	}
	require.NoError(t, rows.Err())
	return all
}

// Changes come out of order, repeated and ahead of the resolved timestamp, and writers replace each other.
func TestTheCopyIsExactAtEachResolvedTimestamp(t *testing.T) {
	rng, path := rand.New(rand.NewPCG(1, 2)), filepath.Join(t.TempDir(), "a copy?#%.db")
	var history []region.Change
	for i := range 1000 {
		key, value := "abcdefgh"[:rng.IntN(9)], fmt.Sprint(i)[:rng.IntN(2)]
		history = append(history, region.Change{Key: []byte(key), Value: []byte(value), Deleted: rng.IntN(4) == 0, Timestamp: region.Timestamp(i + 1)})
	}
	db, want := open(t, path, false), map[string]string{}
	require.FileExists(t, path)
	for resolved := 0; resolved+20 < len(history); resolved += 10 {
		var batch client.Batch
		for _, i := range rng.Perm(20) {
			batch.Changes = append(batch.Changes, history[resolved+i])
		}
		require.NoError(t, db.write(t.Context(), batch))
		require.Equal(t, want, contents(t, db.sql))
		batch.Resolved = region.Timestamp(resolved + 10)
		if rng.IntN(5) == 0 {
			replaced := db
			db = open(t, path, false)
			require.EqualValues(t, resolved, db.resolved)
			require.ErrorIs(t, replaced.write(t.Context(), batch), errReplaced)
		}
		require.NoError(t, db.write(t.Context(), batch))
		for _, c := range history[resolved : resolved+10] {
			if want[string(c.Key)] = string(c.Value); c.Deleted {
				delete(want, string(c.Key))
			}
		}
		require.Equal(t, want, contents(t, db.sql))
	}

	_, err := openDatabase(t.Context(), path, origin{keys: region.Range{Start: []byte("b")}}, false)
	require.ErrorContains(t, err, "another range")
	_, err = openDatabase(t.Context(), path, origin{cluster: 1 << 63}, false)
	require.ErrorContains(t, err, "another cluster")
	_, err = openDatabase(t.Context(), path, origin{cluster: 1 << 63, restoredAt: 1500, restoredFrom: []uint64{7}}, false)
	require.ErrorContains(t, err, "another cluster", "it was restored from a stranger")
	_, err = openDatabase(t.Context(), path, origin{cluster: 1 << 63, restoredAt: 500, restoredFrom: []uint64{0}}, false)
	require.ErrorContains(t, err, "another cluster", "the copy has gone past the restore")
	// The first cluster's backup is restored twice, and then the second's.
	for _, lives := range [][]uint64{{1 << 63, 0}, {2, 0}, {3, 0, 1 << 63}} {
		restored, err := openDatabase(t.Context(), path, origin{cluster: lives[0], restoredAt: 1500, restoredFrom: lives[1:]}, false)
		require.NoError(t, err)
		restored.close()
	}
	db = open(t, path, true)
	require.NoError(t, db.write(t.Context(), client.Batch{Changes: []region.Change{{Key: []byte("only"), Timestamp: 1}}, Resolved: 2000}))
	require.Equal(t, map[string]string{"only": ""}, contents(t, db.sql))
}

func TestACopyGoesOnOnlyWithTheSamePrefixes(t *testing.T) {
	of := func(prefixes string) (o origin) {
		for _, prefix := range []byte(prefixes) {
			o.ranges = append(o.ranges, region.Range{Start: []byte{prefix}, End: []byte{prefix + 1}})
		}
		return o
	}
	path := filepath.Join(t.TempDir(), "copy.db")
	reopen := func(prefixes string, reseed bool) error {
		db, err := openDatabase(t.Context(), path, of(prefixes), reseed)
		if err != nil {
			return err
		}
		defer db.close()
		return db.write(t.Context(), client.Batch{Changes: []region.Change{{Key: []byte(prefixes[1:2]), Timestamp: 1}}, Resolved: 1})
	}
	require.NoError(t, reopen("az", false))
	require.ErrorIs(t, reopen("amz", false), errOtherKeys)
	require.NoError(t, reopen("amz", true))
	require.ErrorIs(t, reopen("az", false), errOtherKeys)

	// This leaves it as v0.8.0 wrote it.
	db, err := openDatabase(t.Context(), path, of("amz"), false)
	require.NoError(t, err)
	_, err = db.sql.ExecContext(t.Context(), "DROP TABLE ranges")
	require.NoError(t, err)
	db.close()
	require.ErrorIs(t, reopen("az", false), errOtherKeys)
	remade := of("amnz")
	remade.checkpoint = 2
	_, err = openDatabase(t.Context(), path, remade, false)
	require.ErrorContains(t, err, "the subscription is newer")
	require.NoError(t, reopen("amz", false))
	require.ErrorIs(t, reopen("amnz", false), errOtherKeys)
}

// BenchmarkWrite gives the time for a thousand changes of 100 bytes, to any of a million keys.
func BenchmarkWrite(b *testing.B) {
	db, rng := open(b, filepath.Join(b.TempDir(), "copy.db"), false), rand.New(rand.NewPCG(1, 2))
	batch := client.Batch{Changes: make([]region.Change, 1000)}
	for b.Loop() {
		for i := range batch.Changes {
			batch.Resolved++
			batch.Changes[i] = region.Change{Key: fmt.Append(nil, rng.IntN(1e6)), Value: make([]byte, 100), Timestamp: batch.Resolved}
		}
		require.NoError(b, db.write(b.Context(), batch))
	}
}

// A batch is confirmed as soon as its transaction has ended, and stores then keep only what follows it.
// In WAL mode SQLite syncs a commit only at synchronous=FULL or above.
func TestATransactionIsOnDiskBeforeItIsConfirmed(t *testing.T) {
	const full = 2
	var level int
	db := open(t, filepath.Join(t.TempDir(), "copy.db"), false)
	require.NoError(t, db.sql.QueryRowContext(t.Context(), "PRAGMA synchronous").Scan(&level))
	require.GreaterOrEqual(t, level, full)
}
