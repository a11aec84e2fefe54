package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
	"quarry.example/quarry/tlsfolder"
)

func run(t *testing.T, args ...string) (code int, output string) {
	var out bytes.Buffer
	code = Run(t.Context(), args, &out, &out)
	return code, out.String()
}

func writeConfig(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "quarry.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// issuedHosts makes a replica's certificate, which shows the value that --hosts ended up with.
func issuedHosts(t *testing.T, args ...string) []string {
	t.Chdir(t.TempDir())
	code, output := run(t, append([]string{"certs", "replica", "out"}, args...)...)
	require.Zero(t, code, output)
	config, err := tlsfolder.Load("out")
	require.NoError(t, err)
	return config.Certificates[0].Leaf.DNSNames
}

func TestFlagsBeatTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	t.Setenv("QUARRY_CONFIG", writeConfig(t, `hosts = ["file.example"]`))
	require.Equal(t, []string{"file.example"}, issuedHosts(t))
	t.Setenv("QUARRY_HOSTS", "env.example")
	require.Equal(t, []string{"env.example"}, issuedHosts(t))
	require.Equal(t, []string{"flag.example"}, issuedHosts(t, "--hosts", "flag.example:7400"))
}

func TestConfigFilesAsEditorsSaveThem(t *testing.T) {
	windows := "# é\r\nlog_level = \"warn\"\r\nhosts = [\"a.example\", \"b.example\"]\r\n"
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	require.NoError(t, err)
	for _, text := range []string{windows, "\ufeff" + windows, wide, `hosts = "a.example, b.example"`} {
		require.Equal(t, []string{"a.example", "b.example"}, issuedHosts(t, "--config", writeConfig(t, text)))
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		`hots = "a"`:                          `unknown setting "hots"`,
		`days = "soon"`:                       "--days: set in ",
		"[meta]\ndays = 1":                    `"meta" is a section`,
		"days = 1\nca = ":                     "line 2",
		"log-level = 'warn'\nlog_level = 'x'": `"log-level" is there twice`,
	} {
		code, output := run(t, "certs", "reader", t.TempDir(), "--config", writeConfig(t, text))
		require.Equal(t, exitUsage, code)
		require.Contains(t, output, want)
	}
	t.Setenv("QUARRY_ENDPOINT", "127.0.0.1:1")
	code, output := run(t, "version")
	require.Zero(t, code)
	require.Contains(t, output, `ignoring the environment variable "QUARRY_ENDPOINT"`)
}

func TestSlipsAreRefusedBeforeTheClusterIsAsked(t *testing.T) {
	endpoints := "--endpoints=" + replicatest.Start(t, 1).Endpoints[0]
	for cause, args := range map[string][]string{
		`--silent: "-5s" is not a length of time`: {"scan", "--silent=-5s"},
		`"7w" is not a length of time`:            {"subscription", "retention", "7w"},
		"a backup is a file":                      {"backup", t.TempDir()},
		`"127.0.0.1" is not HOST:PORT`:            {"member", "add", "127.0.0.1"},
	} {
		code, output := run(t, append(args, endpoints)...)
		require.NotZero(t, code)
		require.Contains(t, output, cause)
	}
}

func TestPaths(t *testing.T) {
	_, output := run(t, "status", "--config", writeConfig(t, `tls = "~/no such folder"`))
	require.Contains(t, output, kong.ExpandPath("~/no such folder")+" is not a usable TLS folder")
	_, output = run(t, "meta", "--data=")
	require.Contains(t, output, "--data: the path is empty")
}

// To the system an empty address means any port on every interface.
func TestAnEmptyListenAddressIsRefused(t *testing.T) {
	code, output := run(t, "feed", "--data", t.TempDir(), "--listen=", "--advertise=no port")
	require.NotZero(t, code)
	require.Contains(t, output, `--listen: "" is not an address`)
}

func TestATimeInAConfigFileNeedsNoQuotes(t *testing.T) {
	code, output := run(t, "watch", "--endpoints=127.0.0.1:1", "--config", writeConfig(t, "after = 2026-01-31T12:00:00Z"))
	require.Equal(t, exitFailure, code)
	require.Contains(t, output, "127.0.0.1:1")
}

func TestTheShippedConfigFilesAreUnderstood(t *testing.T) {
	for _, server := range []string{"meta", "feed", "gateway"} {
		// The credentials are the first thing used once the settings have been accepted.
		code, output := run(t, server, "--config", "../../deploy/"+server+".toml", "--tls", t.TempDir())
		require.Equal(t, exitFailure, code)
		require.Contains(t, output, "not a usable TLS folder")
	}
}

func TestCompletion(t *testing.T) {
	t.Setenv("COMP_LINE", "quarry ver")
	code, output := run(t)
	require.Zero(t, code)
	require.Equal(t, "version\n", output)
}

func TestPrefixRange(t *testing.T) {
	for prefix, end := range map[string]string{"ab": "ac", "a\xff": "b", "\xff\xff": ""} {
		require.True(t, region.Range{Start: []byte(prefix), End: []byte(end)}.Equal(keymap.Prefix([]byte(prefix))), prefix)
	}
}
