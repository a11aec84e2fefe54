# CN2: a Kafka sink never got through a backlog on a slow link

**Found by** a model acting as a tester, on the programs of 528707f1.

**How it showed.** With 8 parts on 20 Mbit/s, nothing arrived after the first 3 s.

**Cause.** Only a partition's batch was limited. A request had up to 8 MiB, was cut off after 10 s, and was sent again unchanged.

**Fix.** A transaction has at most `--max-bytes`. It starts at 64 KiB, grows while it takes under 5 s, and is halved when it fails. A lone change that is too slow gets twice the time.

**Cost.** One transaction of 1 MB is in flight for each part, where 8 MiB were.

**Test.** `TestKafkaGetsABacklogOverALinkThatPassesNoLongRequest`. The first case now sends its 96 MB once, in 39 s.
