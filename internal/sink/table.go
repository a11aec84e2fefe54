package sink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"quarry.example/quarry/region"
)

// takeOver also gives a table that the operator has filled its first timestamp, now that the checkpoint is there.
const takeOver = `
UPDATE {progress} SET writer = {writer}, resolved = coalesce(nullif(resolved, 0), {filled}), restored = {stamp}
WHERE id = {id} AND source = {source} AND copy = {class} AND restored = ANY (string_to_array({stamps}, ','))
RETURNING resolved, {untouched},
	EXISTS (SELECT FROM pg_class WHERE oid IN {parts} AND relpersistence <> 'p'),
	EXISTS (SELECT FROM pg_class AS part WHERE oid IN {parts} AND relkind = 'r' AND NOT EXISTS (
		SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
		WHERE indrelid = part.oid AND attname = 'key' AND indisvalid AND indpred IS NULL))`

// untotalled is how many rows an older sink has left, or -1 if the table has a total.
const untotalled = `SELECT CASE WHEN totalled = resolved THEN -1 ELSE (SELECT count(*) FROM {copy}) END FROM {progress} WHERE {owned}`

// addUp reads every row. It finds no row of progress if the run has been replaced. A total that is not for the table's
// timestamp says nothing: the table is new, or an older sink has written it.
const addUp = `
WITH present AS (SELECT coalesce(sum({weight}), 0) AS rows FROM {copy})
UPDATE {progress} SET total = CASE WHEN totalled = resolved THEN total ELSE rows END, totalled = resolved FROM present WHERE {owned}
RETURNING total = rows, {files}, {bytes}`

// table keeps a PostgreSQL table that is always the subscription's range as it stood at one resolved timestamp.
//
// That timestamp is written in the same transaction as the changes up to it, and before the checkpoint, so it takes the place of a marker.
// Each run writes a random number beside it, without which no transaction commits.
//
// Beside it too is the total of the rows' weights, which shows whether anything else has changed them. Adding them up reads the whole
// table. So a sink waits for that once, and again only if the table has become empty, has other files, or has failed an audit.
type table struct {
	database
	source Source
	id     int64
	// filled, unless 0, is the timestamp as of which the operator has filled it.
	filled region.Timestamp
	// files stands for those that it had when it was last added up.
	files int64
	// counted is how many keys the range had at countedAt. Counting them can outlast an idle session, so the next run need not.
	counted   int64
	countedAt region.Timestamp
	audit     *audit
	// endAudit is nil until a run has begun.
	endAudit func()

	session  *session
	writer   int64
	resolved region.Timestamp
	stage    stage
	// stuck counts the runs in a row that have ended with changes on the stage, and with the table at stuckAt.
	stuck   int
	stuckAt region.Timestamp
}

func (t *table) ID() uint64                                 { return destinationID(fmt.Sprint("table ", t.id)) }
func (t *table) Marked() region.Timestamp                   { return t.resolved }
func (*table) Covers(region.Change) bool                    { return true }
func (*table) Mark(context.Context, region.Timestamp) error { return nil }
func (t *table) ForPart(int) (Destination, bool)            { return new(*t), true }

// fill replaces a statement's words in braces, by those of the table and by more pairs. What it puts in is not read again.
func (t *table) fill(statement string, more ...string) string {
	name := t.name.Sanitize()
	class := literal(name) + "::regclass"
	parts := "(SELECT " + class + " UNION SELECT relid FROM pg_partition_tree(" + class + "))"
	files := "(SELECT coalesce(sum(relfilenode::bigint), -1) FROM pg_class WHERE oid IN " + parts + ")"
	return strings.NewReplacer(slices.Concat(more, []string{
		"{copy}", name, "{class}", class, "{parts}", parts, "{files}", files, "{progress}", t.progress(),
		"{id}", fmt.Sprint(t.id), "{writer}", fmt.Sprint(t.writer), "{source}", literal(t.source.String()), "{filled}", fmt.Sprint(uint64(t.filled)),
		"{stamp}", literal(t.source.Lineage.stamp()), "{stamps}", literal(strings.Join(t.source.stamps(), ",")),
		"{owned}", fmt.Sprintf("id = %d AND writer = %d AND copy = %s", t.id, t.writer, class),
		"{untouched}", fmt.Sprintf("(totalled = resolved AND %s = %d AND EXISTS (SELECT FROM %s) = (total <> 0)) IS TRUE", files, t.files, name),
		"{bytes}", "(SELECT coalesce(sum(pg_table_size(oid)), 0) FROM pg_class WHERE oid IN " + parts + ")",
		"{weight}", "(hash_array_extended(ARRAY[key, value], coalesce(commit_timestamp, 0)) & 4611686018427387903) + 1",
	})...).Replace(statement)
}

// Open asks owns before it takes the table, so as not to disturb a successor, and afterwards, since one may have begun meanwhile.
func (t *table) Open(ctx context.Context, _ region.Timestamp, owns func() error) (err error) {
	if err := owns(); err != nil {
		return err
	}
	if t.session, err = t.connect(ctx); err != nil {
		return t.explain(err)
	}
	t.writer = rand.Int64()
	var untouched, unlogged, unindexed bool
	switch err := t.session.ask(ctx, t.fill(takeOver), &t.resolved, &untouched, &unlogged, &unindexed); {
	case errors.Is(err, pgx.ErrNoRows):
		return fmt.Errorf("%s has been replaced, or taken by another subscription or cluster, since this sink started: start it again to learn what can be done", t)
	case err != nil:
		return t.explain(err)
	case unlogged:
		return fmt.Errorf("%s is unlogged, so a crash of PostgreSQL empties it: use a new table. If there has been no crash since, ALTER TABLE can SET LOGGED", t)
	case unindexed:
		return fmt.Errorf("%s has no index on its keys, so each change would read all of it: ALTER TABLE %s ADD PRIMARY KEY (key)", t, t.name.Sanitize())
	case !untouched:
		if err := t.checkRows(ctx); err != nil {
			return err
		}
	}
	t.filled = 0
	var auditing context.Context
	auditing, t.endAudit = context.WithCancel(ctx)
	go t.audit.run(auditing, *t.session, t.fill(stillAddsUp))
	if err := owns(); err != nil {
		return err
	}
	return t.explain(t.setStage(ctx))
}

// stuckRuns is how many show that no connection lasts long enough. The sink then keeps to a backlog.
const stuckRuns = 2

func (t *table) setStage(ctx context.Context) (err error) {
	if err := t.session.ask(ctx, "DO "+literal(t.fill(dropBacklogs))); err != nil {
		return err
	}
	if t.stuck >= stuckRuns {
		if t.stage, err = createBacklog(ctx, t.session, t.id, t.writer); codeOf(err) != pgerrcode.InsufficientPrivilege {
			return err
		}
		t.logger.Warn("with the right to create a table beside the copy, the sink could keep what it sends when a connection breaks", "error", err)
	}
	t.stage, err = createStaging(ctx, t.session, t.writer)
	return err
}

// checkRows refuses a table whose rows are not those that its sinks left.
func (t *table) checkRows(ctx context.Context) error {
	if err := t.checkUntotalled(ctx); err != nil {
		return err
	}
	var same bool
	var bytes int64
	if err := t.session.ask(ctx, t.fill(addUp), &same, &t.files, &bytes); err != nil {
		return t.explain(err)
	} else if !same {
		return t.rowsDiffer()
	}
	t.audit.read(bytes)
	return nil
}

// checkUntotalled compares a table that an older sink has written with the range. It only counts, since an operator may have filled it.
func (t *table) checkUntotalled(ctx context.Context) error {
	if t.resolved == 0 || t.filled != 0 || t.resolved < t.source.Checkpoints[0] {
		return nil
	}
	var rows int64
	if err := t.session.ask(ctx, t.fill(untotalled), &rows); err != nil || rows < 0 {
		return t.explain(err)
	}
	if t.countedAt != t.resolved {
		keys, err := t.source.Count(ctx, t.resolved)
		if err != nil {
			return err
		}
		t.counted, t.countedAt = keys, t.resolved
	}
	if t.counted != rows {
		return t.rowsDiffer()
	}
	return nil
}

func (t *table) rowsDiffer() error {
	return fmt.Errorf("%s no longer has the rows that its sink wrote, since something else has emptied or changed it: "+
		"empty it, drop the subscription, and create that again with --contents", t)
}

// checkResumes refuses a feed that would leave a gap in the table, as after PostgreSQL has lost commits.
func (t *table) checkResumes(checkpoint region.Timestamp, withContents bool) error {
	switch {
	case t.resolved == 0 && !withContents:
		return fmt.Errorf("%s is new, and the subscription would not send the keys that exist already: create one with --contents", t)
	case t.resolved != 0 && t.resolved < checkpoint:
		return fmt.Errorf("%s stands at %d, and the subscription would go on from %d, so the changes between would be missing: "+
			"create another subscription for the same keys with --after %[2]d, and give its sink that too. "+
			"If that history is gone, send a subscription with --contents to a new table", t, t.resolved, checkpoint)
	default:
		return nil
	}
}

func (t *table) Write(ctx context.Context, changes []region.Change) error {
	return t.explain(t.stage.add(ctx, t.session, changes))
}

func (t *table) Sync(ctx context.Context, resolved region.Timestamp) error {
	if resolved <= t.resolved {
		return nil
	}
	if differed := t.audit.differs.Swap(false); differed {
		t.files = 0
	}
	commit := func(replacing string) error {
		return t.stage.commit(ctx, t.session, t.resolved, resolved, func(words ...string) string {
			return "DO " + literal(t.fill(advance, append(words, "{from}", fmt.Sprint(uint64(t.resolved)), "{to}", fmt.Sprint(uint64(resolved)),
				"{rows}", fmt.Sprint(t.stage.rows()), "{replacing}", t.fill(replacing))...))
		})
	}
	err := commit("false")
	if code := codeOf(err); code == pgerrcode.UniqueViolation || code == pgerrcode.ExclusionViolation {
		err = commit(unreferenced)
	}
	if err == nil {
		t.resolved, t.patience = resolved, silence
	}
	return t.explain(err)
}

func (t *table) Close() {
	if t.endAudit != nil {
		t.endAudit()
	}
	if t.stuck < stuckRuns && t.stuckAt != t.resolved {
		t.stuck, t.stuckAt = 0, t.resolved
	}
	if t.stage != nil && t.stage.rows() > 0 {
		t.stuck++
	}
	if lasting, is := t.stage.(*backlog); is {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = t.session.ask(ctx, "SET LOCAL lock_timeout = '100ms'; DROP TABLE "+lasting.name) // Otherwise the next run does.
	}
	t.stage = nil
	if t.session != nil {
		disconnect(t.session.conn)
		t.session = nil
	}
}
