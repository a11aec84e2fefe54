# Ten times the load, with a machine for each server

## The questions

These were written before the machines were borrowed. Each was left by runs on 32 cores.

| Question | Why one machine cannot answer it |
|---|---|
| Where does a heartbeat's time go in `tenfold`, and at twice its rate, when the simulator has room? How far is that from the floor? | Every whole run on 32 cores is void, and at 4 million a second the simulator falls behind first |
| Does `tenfold` with feeds keep its limits on eight feed servers? If not, which process gives way first? | It starts on 32 cores, but the replicas, the simulator and the feed servers then need more than there are |
| Does `ingest`? | One machine offers about half of its writes |
| What do TLS, a lost zone and a cut of power to all replicas cost at peak? | A killed process leaves its unsynced writes in the kernel's cache, and the takeovers on one machine are void |

The smallest fleet that gives each server a machine has 38: three replicas, eight feed servers and a coordinator of 8 cores; 12 store hosts, 8 load workers and 6 gateways of 4.
