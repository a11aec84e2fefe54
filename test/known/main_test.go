package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAListedBugThatShowsBesideAPassingControlIsAccepted(t *testing.T) {
	for _, c := range []struct{ name, verdict, control, readme, cause string }{
		{"TestAB1_Holds", "fail", "pass", "AB1", ""},
		{"TestAB1_SometimesHolds", "pass", "pass", "AB1", ""},
		{"TestAB1_Holds", "pass", "pass", "AB1", "make it an ordinary test"},
		{"TestAB1_Holds", "fail", "fail", "AB1", "the control"},
		{"TestAB1_Holds", "fail", "skip", "AB1", "no verdict"},
		{"TestAB1_Holds", "", "pass", "AB1", "no verdict"},
		{"TestAB1_Holds", "fail", "pass", "AB12", "does not name"},
	} {
		err := folder{c.name: {bug: "AB1", verdict: c.verdict}, "TestAB1_Control": {bug: "AB1", verdict: c.control, control: true}}.judge(c.readme)
		if c.cause == "" {
			require.NoError(t, err, c)
		} else {
			require.ErrorContains(t, err, c.cause, c)
		}
	}
	require.ErrorContains(t, folder{"TestAB1_Holds": {bug: "AB1", verdict: "fail"}}.judge("AB1"), "no control")
}
