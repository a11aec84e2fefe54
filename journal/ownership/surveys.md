# Asking every store who owns what

## The problem

Stores worked out what they owned from the map, which forgets in a reset or restore, and from their folders, which can be old copies. Roll calls,
displaced regions, doubt and recreation orders each patched one case of that, and nearly every patch brought a new loss: PL19, TX3, UA1, UG1, UG4
and TO1 from inference, and UM1, UF4, UJ3 and TF5 from taking 30 s of heartbeats for an answer.

A survey replaces them all. Every store that is not removed lists what it holds while nothing moves, one pure function makes a plan, and one entry
commits it. [store-rules.md](../../docs/store-rules.md#ownership) has the rules.

## Choices

Those that were turned down were worked through on paper, and not built.

| Question | Chosen | Turned down, and why |
|---|---|---|
| A claim that is outranked for some of its keys | It becomes a spare whole | Trimming it. A newer copy of part of a region shows that the rest has had a successor too, so keeping the rest hid a loss from feeds in a cluster that serves. It also needed new IDs for the pieces, and receipts for parts of a move |
| Routes of granted keys | The grant's version is 1,000 above the map's, and its report replaces them | Resetting them, which opens a gap that a late report can fill, and lets a key's version fall |
| A backup's routes that would refuse an owner | The leader resets just those before it commits | Letting any report replace an unconfirmed route, which is one more rule in the path of every heartbeat |
| Where the lists are | In the leader's memory | In the log: hundreds of MB on every replica, for a result that is usually empty |
| What the commit checks | The survey, the plan's pieces, and each store's registration | Trusting the leader. With this check its lists may be as stale as they like |
| Planning and logging | In the background, and consent names the plan's ID | Within the call, which outlasts a client's timeout, and lets consent cover a plan that nobody saw |
| A new cluster's first claim | An ordinary plan, committed with no answers | A yes or no to the first caller, which needs its own rule for a crash between the answer and the save |
| Keys with no owner and no consent | Nothing is committed | Opening without them. They are the only sign that a store is missing from `--stores`, and opening shuts it out for good |
| Expiry of granted keys' feeds | A timestamp in the plan, which travels with the region | A table on the replicas, which feed servers would have to read in step with the map |
| Replicated stores | The same survey. Any copy keeps its keys from being granted | Keeping roll calls for them |

## What the model found or confirmed

The model takes its plans from the real function. Its quick part takes 15 CPU-seconds, and 25 on a busy machine. With `-deep` it visits 114 million states in 8 minutes and 9 GiB, and finds only the counterexamples that it expects.
Two keys with two moves, two reshapes, an old folder and a restore did not fit in memory, so three smaller scenarios stand for that.

- **Epochs do not rank claims.** A store splits a region and crashes before the replicas have its mark. It restarts on a copy from just before, confirms a write, and
  releases the region. The folder that was set aside now has the higher version, and won the survey, as a spare or after a restore (15 and 19 steps). An earlier model had
  old folders and splits, but never both. On paper, ranking by term first fails likewise on a merge, which takes its neighbour's term. So each release now takes a timestamp, which ranks before the epoch.
- **That timestamp's request must carry the mark.** The model at first took it for free, and after 41 million states two folders of one store had each released the region, the abandoned one later.
- **A copy of a named store's folder can still serve an old majority.** Nothing can tell it not to, so the second exception now says so.
- **A folder must save nothing in another cluster until it joins a survey there.** An old copy otherwise raises its mark, and returns with it (6 steps).
- **A folder from before claims must list what the map refuses as doubted.** Otherwise the first survey keeps a stale copy whose successor was given up, and no feed expires.

One counterexample was the checker's own fault: it counted a giver's spare as a surviving copy, though the taker's had more.

## Wrong guesses

Two plans were at first rivals whenever their rosters left each other's stores out. The first run with real nodes refused an ordinary restore: a cluster's first plan
names one store, since the others register later. Plans of one cluster follow each other, so only those of different clusters can be rivals. The model had missed it because its stores were all there from the start.

It seemed that a store built for version 5 would be safe on newer replicas, only slower. It is not: after a reset it waits for records of displaced regions, and with none it serves
an old copy. Making up records that hold it back needed a case for each of its paths. All of them begin by listing the stores with the removed ones, so that one call is refused once the map has forgotten anything.

A restore could leave keys with no owner and no sign of it: a kept claim was leaving, its taker had passed it on to a lost store, and the backup's route hid the gap. The model knew that this takes a
second survey, but not that nothing would ask for one. The routes of claims that are leaving are now reset too.

Since the map no longer decides who owns keys, a wrong report that named a live store left the status healthy while routers reached no key. Only the owner knows better, so its report now says
when the map has refused a region that it serves twice running. Moves and splits replace the region, and the count with it, so no timer is needed. Counting refusals on the replicas was turned down: it
touches the heartbeat's path, and cannot tell an owner from a stale leader. So was sending the range, which can take 32 KiB in every report. The store logs it.

## Cost

`BenchmarkSurvey`, on two shared cores of an AMD EPYC: 2 million regions on 600 stores, restored without a third of them.

| | |
|---|---|
| Taking 1.3 million claims | 1.6 s, and 210 MB with the plan. That leaves out the keys, which the benchmark shares |
| The plan, with 667,000 grants and the check of routes | 6.5 s |
| Applying its 401 pieces and the commit | 11 ms in all, and 0.3 ms for the longest command |

A heartbeat's path is unchanged, but for the tree no longer noting displaced regions. A survey of 20 million regions has not been run.
