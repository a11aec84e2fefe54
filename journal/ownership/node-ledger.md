# A node's ownership as a ledger

**The problem.** `storenode` worked out what it owned from the map's verdicts, from lists of stores and from roll calls. Five flags a region and five locks held the state,
and only tests with processes could reach it. Each patch for an old folder brought a new loss. [Surveys](surveys.md) and [marks](marks.md) replace the rules, and this is how the store keeps them.

## Choices

| Question | Chosen | Turned down, and why |
|---|---|---|
| Where the rules are | `sdk/internal/ledger`: a value, and functions that return the next value. 400 seeds of 600 steps take 0.3 s | Methods of the running node, which need a cluster to test |
| When a change shows | One function stops serving what is lost, saves, gives the replicas the mark, and only then publishes the new value | A check of the mark wherever something is shown. One that is forgotten is a silent loss. It also ends the kind of bug in which a failed write still changed memory: the example's engine now has no copy of its records |
| What an engine knows | Changes, records that it does not read, and a counter | A method for each of claims, plans and receipts. Every engine would have had to get expiry and moves right, and change with each new field |
| When a region's manifest is made | After the courier has read the history, by a callback that fails if the claim has changed | Before. History can be discarded meanwhile, and a plan can end the move |
| How long a receipt is kept | For good | Until the next plan. If every later copy is lost, the giver's old one would be taken again, with no feed expired |

## What the rules lacked

- **A mark could be laundered.** An old folder that registered in a restored cluster saved a higher mark, and could return with it to the first cluster. It now saves nothing in another cluster until it joins a survey there.
- **A late receipt deleted the last copy.** A plan keeps a leaving claim if every later copy is lost. The taker then answered with its old receipt. The giver now keeps a spare if a plan has come between.
- **Upgraded folders can be outdated.** The old node kept such copies on disk and did not serve them. Until the first plan, an upgraded store goes by the map's verdict, and by none if the map has been reset.

## Wrong guesses

- The spare from a late receipt first took the folder's present generation, and would have outranked a newer spare. It keeps the generation in which it was released.
- The epoch seemed enough to rank copies. The model showed a folder that is set aside just after a split which nobody saw, so a claim now carries the time of its last release.
- A refused region of an upgraded folder first became a spare at once. It would then have stopped being reported, and an older copy could have won after a reset.
- `First` seemed harmless on any folder without a plan. On one that rejoined a new cluster, the first claim, which starts empty, would have wiped its spares.
- Discarding could drop the value that a read needs while it passes over an open write. It now waits for those writes.
