package sink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

// settings begin each transaction. None is the session's, which a pooler might hand to others.
//
// A merge cannot be made shorter, so it has no time limit. A policy must fail it, and not hide rows from it. Whatever the
// planner believes of the tables' sizes, it must look each key up. A reload cannot turn synchronous_commit off once it has been set.
const settings = `
SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
SELECT set_config(name, value, true) FROM (VALUES
	('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'), ('row_security', 'off'), ('standard_conforming_strings', 'on'),
	('enable_seqscan', 'off'), ('enable_hashjoin', 'off'), ('enable_mergejoin', 'off'), ('jit', 'off'),
	('enable_nestloop', 'on'), ('enable_indexscan', 'on'), ('enable_tidscan', 'on'),
	('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'))
) AS wanted (name, value) WHERE current_setting(name, true) IS NOT NULL;
`

// serverName tells a server from its standby, whose processes may have the same numbers.
const serverName = "extract(epoch FROM pg_postmaster_start_time())"

// activity says what a process waits for, whether that is its client, and how much of a COPY it has read. Only its own user may see that.
const activity = `
SET LOCAL ROLE NONE;
SELECT coalesce(wait_event_type, 'nothing'), wait_event_type IS NOT DISTINCT FROM 'Client', coalesce(bytes_processed, 0)
FROM pg_stat_activity LEFT JOIN pg_stat_progress_copy USING (pid) WHERE pid || '/' || ` + serverName + " = "

// session is a connection to PostgreSQL that is given up once it has fallen silent.
//
// The server sends nothing while it merges, which can take any time. So a second connection asks whether it is still at work.
type session struct {
	*database
	conn             *pgx.Conn
	address, backend string
}

func (d *database) connect(ctx context.Context) (_ *session, err error) {
	s := &session{database: d}
	// The driver dials again to cancel a request whose connection has broken. A merge is better left to commit.
	var connected atomic.Bool
	if s.conn, err = d.connectIf(ctx, func(string, string) bool { return !connected.Load() }); err != nil {
		return nil, err
	}
	connected.Store(true)
	s.address = s.conn.PgConn().Conn().RemoteAddr().String()
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if err := askOnce(ctx, s.conn, "SELECT pg_backend_pid() || '/' || "+serverName, &s.backend); err != nil {
		disconnect(s.conn)
		return nil, err
	}
	return s, nil
}

// connectIf returns a connection that makes only the calls that are allowed.
func (d *database) connectIf(ctx context.Context, allowed func(network, address string) bool) (*pgx.Conn, error) {
	config := d.config.Copy()
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !allowed(network, address) {
			return nil, net.ErrClosed
		}
		return d.config.DialFunc(ctx, network, address)
	}
	return pgx.ConnectConfig(ctx, config)
}

// ask sends statements as one request, and so as one transaction that the server ends by itself: a sink that freezes holds no lock.
// It reads the last one's row, whose values must be single words. If one is wanted and there is none, that is pgx.ErrNoRows.
func (s *session) ask(ctx context.Context, statements string, into ...any) error {
	return s.watch(ctx, func(ctx context.Context) error { return askOnce(ctx, s.conn, settings+statements, into...) })
}

func askOnce(ctx context.Context, conn *pgx.Conn, statements string, into ...any) error {
	results, err := conn.PgConn().Exec(ctx, statements).ReadAll()
	if err != nil || len(into) == 0 {
		return err
	}
	rows := results[len(results)-1].Rows
	if len(rows) == 0 {
		return pgx.ErrNoRows
	}
	_, err = fmt.Sscan(string(bytes.Join(rows[0], []byte(" "))), into...)
	return err
}

// watch ends a request once nothing has shown for a while that the server is at work on it. The next is then given twice as long,
// since the server may only have had no room for a second connection.
func (s *session) watch(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A copy, since the session may have another connection before follow has ended.
	patience, watched := s.patience, *s
	quiet := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer quiet.Stop()
	go watched.follow(ctx, patience/3, func() { quiet.Reset(patience) })
	err := request(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		s.patience *= 2
		return fmt.Errorf("PostgreSQL at %s has neither answered nor shown that it is at work for %v", s.address, patience)
	}
	return err
}

// follow calls atWork each time that it finds the backend so, until ctx ends.
func (s *session) follow(ctx context.Context, every time.Duration, atWork func()) {
	for read := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(every):
		}
		before, waitsFor, idle := read, "", true
		err := s.askBeside(ctx, activity+literal(s.backend), &waitsFor, &idle, &read)
		if err == nil && (!idle || read != before) {
			s.logger.Info("PostgreSQL is still at work", "waits_for", waitsFor)
			atWork()
		}
	}
}

// askBeside asks over a new connection to the same server.
func (s *session) askBeside(ctx context.Context, statement string, into ...any) error {
	conn, err := s.connectIf(ctx, func(network, address string) bool { return network != "tcp" || address == s.address })
	if err != nil {
		return err
	}
	defer disconnect(conn)
	return askOnce(ctx, conn, statement, into...)
}

func disconnect(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx) // Nothing is left to commit.
}

// literal is a string in SQL, whatever standard_conforming_strings is.
func literal(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}
