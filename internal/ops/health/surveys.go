package health

import "quarry.example/quarry/client"

// surveyProblems says what a survey waits for, or why one is due, and names the next command.
func surveyProblems(s client.SurveyStatus) []Problem {
	switch {
	case s.Obstacle != "":
		return []Problem{Stores.problem("Survey %d can make no plan: %s.", s.Survey, s.Obstacle)}
	case len(s.Unable) > 0:
		return []Problem{Stores.problem("Survey %d waits for stores whose program answers no surveys: %s. Upgrade or remove them.", s.Survey, StoreList(s.Unable))}
	case len(s.Awaited) > 0:
		return []Problem{Stores.problem("Survey %d waits for these stores, and no region moves meanwhile: %s. Start them, or if one is gone for good, run `quarry store remove %d --give-up-keys`.",
			s.Survey, StoreList(s.Awaited), s.Awaited[0])}
	case s.Plan != nil && s.Plan.Lost > 0:
		return []Problem{Map.problem("Survey %d has found keys that no store owns. `quarry survey` lists them, and with --give-up-keys makes them anew.", s.Survey)}
	case s.Due != "":
		return []Problem{Map.problem("A survey is due, since %s. Run `quarry survey`.", s.Due)}
	default:
		return nil
	}
}
