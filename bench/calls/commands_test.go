package calls

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
)

// output keeps the start of what a command prints, and counts its lines.
type output struct {
	head  []byte
	lines int
}

func (o *output) Write(p []byte) (int, error) {
	o.head = append(o.head, p[:min(len(p), 4096-len(o.head))]...)
	o.lines += bytes.Count(p, []byte("\n"))
	return len(p), nil
}

func (f *fixture) command(ctx context.Context, line string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, os.Args[0], strings.Fields(line)...)
	cmd.Env = append(os.Environ(), "QUARRY_ENDPOINTS="+strings.Join(f.Endpoints(), ","), "GORACE=atexit_sleep_ms=0")
	return cmd
}

// quarry runs a command as a process, whose output is piped here. The start of that must match
// pattern, and the whole have at least so many lines.
func (f *fixture) quarry(line, pattern string, lines int) error {
	var stdout, stderr output
	cmd := f.command(f.tb.Context(), line)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%w: %s", err, stderr.head)
	}
	if matched, err := regexp.Match(pattern, stdout.head); !matched || stdout.lines < lines {
		return cmp.Or(err, fmt.Errorf("want %q and %d lines, got %d: %s", pattern, lines, stdout.lines, stdout.head))
	}
	return nil
}

func (f *fixture) commands() (calls []call) {
	ctx, dir, slot := f.tb.Context(), f.tb.TempDir(), f.spread(0)
	var largest uint64
	var drained, scattered int
	for slot := range f.regions {
		largest = max(largest, f.keys.Bytes(slot))
	}
	key, backup, restored := "0x"+hex.EncodeToString(f.key(slot)), filepath.Join(dir, "backup"), filepath.Join(dir, "restored")
	first, bytes := fmt.Sprintf(`\n%d `, f.keys.ID(0)), func(n uint64) string { return fmt.Sprintf(`^\{.*"bytes":%d,`, n) }
	for _, c := range []struct {
		name, line, pattern string
		lines               int
	}{
		{"version", "version", "^quarry ", 1},
		{"status", "status --json", fmt.Sprintf(`"regions":%d,`, f.regions), 1},
		{"locate", "locate " + key, fmt.Sprintf(`\n%d `, f.keys.ID(slot)), 2},
		{"size", "size --json", bytes(f.bytes), 1},
		{"size/parts", "size --parts 4096", `\(start\)`, 500},
		{"scan/50", "scan", first, 51},
		{"scan/all", "scan --limit 0", first, f.regions},
		{"scan/json", "scan --limit 0 --json", bytes(f.keys.Bytes(0)), f.regions},
		{"scan/store", "scan --limit 0 --store 1", "^REGION", f.held},
		{"scan/gaps", "scan --gaps", "^REGION.*\n$", 1},
		{"scan/silent", "scan --silent 1h", "^REGION.*\n$", 1},
		{"largest/20", "largest --json", bytes(largest), 20},
		{"largest/10000", "largest --json --limit 10000", bytes(largest), min(f.regions, 10_000)},
		{"stores/50", "stores", `\n1 `, min(f.stores, 50)},
		{"stores/all", "stores --limit 0", `\n1 `, f.stores},
		{"rebalance/plan", "rebalance", "The plan is", 1},
		{"rebalance/drain", "rebalance --drain 1", fmt.Sprintf("The plan is %s moves", thousands(f.held)), 1},
		{"put/small", "put k v", "^Committed", 1},
		{"put/100000", "put k " + strings.Repeat("v", 100_000), "^Committed", 1},
		{"delete", "delete gone", "^Committed", 1},
		{"watch/one", "watch --prefix gone --contents --until 0s", "resolved", 1},
		{"watch/all", "watch --contents --until 0s", "resolved|key", 1},
		{"lag", "lag", regexp.QuoteMeta(f.feed.Addr), 1},
		{"subscription/list", "subscription list", "standing-0 ", min(f.subscriptions, 50)},
		{"subscription/retention", "subscription retention 10m", "trails by 10m", 2},
		{"backup", "backup " + backup, "^Saved", 1},
	} {
		calls = append(calls, timed("quarry/"+c.name, func() error { return f.quarry(c.line, c.pattern, c.lines) }))
	}
	save := func() error {
		_, err := f.Client.SaveSubscription(ctx, client.NamedSubscription{Name: "timed"})
		return err
	}
	return append(calls,
		call{
			"quarry/subscription/create", func() error { return cmp.Or(save(), f.Client.DropSubscription(ctx, "timed")) },
			func() error { return f.quarry("subscription create timed", `\ntimed `, 2) },
		},
		call{"quarry/subscription/drop", save, func() error { return f.quarry("subscription drop timed", "^Dropped", 1) }},
		call{
			"quarry/restore", func() error { return cmp.Or(os.RemoveAll(restored), f.quarry("backup "+backup, "^Saved", 1)) },
			func() error { return f.quarry("restore --yes --data "+restored+" "+backup, "^Wrote the state", 2) },
		},
		// The same store could not be drained twice, so each run takes the next.
		timed("quarry/rebalance/apply", func() error {
			drained = drained%f.stores + 1
			return f.quarry(fmt.Sprint("rebalance --apply --rate 1e6 --max-moves 20 --drain ", drained), "Moved 20 regions", 1)
		}),
		// An import begins so, in a new range each time.
		timed("quarry/scatter", func() error {
			scattered++
			return f.quarry(fmt.Sprintf("scatter --pieces 16 --prefix %s%x", key, fmt.Sprintf("/import%d/", scattered)), "16 regions", 1)
		}),
	)
}

// thousands is a pattern for n, with or without its thousands marked.
func thousands(n int) string { return strings.Join(strings.Split(fmt.Sprint(n), ""), ",?") }

func (f *fixture) memberCommands() []call {
	var spare *localcluster.Process
	var id uint64
	// renew starts an empty replica, once the one before it is out of the way.
	renew := func() (err error) {
		if spare != nil {
			if id := probe.Take(f.tb.Context(), f.Client, f.Endpoints()).IDAt(spare.Addr); id != 0 {
				err = f.Client.RemoveMember(f.tb.Context(), id)
			}
			spare.Kill()
		}
		if err == nil {
			spare, err = f.StartSpareReplica()
		}
		return err
	}
	add := func() error { return f.quarry("member add --learner "+spare.Addr, "has caught up", 1) }
	join := func() error {
		if err := renew(); err != nil {
			return err
		}
		err := add()
		id = probe.Take(f.tb.Context(), f.Client, f.Endpoints()).IDAt(spare.Addr)
		return err
	}
	recovered := filepath.Join(f.tb.TempDir(), "recovered")
	return []call{
		{"quarry/init", renew, func() error { return f.quarry("init "+spare.Addr, "^Founded", 1) }},
		{"quarry/member/add", renew, add},
		{"quarry/member/remove", join, func() error { return f.quarry(fmt.Sprint("member remove ", id), "is removed", 1) }},
		{
			"quarry/recover", func() error { err := join(); spare.Kill(); return cmp.Or(err, os.RemoveAll(recovered)) },
			func() error {
				return f.quarry("recover --may-be-behind --yes --data "+recovered+" "+spare.DataDir, "^Wrote the state", 2)
			},
		},
		timed("quarry/member/transfer", func() error { return f.quarry("member transfer", "leads", 1) }),
	}
}
