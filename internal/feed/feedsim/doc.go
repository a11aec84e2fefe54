// Package feedsim has only tests. They run storefeed's stores and the feed server's frontier
// inside a seeded model of a cluster. To replay one seed:
//
//	go test ./internal/feed/feedsim -run TestAnyInterleaving -first 1234 -seeds 1
package feedsim
