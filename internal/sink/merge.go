package sink

// The codes of the errors that advance raises. Their class is none of PostgreSQL's.
const (
	codeChanged  = "QS001"
	codeUnstaged = "QS002"
	codeUnmerged = "QS003"
)

// advance moves a table on to a resolved timestamp, or fails. Its words in braces are filled in by table.fill, table.Sync and the stage.
// It goes on only from the table, the writer and the timestamp that the run last saw.
const advance = `
DECLARE
	due bigint := 0; merged bigint := 0; growth numeric := 0;
	replacing boolean := {replacing};
BEGIN
	LOCK TABLE {copy} IN ROW EXCLUSIVE MODE;
	PERFORM FROM {progress} WHERE {owned} AND resolved = {from} AND {untouched} FOR UPDATE;
	IF NOT FOUND THEN RAISE SQLSTATE '` + codeChanged + `'; END IF;
	IF (SELECT {count} FROM {staged}) <> {rows} THEN RAISE SQLSTATE '` + codeUnstaged + `'; END IF;
	IF {rows} > 0 THEN` + merge + `END IF;
	IF merged <> due THEN RAISE SQLSTATE '` + codeUnmerged + `'; END IF;
	UPDATE {progress} SET resolved = {to}, total = total + growth, totalled = {to} WHERE id = {id};
	{empty}
END`

// merge looks up each key's row before it writes any, and then goes by the rows' places. So no plan can read the copy once for each key.
// It counts the writes that were due and those that were made, since a trigger can skip one with no error.
//
// While replacing, it deletes and inserts a row in place of updating it. That lets rows exchange values under a unique index.
const merge = `
WITH newest AS MATERIALIZED (
	SELECT *, place IS NOT NULL AND (value IS NULL OR replacing) AS deletes, place IS NOT NULL AND value IS NOT NULL AND NOT replacing AS updates,
		value IS NOT NULL AND (place IS NULL OR replacing) AS inserts
	FROM (SELECT DISTINCT ON (key) * FROM {staged} WHERE commit_timestamp > {from} AND commit_timestamp <= {to} ORDER BY key, commit_timestamp DESC) AS sent
	LEFT JOIN LATERAL (
		SELECT tableoid AS part, ctid AS place, {weight} AS weighed FROM {copy} AS copy WHERE copy.key = sent.key OFFSET 0
	) AS held ON true
), deleted AS (
	DELETE FROM {copy} AS copy USING newest WHERE newest.deletes AND copy.ctid = newest.place AND copy.tableoid = newest.part RETURNING 0
), updated AS (
	UPDATE {copy} AS copy SET value = newest.value, commit_timestamp = newest.commit_timestamp
	FROM newest WHERE newest.updates AND copy.ctid = newest.place AND copy.tableoid = newest.part RETURNING 0
), inserted AS (
	INSERT INTO {copy} (key, value, commit_timestamp) SELECT key, value, commit_timestamp FROM newest WHERE inserts RETURNING 0
)
SELECT (SELECT count(*) FROM deleted) + (SELECT count(*) FROM updated) + (SELECT count(*) FROM inserted),
	coalesce(sum(deletes::int + updates::int + inserts::int), 0),
	coalesce(sum({weight}) FILTER (WHERE value IS NOT NULL), 0) - coalesce(sum(weighed), 0)
INTO merged, due, growth FROM newest;
`

// unreferenced says that replacing the copy's rows can take no row of another table with them.
const unreferenced = "NOT EXISTS (SELECT FROM pg_constraint WHERE confrelid IN {parts})"
