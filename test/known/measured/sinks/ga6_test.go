//go:build known

package cases

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// PostgreSQL ends idle sessions sooner than the range can be read: here 1 s and 700 MiB, for minutes and a large range.
// The table is sound, and was last written by v0.8.0. In the controls it was by today's sink, or v0.8.0 goes on.
func ga6(t *testing.T, first, second string) {
	k := newCluster(t, shape{stores: 1})
	db := k.postgres()
	value := strings.Repeat("v", 1<<20)
	for i := range number("MIB", 700) {
		k.put(fmt.Sprint("k", i), value)
	}
	k.do("subscription create s --contents")
	start := func(program string) *process {
		p, now := k.newProcess(program, "sink", "sink", "s", "--to", postgresURL(db.address), "--table", "copied", "--resolved-every", "200ms").start(), k.now()
		if within(60*time.Second, func() bool { time.Sleep(200 * time.Millisecond); return db.resolved() >= now }); db.resolved() < now {
			t.Fatalf("the table stands still for 60 s:\n%s", p.tail(4))
		}
		return p
	}
	sink := start(first)
	must(t, db.try(func(c *pgx.Conn) error {
		_, err := c.Exec(k.ctx, "ALTER ROLE quarry SET idle_session_timeout = '1s'")
		return err
	}))
	sink.stop()
	start(second)
}

func TestGA6_TheCountOfAnOldTableOutlastsItsIdleSession(t *testing.T) {
	ga6(t, "quarry-53a99d6f", "quarry")
}
func TestGA6_Control(t *testing.T)                   { ga6(t, "quarry", "quarry") }
func TestGA6_ControlWithTheLastRelease(t *testing.T) { ga6(t, "quarry-53a99d6f", "quarry-53a99d6f") }
