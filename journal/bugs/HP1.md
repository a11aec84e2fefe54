# HP1: refusing a crowd over HTTP costs the leader more than its budget

512 clients each sent a lookup of 16,384 IDs over HTTP, and sent it again 10 ms after each refusal. The heartbeats' p99 in the median second rose from 2 ms to 41, 21, 25, 26 and 28, on a leader with three cores of a busy machine. That breaks P11.
Hardly any lookup was answered. With a second's wait after each refusal, the same crowd gave 3 to 7 ms. [The runs](../measuring/release-v8.md) are a model's.

**The cause.** Past 256 requests in progress, `admin.Server.limited` refuses at once. That refusal waits for no turn and is charged to nobody, so the crowd drew 7,000 to 11,000 a second.
`net/http` then reads up to 256 KiB of each body, to keep the connection, which was 30% of the leader's profile. [The case](../../experiments/cases/hp1.patch) shows that reading, and times nothing. It is a patch, since no whole run of CI has passed with it.

**No fix was tried.** A refusal should wait for a turn, as other paths do in `paced`, and pay for the body that it causes to be read. Closing the connection alone would trade the reading for handshakes.
