package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestASinksDestinationEndsNoRange(t *testing.T) {
	c, quarry := unevenStores(t)
	_, whole, _ := quarry("scan", "--json")
	for _, to := range []string{"kafka://broker:9092/changes", "https://example.com/secret", "./changes", "/var/changes"} {
		file := writeConfig(t, "to = '"+to+"'")
		code, stdout, stderr := quarry("subscription", "create", "all", "--config", file)
		require.Zero(t, code, stderr)
		saved, err := c.Subscription(t.Context(), "all")
		require.NoError(t, err)
		require.Empty(t, string(saved.Range.End))
		require.NotContains(t, stdout+stderr, to)
		require.NoError(t, c.DropSubscription(t.Context(), "all"))
		t.Setenv("QUARRY_TO", to)
		_, listed, _ := quarry("scan", "--json")
		require.Equal(t, strings.Count(whole, "\n"), strings.Count(listed, "\n"))
		_, listed, _ = quarry("scan", "--json", "--config", writeConfig(t, `prefix = "0xff"`))
		require.Equal(t, 1, strings.Count(listed, "\n"))
		t.Setenv("QUARRY_TO", "")
	}
}

func TestARangeIsSavedOnlyIfItIsTyped(t *testing.T) {
	_, quarry := unevenStores(t)
	t.Setenv("QUARRY_PREFIX", "user/")
	for _, args := range [][]string{{"subscription", "create", "all"}, {"rule", "set", "r", "--no-merge"}} {
		code, _, stderr := quarry(args...)
		require.Equal(t, exitUsage, code)
		require.Contains(t, stderr, "QUARRY_PREFIX")
		code, _, stderr = quarry(append(args, "--from=a")...)
		require.Zero(t, code, stderr)
	}
}

func TestAListInAFileIsTheFlagRepeated(t *testing.T) {
	c, quarry := unevenStores(t)
	code, _, stderr := quarry("subscription", "create", "all", "--config", writeConfig(t, `split-at = ["a,b", "c"]`))
	require.Zero(t, code, stderr)
	saved, err := c.Subscription(t.Context(), "all")
	require.NoError(t, err)
	require.Len(t, saved.Parts, 3)
	require.Equal(t, "a,b", string(saved.Parts[0].Range.End))
}

func TestAPlannersFileIsNotSavedForAll(t *testing.T) {
	c, quarry := unevenStores(t)
	code, _, stderr := quarry("planner", "set", "--rate=50", "--config", writeConfig(t, "max-lost = 100"))
	require.Zero(t, code, stderr)
	saved, err := c.Placement(t.Context())
	require.NoError(t, err)
	require.Nil(t, saved.Settings.MaxLost)
}

func TestASizeCanBeInAFile(t *testing.T) {
	_, quarry := unevenStores(t)
	require.NotPanics(t, func() {
		code, _, stderr := quarry("rebalance", "--config", writeConfig(t, `split-above = "1GiB"`))
		require.Zero(t, code, stderr)
	})
}

func TestTheFloorsOfARestoreMustBeTyped(t *testing.T) {
	for _, text := range []string{"time-floor = 2027-01-31T12:00:00Z", "id-floor = 7"} {
		code, output := run(t, "restore", "no-such-backup", "--data=data", "--config", writeConfig(t, text))
		require.Equal(t, exitUsage, code)
		require.Contains(t, output, "only on the command line")
	}
}

func TestATypedFlagBeatsItsAlternativeInAFile(t *testing.T) {
	_, quarry := unevenStores(t)
	for typed, text := range map[string]string{
		"subscription create s --split-at=m": "parts = 1",
		"hot --stores":                       "store = 1",
		"scan --gaps":                        "store = 1\nsilent = '1s'",
		"scan --store=1":                     "gaps = true",
		"locate a":                           "region = 1",
		"rule set r --all --no-merge":        "prefix = 'a'",
	} {
		code, _, stderr := quarry(append(strings.Fields(typed), "--config", writeConfig(t, text))...)
		assert.Zero(t, code, "%s: %s", typed, stderr)
	}
}
