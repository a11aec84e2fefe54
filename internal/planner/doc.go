// Package planner decides which regions to repair, move, split and merge, and has the stores do so.
// It uses only the public client.
//
// Make scans the map once and returns a Plan, whose moves are in order of urgency. Apply turns those
// into orders, as fast as the Limits allow. Run does both for ever, whenever it has the planners' lease.
//
// It keeps these invariants:
//
//   - It has no state that must outlive it. Its rules, settings and lease are in the cluster, so it may be killed at any moment.
//   - One order holds all the steps of one move, so a planner that dies leaves no move half ordered.
//   - A plan takes the orders that are pending as done, so it does not ask for them again.
//   - A move is ordered only while its region is as the plan saw it. The order names that epoch, and takes effect at no other.
//   - No safety rests on the lease being fresh, since the replicas check it for each order.
package planner
