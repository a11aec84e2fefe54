package manual

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// preamble stands in for the go command: CI builds and tests anyway.
const preamble = `set -euxo pipefail
go() { if [ "$1 $2" = "run ./cmd/quarry" ]; then quarry "${@:3}"; fi; }
`

var (
	shellBlock   = regexp.MustCompile("(?s)```sh\n(.*?)```")
	otherProgram = regexp.MustCompile(`\b(curl|grpcurl|jq)\b`)
)

// script joins a page's sh blocks, but for those that use a program which is not installed.
func script(t *testing.T, page string) string {
	text, err := os.ReadFile(page)
	require.NoError(t, err)
	var blocks strings.Builder
	for _, block := range shellBlock.FindAllStringSubmatch(string(text), -1) {
		if program := otherProgram.FindString(block[1]); program != "" {
			if _, err := exec.LookPath(program); err != nil {
				t.Logf("leaving out a block: %v", err)
				continue
			}
		}
		blocks.WriteString(block[1])
	}
	return blocks.String()
}

func runScript(t *testing.T, script string, env ...string) string {
	dir := t.TempDir()
	// Servers in the background would hold a pipe open.
	log, err := os.Create(filepath.Join(dir, "shell.log"))
	require.NoError(t, err)
	defer log.Close()
	shell := harness.Command(t, dir, "bash", "-c", preamble+script)
	shell.Env = append(append(shell.Env, env...), harness.InDocs+"=1", "QUARRY_TIMEOUT="+harness.Patience.String())
	shell.Stdout, shell.Stderr = log, log
	require.NoError(t, shell.Start())
	defer func() { _ = shell.Cancel() }()
	err = shell.Wait()
	printed, _ := os.ReadFile(log.Name())
	require.NoError(t, err, "%s", printed)
	return string(printed)
}

// The second page goes on in the shell of the first.
const operationsPage, recoveryPage = "../../docs/operations.md", "../../docs/recovery.md"

func TestTheOperationsManual(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs a loopback address of its own, to stay clear of any cluster on the manual's ports")
	}
	runScript(t, strings.ReplaceAll(script(t, operationsPage)+script(t, recoveryPage), "127.0.0.1", harness.OwnLoopback()))
}

// blockWith returns the one sh block of a page that has some text.
func blockWith(t *testing.T, page, text string) string {
	whole, err := os.ReadFile(page)
	require.NoError(t, err)
	blocks := slices.DeleteFunc(shellBlock.FindAllStringSubmatch(string(whole), -1), func(block []string) bool { return !strings.Contains(block[1], text) })
	require.Len(t, blocks, 1)
	return blocks[0][1]
}

// A shell at a terminal goes on after a command has failed.
func TestTheStepsToANewAuthorityCanBeRepeatedAndDestroyNothing(t *testing.T) {
	issue, move := blockWith(t, operationsPage, "issue() {"), "set +e\n"+blockWith(t, operationsPage, "trust() {")+"set -e\n"
	const allTrustIt = "for holder in certs/{meta?,feed,gateway,store7,admin}; do cmp $holder/ca.crt certs/ca/ca.crt; done\n"
	const remember, moved = "cp -r certs before\n", "if cmp certs/ca/ca.crt before/ca/ca.crt; then exit 1; fi; rm -r before\n"
	runScript(t, "sleep() { :; }\n"+issue+"quarry certs reader certs/reader\n"+
		strings.Repeat(remember+move+allTrustIt+moved, 2)+
		remember+"touch certs/ca2\n"+move+allTrustIt+"diff -r certs/ca before/ca; rm certs/ca2\n"+
		"mv certs/feed/tls.key key; mkdir certs/feed/tls.key\n"+move+"diff -r certs/ca before/ca; rmdir certs/feed/tls.key; mv key certs/feed/tls.key\n"+
		move+allTrustIt+moved)
}

const tenantsPage = "../../docs/tenants.md"

func TestTheTenantsManual(t *testing.T) {
	dir := t.TempDir()
	d := harness.StartUp(t, "quarry", "--secure", "--keep", dir)
	printed := runScript(t, strings.ReplaceAll(script(t, tenantsPage), "cluster/", dir+"/"), "QUARRY_ENDPOINTS="+strings.Join(d.Endpoints, ","))
	_, asAcme, _ := strings.Cut(printed, "+ QUARRY_TLS=certs/acme\n")
	asAcme, _, _ = strings.Cut(asAcme, "+ export QUARRY_TLS=")
	require.Contains(t, asAcme, `"key":"t/acme/plan","value":"anvils"`)
	require.Regexp(t, "t/acme/ +t/acme0", asAcme)
	require.Contains(t, asAcme, `limited to the keys that start with "t/acme/"`)
	require.NotContains(t, asAcme, "hammocks")
	require.Contains(t, harness.Succeeds(t, "certs", "revoked", "--tls", dir+"/certs/admin", "--endpoints", d.Endpoints[0], "--timeout", harness.Patience.String()), "acme")
}

func TestTheOtherPagesAgainstTheDemo(t *testing.T) {
	d := harness.StartUp(t, "quarry", "--demo")
	d.Until("heartbeats")
	aim := strings.NewReplacer("127.0.0.1:7400", d.Endpoints[0], "127.0.0.1:7500", d.Feeds[0], "http://127.0.0.1:7480", d.Dashboard)
	pages, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	for _, page := range append(pages, "../../README.md") {
		if blocks := script(t, page); blocks != "" && page != operationsPage && page != recoveryPage && page != tenantsPage {
			t.Run(filepath.Base(page), func(t *testing.T) {
				runScript(t, aim.Replace(blocks), "QUARRY_ENDPOINTS="+strings.Join(d.Endpoints, ","))
			})
		}
	}
}
