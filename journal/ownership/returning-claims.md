# A claim that nobody took

A region was on its way to a store that died for good. The giver still had every write, but the survey could only make the keys anew, so
their feeds expired (PL14). The same followed the plain removal of an empty store, which is meant to cost nothing.

The giver cannot know whether the taker served the region, since the receipt may have been lost. So the question is who else can.

| Option | Outcome |
|---|---|
| Ask the map whether the taker ever reported it, as version 5 did | A reset or a restore hides that report, and a feed then has a silent gap |
| Keep the time of each store's last mark, and compare it with the release | Sound, but it adds to the stored state, and a taker that has other regions gives a new mark with every write |
| The taker logs each move on the replicas before it serves | Covers every taker, but it is a new table with its own bounds and restores |
| **If no claim can have been lost, the best claim is the newest** | Chosen. It stores nothing new |

## The rule

The replicas already keep a store's word that it has no claim, which holds until its next mark. If every store that was removed since the last plan had
given that word, all claims are on the stores that answer. One that began to leave since that plan, and that none outranks, was then never taken. The plan keeps it,
and its giver, seeing that the taker is off the roster, owns it again in a higher term. No consent is needed, and no feed expires.

A taker that held other regions gives no such word. It may have confirmed writes to this one, and only its disk could say, so those feeds still expire.

## The model

The rule went into the model first, with a new flaw: keys are made anew though nothing was lost. With `-deep`, where any empty store may then be removed, it visits 127 million states and finds only the counterexamples that it expects.

| Left out | Counterexample |
|---|---|
| The rule | That flaw |
| No store with claims has been given up, and no restore made | The taker's write is lost |
| The claim began to leave since the last plan | It moves on to a third store, which is given up. A first plan keeps it, since its taker lives, and a second would return it without that store's write |

Letting any empty store be removed also showed a fault of the checker. It let a folder join under a new ID before its store was given up, which
the product refuses, and then counted the removal of its spares as a loss.
