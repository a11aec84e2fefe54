package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pgx/v5"

	"quarry.example/quarry/region"
)

// A copy is known by its regclass, which follows a new name and a dump, but not a table that is dropped and made again.
const (
	createProgress = "CREATE TABLE %s (copy regclass PRIMARY KEY, resolved bigint NOT NULL, id bigint NOT NULL, source text NOT NULL, writer bigint NOT NULL)"
	createCopy     = "CREATE TABLE %s (key bytea PRIMARY KEY, value bytea NOT NULL, commit_timestamp bigint NOT NULL)"
	// addTotal gives way, since every other sink and reader of the table waits behind it.
	addTotal = "SET LOCAL lock_timeout = '1s'; ALTER TABLE %s ADD total numeric, ADD totalled bigint, ADD restored text NOT NULL DEFAULT ''"
	// creationLock is the advisory lock under which sinks that start together create tables.
	creationLock = 0x717561727279
)

// Check creates the table if need be, and makes it the source's.
func (t *table) Check(ctx context.Context, source Source) error {
	if len(source.Cuts) > 0 {
		return errors.New("a table stands at one timestamp, so its subscription can have no parts: create one without, or one for each table")
	}
	t.source = source
	return outlast(ctx, t.logger, func() error {
		s, err := t.connect(ctx)
		if err != nil {
			return t.explain(err)
		}
		defer disconnect(s.conn)
		var refused error
		err = s.watch(ctx, func(ctx context.Context) error {
			return pgx.BeginFunc(ctx, s.conn, func(tx pgx.Tx) error {
				found, err := t.find(ctx, tx)
				if err != nil {
					return err
				}
				if refused = t.checkOwner(found); refused != nil {
					return refused
				}
				return t.claim(ctx, tx, found)
			})
		})
		return cmp.Or(refused, t.explain(err))
	})
}

// claim makes the table the source's, and starts it afresh if checkOwner has said so.
// Only a sink that has moved the table on meanwhile can make it miss, and Open then refuses that.
func (t *table) claim(ctx context.Context, tx pgx.Tx, found ownership) error {
	if found.source == t.source.String() && found.resolved == t.resolved {
		return nil
	}
	_, err := tx.Exec(ctx, "UPDATE "+t.progress()+" SET source = $1, resolved = $2, writer = 0 WHERE id = $3 AND resolved = $4",
		t.source.String(), t.resolved, t.id, found.resolved)
	return err
}

// ownership is what the database says of a copy.
type ownership struct {
	source, stamp string
	resolved      region.Timestamp
	// hadRows says that its sink left some.
	hasRows, hadRows bool
}

func (t *table) find(ctx context.Context, tx pgx.Tx) (found ownership, err error) {
	// The time limit frees the lock of a sink that freezes here.
	if _, err := tx.Exec(ctx, settings+fmt.Sprintf("SET LOCAL idle_in_transaction_session_timeout = '10s'; SELECT pg_advisory_xact_lock(%d)", creationLock)); err != nil {
		return found, err
	}
	if err := t.qualify(ctx, tx); err != nil {
		return found, err
	}
	for name, create := range map[string]string{t.progress(): createProgress, t.name.Sanitize(): createCopy} {
		var missing bool
		if err = tx.QueryRow(ctx, "SELECT to_regclass($1) IS NULL", name).Scan(&missing); err == nil && missing {
			_, err = tx.Exec(ctx, fmt.Sprintf(create, name))
		}
		if err != nil {
			return found, err
		}
	}
	var lacksTotal bool
	err = tx.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1::text::regclass AND attname = 'total')", t.progress()).Scan(&lacksTotal)
	if err == nil && lacksTotal {
		_, err = tx.Exec(ctx, fmt.Sprintf(addTotal, t.progress()))
	}
	if err != nil {
		return found, err
	}
	// In a dump, the number of a table that is gone could become another's.
	if _, err := tx.Exec(ctx, "DELETE FROM "+t.progress()+" WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = copy)"); err != nil {
		return found, err
	}
	name := t.name.Sanitize()
	if _, err := tx.Exec(ctx, "INSERT INTO "+t.progress()+" SELECT $1::text::regclass, 0, $2, '', 0 WHERE NOT EXISTS (SELECT FROM "+t.progress()+" WHERE copy = $1::text::regclass)", name, rand.Int64()); err != nil {
		return found, err
	}
	return found, tx.QueryRow(ctx, "SELECT id, source, restored, resolved, EXISTS (SELECT key, value, commit_timestamp FROM "+name+"), (totalled = resolved AND total <> 0) IS TRUE "+
		"FROM "+t.progress()+" WHERE copy = $1::text::regclass", name).Scan(&t.id, &found.source, &found.stamp, &found.resolved, &found.hasRows, &found.hadRows)
}

// checkOwner sets the timestamp at which the table stands, or says why the source may not write it.
func (t *table) checkOwner(found ownership) error {
	emptied := found.hadRows && !found.hasRows
	if !found.hasRows && t.source.OwesContents && (emptied || found.source != t.source.String() && t.source.hasKeysOf(found.source)) {
		t.resolved, t.source.excused = 0, found.stamp
		return nil
	}
	if err := t.source.checkStamp(t.String(), found.stamp); err != nil {
		return err
	}
	switch t.resolved = found.resolved; {
	case emptied:
		return t.rowsDiffer()
	case t.resolved != 0 && !t.source.mayFollow(found.source, t.resolved):
		return fmt.Errorf("%s is the copy of another subscription, perhaps an earlier one of this name: use a new table, with a subscription that has --contents. "+
			"To continue it with the same keys, as after a restore, create the subscription with --after %d, and give its sink that too", t, t.resolved)
	case t.resolved == 0 && found.hasRows && t.source.After == 0:
		return fmt.Errorf("%s has rows that no sink wrote: use a new table. If they are the range as it stood at some timestamp, "+
			"create the subscription with that as --after and no --contents, and give its sink that too", t)
	case t.resolved == 0 && found.hasRows:
		t.filled = t.source.After
		return nil
	}
	return t.checkResumes(max(t.source.Checkpoints[0], t.source.After), t.source.OwesContents)
}
