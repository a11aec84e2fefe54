package plan_test

import (
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/plan/plantest"
)

type (
	Answer = plantest.Answer
	Claim  = plan.Claim
	Grant  = plan.Grant
	Held   = plan.Held
	Name   = plan.Name
	Pick   = plan.Pick
	Stuck  = plan.Stuck
)

var Make, compare = plantest.Make, plan.Compare
