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
	return &table{database: database{config, name, c.Logger}}, nil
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

func (d *database) progress() string { return pgx.Identifier{d.name[0], progressTable}.Sanitize() }

func (d *database) String() string { return "the table " + d.name.Sanitize() }

// explain returns an error that ends the run if trying again can help, and otherwise the sink.
func (d *database) explain(err error) error {
	if err == nil {
		return nil
	}
	answer, answered := errors.AsType[*pgconn.PgError](err)
	if !answered {
		return fmt.Errorf("%w: %w", errInterrupted, err)
	}
	switch code := answer.Code; {
	case code == pgerrcode.DivisionByZero:
		return fmt.Errorf("%w: another sink has taken %s, or it has been replaced", errInterrupted, d)
	case pgerrcode.IsConnectionException(code), pgerrcode.IsInsufficientResources(code), pgerrcode.IsOperatorIntervention(code), pgerrcode.IsSystemError(code),
		pgerrcode.IsTransactionRollback(code), pgerrcode.IsInvalidTransactionState(code), code == pgerrcode.LockNotAvailable:
		return fmt.Errorf("%w: %w", errInterrupted, err)
	case code == pgerrcode.ProgramLimitExceeded:
		return fmt.Errorf("%s refuses a change, and nothing is skipped: %w. For keys of over 2,700 bytes, drop its primary key, and ADD EXCLUDE USING hash (key WITH =)", d, err)
	case code == pgerrcode.SyntaxError:
		return fmt.Errorf("%s needs PostgreSQL 15 or later: %w", d, err)
	default:
		return fmt.Errorf("%s: %w", d, err)
	}
}
