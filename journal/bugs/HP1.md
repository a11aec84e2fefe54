# HP1: refusing a crowd over HTTP cost the leader more than its budget

512 clients each sent a lookup of 16,384 IDs over HTTP, and sent it again 10 ms after each refusal. The heartbeats' p99 in the median second rose from 2 ms to 41, 21, 25, 26 and 28, on a leader with three cores of a busy machine. That breaks P11.
Hardly any lookup was answered. With a second's wait after each refusal, the same crowd gave 3 to 7 ms. [The runs](../measuring/release-v8.md) are a model's.

**The cause.** Past 256 requests in progress, `admin.Server.limited` refuses at once. That refusal waits for no turn and is charged to nobody, so the crowd drew 7,000 to 11,000 a second.
`net/http` then reads up to 256 KiB of each body, to keep the connection, which was 30% of the leader's profile.

**Fix.** Three things were done before they were paid for.

1. A refusal now waits for a turn, and pays for the body that will be read.
2. The lookups that then got in took 45 ms to decode, and were charged 6. Decoding is now priced by objects as well as bytes, in short bodies too.
3. At the true price no lookup was answered: each was decoded, and then refused a second turn behind the newcomers. A request that has paid for its decoding now waits for its answer.

The same crowd for 10 s, with the replica, the crowd and the store all on four cores of a busy machine:

| Build | Answered | Refused | Replica's core-seconds | Heartbeats' median, ms | p99 |
|---|---|---|---|---|---|
| Before | 0, 0, 0 | 107,000 to 129,000 | 16 | 5.5, 8.4, 7.0 | 33, 48, 54 |
| With 1 | 254, 249 | 16,000 | 17 | 0.7, 0.7 | 22, 7.6 |
| With 1 and 2 | 0, 0 | 17,000 | 8 | 0.8, 0.8 | 34, 13 |
| With all | 61, 58, 59 | 16,000 | 9 | 0.8, 0.7, 0.7 | 73, 6.6, 13 |

The p99 includes the crowd's own use of those cores, and was not measured apart from it.

**What failed.** An earlier case asked that the connection be closed in place of reading the body. By its source, `net/http` reads the body either way, so that would only add a handshake. The tests count the charge instead.

**Tests.** `TestARefusalPaysForTheBodyThatItCausesToBeRead`, `TestABodyOfManyShortQueriesPaysForEachBeforeItIsDecoded` and `TestARequestThatHasBeenDecodedIsNotRefusedItsAnswer`.

**Cost.** A 429 can take a second to come. Large lookups over HTTP get fewer answers from a replica's share, since they pay what they cost.

**Measured apart** from the crowd's own cores, the same crowd left heartbeats at [8 ms](../requests/http-answers.md#a-crowd).
