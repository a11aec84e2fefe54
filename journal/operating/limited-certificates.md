# Certificates for a tenant's keys

## The problem

In a trial of v0.7.0, one tenant's `subscriber` certificate read another's values. Every role could also read every region's borders, the hottest keys and
all subscriptions' ranges. Borders are keys that users wrote, so limiting feeds alone would not do.

The options below were weighed, not measured, unless they have figures.

## Where the limits are kept

| Option | Verdict |
|---|---|
| Grants in the replicated state, as in etcd | They could change without a new certificate. But gateways and feed servers would need a current copy, and a server that knows no grants would serve everything |
| A query on the role's URI, or an extension | v0.7.0 reads `quarry://reader?prefix=…` as a reader of everything. A critical extension is refused by `crypto/x509` in every release, and in every user's client |
| **A role that earlier releases do not know, `quarry://limited-reader?prefix=…`** | They give its holder no role, which a test shows with the old binary on each port. A certificate that they could read as unlimited has no role here either |

## Where they are enforced

One table, `tenantRules`, has all that a limited holder may do, and `Identity.May` refuses the rest on every transport.

| Option | Verdict |
|---|---|
| A check in each handler | Three paths call with a server's own certificate, and each would have been missed: a gateway, a feed server's HTTP port, and the dashboard's questions to the leader |
| A rule on whole messages for everything | Lookups, scans and watches are encoded by hand, since seven allocations for each region delay heartbeats. Tenants' routers would bring those back |
| **Rules on messages, and a wrapper round the codec for the map's reads** | A caller without limits runs the code that it did, and a report meets none of this |

After a rule has run, every field of bytes in its answer is taken for a key, and one that is not the tenant's refuses the answer. So a field that is added later fails closed.

## What an answer shows

| Question | Choice | Why |
|---|---|---|
| A range across the border | Refused | Cutting it down would be a feed or a size that silently lacks what was asked for |
| An open end | The tenant's first or last key | Every command then works without flags. The server does it, so other languages need nothing |
| A region across two of a holder's prefixes | One range, from its first own key to its last | Two pieces would share an ID, and a watcher replaces regions by ID |
| Others' regions in a watch | Removed IDs | One may have had own keys, and a watch that resumes has no record of what was sent. The shared round is rewritten, so a tenant's watch costs no lookups |
| Feed shards | Borders are moved, and empty shards kept | A shard's standby is the holder of the one before, so dropping shards would send subscribers to the wrong servers |
| The size of a shared region | In full | Leaving it out would be a wrong answer. It tells a neighbour's bytes, never its keys, and ends with the rule that keeps borders |
| A subscription's name | One namespace | Names by tenant would change the stored format. A tenant can learn that a name is taken |

## Leaks that were not in any answer

- A save under another's name was refused with that subscription's range. A retry is given the first try's refusal from the log, so it is screened after that, not in the rule.
- A save with a token may leave out its range, and then reached any subscription with the same owner's name, or with none. The replica now fills the range in, and the state compares it.
- A store's own words for expired history reach the subscriber, and may name its whole region.
- The dashboard's overview is gathered with the replica's certificate. A tenant's is built anew from a list of what it may have.

## A trial

On `quarry up --demo --secure`, with 60,000 regions, a tenant's 13,000 lay across two shards. In 75 s a feed server and the leading replica were killed, and another feed server was paused.
The tenant's feed had the same 392 changes as an administrator's for its prefix, its two sinks went on, and none of the 13,667 regions in its watch over HTTP showed another's key.

## What a tester found

A model that wrote none of this sent 120,664 random requests on every transport, with four limited certificates, during splits and pauses. No answer or error had another's key. It found these, which are fixed:

| Find | Now |
|---|---|
| A certificate that was issued again with `--prefix` left the old one, and its open feeds, unlimited without a word | The command names the revocation that ends that. It cannot revoke by itself, since it works without a cluster |
| One tenant could take all the room for subscriptions with parts | An owner takes no more than it leaves, as with their number |
| A tenant could not drop a subscription that it had created, or read its own sink's metrics | It can |
| The simulated stores of the manual's page could not find tenants' borders | They list their keys |
| `--prefix t/acme` covered `t/acme2/` without a word | The command says so |

It then checked each fix, and sent 76,059 more requests, drops among them, while two replicas and a feed server were killed in turn. Again none showed another's key, and no other tenant's subscription changed.

## What it costs a heartbeat

No code that a report runs has changed, and a read without limits pays a comparison with nil. A twentieth of `rated --secure` ran for 15 s, before and after in turn,
on three cores that other work shared. Every run was void. The heartbeats' p99 was 50, 55 and 28 ms before, and 34, 13 and 42 after, which says only that the noise is larger than any difference.

At full size, `rated --secure` then ran for 20 s on e305841f and 36ba0218 in turn, with seeds 8801 to 8803. No tenant's certificate was in use. All six runs were void, and none lost a report or gave a wrong answer.

| | e305841f | With limits, revocation and the audit log |
|---|---|---|
| Worst window, ms | 24.2, 16.8, 17.0 | 14.1, 12.3, 12.2 |
| Median, ms | 6.5, 6.8, 6.3 | 6.3, 6.0, 5.9 |
| The replicas' cores | 7.1, 7.3, 6.8 | 7.7, 7.5, 7.2 |
| Seconds that the machine waited for its host | 2.0, 4.8, 0.5 | 5.4, 1.1, 0.4 |

So no delay shows. But the later build has all of this release's other changes, and its own simulator, whose gains could hide a small one. What took the 0.4 cores more was not traced.
