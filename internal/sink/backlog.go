package sink

import (
	"context"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/region"
)

const backlogPrefix = "quarry_backlog_"

// dropBacklogs removes those of a copy. One that is locked, as by a dump or by a sink that has frozen, is left for a later run.
const dropBacklogs = `
DECLARE found regclass;
BEGIN
	SET LOCAL lock_timeout = '100ms';
	FOR found IN SELECT oid FROM pg_class WHERE starts_with(relname, '` + backlogPrefix + `{id}_') AND relpersistence = 'u' LOOP
		BEGIN EXECUTE 'DROP TABLE ' || found; EXCEPTION WHEN lock_not_available OR insufficient_privilege OR undefined_table THEN END;
	END LOOP;
END`

// backlog is a stage that outlasts a connection, for a sink whose connections break before a resolved timestamp has passed what
// they have carried. It is an unlogged table beside the copy. Others can lock that, so it is never truncated, and is slower than staging.
type backlog struct {
	name string
	// waiting is how many rows it should have that no commit has passed. A portion whose answer is lost is sent again, with the same numbers.
	waiting  int
	numbered int64
	portion  portion
}

func createBacklog(ctx context.Context, in *session, id, writer int64) (*backlog, error) {
	b := &backlog{name: in.beside(fmt.Sprint(backlogPrefix, id, "_", writer)), portion: portion{bytes: firstPortion, most: queueBytes, budget: silence}}
	return b, in.ask(ctx, "CREATE UNLOGGED TABLE "+b.name+stagedColumns)
}

func (b *backlog) add(ctx context.Context, in *session, changes []region.Change) error {
	for len(changes) > 0 {
		err := in.persist(ctx, func() error {
			count, bytes := 1, changes[0].Size()
			for ; count < len(changes) && bytes+changes[count].Size() <= b.portion.bytes; count++ {
				bytes += changes[count].Size()
			}
			began := time.Now()
			if err := in.copy(ctx, b.name, changes[:count], b.numbered); err != nil {
				return b.portion.failed(changes[:count], bytes, time.Since(began), err)
			}
			if changes, b.waiting, b.numbered = changes[count:], b.waiting+count, b.numbered+int64(count); len(changes) > 0 {
				b.portion.taken(time.Since(began))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *backlog) rows() int { return b.waiting }

func (b *backlog) commit(ctx context.Context, in *session, from, to region.Timestamp, advance func(words ...string) string) error {
	staged := fmt.Sprintf("(SELECT * FROM %s WHERE commit_timestamp > %d) AS staged", b.name, from)
	statement := advance("{staged}", staged, "{count}", "count(DISTINCT number)", "{empty}", fmt.Sprintf("DELETE FROM %s WHERE commit_timestamp <= %d;", b.name, to))
	return in.persist(ctx, func() error {
		return in.ask(ctx, fmt.Sprintf("%s; SELECT count(DISTINCT number) FROM %s WHERE commit_timestamp > %d", statement, b.name, to), &b.waiting)
	})
}

// persist makes a request again over a new connection, for as long as it fails because one has broken.
func (s *session) persist(ctx context.Context, request func() error) error {
	return retry(ctx, s.logger, "PostgreSQL", func() error {
		if s.conn.IsClosed() {
			again, err := s.connect(ctx)
			if err != nil && isAny(s.explain(err), passing) {
				return err
			} else if err != nil {
				return backoff.Permanent(err)
			}
			*s = *again
		}
		err := request()
		if s.conn.IsClosed() {
			return err
		}
		return backoff.Permanent(err)
	})
}
