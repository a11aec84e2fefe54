//go:build linux

package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

const patience = 2 * time.Minute

func TestTheCopyIsRightBesideAPausedTwin(t *testing.T) {
	dir := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
	defer cancel()
	output := func(program string, args ...string) []byte {
		printed, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
		require.NoError(t, err, "%s %q: %s", program, args, printed)
		return printed
	}
	output("go", "build", "-C", "../..", "-o", dir, "./cmd/quarry")
	output("go", "build", "-o", dir, ".")
	prepare := func(program string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, filepath.Join(dir, program), args...)
		cmd.Stderr = t.Output()
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}

	found := func(name string) (endpoints string, quarry func(command string) []byte) {
		host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
		up := prepare("quarry", "up", "--json", "--replicas=1", "--feed-servers=1", "--host", host, "--keep", filepath.Join(dir, name))
		up.Cancel = func() error { return up.Process.Signal(syscall.SIGINT) }
		welcome, err := up.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, up.Start())
		var cluster struct{ Endpoints []string }
		require.NoError(t, json.NewDecoder(welcome).Decode(&cluster))
		endpoints = "--endpoints=" + cluster.Endpoints[0]
		return endpoints, func(command string) []byte {
			return output(filepath.Join(dir, "quarry"), append(strings.Fields(command), endpoints, "--json")...)
		}
	}
	foreignEndpoints, foreign := found("foreign")
	endpoints, quarry := found("cluster")

	path := filepath.Join(dir, "copy.db")
	open(t, path, false)
	reader, err := sql.Open("sqlite", path+"?_txlock=immediate&_pragma=busy_timeout(1000)")
	require.NoError(t, err)
	defer reader.Close()
	start := func() *exec.Cmd {
		copier := prepare("sqlitecopy", endpoints, "-name=users", "-db", path)
		require.NoError(t, copier.Start())
		return copier
	}
	copies := func(command string, want map[string]string) {
		var committed struct {
			Timestamp int64 `json:"timestamp,string"`
		}
		require.NoError(t, json.Unmarshal(quarry(command), &committed))
		require.Eventually(t, func() bool {
			var resolved int64
			return reader.QueryRowContext(ctx, "SELECT resolved FROM progress").Scan(&resolved) == nil && resolved >= committed.Timestamp
		}, patience, 10*time.Millisecond)
		require.Equal(t, want, contents(t, reader))
	}

	require.Error(t, start().Wait(), "there is no such subscription")
	quarry("put user/1 seeded")
	quarry("put user/2 seeded")
	quarry("subscription create users --prefix user/")
	first := start()
	copies("put other outside", map[string]string{"user/1": "seeded", "user/2": "seeded"})

	// Holding the write lock makes sure that the first is paused between two transactions.
	lock, err := reader.BeginTx(ctx, nil)
	for err != nil && ctx.Err() == nil {
		lock, err = reader.BeginTx(ctx, nil)
	}
	require.NoError(t, err)
	quarry("put user/1 old")
	require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
	quarry("delete user/2")
	require.NoError(t, lock.Rollback())
	second := start()
	copies("put user/1 new", map[string]string{"user/1": "new"})
	require.NoError(t, first.Process.Signal(syscall.SIGCONT))
	require.Error(t, first.Wait())
	copies("put other outside", map[string]string{"user/1": "new"})

	require.NoError(t, second.Process.Kill())
	quarry("put user/3 missed")
	third := start()
	copies("delete user/1", map[string]string{"user/3": "missed"})
	require.NoError(t, third.Process.Signal(syscall.SIGTERM))
	require.NoError(t, third.Wait())

	// The trigger stands for a twin that takes the file just after this one has, and then the subscription.
	_, err = reader.ExecContext(ctx, "CREATE TRIGGER twin AFTER UPDATE OF writer ON progress BEGIN UPDATE progress SET writer = 1; END")
	require.NoError(t, err)
	twin, err := client.New(client.Config{Endpoints: []string{strings.TrimPrefix(endpoints, "--endpoints=")}, Timeout: patience})
	require.NoError(t, err)
	defer twin.Close()
	held, err := twin.ResumeSubscription(ctx, "users")
	require.NoError(t, err)
	require.Error(t, start().Wait())
	_, err = twin.RenewSubscription(ctx, held)
	require.NoError(t, err, "a copier that has lost the file must leave the subscription")
	_, err = reader.ExecContext(ctx, "DROP TRIGGER twin")
	require.NoError(t, err)

	_, err = reader.ExecContext(ctx, "CREATE TRIGGER full BEFORE INSERT ON data BEGIN SELECT raise(ABORT, 'no room'); END")
	require.NoError(t, err)
	quarry("put user/4 refused")
	require.Error(t, start().Wait(), "a write failed")
	_, err = reader.ExecContext(ctx, "DROP TRIGGER full")
	require.NoError(t, err)
	fourth := start()
	copies("put other outside", map[string]string{"user/3": "missed", "user/4": "refused"})
	require.NoError(t, fourth.Process.Kill())

	foreign("subscription create users --prefix user/")
	refused := prepare("sqlitecopy", foreignEndpoints, "-name=users", "-db", path)
	var said strings.Builder
	refused.Stderr = &said
	require.NoError(t, refused.Start())
	defer time.AfterFunc(patience/4, func() { _ = refused.Process.Kill() }).Stop()
	require.Error(t, refused.Wait())
	require.Contains(t, said.String(), "another cluster")
}
