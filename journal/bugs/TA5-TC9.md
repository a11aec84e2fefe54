# Status called a cluster healthy while its store was silent

## Found by

A model acting as a tester.

## How it showed

The store that led every key had sent no report for 40 s. Either its process kept registering and dying, or the leader's clock had been ahead when it last reported.

## Cause

Health went by the wall-clock time of the last report or registration.

## Fix and cost

Health also goes by the cluster's count of silent uptime. In that count only the first registration since a report is a sign of life, so a store that keeps failing to start
is down, and can be replaced and removed.

## Test

`TestAStoreThatOnlyRegistersIsDown`, `TestAStoreIsOverdueWhateverItsLastRegistrationSays`.
