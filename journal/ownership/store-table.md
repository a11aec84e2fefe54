# One process for each store, and folders that cannot go back

## The problem

Version 5 kept up to four sessions for each store, because a tool that registers a store to change its labels makes the
same calls as the store's next process. It told them apart by signs: changed labels, a record copied from a list, an
administrator's certificate. A tool that built its own record showed none, and fenced a healthy store. Ranks, resumed
registrations and per-label edits were then added so that those sessions could outlast a forced recovery.

Nothing showed that a store had started on an old copy of its own folder, so its later writes vanished and no feed expired.
And a store that was down could be removed on the evidence of the map, which forgets.

## Who may replace a process

| Option | Verdict |
|---|---|
| More signs of tools | Each one was a guess, and the two callers can be identical byte for byte |
| Every take-over names the registration that it replaces | Breaks each existing store at its first restart |
| Every take-over waits for 3 s of silence | Ends the guessing, but adds up to 3 s to each restart |
| **Wait, unless the caller has the folder or names the registration** | Chosen. Existing stores keep working and pay the wait. `storenode` and `TakeOverStore` pay nothing |

At the same address only the old session's own calls count as life. Reports of regions name no session, so a successor that
reports before it registers would otherwise wait for itself. A store that only sends heartbeats therefore waits only just after its last start.
At first a registration did not count as life, as in version 5. An existing test then showed that a tool could fence a process before its first timestamp.
Naming the registration, rather than setting a flag, keeps a delayed request of a dead process from fencing its successor.

## Marks

A mark is the registration's number and a count of saves. The check of the mark and the fence of the last process are one
entry of the log: if the old process could give a higher mark between them, a confirmed write would be lost.

- **Only marks of the present registration are taken.** Two copies that go on under one number cannot be told apart.
- **The same session starts afresh when it registers a folder again.** The first draft let it keep its number, as a change of labels
  does. A program that reuses its client for another copy of the folder would then have skipped the check.
- **Marks ride on requests for timestamps**, which are batched already, so concurrent writers share one round trip and heartbeats carry nothing new.
- **A closed cluster answers such a request with timestamp 0**, and does not refuse it. A client has one request in flight and retries
  refusals, so a refused timestamp would have held up the marks that a survey's answer needs.

## Removal

The first plan was a handshake: the replicas ask, the store saves a promise to take nothing, and cancelling a drain must
release it. Marks make that unnecessary. The store says "at this mark I have no claim", and the word holds while the replicas'
mark is the same. To confirm that it has taken a region it must first give a higher mark, which voids the word, or finds the store fenced.
So the word may be late, may outlive the process, and needs no save.

For a store without claims that is down, the old check of the map was nearly kept, since other stores' reports seemed to be evidence.
But a wrong report that takes its keys passes that check, and the record of displaced regions that covered this was the inference
being deleted. Such a store must now be given up. That loses no key by itself: keys are made anew only by a survey that is told to.

## Evidence

`TestNoFolderRegistersWithoutEverySaveThatWasShown` copies, starts and saves to folders at random, and requires a refusal exactly
when a folder lacks a save that was shown. `TestAToolThatRegistersALiveStoreFencesNobody` is the tool's case, on a real replica.

Applying a short heartbeat costs the same as in release 30a1359. Entries of 64 stores' frames, with 20 heartbeats each, were applied 6,000 times on one
core of a busy machine, in four alternating runs. The first percentile was 53.6 to 55.2 ns a heartbeat before, and 53.8 to 56.1 after. The medians were 56 to 105 and 57 to 99.
`BenchmarkContended` was tried first, and was too noisy to say: 5.7, 2.6 and 3.9 million a second before, and 3.3, 2.6 and 3.1 after.
