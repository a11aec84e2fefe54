# Heartbeats on separate machines

## The questions

These were written before the machines were borrowed.

| Question | Why one machine cannot answer it |
|---|---|
| Where does a heartbeat's time go between store, gateway and leader, before and after the changes to how they take turns? | Loopback has no distance, and a packet costs it almost nothing |
| Does `rated-ticked` hold 20 ms, with gateways and without, and is it within 1.3 times the floor? How does it compare with v0.8.0, in turn on the same machines? | The same. No run at this size has passed there |
| Do more messages in flight cost more in packets than they save in waiting? | Only a real network charges for them |
| Do feeds resume with the takeover when keys are long? | On 32 cores the simulator's own takeovers are late |

The fleet is the one on which the miss was measured: 32 machines with 192 cores. A smaller one cannot carry the rated load with room.
