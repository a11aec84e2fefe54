package main

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyABugThatShowsBesideAPassingControlIsAccepted(t *testing.T) {
	for _, c := range []struct{ name, verdict, control, cause string }{
		{"TestAB1_Holds", "fail", "pass", ""},
		{"TestAB1_SometimesHolds", "pass", "pass", ""},
		{"TestAB1_Holds", "pass", "pass", "make it an ordinary test"},
		{"TestAB1_Holds", "fail", "fail", "the control"},
		{"TestAB1_Holds", "fail", "skip", "no verdict"},
		{"TestAB1_Holds", "", "pass", "no verdict"},
	} {
		err := folder{c.name: {bug: "AB1", verdict: c.verdict}, "TestAB1_Control": {bug: "AB1", verdict: c.control, control: true}}.judge()
		if c.cause == "" {
			require.NoError(t, err, c)
		} else {
			require.ErrorContains(t, err, c.cause, c)
		}
	}
	require.ErrorContains(t, folder{"TestAB1_Holds": {bug: "AB1", verdict: "fail"}}.judge(), "no control")
}

func TestThePagesNameExactlyTheBugsThatHaveCases(t *testing.T) {
	t.Chdir("../..")
	find := func(page, pattern string) (ids []string) {
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, found := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
			ids = append(ids, found[1])
		}
		return ids
	}
	bold, exceptions := find("README.md", `\*\*([A-Z]{2}\d+[ab]?)\*\*`), find("test/README.md", `\b([A-Z]{2}\d+)\b`)
	folders, err := findCases(nil)
	require.NoError(t, err)
	var shown []string
	for _, cases := range folders {
		for name, c := range cases {
			if !c.control {
				shown = append(shown, c.bug)
				require.Contains(t, slices.Concat(bold, exceptions), c.bug, "%s needs a bold ID in README.md, or an exception in test/README.md", name)
			}
		}
	}
	require.Subset(t, shown, bold, "a bold ID in README.md needs a case")
}
