# What the manual keeps

## The problem

`docs/` had grown to 40,800 words in 19 pages, each written beside its feature. Pages used words that they never explained, and mixed what a user does with how the code does it.
What to do after a failure was spread over seven pages, and limits over nine.

## Options

| Option | Outcome |
|---|---|
| Shorten each sentence | Not tried. Terseness was what made the pages hard to read |
| Move the inner workings to another folder | Not tried. Nearly all of them were in doc comments already, and a second copy goes stale |
| Generate the table of limits from the constants | Not built. `test/independent` checks the documented numbers against running servers, which shows nothing if both come from the same constants |
| Arrange the pages by what the reader does, and say each thing once | Chosen |

## What happened

The first draft had 16,600 words. It had cut too much: a second pass through the old pages put back about 2,000 words of limits, exceptions and stores' duties, with a quick start.

The guess that the comments already had the details was right for the servers and the SDK, and wrong for the simulator. Most of its fields and checks were described only in the manual, and are now described where they are declared.

Following the new pages on real processes found two faults in them. The placement page sent readers to a cluster whose stores lack the labels of its rules.
The recovery page, like the commands' own hints, gave the command that expires every feed before it mentioned `--keep-feeds`.
It also showed a planner that moved one region of 9 bytes between nine example stores, with 50 orders in 75 s.

## After v0.8.0's features

The manual had grown to 25,150 words by `wc -w`, against a limit of 22,000. A model that tried the product as a new user could not understand eight passages, and found that *leader*, *learner*, *receipt* and *part* each had two meanings.

| Option | Outcome |
|---|---|
| Tighten the sentences again | Rejected. The passages that failed were the ones that had been tightened most |
| Say once what several pages said | Done, but the rewritten passages and the glossary took back about as much |
| Move what only a client in another language needs beside the proto files | Done: the stores' protocol, write IDs, and the sizes of internal queues. **Most of the saving is this move, and not a cut** |
| Move the rules for a store without a kit too | Rejected. The guarantees rest on them |

The fault model was hard to read because its first column named two things that look alike. It now names what an operator does, and then what follows.

Running the blocks that no test runs, on the example stores, found no wrong command. Giving the demo a hot region found a fault in the planner, which is [PL24](../bugs/PL24.md).

## A newcomer's trial

A model that had seen only the repository followed the rewritten manual on the real programs, at 044f3cce. It then mended the pages, so its mending had no second reader.

It ran the demo and its dashboard in Chromium, and every block of the pages on running a cluster, tenants and recovery. On the example stores it replaced a dead replica, cordoned stores, gave one up, and restored with and without
the feeds. It read previous values in a shell and over HTTP, sent changes to a webhook, a folder, PostgreSQL 15 and MinIO, ran the map alone, and built copies of two examples. It did not try Kafka, for want of a broker, or Kubernetes, systemd or an upgrade.

No answer was wrong. It listed 18 open questions, 16 words that were used before they were explained, about 25 passages that it read twice, and five places where the programs did not do what the page said:

| The page said | What happened |
|---|---|
| Copy an example, and run `go mod init` | `go mod tidy` failed, since one test of each imports a helper from the server's module. The page now says to delete that test |
| A store is `unowned` if it registered over gRPC | So was the manual's own Go program for the map alone |
| A healthy cluster has no gaps | The page's own cluster, which has no stores, had one and was healthy |
| `quarry tenants` lists every tenant | It listed one of two until the planner had split them |
| Recover from the highest `APPLIED` | The line came after the replicas had been stopped |

The tests run the `sh` blocks, and every one of those succeeded. All five faults were in the sentences around them. One sentence said the opposite of what it meant: "your stores save no rolls, as those on a kit do".

From the architecture page and the packages' comments, the reader gave the paths of a heartbeat, a change and a restore. The page had left out what the framed protocol is, where gRPC joins it, and who assigns shards.

Answering all this added about 430 words. Shorter lines for the known issues, and repeats cut elsewhere, took part of that back. With the page on performance cut too, `docs/` has 21968 words.
