package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	progressTable = "quarry_progress"
	// PostgreSQL would cut a longer name short.
	maxNameBytes = 63
)

// database says where a table is.
type database struct {
	config *pgx.ConnConfig
	// name has the schema too, once qualify has run.
	name   pgx.Identifier
	logger *slog.Logger
	// patience is how long a request may show no sign of life.
	patience time.Duration
}

func (c Config) postgres(url string) (Destination, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, errors.New("give postgres://USER@HOST:PORT/DATABASE, with libpq's parameters such as ?sslmode=verify-full, and files that can be read. " +
			"A password with special characters is best given as QUARRY_PASSWORD")
	}
	config.User, config.Password = cmp.Or(c.User, config.User), cmp.Or(c.Password, config.Password)
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, 10*time.Second)
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], "quarry sink")
	name := pgx.Identifier(strings.Split(c.Table, "."))
	unfit := func(part string) bool { return part == "" || len(part) > maxNameBytes || strings.ContainsRune(part, 0) }
	if len(name) > 2 || slices.ContainsFunc(name, unfit) || name[len(name)-1] == progressTable {
		return nil, fmt.Errorf("PostgreSQL needs --table NAME or --table SCHEMA.NAME, each of 1 to %d bytes, and other than %s", maxNameBytes, progressTable)
	}
	return &table{database: database{config, name, c.Logger, silence}, audit: new(audit)}, nil
}

// qualify gives the name the schema in which the table is, or would be created.
func (d *database) qualify(ctx context.Context, tx pgx.Tx) error {
	if len(d.name) == 2 {
		return nil
	}
	var schema string
	err := tx.QueryRow(ctx, "SELECT coalesce((SELECT nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = to_regclass($1)), current_schema(), 'public')",
		d.name.Sanitize()).Scan(&schema)
	if err == nil {
		d.name = pgx.Identifier{schema, d.name[0]}
	}
	return err
}

// beside returns the name of another table in the same schema.
func (d *database) beside(name string) string { return pgx.Identifier{d.name[0], name}.Sanitize() }

func (d *database) progress() string { return d.beside(progressTable) }

func (d *database) String() string { return "the table " + d.name.Sanitize() }

// codeOf returns that of the server's answer, or nothing if the error is none.
func codeOf(err error) string {
	if answer, answered := errors.AsType[*pgconn.PgError](err); answered {
		return answer.Code
	}
	return ""
}

// explain returns an error that ends the run if trying again can help, and otherwise the sink.
func (d *database) explain(err error) error {
	switch code := codeOf(err); {
	case err == nil:
		return nil
	case code == codeChanged, errors.Is(err, pgx.ErrNoRows):
		return fmt.Errorf("%w: another sink has taken %s, or it has been changed or replaced", errInterrupted, d)
	case code == "", pgerrcode.IsConnectionException(code), pgerrcode.IsInsufficientResources(code), pgerrcode.IsOperatorIntervention(code),
		pgerrcode.IsSystemError(code), pgerrcode.IsTransactionRollback(code), pgerrcode.IsInvalidTransactionState(code), code == pgerrcode.LockNotAvailable:
		return fmt.Errorf("%w: %w", errInterrupted, err)
	case code == codeUnstaged, code == pgerrcode.UndefinedTable && strings.Contains(err.Error(), backlogPrefix):
		return fmt.Errorf("%w: the rows that wait for %s are not those that were sent, as after a crash", errInterrupted, d)
	case (code == pgerrcode.UndefinedTable || code == pgerrcode.InvalidSchemaName) && strings.Contains(err.Error(), "pg_temp"):
		return errors.New("the sink's temporary tables have gone, as they do behind a transaction pooler: connect directly, or through a session pooler")
	case code == codeUnmerged:
		return fmt.Errorf("%s did not take every change, and nothing is skipped: remove the trigger that leaves rows out, and let nothing else write them", d)
	case code == pgerrcode.InsufficientPrivilege:
		return fmt.Errorf("%s: %w. The sink's role must own %s, read and write the table, and pass any row-level security, as with BYPASSRLS", d, err, progressTable)
	case code == pgerrcode.ProgramLimitExceeded:
		return fmt.Errorf("%s refuses a change, and nothing is skipped: %w. Make that index one that is USING hash. If it is the primary key, "+
			"which takes no key of over 2,700 bytes, drop it, and ADD EXCLUDE USING hash (key WITH =)", d, err)
	case pgerrcode.IsIntegrityConstraintViolation(code), pgerrcode.IsDataException(code):
		return fmt.Errorf("%s refuses a change, and nothing is skipped: %w. Drop the index or constraint that does not fit the data", d, err)
	default:
		return fmt.Errorf("%s: %w", d, err)
	}
}
