# What the dashboard may claim

## The problem

The page was tested only on a working cluster. `test/browser/failures.js` put it in front of seven
failures, and the released page (8bd4cbb) failed all seven. There were four causes.

| Cause | Seen as | Now |
|---|---|---|
| A failed request left the last answer on the page, and charts joined whatever points they had | A killed replica as a green leader; an outage as steady traffic; "no feed server is listed" for a list that could not be read | Unknown is a value of its own: a dash, a break in the line, a null list |
| Figures were timed when the whole survey ended, which one frozen server delays | With a relay frozen, 2.1 s of lag on the other server, and rates of 325, 99 and 302 for a steady 300 | Each answer is timed as it arrives, and the page is told the age of the leader's. The same case showed 110 ms and 299 |
| "Healthy" looked only at replicas | Healthy with every store frozen and the feed 11.9 s behind | Healthy means an empty list of problems, and what could not be checked is a problem |
| Answers were shown in the order of their arrival | A slow lookup's answer under the next key | Each panel shows only the answer to its latest request |

## Choices

None of these alternatives was built.

- **Erase, rather than dim.** Dimmed figures with their age would keep some context, but each one
  needs a second look to tell it from a current one. The charts already keep the last minute.
- **Silent stores.** The service does not know the stores' heartbeat period. One store is silent after
  30 s, three usual periods, and only if it leads a region, since stores stay registered after they
  retire. That alone would call a wholly frozen cluster healthy for 30 s, so all stores together get
  3 s once the map has 100 regions. Stores that all report in one burst every 10 s trip this between
  bursts; the sentence shown, "No store has reported for 4s", is then still true.
- **No feed server.** A frozen feed server leaves the registry after 30 s, and then cannot be told from
  one that was retired. Remembering it would call a cluster degraded for ever. With none listed the page
  says "serving, with no feed server", which is true in both cases. [That was later reversed](health.md).

Silence and lag compare the serving replica's clock with the leader's, so 3 s of skew shows as a problem.

## Who is behind

A named subscriber that was frozen for 40 s showed nowhere on the page. It now has two tables, since neither alone finds every case. A checkpoint's age shows a subscriber that is gone, or a sink that reads and cannot write. What a feed server could not send shows a subscriber with no name.

The verdict stays "healthy", because a subscriber's delay is no fault of the cluster until it holds history for too long. The page sorts the subscriptions itself, so it reads all of them every 5 s, which at the limit of 16,384 is 64 requests.
