package sink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"quarry.example/quarry/region"
)

// A session's changes wait in two tables until a resolved timestamp passes them. Those end with it, and the next run sends the changes again.
// The planner knows nothing of their size, and must not read the whole copy to join it with them.
const prepareSession = `
SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off';
SET default_transaction_isolation = 'read committed';
SET enable_hashjoin = off;
SET enable_mergejoin = off;
SET jit = off;
SET standard_conforming_strings = on;
CREATE TEMPORARY TABLE quarry_staged_0 (key bytea NOT NULL, value bytea, commit_timestamp bigint NOT NULL);
CREATE TEMPORARY TABLE quarry_staged_1 (LIKE pg_temp.quarry_staged_0)`

const takeOver = `
UPDATE %s SET writer = $1 WHERE id = $2 AND source = $3 AND copy = $4::text::regclass
RETURNING resolved, EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p' AND oid IN (SELECT copy UNION SELECT relid FROM pg_partition_tree(copy)))`

// advance is one request and so one transaction, which the server ends by itself: a sink that freezes holds no lock. It is given
// the copy, the table of progress, the copy's ID, the writer, the old and new timestamps, and the copy's name as a string.
// It divides by zero if there is another writer, or if either table has been put back or swapped for another.
const advance = `
LOCK TABLE %[1]s IN ROW EXCLUSIVE MODE;
WITH owned AS (
	UPDATE %[2]s SET resolved = %[6]d WHERE id = %[3]d AND writer = %[4]d AND resolved = %[5]d AND copy = '%[7]s'::regclass RETURNING id
) SELECT 1 / count(*) FROM owned;
MERGE INTO %[1]s AS copy
USING (
	SELECT DISTINCT ON (key) * FROM (TABLE pg_temp.quarry_staged_0 UNION ALL TABLE pg_temp.quarry_staged_1) AS staged
	WHERE commit_timestamp > %[5]d AND commit_timestamp <= %[6]d ORDER BY key, commit_timestamp DESC
) AS newest ON copy.key = newest.key
WHEN MATCHED AND newest.value IS NULL THEN DELETE
WHEN MATCHED THEN UPDATE SET value = newest.value, commit_timestamp = newest.commit_timestamp
WHEN NOT MATCHED AND newest.value IS NOT NULL THEN INSERT (key, value, commit_timestamp) VALUES (newest.key, newest.value, newest.commit_timestamp)`

// table keeps a PostgreSQL table that is always the subscription's range as it stood at one resolved timestamp.
//
// That timestamp is written in the same transaction as the changes up to it, and before the checkpoint, so it takes the place of a marker.
// Each run writes a random number beside it, without which no transaction commits.
type table struct {
	database
	source   Source
	id       int64
	conn     *pgx.Conn
	writer   int64
	resolved region.Timestamp
	// filling is the staged table that takes changes, while the other waits to be passed and emptied. newest has the last timestamp in each.
	filling int
	newest  [2]region.Timestamp
}

func stagedTable(number int) pgx.Identifier {
	return pgx.Identifier{"pg_temp", fmt.Sprint("quarry_staged_", number)}
}

func (t *table) ID() uint64                                 { return destinationID(fmt.Sprint("table ", t.id)) }
func (t *table) Marked() region.Timestamp                   { return t.resolved }
func (*table) Covers(region.Change) bool                    { return true }
func (*table) Mark(context.Context, region.Timestamp) error { return nil }
func (t *table) ForPart(int) (Destination, bool)            { return new(*t), true }

// Open asks owns before it takes the table, so as not to disturb a successor, and afterwards, since one may have begun meanwhile.
func (t *table) Open(ctx context.Context, _ region.Timestamp, owns func() error) (err error) {
	if err := owns(); err != nil {
		return err
	}
	if t.conn, err = pgx.ConnectConfig(ctx, t.config); err == nil {
		_, err = t.conn.Exec(ctx, prepareSession)
	}
	if err != nil {
		return t.explain(err)
	}
	t.writer, t.newest = rand.Int64(), [2]region.Timestamp{}
	var unlogged bool
	err = t.conn.QueryRow(ctx, fmt.Sprintf(takeOver, t.progress()), t.writer, t.id, t.source.String(), t.name.Sanitize()).Scan(&t.resolved, &unlogged)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return fmt.Errorf("%s has been replaced, or taken by another subscription, since this sink started", t)
	case err != nil:
		return t.explain(err)
	case unlogged:
		return fmt.Errorf("%s is unlogged, so a crash of PostgreSQL empties it: use a new table. If there has been no crash since, ALTER TABLE can SET LOGGED", t)
	default:
		return owns()
	}
}

// checkResumes refuses a feed that would leave a gap in the table, as after PostgreSQL has lost commits.
func (t *table) checkResumes(checkpoint region.Timestamp, withContents bool) error {
	switch {
	case t.resolved == 0 && !withContents:
		return fmt.Errorf("%s is new, and the subscription would not send the keys that exist already: create one with --contents. "+
			"If you have filled the table with the range as it stood at the checkpoint, give that as --after", t)
	case t.resolved != 0 && t.resolved < checkpoint:
		return fmt.Errorf("%s stands at %d, and the subscription would go on from %d, so the changes between would be missing: "+
			"create another subscription for the same keys with --after %[2]d, and give its sink that too. "+
			"If that history is gone, send a subscription with --contents to a new table", t, t.resolved, checkpoint)
	default:
		return nil
	}
}

func (t *table) Write(ctx context.Context, changes []region.Change) error {
	row := make([]any, 3)
	_, err := t.conn.CopyFrom(ctx, stagedTable(t.filling), []string{"key", "value", "commit_timestamp"},
		pgx.CopyFromSlice(len(changes), func(i int) ([]any, error) {
			c := &changes[i]
			t.newest[t.filling] = max(t.newest[t.filling], c.Timestamp)
			if row[0], row[1], row[2] = c.Key, c.Value, int64(c.Timestamp); c.Deleted {
				row[1] = nil
			}
			return row, nil
		}))
	return t.explain(err)
}

func (t *table) Sync(ctx context.Context, resolved region.Timestamp) error {
	if resolved <= t.resolved {
		return nil
	}
	name := t.name.Sanitize()
	statements := fmt.Sprintf(advance, name, t.progress(), t.id, t.writer, t.resolved, resolved, strings.ReplaceAll(name, "'", "''"))
	for number, newest := range t.newest {
		if newest != 0 && newest <= resolved {
			statements, t.newest[number] = statements+"; TRUNCATE "+stagedTable(number).Sanitize(), 0
		}
	}
	if t.resolved = resolved; t.newest[1-t.filling] == 0 {
		t.filling = 1 - t.filling
	}
	_, err := t.conn.Exec(ctx, statements)
	return t.explain(err)
}

func (t *table) Close() {
	if t.conn != nil {
		disconnect(t.conn)
		t.conn = nil
	}
}

func disconnect(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx) // Nothing is left to commit.
}
