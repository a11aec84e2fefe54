package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"

	_ "modernc.org/sqlite"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Changes wait in pending until a resolved timestamp passes them. Its key drops repeats.
const schema = `
CREATE TABLE IF NOT EXISTS data (key BLOB PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS pending (timestamp INTEGER, key BLOB, value BLOB NOT NULL, deleted INTEGER NOT NULL, PRIMARY KEY (timestamp, key));
CREATE TABLE IF NOT EXISTS progress (writer INTEGER NOT NULL, resolved INTEGER NOT NULL, range_start BLOB, range_end BLOB);
INSERT INTO progress SELECT 0, 0, NULL, NULL WHERE NOT EXISTS (SELECT * FROM progress);
CREATE TABLE IF NOT EXISTS ranges (range_start BLOB, range_end BLOB);
CREATE TABLE IF NOT EXISTS origin (cluster INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS family (cluster INTEGER PRIMARY KEY);
DELETE FROM pending;`

// Beside max, SQLite takes a group's other columns from the row that has the maximum.
const applyPending = `
DELETE FROM data WHERE key IN (SELECT key FROM pending WHERE timestamp <= ?1);
INSERT INTO data SELECT key, value FROM (SELECT key, value, deleted, max(timestamp) FROM pending WHERE timestamp <= ?1 GROUP BY key) WHERE NOT deleted;
DELETE FROM pending WHERE timestamp <= ?1;
UPDATE progress SET resolved = ?1;`

var errReplaced = errors.New("another process has taken this copy over")

// database is a copy, and this process's claim to write it.
//
// The subscription's fencing token guards only its checkpoint: a process that was paused still holds
// changes, and would write them before it heard that it was replaced. So each transaction checks the claim.
type database struct {
	sql    *sql.DB
	writer int64
	// resolved is where to resume, or 0 if the copy needs the range's contents.
	resolved region.Timestamp
}

// origin is what is being copied.
type origin struct {
	cluster uint64
	// restoredAt is not 0 if the cluster has lately been restored, which gave it a new ID. restoredFrom are its earlier ones.
	restoredAt   region.Timestamp
	restoredFrom []uint64
	// keys reaches from the first key to the last, and ranges are those of its keys that are copied.
	keys   region.Range
	ranges []region.Range
	// checkpoint is the subscription's, which trails its own copy.
	checkpoint region.Timestamp
}

var errOtherKeys = errors.New("this is a copy of another range, or of other prefixes: use another file, or -reseed to replace it")

// adoptRanges records which keys the copy has, unless it has got as far as resolved with others.
func (o origin) adoptRanges(ctx context.Context, tx *sql.Tx, resolved region.Timestamp) error {
	copied, err := readRanges(ctx, tx)
	if err != nil {
		return err
	}
	if resolved != 0 && copied != nil && !slices.EqualFunc(copied, o.ranges, region.Range.Equal) {
		return errOtherKeys
	}
	if _, err := tx.ExecContext(ctx, "DELETE FROM ranges"); err != nil {
		return err
	}
	for _, keys := range o.ranges {
		if _, err := tx.ExecContext(ctx, "INSERT INTO ranges VALUES (?, ?)", keys.Start, keys.End); err != nil {
			return err
		}
	}
	if resolved == 0 || copied != nil {
		return nil
	}
	// A file of v0.8.0 has no record of them, so it must be this subscription's own, and have no other rows.
	if o.checkpoint > resolved {
		return errors.New("this file does not say which prefixes it has, and the subscription is newer: use another file, or -reseed to replace it")
	}
	for i := 1; i < len(o.ranges); i++ {
		var stray bool
		row := tx.QueryRowContext(ctx, "SELECT EXISTS (SELECT * FROM data WHERE key >= ? AND key < ?)", o.ranges[i-1].End, o.ranges[i].Start)
		if err := row.Scan(&stray); err != nil {
			return err
		}
		if stray {
			return errOtherKeys
		}
	}
	return nil
}

func readRanges(ctx context.Context, tx *sql.Tx) (ranges []region.Range, err error) {
	rows, err := tx.QueryContext(ctx, "SELECT range_start, range_end FROM ranges ORDER BY rowid")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var keys region.Range
		if err := rows.Scan(&keys.Start, &keys.End); err != nil {
			return nil, err
		}
		ranges = append(ranges, keys)
	}
	return ranges, rows.Err()
}

// adopt records where the copy comes from, unless it has got as far as resolved in a cluster that this one does not continue.
// Two restores of one backup are related by the cluster that they share.
func (o origin) adopt(ctx context.Context, tx *sql.Tx, resolved region.Timestamp) error {
	var cluster int64
	if err := tx.QueryRowContext(ctx, "SELECT coalesce(max(cluster), ?) FROM origin", int64(o.cluster)).Scan(&cluster); err != nil {
		return err
	}
	related := slices.Contains(o.restoredFrom, uint64(cluster))
	for _, ancestor := range o.restoredFrom {
		if err := tx.QueryRowContext(ctx, "SELECT ? OR EXISTS (SELECT * FROM family WHERE cluster = ?)", related, int64(ancestor)).Scan(&related); err != nil {
			return err
		}
	}
	if resolved != 0 && uint64(cluster) != o.cluster && (!related || resolved > o.restoredAt) {
		return fmt.Errorf("this is a copy from another cluster, %d: use another file, or -reseed to replace it", uint64(cluster))
	}
	if _, err := tx.ExecContext(ctx, "DELETE FROM family; DELETE FROM origin; INSERT INTO origin VALUES (?)", int64(o.cluster)); err != nil {
		return err
	}
	for _, ancestor := range o.restoredFrom {
		if _, err := tx.ExecContext(ctx, "INSERT INTO family VALUES (?)", int64(ancestor)); err != nil {
			return err
		}
	}
	return nil
}

// openDatabase takes a copy over. It waits a minute for a process that is inside a transaction.
func openDatabase(ctx context.Context, path string, from origin, reseed bool) (*database, error) {
	// Each commit is synced. Once a timestamp is confirmed, stores may discard what a power cut would undo.
	const settings = "?_txlock=immediate&_pragma=busy_timeout(60000)&_pragma=journal_mode(wal)&_pragma=synchronous(full)&_pragma=cache_size(-65536)"
	pool, err := sql.Open("sqlite", "file:"+url.PathEscape(path)+settings)
	if err != nil {
		return nil, err
	}
	db := &database{sql: pool, writer: rand.Int64()}
	err = db.transact(ctx, func(tx *sql.Tx) error {
		if _, err := tx.ExecContext(ctx, schema); err != nil {
			return err
		}
		var copied region.Range
		if err := tx.QueryRowContext(ctx, "SELECT resolved, range_start, range_end FROM progress").Scan(&db.resolved, &copied.Start, &copied.End); err != nil {
			return err
		}
		if reseed {
			db.resolved = 0
		}
		if db.resolved != 0 && !copied.Equal(from.keys) {
			return errOtherKeys
		}
		if err := from.adoptRanges(ctx, tx, db.resolved); err != nil {
			return err
		}
		if err := from.adopt(ctx, tx, db.resolved); err != nil {
			return err
		}
		_, err := tx.ExecContext(ctx, "UPDATE progress SET writer = ?, resolved = ?, range_start = ?, range_end = ?", db.writer, db.resolved, from.keys.Start, from.keys.End)
		return err
	})
	if err != nil {
		db.close()
		return nil, err
	}
	return db, nil
}

func (db *database) close() { _ = db.sql.Close() }

func (db *database) transact(ctx context.Context, work func(*sql.Tx) error) error {
	tx, err := db.sql.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	if err := work(tx); err != nil {
		_ = tx.Rollback()
		return err
	}
	return tx.Commit()
}

// whileOwned runs work in a transaction, unless another process has taken the copy over. None can meanwhile.
func (db *database) whileOwned(ctx context.Context, work func(tx *sql.Tx, resolved int64) error) error {
	return db.transact(ctx, func(tx *sql.Tx) error {
		var writer, resolved int64
		if err := tx.QueryRowContext(ctx, "SELECT writer, resolved FROM progress").Scan(&writer, &resolved); err != nil {
			return err
		}
		if writer != db.writer {
			return errReplaced
		}
		return work(tx, resolved)
	})
}

// write saves a batch, and brings data up to its resolved timestamp, in one transaction.
func (db *database) write(ctx context.Context, batch client.Batch) error {
	return db.whileOwned(ctx, func(tx *sql.Tx, resolved int64) error {
		if err := stage(ctx, tx, batch.Changes); err != nil || batch.Resolved == 0 {
			return err
		}
		statements := applyPending
		if resolved == 0 {
			// The first resolved timestamp ends the contents, which replace whatever was there.
			statements = "DELETE FROM data;" + statements
		}
		_, err := tx.ExecContext(ctx, statements, batch.Resolved)
		return err
	})
}

func stage(ctx context.Context, tx *sql.Tx, changes []region.Change) error {
	// An empty key or value would be bound as NULL.
	insert, err := tx.PrepareContext(ctx, "INSERT INTO pending VALUES (?, coalesce(?, x''), coalesce(?, x''), ?) ON CONFLICT DO NOTHING")
	if err != nil {
		return err
	}
	defer insert.Close()
	// Watching a context costs more than a row does.
	ctx = context.WithoutCancel(ctx)
	for _, c := range changes {
		if _, err := insert.ExecContext(ctx, int64(c.Timestamp), c.Key, c.Value, c.Deleted); err != nil {
			return err
		}
	}
	return nil
}
