package sink

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"strings"

	"quarry.example/quarry/region"
)

const stagedColumns = " (key bytea NOT NULL, value bytea, commit_timestamp bigint NOT NULL, number bigint NOT NULL)"

// stage is where a run's changes wait in the database until a resolved timestamp passes them.
type stage interface {
	add(ctx context.Context, in *session, changes []region.Change) error
	// rows is how many it should have.
	rows() int
	// commit sends the statement that advance returns, given the words that depend on the stage. It changes nothing if it fails.
	commit(ctx context.Context, in *session, from, to region.Timestamp, advance func(words ...string) string) error
}

// staging is the usual stage: two temporary tables, of which one takes changes while the other waits to be passed and emptied.
// They end with the session, and the next run sends the changes again.
type staging struct {
	tables  [2]stagedTable
	filling int
}

type stagedTable struct {
	// name has the run's number, so that a request which a pooler gives to another session finds no table there.
	name   string
	rows   int
	newest region.Timestamp
}

func createStaging(ctx context.Context, in *session, writer int64) (*staging, error) {
	s := new(staging)
	var statements []string
	for i := range s.tables {
		s.tables[i].name = fmt.Sprintf("pg_temp.quarry_staged_%d_%d", writer, i)
		statements = append(statements, "CREATE TEMPORARY TABLE "+s.tables[i].name+stagedColumns)
	}
	return s, in.ask(ctx, strings.Join(statements, ";"))
}

func (s *staging) add(ctx context.Context, in *session, changes []region.Change) error {
	to := &s.tables[s.filling]
	to.rows += len(changes)
	for i := range changes {
		to.newest = max(to.newest, changes[i].Timestamp)
	}
	return in.copy(ctx, to.name, changes, 0)
}

// copy numbers the rows from first.
func (s *session) copy(ctx context.Context, table string, changes []region.Change, first int64) error {
	return s.watch(ctx, func(ctx context.Context) error {
		_, err := s.conn.PgConn().CopyFrom(ctx, bytes.NewReader(binaryCopy(changes, first)), settings+"COPY "+table+" FROM STDIN BINARY")
		return err
	})
}

// binaryCopy is what COPY reads. The driver's own encoder sends no settings in the same transaction.
func binaryCopy(changes []region.Change, first int64) []byte {
	const header, rowBytes, null, end = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00", 34, "\xff\xff\xff\xff", "\xff\xff"
	size := len(header) + len(end)
	for i := range changes {
		size += rowBytes + changes[i].Size()
	}
	data, order := append(make([]byte, 0, size), header...), binary.BigEndian
	for i := range changes {
		c := &changes[i]
		data = append(order.AppendUint32(order.AppendUint16(data, 4), uint32(len(c.Key))), c.Key...)
		if c.Deleted {
			data = append(data, null...)
		} else {
			data = append(order.AppendUint32(data, uint32(len(c.Value))), c.Value...)
		}
		data = order.AppendUint64(order.AppendUint32(data, 8), uint64(c.Timestamp))
		data = order.AppendUint64(order.AppendUint32(data, 8), uint64(first)+uint64(i))
	}
	return append(data, end...)
}

func (s *staging) rows() int { return s.tables[0].rows + s.tables[1].rows }

func (s *staging) commit(ctx context.Context, in *session, _, to region.Timestamp, advance func(words ...string) string) error {
	both, next := fmt.Sprintf("(TABLE %s UNION ALL TABLE %s) AS staged", s.tables[0].name, s.tables[1].name), *s
	err := in.ask(ctx, advance("{staged}", both, "{count}", "count(*)", "{empty}", next.pass(to)))
	if err == nil {
		*s = next
	}
	return err
}

// emptyIfOld truncates an empty table now and then. No vacuum reaches it, so it would keep the whole database from being frozen.
const emptyIfOld = "IF (SELECT age(relfrozenxid) > 10000 FROM pg_class WHERE oid = '%[1]s'::regclass) THEN TRUNCATE %[1]s; END IF;"

// pass forgets the tables that a resolved timestamp has passed, and returns the statements that empty them.
func (s *staging) pass(resolved region.Timestamp) (statements string) {
	for i, staged := range s.tables {
		if staged.rows == 0 {
			statements += fmt.Sprintf(emptyIfOld, staged.name)
		} else if staged.newest <= resolved {
			statements, s.tables[i] = statements+"TRUNCATE "+staged.name+";", stagedTable{name: staged.name}
		}
	}
	if s.tables[1-s.filling].rows == 0 {
		s.filling = 1 - s.filling
	}
	return statements
}
