package harness

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Put writes x through any node, and returns a timestamp from just before the write.
func (o *Owners) Put(value string) region.Timestamp {
	o.T.Helper()
	var commit uint64
	o.Await("a write of x", func() bool {
		_, answer := o.Request(http.DefaultClient, http.MethodPut, o.Running()[0], "/keys/x", value)
		commit, _ = strconv.ParseUint(strings.TrimSpace(answer), 10, 64)
		return commit != 0
	})
	return region.Timestamp(commit - 1)
}

func (o *Owners) Get(node uint64, key string) (value string, answered bool) {
	status, value := o.Request(http.DefaultClient, http.MethodGet, node, "/keys/"+key, "")
	if status != http.StatusOK {
		return "", status == http.StatusNotFound
	}
	return value, true
}

// RequireValue requires that the first answer of each running node is the one wanted.
func (o *Owners) RequireValue(key, want string) {
	o.T.Helper()
	for _, id := range o.Running() {
		o.Await("a read of "+key, func() bool {
			value, answered := o.Get(id, key)
			require.True(o.T, !answered || value == want, "node %d reads %s as %q, not %q", id, key, value, want)
			return answered
		})
	}
}

func (o *Owners) RequireUnserved(node uint64, key string) {
	o.T.Helper()
	require.Never(o.T, func() bool { _, answered := o.Get(node, key); return answered }, TimeToErr, 20*time.Millisecond)
}

func (o *Owners) Quarry(args ...string) string { return o.Now.Load().Quarry(args...) }

func (o *Owners) RegionOf(key string) (r region.Region) {
	o.Await("the map to have "+key, func() bool {
		span, err := o.Client().Locate(o.T.Context(), []byte(key))
		r = span.Region
		return err == nil && !span.IsGap() && !span.Unconfirmed()
	})
	return r
}

func (o *Owners) Split(key string, cuts ...string) {
	o.Quarry(append([]string{"order", "split", fmt.Sprint(o.RegionOf(key).ID)}, cuts...)...)
}

func (o *Owners) Move(key string, to uint64, flags ...string) {
	r := o.RegionOf(key)
	o.Quarry(append([]string{"order", "move", fmt.Sprint(r.ID), fmt.Sprint(r.Leader), fmt.Sprint(to)}, flags...)...)
}

// BeginMove takes a key's region as far as a step, and holds it there until the taker restarts or is reconnected.
func (o *Owners) BeginMove(key string, to uint64, step MoveStep) {
	reached := o.Intercept(to, step)
	o.Move(key, to, "--no-wait")
	select {
	case <-reached:
	case <-time.After(Patience):
		o.T.Fatal("the region was never sent")
	}
}

func (o *Owners) Kill(ids ...uint64) {
	for _, id := range ids {
		o.Nodes[id].Kill()
		delete(o.Nodes, id)
	}
}

// AwaitExit is for a node that has been removed, which ends by itself, and so may be gone before Kill.
func (o *Owners) AwaitExit(id uint64) {
	cmd := o.Nodes[id].Cmd
	overdue := time.AfterFunc(Patience, func() { _ = cmd.Process.Kill() })
	_ = cmd.Wait()
	require.True(o.T, overdue.Stop(), "node %d has run on", id)
	delete(o.Nodes, id)
}

func (o *Owners) CopyFolder(id uint64) (dir string) {
	o.Kill(id)
	dir = o.T.TempDir()
	require.NoError(o.T, os.CopyFS(dir, os.DirFS(o.Dirs[id])))
	o.StartNode(id)
	return dir
}

// RequireRefused starts a node on a folder, at the addresses of its ID.
func (o *Owners) RequireRefused(id uint64, dir, cause string, flags ...string) {
	o.T.Helper()
	ctx, cancel := context.WithTimeout(o.T.Context(), Patience)
	defer cancel()
	said, err := exec.CommandContext(ctx, o.Binary, o.NodeFlags(id, dir, flags)...).CombinedOutput()
	require.Error(o.T, err)
	require.Contains(o.T, string(said), cause)
}

// RequireOld tries an old folder in place of a node's own, which then goes on.
func (o *Owners) RequireOld(id uint64, dir string) {
	o.T.Helper()
	o.Kill(id)
	o.RequireRefused(id, dir, "folder")
	o.StartNode(id)
}

// Replay returns the error of a feed of x from a timestamp until now.
func (o *Owners) Replay(after region.Timestamp) error {
	ctx, cancel := context.WithTimeout(o.T.Context(), Patience)
	defer cancel()
	_, now := o.Now.Load().HandOut()
	feed, err := o.Client().Subscribe(ctx, client.SubscribeOptions{After: after, Range: region.Range{Start: []byte("x"), End: []byte("x\x00")}})
	if err != nil {
		return err
	}
	defer feed.Close()
	_, err = ReadThrough(feed, now)
	return err
}

// Follow runs the first survey that a text suggests, as it is printed.
func (o *Owners) Follow(advice string, more ...string) (code int, printed string) {
	o.T.Helper()
	line := regexp.MustCompile("[`\"]quarry (survey[^`\"]*)").FindStringSubmatch(advice)
	require.NotNil(o.T, line, advice)
	return o.Try(append(strings.Fields(strings.ReplaceAll(line[1], "'", "")), more...)...)
}

// Pick requires that a survey refuses to choose among copies, and runs the commands that it prints for those of one store.
func (o *Owners) Pick(store uint64) {
	o.T.Helper()
	code, printed := o.Try("survey", "--give-up-keys")
	require.NotZero(o.T, code, printed)
	for code != 0 {
		_, offer, offered := strings.Cut(printed, fmt.Sprintf("store %d: region", store))
		require.True(o.T, offered, printed)
		code, printed = o.Follow(offer)
	}
}

// GiveUpKeys runs a survey as an operator who knows nothing of the copies, and takes the first that it offers.
func GiveUpKeys(run func(args ...string) (ok bool, printed string), survey ...string) (ok bool, printed string) {
	for picked := ""; ; {
		ok, printed = run(slices.Concat(survey, []string{"--give-up-keys"}, strings.Fields(picked))...)
		offer := regexp.MustCompile("--prefer [0-9][0-9:,]*").FindString(printed)
		if len(offer) <= len(picked) {
			return ok, printed
		}
		picked = offer
	}
}

// SurveyByRank is Survey where several stores may have copies.
func (o *Owners) SurveyByRank() {
	o.T.Helper()
	ok, printed := GiveUpKeys(func(args ...string) (bool, string) {
		code, printed := o.Try(args...)
		return code == 0, printed
	}, "survey")
	require.True(o.T, ok, printed)
}

func (o *Owners) Try(args ...string) (code int, printed string) {
	code, stdout, stderr := settled(o.T, o.Now.Load().Aimed(args...)...)
	return code, stdout + stderr
}

// Refound is restore, with no store named.
func (o *Owners) Refound(backup string, flags ...string) {
	o.Kill(o.Running()...)
	o.Now.Load().Lose()
	o.Now.Store(Restored(o.T, backup, flags...))
}
