# Bugs

One file for each bug that a tester has shown: how it showed, its cause, the fix, its cost and its test. The testers were models.
A file is named for its bug's ID, or for several that had one cause. An ID is only a label.

| State | Means |
|---|---|
| **Open** | It is among the [known issues](../../README.md#known-issues). That page is the authority, and has a few more, whose cause is in an entry on their design or is not known |
| **Exception** | No system can prevent it, so the [fault model](../../docs/guarantees.md#exceptions) names it |
| None | It is closed: fixed, or gone with the code that had it. Its file says which, and what was left |

What fixes cost is in [cost-of-fixes.md](../measuring/cost-of-fixes.md) and [narrowed-promises.md](../checking/narrowed-promises.md).

| Part | Files | Open |
|---|---|---|
| [The map](#the-map) | 43 | [KB3](KB3.md), [KC14](KC14.md), [KF34](KF34.md), [MA7](MA7.md), [WP1](WP1.md), [XA1](XA1.md) |
| [Replicas](#replicas) | 69 | [KB21-T3-T7](KB21-T3-T7.md), [KC17](KC17.md), [KC31](KC31.md), [YA5](YA5.md), [YA9](YA9.md) |
| [Clients, gateways and overload](#clients-gateways-and-overload) | 52 | [HP1](HP1.md), [KB2](KB2.md), [KB5](KB5.md), [KB8](KB8.md), [KB15](KB15.md), [KF24](KF24.md), [KF61](KF61.md), [MA10](MA10.md), [RS8](RS8.md), [SY1](SY1.md), [VF11](VF11.md), [grpc-single](grpc-single.md) |
| [Ownership of keys](#ownership-of-keys) | 59 | [LE21-PL14](LE21-PL14.md), [RT8](RT8.md) |
| [Restores and recovery from a loss](#restores-and-recovery-from-a-loss) | 107 | [KC47](KC47.md), [ZR8](ZR8.md), [ZR14](ZR14.md) |
| [Placement and the example stores](#placement-and-the-example-stores) | 94 | [KC22](KC22.md), [PL18](PL18.md), [PL23](PL23.md), [SK8](SK8.md), [XA2](XA2.md), [ZS3](ZS3.md) |
| [Feeds](#feeds) | 103 | [FR3](FR3.md), [KC21](KC21.md), [KF5](KF5.md), [KF11](KF11.md), [KF16](KF16.md), [KF25-KF30](KF25-KF30.md), [KF28](KF28.md), [KF29](KF29.md), [KF31](KF31.md), [KF33](KF33.md), [OR1](OR1.md), [PL14](PL14.md), [TH1](TH1.md), [WF4](WF4.md), [ZN1](ZN1.md), [ZN3](ZN3.md) |
| [Sinks and named subscriptions](#sinks-and-named-subscriptions) | 92 | [KF32](KF32.md) |
| [Security and operating](#security-and-operating) | 42 | [KC13](KC13.md), [KC25](KC25.md) |
| [Tests and the simulator](#tests-and-the-simulator) | 31 | [SM8](SM8.md), [CI3](CI3.md), [KB19](KB19.md), [KC23](KC23.md) |
| [Found in v0.8.0, and in its fixes](#found-in-v080-and-in-its-fixes) | 199 | See the [README](../../README.md#known-issues) |

## The map

- [KB3](KB3.md) **Open.** One store's largest split holds up the others
- [KC14](KC14.md) **Open.** A run of departed IDs outdates a live region
- [KF34](KF34.md) **Open.** A watch stays on a follower that loses packets
- [MA7](MA7.md) **Open.** A store within its allowance exhausted a replica's memory
- [WP1](WP1.md) **Open.** One change that replaces thousands of regions is one step
- [XA1](XA1.md) **Open.** A slow watcher that was behind never caught up
- [KC10](KC10.md) **Exception.** After a reset, a lookup can give an older epoch
- [AN1](AN1.md) The tree kept keys that had left the map
- [AN3](AN3.md) A large lookup, or a watch, showed half of a split or merge
- [CL1-CL2](CL1-CL2.md) A long split was never answered, and was applied again for ever
- [KB11](KB11.md) A map watch once took 7.2 s to leave a frozen follower
- [KB17](KB17.md) One store could grow the map without end
- [KC9](KC9.md) Under version 5's rules, replicas can differ on the next ID
- [LE5](LE5.md) At counter 0, an idle region's heartbeats counted for nothing
- [LE19](LE19.md) Readers saw half a split after a restart
- [MA2](MA2.md) One store's made-up IDs used up every region ID
- [MA5](MA5.md) An invalid split was half saved
- [MA6](MA6.md) A late heartbeat was told that the whole map is one gap
- [NM1](NM1.md) A reset of one piece of a split leaves another with an old size
- [NM2](NM2.md) After a reset, a true leader with a counter and no position stays out
- [RC1](RC1.md) An outdated report was answered without the roles that the map held
- [RC2](RC2.md) Only eight wide reports of an entry were logged
- [RS1](RS1.md) An old copy kept out an owner that a wrong report had evicted
- [TJ2](TJ2.md) A wide merge gave back too little of a store's allowance
- [TS1](TS1.md) During an upgrade, a watch of the map never heard of a store's removal
- [TT2](TT2.md) A store over its allowance could not report its regions again
- [UN2-UN3](UN2-UN3.md) A slow watcher fell ever further behind, and outlived its context
- [VR7](VR7.md) `reset-range` dropped a setting without a word
- [VR8](VR8.md) After a reset, an owner with a counter and no position stayed out
- [WR1](WR1.md) A reset of other keys leaves a region with an old size
- [WR2](WR2.md) A stopped store's short heartbeat undoes a reset
- [WR3](WR3.md) With no counter and no position, a second late copy evicted the owner
- [WR8](WR8.md) A long reset holds up full reports of all keys
- [WR10](WR10.md) After a long reset, a late full report evicted the owner
- [XR5](XR5.md) Late wrong reports get in after a reset, though the owner has reported twice
- [YA2](YA2.md) After a reset, an owner with no counter stayed out
- [YB5](YB5.md) A long split over a narrow link was sent again for good
- [YC6](YC6.md) The same bug as YA2
- [ZC1](ZC1.md) A late wrong report evicted the owners between two gaps
- [ZC2](ZC2.md) A late wrong report with no counter evicted an owner between two silent regions
- [ZC6](ZC6.md) A split of under 256 KiB was sent again for good
- [ZC8](ZC8.md) A wrong region's earlier version evicted the owners between two gaps
- [ZC9](ZC9.md) Slow watchers did not take turns

## Replicas

- [KB21-T3-T7](KB21-T3-T7.md) **Open.** Three old records about elections
- [KC17](KC17.md) **Open.** A follower restarted in a surge does not serve
- [KC31](KC31.md) **Open.** Timestamps stay ahead after most clocks jump
- [YA5](YA5.md) **Open.** A current folder is refused after an abandoned upgrade
- [YA9](YA9.md) **Open.** A second slow leader stayed for ten minutes
- [KC5-KC6](KC5-KC6.md) **Open.** A false vouch, or a majority of old disks, went undetected
- [OT1](OT1.md) **Exception.** One slow clock of three set timestamps back by each outage
- [QU3](QU3.md) **Exception.** An empty process at an old address completed an old membership
- [QU6](QU6.md) **Exception.** A repeated `init` founded a second cluster
- [AN4](AN4.md) A reader's false position blocked vouching
- [BR1](BR1.md) An upgrade from v0.5.0 never ended, and no ID was handed out again
- [BR2](BR2.md) An upgrade from v0.5.0 lowered a replica's ID counter
- [BR4](BR4.md) Replicas could not go back, though one member had never been upgraded
- [BR8](BR8.md) An interrupted `member replace` advised dropping the old voter too early
- [CI2](CI2.md) A replica whose disk hangs could fall silent, and not say why
- [CK1](CK1.md) One clock that starts years fast leaves timestamps years ahead
- [CO3](CO3.md) An empty disk took the ID of a removed member that had its address
- [CO4-LE12-LE20](CO4-LE12-LE20.md) Beside a dead replica, clean restarts ended the service
- [CO5](CO5.md) After SIGTERM to all three at once, no two might go on
- [CO7](CO7.md) Four of five might not go on after clean stops (one order is open)
- [CO8-LE15](CO8-LE15.md) Faults of a disk were taken for faults of a snapshot's connection
- [CO10](CO10.md) SIGHUP killed a replica while it read its folder
- [CO11](CO11.md) The replacement of a voter that never caught up stayed a learner
- [CO12](CO12.md) While one replica kept crashing, no long snapshot arrived
- [CZ1](CZ1.md) Replicas that were given one member file wrote over each other
- [CZ2](CZ2.md) A joining replica of an earlier release got no vote from an upgraded leader
- [CZ4](CZ4.md) The upgrade's steps left out that v0.6.0 refuses the new `meta.toml`
- [KC18](KC18.md) **Open.** A sound majority serves nothing until it is vouched for
- [KC29](KC29.md) A leader that lost 1% of its packets stayed amid jitter
- [MB1](MB1.md) A copy from when there was one voter served by itself
- [MB2](MB2.md) A half-refilled folder counted as a sound disk
- [MB3](MB3.md) Recovery never ended beside a disk that took over 2 s a sync
- [MB4](MB4.md) A leader whose snapshot hung refilled nobody
- [OT4](OT4.md) An observer's fast clock made live stores silent
- [QU1](QU1.md) After a crash, recovery counted by the snapshot's members
- [QU2](QU2.md) A new member voted before it had served
- [QU4](QU4.md) A removed member went on giving out IDs
- [QU5](QU5.md) A change that never committed held its proposer out
- [QU7](QU7.md) A replica of the old cluster took an emptied member of the new one
- [QU8](QU8.md) A new member that answered late never got its vote
- [SZ3](SZ3.md) A link between replicas was judged only by what came back on it
- [TC6](TC6.md) A member that once moved with `--peer-via` could not move again
- [TC14](TC14.md) Just after `init`, `member move` asked for an upgrade
- [TI8-TM5](TI8-TM5.md) A subfolder or another user's file named `log-` and a number kept a replica from starting
- [TK2](TK2.md) Commands refused the cluster's own timestamps once those were ten years ahead
- [TM3](TM3.md) `member add` refused an empty replica that had been taken for a removed member
- [TM4](TM4.md) A dead member did not hold the cluster version back
- [TO2](TO2.md) Clocks that were fast together took timestamps back once they were put right
- [TQ1](TQ1.md) A leader that stopped during a change of members did not exit for 30 s
- [UC1](UC1.md) A replica exited if an old snapshot was deleted while it retired that file
- [VC3](VC3.md) A folder could not move to a machine that another member had left
- [VR5](VR5.md) `member replace` gave up at once during an election
- [VR12](VR12.md) A moved member's old address hid its new one
- [VR13](VR13.md) The first of two moves did not return
- [VR14](VR14.md) `init` gave up on a replica that paused
- [XC2](XC2.md) An emptied member on a slow disk changed clusters for ever
- [XC4](XC4.md) Another cluster's member file was ignored
- [XC6](XC6.md) A member file's hung disk stopped snapshots
- [XC7](XC7.md) `member add` took down a lone voter that could not write its member file
- [XC8](XC8.md) A repeated `init` heeded only the first member file
- [XC9](XC9.md) A failed write of the member file was never repeated
- [YA1](YA1.md) Sound folders of v0.5.0 that had crashed were marked as damaged
- [YA3](YA3.md) A hung member file froze the whole replica
- [YA6](YA6.md) An emptied member revived the old cluster
- [YA7](YA7.md) A lone voter that had moved offered a vouch that could not work
- [YA8](YA8.md) Timestamps crept towards one fast clock
- [YC4](YC4.md) The same bug as YA5
- [ZC4](ZC4.md) A crash left a segment unmarked for good
- [ZP4](ZP4.md) The interrupted replacement of a learner could not be repeated

## Clients, gateways and overload

- [KB2](KB2.md) **Open.** Every kind of abuse at once takes heartbeats past 20 ms
- [KB5](KB5.md) **Open.** Thousands of TLS handshakes took heartbeats past 20 ms
- [KB8](KB8.md) **Open.** A mass takeover takes heartbeats past 20 ms
- [HP1](HP1.md) **Open.** Refusing a crowd over HTTP costs the leader more than its budget
- [KB15](KB15.md) **Open.** A greedy router delayed the lookups of others behind its gateway
- [KF24](KF24.md) **Open.** A long run at the rated load has slow windows
- [KF61](KF61.md) **Open.** A busy leader cuts the share of some reads
- [MA10](MA10.md) **Open.** One store on a slow link stopped others' heartbeats
- [RS8](RS8.md) **Open.** A restart under ten times the load takes 24 s or more
- [SY1](SY1.md) **Open.** Slow syncs at ten times the load
- [VF11](VF11.md) **Open.** On a narrow link, `Scan` gives up on a page that is arriving
- [grpc-single](grpc-single.md) **Open.** Stores that send each heartbeat alone over gRPC take heartbeats past 20 ms
- [AN2](AN2.md) A lookup's answer held up the reports on a gateway's link
- [CL3-RE2](CL3-RE2.md) A route cache gave a removed store's address for good
- [CL4](CL4.md) An idle client kept three connections
- [CL6](CL6.md) Stores dialled a dead gateway with no pause
- [CL8-LE16](CL8-LE16.md) A client was answered by another cluster, or refused its own
- [CL9](CL9.md) `RunStore` outlived its client
- [CL11](CL11.md) A call that failed at once called back on its caller's goroutine
- [HI1](HI1.md) `Forget` did not force a lookup
- [KB6-KB7](KB6-KB7.md) 20 ms was never shown on a fleet, or at ten times the load
- [KB15b](KB15b.md) Open health and reflection calls got past the read budget
- [KB20](KB20.md) A gRPC without two private methods would have panicked a server at its first call
- [KB23](KB23.md) A replica listed a gateway that could not yet carry its requests
- [KF7](KF7.md) Under TLS, readers with endpoints of two clusters read from either
- [KF8](KF8.md) A `Reporter` could replace a valid heartbeat by one that was refused
- [KF19](KF19.md) Reports are slow to go round gateways that are cut off
- [KL12-endpoints](KL12-endpoints.md) A process whose endpoints were all replaced finds no cluster
- [LE10](LE10.md) `ErrOverloaded` for a write that was saved
- [LE11](LE11.md) A second retry lost a region's newest size
- [LE13-RE4-SU7](LE13-RE4-SU7.md) A write's tries had different outcomes
- [LI4](LI4.md) No name was dialled while the first name server was down
- [MA3-MA4-MA9](MA3-MA4-MA9.md) One caller's gRPC calls exhausted a server's memory
- [MA8-CL5](MA8-CL5.md) Past 1 MiB, answers gave regions that hold every key
- [MA11-CL7](MA11-CL7.md) Frozen routers exhausted a gateway's memory
- [MA15-CL10](MA15-CL10.md) A header that claimed over 32 MiB kept its connection for good
- [MP1](MP1.md) Beside an old gateway, a new store's reports were invalid
- [OT1-feeds](OT1-feeds.md) A start from the time of day skipped writes
- [PR9](PR9.md) A client that was cut from the leader alone left its gateway
- [PR11](PR11.md) Connections that went silent cost a client 5 s
- [SZ1](SZ1.md) A gateway sent a long batch to the wrong replica
- [SZ2](SZ2.md) A client never again asked a replica whose last word was "no leader"
- [T4](T4.md) The fix for a call that outlasted its timeout had no guard, and was incomplete
- [TB3](TB3.md) The TypeScript router named another store as a key's leader
- [TG2](TG2.md) After LI4's fix, a program's own resolver was not used
- [TG8](TG8.md) After MA4's fix, a busy gRPC store was closed for readers' sake
- [TG9](TG9.md) CL1's fix did not hold on a link of 100 Mbit/s to a gateway
- [TL3](TL3.md) After a long split, a client stayed with a frozen leader for up to 16 s
- [TL4-TL5](TL4-TL5.md) Callers that a store would not serve took its memory and its descriptors
- [ZC5](ZC5.md) Slow stores of one host cut each other off
- [ZC7](ZC7.md) A store's retry waited minutes behind its own dead connection
- [map-leads](map-leads.md) Leads on a replica's limits

## Ownership of keys

- [LE21-PL14](LE21-PL14.md) **Open.** A taker served before the map had answered
- [RT8](RT8.md) **Open.** A tool that registers a silent store fences it
- [CM1](CM1.md) A plain removal took the last copy
- [CM2](CM2.md) The lower ID decided between two spares
- [CM11](CM11.md) A survey promoted a stale copy
- [KB10](KB10.md) A tool stopped a healthy store
- [KC7](KC7.md) A disk from during a survey got its grant again
- [KC8](KC8.md) An upgraded node served an old copy of a v0.5.0 folder
- [LE3](LE3.md) The first node made a region of every key after a reset
- [LE6](LE6.md) A fenced process came back
- [LE9](LE9.md) A region was made anew twice
- [LI1](LI1.md) A write showed before it was committed
- [NR2](NR2.md) A survey did not name the piece that a stuck copy blocked
- [NR6](NR6.md) A survey did not name a region that was stuck in a swap
- [PL1](PL1.md) A removal destroyed the only copy of a moving region
- [PL2](PL2.md) A region that was given up in mid-move was never made anew
- [PL3-PL4-OP14](PL3-PL4-OP14.md) Keys in a gap were neither guarded nor made anew
- [PL7](PL7.md) A late receipt deleted another region's record
- [PL8](PL8.md) A store that died while starting was never replaced
- [PL11](PL11.md) A redirect wrote another key
- [PL15](PL15.md) A removed node that was cut off served old values
- [PL16](PL16.md) A new process took up regions that its predecessor had handed away
- [PL20](PL20.md) A giver deleted its copy on the taker's word
- [RC4](RC4.md) A start on the wrong disk hid a store's bounds
- [RT10](RT10.md) An empty folder locked the true one out
- [RT15](RT15.md) A store that was never given up could rejoin
- [TF1](TF1.md) After a reset a node took back an old copy while a newer one was on its way
- [TF2](TF2.md) A wrong report made a giver delete the only copy
- [TF3](TF3.md) A late heartbeat named the giver again, and hid the only copy
- [TF4](TF4.md) A giver hid the loss of writes that an old taker had confirmed
- [TF5](TF5.md) A new node on replicas of v0.4.0 never takes a region back
- [TF6](TF6.md) A reset made a store serve a copy that it knew to be outdated
- [TF7](TF7.md) What 94ca7c1 had forgotten was not guarded after an upgrade
- [TF9](TF9.md) A wrong report let a store be removed with the only copy
- [TI1](TI1.md) A wrong report made an outdated copy forget its true leader
- [TI2](TI2.md) A wrong report and a give-up made a giver delete the only copy
- [TI3](TI3.md) A store that had named the only copy was removed once it was down
- [TI4](TI4.md) A restart after a reset made an outdated copy good
- [TK4](TK4.md) An upgrade, or a reset of other keys, gave keys that were made anew two owners
- [TL6-TL7](TL6-TL7.md) After a reset an outdated copy was served, or shut its true leader out
- [TO1](TO1.md) After TI4's fix, one store's many refused regions kept another from serving
- [TP1-TP3-TP4](TP1-TP3-TP4.md) Three gaps in the rules of who owns keys
- [TP5](TP5.md) While the replicas were half upgraded, a giver took an old copy back after a reset
- [TX2-TX5](TX2-TX5.md) More ways in which an old folder hid confirmed writes
- [UA1-UA2-UA3](UA1-UA2-UA3.md) A folder did not know what it had come through
- [UA5](UA5.md) A late region was served while its keys were being made anew
- [UF1-UF4](UF1-UF4.md) A late region from a store whose give-up was not on record
- [UG1-UG4](UG1-UG4.md) Faults in and beside the fixes for UA1 to UA3
- [WS1](WS1.md) A survey deleted a live region that it had not listed as lost
- [WS2](WS2.md) A survey deleted the last copy of keys that it had not listed as lost
- [WS4](WS4.md) A learner's copy hid lost keys
- [XR1](XR1.md) An old replicated folder was a second owner
- [YC13](YC13.md) A node of v0.5.0 released a region to one that could not read it
- [ZR4](ZR4.md) A store that was told of its removal forgot it
- [ZS2](ZS2.md) A move to a node of v0.6.0 over a slow link is tried twice
- [ZS8](ZS8.md) A plain survey deleted the last copy of lost keys
- [ZS10](ZS10.md) A move between nodes of v0.5.0 hangs if its taker is upgraded
- [ZS11](ZS11.md) A survey that gave up keys deleted a live region
- [old-folders](old-folders.md) An old folder outbid the true leader, and an undone removal served on

## Restores and recovery from a loss

- [KC47](KC47.md) **Open.** Stores on disks from before the backup could not return
- [ZR8](ZR8.md) **Open.** A trial's copy won by coming first
- [ZR14](ZR14.md) **Open.** A recovery on a slow clock doubles the IDs
- [BR7](BR7.md) **Exception.** `recover` took a log that was cut short or gone for a whole one
- [RT1](RT1.md) **Exception.** Numbers that only a lost store saw are handed out again
- [RT2](RT2.md) A feed resumed over a gap
- [RT3](RT3.md) **Exception.** An old folder lost writes in a restore
- [RT4](RT4.md) **Exception.** A second restore lost writes
- [RT5](RT5.md) **Exception.** The old cluster and the new both confirmed writes
- [AW1](AW1.md) A store makes a restored cluster's IDs jump
- [BR3](BR3.md) A restore that was cut short counted as an empty folder
- [BR5](BR5.md) Old nodes opened a restored cluster that their successors could not join
- [BR6](BR6.md) A restore long ago turned the stores' upgrade into an outage
- [CN6](CN6.md) A restore took the operator's word from a file (also MN9)
- [CO1-CO2-CO6-OP13-LE7](CO1-CO2-CO6-OP13-LE7.md) A forced recovery forked the log and left no mark
- [ER1](ER1.md) A restored cluster opens beside an old member whose folder is empty
- [KF2](KF2.md) An untrue --lost-point lets a feed miss changes
- [LE1-OP6-OP7-OP12-LE23](LE1-OP6-OP7-OP12-LE23.md) The repair after a forced recovery came late, or never
- [LE2](LE2.md) A store's process that ran through a forced recovery could never be fenced
- [LE14](LE14.md) A second restore of one backup started below the first
- [LI5](LI5.md) A backup to a symbolic link replaced the link
- [NR1](NR1.md) A folder's backup that was tried out beats the folder
- [NR4](NR4.md) A late store that the old cluster had removed still got in
- [NR5](NR5.md) A backup that had rejoined under v0.6.0 always won
- [NR7](NR7.md) A late store of v0.6.0 gets in though the old cluster has removed it
- [OP1-PL6](OP1-PL6.md) After a restore, a giver erased a region or took it back
- [OP4](OP4.md) A backup that failed counted as taken
- [OP8](OP8.md) A region could never report after a restore
- [OT2](OT2.md) One backup stopped a cluster whose disks were nearly full
- [OT3](OT3.md) `restore --keep-feeds` was forgotten
- [OT7](OT7.md) A restored cluster could not open if no folder was left
- [OW3](OW3.md) New stores got no copies after a restore
- [OW4](OW4.md) A restored cluster let in any cluster's folder
- [PL19](PL19.md) A store that was given up served its old keys after a restore
- [PN7](PN7.md) The hourly backup failed after a restore on Kubernetes
- [PR8](PR8.md) A backup gave up during an election
- [RT7](RT7.md) Recovering a closed cluster expired kept feeds
- [RT11](RT11.md) The advised command dropped `--keep-feeds`
- [RT13](RT13.md) A survey said that nothing was lost
- [RT16](RT16.md) The TypeScript subscriber neither went on nor ended after a restore
- [RT18](RT18.md) The advised survey brought old values back
- [TA2](TA2.md) A forced recovery did not allow for a leader's clock that was ahead
- [TA3](TA3.md) Orders' IDs were given out again after a forced recovery
- [TC5](TC5.md) Status advised a forced recovery where only a learner had a log
- [TC7](TC7.md) `recover --yes` put timestamps years ahead, on the word of files' dates
- [TC8](TC8.md) `recover` refused a survivor whose `identity` was damaged
- [TC13](TC13.md) A recovered cluster started 112 s ahead if the lost one had given no timestamp
- [TD3](TD3.md) After a restore, `watch --until 3s` left out older writes
- [TD4-TD5](TD4-TD5.md) A store's slack passed the next floor by two more roads
- [TD8](TD8.md) OP4's fix stalled a backup of the last release for 10 s
- [TD12](TD12.md) A third restore of a backup that is far ahead went back 10 s
- [TE1-TE2-TE3-TE6](TE1-TE2-TE3-TE6.md) Resuming a store picked the wrong process or address
- [TE5](TE5.md) The absent served the history that a forced recovery had given up (partly open)
- [TE7](TE7.md) After a restore that left one old address dead, clients were never told
- [TE10-TE11-TE13](TE10-TE11-TE13.md) A resume undid what came after the recovery, or dropped a bound
- [TE12](TE12.md) A store that only reports never registered again after a forced recovery
- [TI5](TI5.md) A lost process could outrank one that registered after the forced recovery
- [TI6](TI6.md) Registering again after a forced recovery let a client's timestamps go back
- [TI7](TI7.md) A store that was drained just after a forced recovery resumed with its predecessor's labels
- [TK1](TK1.md) A follower's past clock error raised a forced recovery's floors, and a later restore went back
- [TK3](TK3.md) A write that was under way failed at once after a forced recovery
- [TS2](TS2.md) Fast clocks still took timestamps back if the survivor had restarted
- [TS3](TS3.md) The new `force-recover` went ahead on a replica of the earlier release
- [TT1](TT1.md) A pause of the survivor's machine took timestamps back after a forced recovery
- [UA4](UA4.md) After a restore and a reset, a giver took back keys that had moved on
- [UD1-UD2-UD4](UD1-UD2-UD4.md) Three faults in a fix of TT1
- [UD3](UD3.md) Two boots with an unset clock take timestamps back (partly fixed)
- [UH1-UH2](UH1-UH2.md) A saved lead was lost before a forced recovery
- [UM1](UM1.md) A forced recovery hides a recreation that is under way
- [VC1](VC1.md) A survey granted a folder's backup, and deleted the folder's own copy
- [VC2](VC2.md) A backup stayed on a follower whose disk hung
- [VR11](VR11.md) A closed cluster blamed stores and feed servers that only waited
- [WR4](WR4.md) An old replica without a majority passed for one that had removed no store
- [WR5](WR5.md) A replicated store that the old cluster had removed served beside it
- [WR6](WR6.md) A recovery forgot that a store may have strayed
- [WR7](WR7.md) A refused copy shut out every true folder
- [WR9](WR9.md) IDs repeated though a late store had seen them jump
- [XC1](XC1.md) IDs went back between two restores around an upgrade from v0.5.0
- [XC5](XC5.md) `recover` still accepted folders that were known to lack something
- [XR2](XR2.md) Keys were made anew while an old replica answered
- [XR4](XR4.md) An abandoned restore made an old folder the newest
- [XR6](XR6.md) Another cluster's folder without a roll was let in
- [XS5](XS5.md) Restore went on below a floor in the environment
- [YA4](YA4.md) `recover` took old copies that the member file exposed
- [YC1](YC1.md) Upgraded stores took no copies from the others, long after a restore
- [YC2](YC2.md) After a recovery, keys were made anew beside replicas that had joined lately
- [YC5](YC5.md) The same bug as YA4
- [YC7](YC7.md) Status named no way past a peer that died around a restore
- [YC8](YC8.md) After a restore, raftstore's chores sleep nine times as long as the cluster was closed
- [YC9](YC9.md) After a restore, only one folder of v0.5.0 could start
- [YC10](YC10.md) IDs repeated after a jump that the stores had seen
- [YC11](YC11.md) After a restore, every node of v0.5.0 was refused as old
- [ZC3](ZC3.md) `recover` took an old copy from before the upgrade
- [ZR1](ZR1.md) Two restores gave a folder and its copy the same registration
- [ZR2](ZR2.md) Keys were made anew though their store had gone back to the old cluster
- [ZR3](ZR3.md) A store that the old cluster had given up served beside it
- [ZR5](ZR5.md) A recovery forgot that a roll showed a store to be given up
- [ZR6](ZR6.md) IDs repeated after a jump that only a store without a folder saw
- [ZR7](ZR7.md) The first writes after an opening waited for no witness
- [ZR10](ZR10.md) Keys were made anew beside old replicas of another certificate authority
- [ZR11](ZR11.md) Rolls lost the retention point once the last store without InheritsExpiry was removed
- [ZR12](ZR12.md) The survey command of v0.6.0 made keys anew beside the old cluster
- [ZR13](ZR13.md) Status advised restarting a store that had to wait for the floors
- [label-after-recovery](label-after-recovery.md) `quarry store label` just after a forced recovery kept the predecessor's labels
- [recovery-leads](recovery-leads.md) Leads around forced recoveries
- [restore-over-recover](restore-over-recover.md) A restore overwrote the folder of a recovery
- [unconfirmed-move](unconfirmed-move.md) Keys whose move only a backup showed were never served again

## Placement and the example stores

- [KC22](KC22.md) **Open.** raftstore cannot merge while a peer is down
- [PL18](PL18.md) **Open.** The planner moved a region back
- [PL23](PL23.md) **Open.** Under a steady load, some moves come late
- [SK8](SK8.md) **Open.** `storetest` passes stores that break some of the kit's rules
- [XA2](XA2.md) **Open.** A drain that stores declined was retried for ever beside "Healthy."
- [ZS3](ZS3.md) **Open.** A peer that missed a split hid the loss of one piece
- [AN5](AN5.md) A store could read another's plan
- [CM3](CM3.md) A move that needs over a minute cannot end, or be undone
- [CM4](CM4.md) The sender of a snapshot has no deadline
- [CM5](CM5.md) A raftstore cannot catch up past a split during a survey
- [CM6](CM6.md) A step was sent again without being judged again
- [CM7](CM7.md) A cordon took a gap for "holds nothing"
- [CM8](CM8.md) A removed peer's silence leaves the rest without a majority
- [CM9](CM9.md) A frozen giver keeps its taker from stopping
- [CM10](CM10.md) Room was judged without history
- [CN7](CN7.md) A size in a planner's file was a panic
- [EL2](EL2.md) A step dropped a live peer just after others went silent (also KC15)
- [GC2](GC2.md) `cordon` believed a wrong report
- [KB9](KB9.md) A step that happened was reported as cancelled
- [KC33](KC33.md) A cancelled order can leave an extra peer
- [LE4-TB1](LE4-TB1.md) The small example store hid its lost history
- [LF1](LF1.md) `cordon` believed a wrong report about a store that gave no counts
- [NC1](NC1.md) A planner with `--peers 3` over storenode kept its lease, and planned nothing
- [NC2](NC2.md) A drain was refused because a cordoned store kept its copy
- [NF12](NF12.md) A start that was refused had already claimed the folder
- [NR3](NR3.md) A raftstore that started during a survey listed nothing as owed
- [OT6](OT6.md) An example store on a full disk outlives SIGTERM
- [OW1](OW1.md) A message that takes over a second is dropped every time
- [OW2](OW2.md) A former peer's copy hid lost keys
- [OW5](OW5.md) A follower of a busy region does not catch up
- [OW6](OW6.md) A returning store with many regions stops the others
- [OW7](OW7.md) Chores sleep nine times as long as an outage
- [PL9-PL21](PL9-PL21.md) A running planner passed its rate, and slept after an outage
- [PL10-RE1](PL10-RE1.md) A busy store had a step interrupted, and passed to it again
- [PL12](PL12.md) After a give-up, the planner cut every region to one copy
- [PL13](PL13.md) The planner filled a store to several times its room
- [PL17](PL17.md) A drain was accepted without room for those under way
- [PL22](PL22.md) An order brought a region to a draining store
- [PL24](PL24.md) A move that was waiting kept a hot region from being cooled
- [PN1](PN1.md) A drain that a rule made impossible was accepted
- [PN2](PN2.md) A repair waited for good on a learner that could not catch up
- [PN3](PN3.md) One peer too many hid a broken rule
- [PN4](PN4.md) Only the first label of `--spread` was judged
- [PN5](PN5.md) A rule was checked without what it inherits
- [PN6](PN6.md) The planner left a region's majority on cordoned stores
- [PN8](PN8.md) `cordon` trusted what was reported before it began
- [PR1](PR1.md) The planner split and merged unmeasured regions for ever
- [PR2](PR2.md) The planner dropped live peers before dead ones
- [PR3-PR4](PR3-PR4.md) Orders that waited for a dead store stopped other work
- [PR5](PR5.md) A drain was accepted on room that it could not use
- [PR6](PR6.md) Three of five peers stayed in one of three zones
- [RC3](RC3.md) A transfer's outcome was never saved
- [RC5](RC5.md) An example store hangs on a full disk
- [RT9](RT9.md) A late raftstore was a second owner
- [RT12](RT12.md) A raftstore that was given up was a second owner
- [RT17](RT17.md) One newer peer that was down stopped a route
- [TA1](TA1.md) A new order was answered with the ID of the one just carried out
- [TA4](TA4.md) A valid call of AddOrders was refused whole
- [TC3-labels](TC3-labels.md) Two commands undid each other's labels
- [TD10](TD10.md) After PL12's fix, a drain waited for a store that it did not need
- [TF10](TF10.md) `examples/store` under a new ID hid that history was lost
- [TG1](TG1.md) A running planner with slow calls gave no orders
- [TG4](TG4.md) A plan went on filling a store that had reported no room
- [TG5](TG5.md) A growing region was split twice
- [TG6](TG6.md) A peer on a store that takes no orders stopped the spreading
- [TG7](TG7.md) A report that was measured before a copy gave its room back
- [TM1](TM1.md) The planner never filled a new store
- [TM6](TM6.md) Copies of declined moves took no room
- [TV1](TV1.md) The planner dropped a live copy, and kept that of a store which had died while starting
- [UE2](UE2.md) The example node refused the new ID that it had asked for
- [VR1](VR1.md) A rule of two peers was met by a copy that did not exist
- [VR2](VR2.md) A rule of three peers stopped every drain of `storenode` stores
- [VR3](VR3.md) A rule that others needed could be dropped
- [VR4](VR4.md) Two rules that needed each other could not be dropped around a third
- [VR10](VR10.md) A drain whose only taker was cordoned was accepted
- [WS3](WS3.md) A survey left out lost keys beyond a piece that a stale peer still had
- [XA3](XA3.md) A drain that a rule's `--spread` made impossible was accepted
- [XR3](XR3.md) A peer that was left out stopped its regions
- [YC3](YC3.md) An order took a cordon's majority by dropping another cordoned peer
- [ZN2](ZN2.md) A deposed store gave a key's changes out of order
- [ZP1](ZP1.md) A listing for an unknown store succeeded
- [ZP2](ZP2.md) `rule drop` left an inner rule that could not be met
- [ZP5](ZP5.md) A plan said nothing of regions that status said broke a rule
- [ZR9](ZR9.md) A survey opened on a folder that its own plan showed to be old
- [ZS1](ZS1.md) A leader behind a swamped link kept its regions
- [ZS4](ZS4.md) Two former peers hid lost keys
- [ZS5](ZS5.md) A follower behind a swamped link was not reported as lagging
- [ZS6](ZS6.md) A follower behind a swamped link filled its leader's memory
- [ZS7](ZS7.md) In a survey, a peer that had listed all its keys could not catch up past a split
- [ZS9](ZS9.md) Silent snapshots were given up one after another
- [ZS12](ZS12.md) 20,000 regions did not recover from a pause of the replicas
- [ZT2](ZT2.md) Two rules that needed each other could not be dropped
- [planner-leads](planner-leads.md) Leads on the planner
- [spare-holds](spare-holds.md) A full store never got back the room of holds that had moved

## Feeds

- [FR3](FR3.md) **Open.** A paused gRPC subscriber ended the others on its connection
- [KC21](KC21.md) **Open.** A connected store with too high a rank holds up its keys
- [KF5](KF5.md) **Open.** A subscriber left a healthy stream, and expired
- [KF11](KF11.md) **Open.** A region that kept moving never advanced
- [KF16](KF16.md) **Open.** Nothing refuses subscribers for want of cores
- [KF25-KF30](KF25-KF30.md) **Open.** Waits under TLS
- [KF28](KF28.md) **Open.** A gRPC subscriber lags while both servers of a shard are cut off
- [KF29](KF29.md) **Open.** Subscribers that fill a feed server's link delay the others
- [KF31](KF31.md) **Open.** Subscribers took 71 s to catch up with a hot range that kept moving
- [KF33](KF33.md) **Open.** A reader of a long value waits for most of a crowd
- [OR1](OR1.md) **Open.** Subscribers were not current 30 s after a storm, though every feed server was
- [PL14](PL14.md) **Open.** A dead taker expired the feeds of a region that it never got
- [TH1](TH1.md) **Open.** A feed server started slowly where neighbouring regions share a store
- [WF4](WF4.md) **Open.** Hung regions that each have a subscriber hold up a healthy one
- [ZN1](ZN1.md) **Open.** Wide feeds stand still while a zone is frozen
- [ZN3](ZN3.md) **Open.** Feed servers run out of memory while a large map is loaded
- [KF1-KC11](KF1-KC11.md) **Open.** Feeds followed a store that wrongly had keys, if it alone was heard
- [AT1](AT1.md) Attaching waits for scans of the map that starved replicas ration
- [CA1-CA3](CA1-CA3.md) A stalled or damaged region kept others from being attached
- [CA2](CA2.md) Readers of a store that hung stopped readers of healthy ones
- [CA4](CA4.md) A subscriber that needed history stalled a later one to the same imported range
- [CA5-SU2-TJ3](CA5-SU2-TJ3.md) Reads of long values took a feed server past its memory, and held up short reads
- [CA6](CA6.md) A feed server that could not dial a store never tried another way
- [CA7-RE3](CA7-RE3.md) An open write elsewhere stopped an import after its two servers restarted
- [CA8](CA8.md) One large open transaction froze its feed server again and again
- [CA10](CA10.md) A bulk load stopped the feeds of its store's later keys
- [CC3-CC4](CC3-CC4.md) Subscribers on narrow or far links got nowhere
- [CN14](CN14.md) The TypeScript subscriber needed its one replica
- [DD1](DD1.md) `Deduplicate` took memory without limit
- [FC1](FC1.md) A replaced subscriber's save gave `Canceled`
- [FR1](FR1.md) An aborted write was delivered, if its region was adopted while it was open
- [FR2](FR2.md) An heir that had been heard was passed, unless its term was later
- [KB4](KB4.md) Many regions take a feed server past `--memory`
- [KB12](KB12.md) A feed server gave way although nothing was wrong with it
- [KB16](KB16.md) A relay that was slow, and not silent, was kept
- [KC26](KC26.md) The open writes that a feed server tracked had no limit
- [KF10](KF10.md) A backlog of transactions was read again and again
- [KF12](KF12.md) Stalled reads took all of a store's turns
- [KF13](KF13.md) Many open writes stopped a feed
- [KF17](KF17.md) A slow gRPC reader of much history got no resolved timestamp for 70 s
- [KF60](KF60.md) v0.5.0's gateways and feed servers fall short beside new programs
- [LE18](LE18.md) One slow read of history, beside a long transaction, stopped a subscriber until it expired
- [LI3](LI3.md) Subscribers took a feed server's last descriptors
- [LI6-TC10](LI6-TC10.md) A feed server's probes failed because it could not dial itself
- [MA12](MA12.md) Replicas disagreed on which feed servers are missing
- [MN7](MN7.md) `watch --until TIME` left out the changes of that time
- [NF1](NF1.md) A gap in the map let a stray taker pass its giver
- [NF6](NF6.md) An old leader's last answer passed a leader in between
- [NF7](NF7.md) The report of a store that led again was dropped
- [NF10](NF10.md) A leader in between was passed once it had left
- [NF11](NF11.md) The report of a merge was dropped for its second half
- [PL5](PL5.md) Giving up some keys expired the subscribers of others
- [PL19-feeds](PL19-feeds.md) Feeds skipped the true leader's writes when two stores owned the same keys
- [SU1-CA9-SU6](SU1-CA9-SU6.md) Slow subscribers kept the memory for long values and pages from everybody else
- [SU3](SU3.md) Over-long requests took a feed server past its memory
- [SU4](SU4.md) A transaction on other keys held back a subscriber that had a backlog
- [SU5-LE8](SU5-LE8.md) `quarry watch --until` printed too much or too little, and succeeded
- [SV1](SV1.md) A scan left out a committed change, and no stream brought it
- [TB4](TB4.md) The TypeScript subscriber followed another cluster's feed server
- [TC2](TC2.md) `watch --until` that was stopped half way exited with 0
- [TD11](TD11.md) Once timestamps followed the clock again, `watch --until 30s` still left out writes
- [TG3](TG3.md) `watch --until` with a past time left out writes
- [TH2](TH2.md) After a reset, contents were read one gap at a time
- [TJ1](TJ1.md) After SU3's fix, silent connections could keep all of the subscribers' memory
- [TL1-TL2](TL1-TL2.md) Feeds still followed a store that wrongly offered keys
- [TN1-TN2-TN3-TN4](TN1-TN2-TN3-TN4.md) Slow stores kept the memory for long frames from healthy ones
- [TN5](TN5.md) One slow scan had a store's whole backlog read a region at a time
- [TR1](TR1.md) A busy region that was attached through a relay stalled its feeds
- [TR2](TR2.md) Long values on a narrow link stopped a store's feeds
- [TR3](TR3.md) A backlog behind slow `History` calls was read up to seven times over
- [TU2](TU2.md) A link that was only a little too slow was kept
- [TU3](TU3.md) One slow way from a store to its relay stalled every server
- [TU4](TU4.md) After one hiccup, long values on a narrow link stop a store's feeds
- [TU5](TU5.md) An import stayed on slow links, if both of its shard's servers had them
- [TU6](TU6.md) With a full disk, one slow store stopped a healthy store's feed
- [TU7-TU8](TU7-TU8.md) Two servers that could not reach each other passed a slow read back and forth
- [TU10](TU10.md) A wide subscriber in history fell ever further behind
- [TV6-TV11](TV6-TV11.md) Faults in the fix for TP1, and in their own fixes
- [TX6](TX6.md) An empty disk answered for a lost one, and feeds missed the loss
- [UB1](UB1.md) A disk that hung in `close` stopped all of a feed server's subscribers
- [UB2](UB2.md) With a full disk, a store's readers starved its live stream
- [UB3](UB3.md) Three feed servers that could not reach each other served no new wide subscriber
- [UN1](UN1.md) A reset stopped reads of contents and history
- [WF1](WF1.md) An heir's failed reads stop a sound store's region
- [WF2](WF2.md) A late handover is followed past its giver's newer report
- [WF3](WF3.md) A giver that leads on in its own term is ignored
- [WF5](WF5.md) Gaps in the map hold up another store's region
- [XF1](XF1.md) An aborted write was delivered at its first timestamp
- [XF2](XF2.md) A wrong store made its own proof of a handover
- [XF3](XF3.md) Readers of a hung region that retry starved a healthy one
- [XF4](XF4.md) One store's open writes stopped another store's feed
- [XF5](XF5.md) A region that kept moving with no Promised never advanced
- [XF6](XF6.md) Reports piled up in a feed server
- [ZF4](ZF4.md) A leader's report was ignored beside an unreported handover
- [ZF6](ZF6.md) Hung regions that moved to a store held up a healthy one
- [ZF10](ZF10.md) A replaced store's handover was followed past a reported heir of lower rank
- [ZT1](ZT1.md) A duration skipped changes as an outage began
- [capture-leads](capture-leads.md) Five leads on the way from stores to subscribers
- [dropped-changes](dropped-changes.md) A change that could not be decoded was dropped in silence
- [feed-leads](feed-leads.md) Leads on subscribers and on reading the past
- [full-reader](full-reader.md) Reads that waited for a sick store delayed a read of a healthy one
- [merged-feeds](merged-feeds.md) Three faults in the feeds, found after clients began to merge shards
- [spool](spool.md) A damaged disk on a feed server changed the values that it delivered

## Sinks and named subscriptions

- [KF32](KF32.md) **Open.** A group's parts were slow to move under faults
- [LF2](LF2.md) Two lone sinks that start together can both end
- [ZF2](ZF2.md) A sink that its webhook did not admit ended the healthy one
- [KF4](KF4.md) **Exception.** A change followed the marker that covered it
- [SK3](SK3.md) **Exception.** A subscription made again was hidden behind the old one's markers
- [CC1](CC1.md) A named subscriber never left a slow server during its contents
- [CC2](CC2.md) Later changes got past one that Kafka refused
- [CC5](CC5.md) A lone sink that started while the feed servers were away exited
- [CC6](CC6.md) `sink --after` moved only that sink's parts
- [CC7](CC7.md) One part's expiry cost the others their history, and then the subscription
- [CN2](CN2.md) A Kafka sink never got through a backlog on a slow link
- [CN3](CN3.md) A webhook sink never shortened a request that timed out
- [CN4](CN4.md) A worker that was cut off consumed beside its successor (also KF59)
- [CN5](CN5.md) A webhook's `Host` header was dropped
- [CN10](CN10.md) A sink ignored Kafka's report of a lost batch
- [CN11](CN11.md) A sink that could not start ended the healthy one
- [CN12](CN12.md) Two copiers that started together ended each other
- [CN13](CN13.md) A folder came to belong to nobody
- [EL1](EL1.md) Short changes did not reach a topic with a low limit
- [HC1-HC2](HC1-HC2.md) Limits of consumers over HTTP
- [KB1](KB1.md) `sqlitecopy` took another cluster's file after a restore
- [KF18](KF18.md) A sink outlived SIGTERM while the replicas were down
- [KF23](KF23.md) A subscription without an owner goes to the first to resume it
- [KF57](KF57.md) Adding partitions moved keys between them
- [KF58](KF58.md) A long value stopped a Kafka sink, though the topic would take it
- [LE22](LE22.md) A subscription's new owner could shorten its TTL
- [MA13](MA13.md) One subscriber's named subscriptions exhausted a replica's memory
- [MA14](MA14.md) Any subscriber could take a subscription that an administrator consumed
- [MN6](MN6.md) A sink opened an HTTP port that nobody could verify
- [MN11](MN11.md) The offered next page of subscriptions was the first
- [NF2](NF2.md) A sink did not catch up under a small limit on bytes
- [NF3](NF3.md) A webhook that is slow to fail long requests got few changes
- [NF4](NF4.md) A group's sink that reached no feed server took parts
- [NF5](NF5.md) A neighbour's markers move keys to other partitions
- [NF8](NF8.md) A successor that ended before its first marker had no start that was admitted
- [NF9](NF9.md) A restored group of v0.6.0 continued a later group's folder
- [PR10](PR10.md) Subscriptions stormed a feed server that was down
- [RT6](RT6.md) A subscription expired while the cluster was closed
- [RT14](RT14.md) Sinks exited while a restored cluster was closed
- [SK1](SK1.md) A sink's destination became the end of a range
- [SK2](SK2.md) A webhook sink stayed on a dead HTTP/2 connection
- [SK4](SK4.md) A retriable Kafka error ended a sink and its standby
- [SK5](SK5.md) A replaced sink's write landed last in Kafka (also KF3)
- [SU8-LE17](SU8-LE17.md) Retention passed subscribers that had everything, far within the cap
- [SU9](SU9.md) A shortened TTL ran out under a live subscriber
- [TB2](TB2.md) A hold with timestamp 0 let retention pass an open write
- [TC1](TC1.md) `after` in a config file made `watch --consume` skip unread changes
- [TC3-retention](TC3-retention.md) Two commands undid each other
- [TD1-TD2](TD1-TD2.md) TC3's fix broke two commands on a cluster in mid-upgrade
- [TD6](TD6.md) `consume` in a config file moved a checkpoint
- [TD7](TD7.md) A shortened TTL ran out under a subscriber that called `Checkpoint`
- [TD9](TD9.md) Showing the retention changed it
- [TE4](TE4.md) A named subscriber ended with ErrFenced after a forced recovery
- [TM2](TM2.md) `subscription confirm` let a shortened TTL run out under a live subscriber
- [TU1](TU1.md) Retention passed a subscriber that was held at a standby
- [VF1](VF1.md) After an outage of its webhook, a sink sent one change at a time
- [VF2](VF2.md) `--after` let a sink leave a gap in its destination
- [VF3](VF3.md) A topic with no marker took a subscription that was made again
- [VF4](VF4.md) A later subscription moved the keys of v0.6.0's topic to added partitions
- [VF5](VF5.md) A sink that its webhook turned away ended the healthy one
- [VF6](VF6.md) A folder of v0.6.0 was continued with other cuts
- [VF7](VF7.md) A sink that reached no feed server ended the healthy one
- [VF8](VF8.md) A folder without its dot folders dropped a new subscription's contents
- [VF9](VF9.md) The manual's gRPC subscriber never got its contents
- [VF10](VF10.md) A request that kept getting 429 was never shortened
- [VF12](VF12.md) A subscription made during the upgrade had no start that was admitted
- [XR7](XR7.md) Dead workers kept a sink from starting with --after
- [XS1](XS1.md) A webhook that often failed got one change a request
- [XS2](XS2.md) A sink without the right to write ended the healthy one
- [XS3](XS3.md) A folder of v0.6.0 took a subscription that was made again
- [XS4](XS4.md) A stopped sink left its Kafka transaction open
- [XS6](XS6.md) A later subscription moved keys to added partitions
- [XS7](XS7.md) A folder had a file that was not for its readers
- [YB1](YB1.md) All subscriptions of v0.6.0 with one range had one identity
- [YB2](YB2.md) Changing a subscription's parts dropped contents that were still owed
- [YB3](YB3.md) A lone sink fenced itself
- [YB4](YB4.md) A sink spent most of its time on requests that timed out
- [YB6](YB6.md) Keys moved to added partitions once retention had emptied partition 0
- [YB7](YB7.md) A sink skipped to an earlier subscription's marker in a destination of v0.6.0
- [YB8](YB8.md) After a restore a Kafka sink skipped to partition 0's marker in every partition
- [YB9](YB9.md) A sink that reached no feed server ended its healthy successor
- [YB10](YB10.md) An upgraded sink refuses its own destination, if the subscription was made during the upgrade
- [YB11](YB11.md) After a restore, the second sink of a group from v0.6.0 was refused
- [YC12](YC12.md) The manual's steps after a restore made a sink exit
- [ZF1](ZF1.md) A folder sink skipped by the marker of a part that had other keys
- [ZF3](ZF3.md) After one lost request a sink sent one change at a time
- [ZF5](ZF5.md) In the image, a Kafka sink that was far behind kept exiting
- [ZF7](ZF7.md) The manual let an old group's second sink start too early after a restore
- [ZF8](ZF8.md) An upgraded sink moved keys to added partitions
- [ZF9](ZF9.md) After a restore, a half-seeded folder lost a part's contents
- [ZF11](ZF11.md) On a quiet stream, one lost request still kept all short
- [ZF12](ZF12.md) A sink whose webhook hangs up or answers 502 ends the healthy one

## Security and operating

- [KC13](KC13.md) **Open.** Status misses a dead store that takes no orders only after 30 s
- [KC25](KC25.md) **Open.** A replica's certificate let its holder speak as any member
- [AR1](AR1.md) Status says "Healthy" while keys have no route
- [CN1](CN1.md) A list in a settings file became one value
- [CN8](CN8.md) `planner set` saved what nobody had typed
- [CN9](CN9.md) A typed flag was refused for its alternative in a file
- [CO9](CO9.md) A rotated log in the data folder was deleted, and taken for damage
- [CZ3](CZ3.md) `quarry certs --hosts a,,b` saved an empty host
- [DB1-DB2-DB3-DB4-DB5-DB6-DB7](DB1-DB2-DB3-DB4-DB5-DB6-DB7.md) The dashboard gave wrong answers
- [KB18](KB18.md) `quarry status --wait` passed a stuck replica
- [KF9](KF9.md) Status once called a move in flight a gap in the map
- [LI2-PR7](LI2-PR7.md) A server stopped, or died, with the reader of its log
- [MA1](MA1.md) A caller with no certificate exhausted a secured replica's memory
- [MF6](MF6.md) `quarry lag` blamed the stores for keys in a gap of the map
- [MN1](MN1.md) An expired certificate kept its rights on open connections
- [MN2](MN2.md) The metric and the dashboard were healthy beside expired replicas
- [MN3](MN3.md) The expiry metric ignored the rest of the chain
- [MN4](MN4.md) `quarry certs` succeeded with an expired authority
- [MN5](MN5.md) Certificates written to "." all had one owner
- [MN8](MN8.md) Names that were not UTF-8 were changed
- [MN10](MN10.md) `quarry lag` exited 0 when no feed server answered
- [MN12](MN12.md) A change of leader reset the cluster's alerts
- [MN13](MN13.md) Status hid that its own certificate had expired
- [NC3](NC3.md) Status took a member for the one whose old address it had
- [OP2-OP15-TB5](OP2-OP15-TB5.md) A dropped authority closed only some connections
- [OP3-OP9](OP3-OP9.md) New credentials were judged once, and by less than at a start
- [OP5](OP5.md) "Healthy" while no store served some keys
- [OP10-TC4](OP10-TC4.md) `quarry certs` could destroy a key that was in use
- [OP11](OP11.md) A typed range did not beat one in the environment or a file
- [OT5](OT5.md) Status hid a move that had cost the majority
- [SV2](SV2.md) A store's HTTP port locked out a caller that had renewed
- [TA5-TC9](TA5-TC9.md) Status called a cluster healthy while its store was silent
- [TC11](TC11.md) A size with a decimal comma was read as ten times as much
- [TC12](TC12.md) A typed flag lost to a variable that could not be read
- [TE8](TE8.md) Status took a lost member for the one that had its ID
- [TE8-slow](TE8-slow.md) Status called a replica slow just after it was added
- [TE9](TE9.md) With its log unread, a replica's HTTP API ended up answering only 429
- [UK1](UK1.md) No page said that a leader refuses members of an older release
- [VR6](VR6.md) Status did not name the way on for an old folder
- [VR9](VR9.md) Status never named a raftstore whose regions the map refused
- [XC3](XC3.md) Status did not say that there was no member file
- [ZP3](ZP3.md) `certs` dropped hosts without `--overwrite`

## Tests and the simulator

- [KB19](KB19.md) **Open.** The simulator's last check of feeds hung on 600 machines
- [KC23](KC23.md) **Open.** A simulator's worker grows in a long run
- [CI1](CI1.md) `TestChaos` got stuck now and then
- [SM8](SM8.md) **Open.** Small faults of the dashboard, the examples and tests
- [CI3](CI3.md) **Open.** Tests that a busy machine failed, untraced
- [KB13](KB13.md) A search for a linearization did not end
- [KB14](KB14.md) Only the long check guarded the imports' gates
- [KC19](KC19.md) A starved cluster did not recover in time
- [KC34](KC34.md) Commands in tests with processes are repeated, and have longer limits
- [KC35](KC35.md) A reset was tested on one replica, and a rolling restart could skip a leader
- [KC36](KC36.md) `TestChaos` allowed an expiry, and gave commands longer
- [KC37](KC37.md) Either cause was accepted for a lost store's regions
- [KC39](KC39.md) A replica had to answer after only some cuts
- [KC40-KF46](KC40-KF46.md) Failed trials were thrown away, and a silent connection was not probed
- [KC41](KC41.md) Random terms were checked for progress only at the end
- [KC42-KF44](KC42-KF44.md) An idle replica refused a request as overloaded, and three tests got longer limits
- [KC43-KF49-KF50](KC43-KF49-KF50.md) The simulator's tests were given more room
- [KC44-KF51](KC44-KF51.md) Tests that could still fail on a busy machine
- [KC45-KF54-KF55](KC45-KF54-KF55.md) Planted bugs went uncaught
- [KF42](KF42.md) `TestGatewayFeeds` failed when starved
- [KF43-KF45-KF52](KF43-KF45-KF52.md) The feed server's tests lost limits
- [KF47](KF47.md) A wrong count was excused by trying another client
- [KF48](KF48.md) The sinks' tests did not use the default timeout
- [T5-T6](T5-T6.md) Tests that had become weaker
- [T11](T11.md) The dashboard's test of a frozen relay failed now and then
- [T12](T12.md) Tests that a short stall of the machine could fail
- [T13](T13.md) Tests of feed servers failed when a server rightly gave way
- [T14](T14.md) Checks that were races, or had under a second to spare
- [TF8](TF8.md) The conformance suite passed a fenced node that fell back on its clock
- [TS8](TS8.md) Two tests failed a sound product
- [TestTrials](TestTrials.md) `TestTrials` failed now and then on a busy machine

## Found in v0.8.0, and in its fixes

- [CI4](CI4.md) A test expected an order among different keys
- [CI5](CI5.md) Under TLS, a simulator's worker could leave before the run began
- [CI6](CI6.md) A disk that hung at the very start was never named
- [GA2-GA4](GA2-GA4.md) More ways past the gap of a folder that was copied beside its sink
- [GA6-GA9](GA6-GA9.md) Two faults that earlier fixes of sinks brought
- [GD1](GD1.md) A feed with previous values expired behind what it had set aside
- [GD3](GD3.md) A feed that asked for rare resolved timestamps expired in a short outage
- [GD4](GD4.md) A feed with previous values expired behind a question that waited
- [GF1](GF1.md) A feed with previous values expired while its store was down
- [GF2](GF2.md) Beside a dead store, a healthy one's changes took 5 s
- [GG1](GG1.md) A slow network was taken for a jump of the clocks
- [GG2](GG2.md) Readers that dialled anew for each read starved all others
- [GG3](GG3.md) Guides denied tenants
- [GL1](GL1.md) A tenant with many unmeasured regions was not over its quota
- [GL2](GL2.md) A store with long keys could not be cordoned
- [GR1](GR1.md) After a restore, a webhook got changes behind its markers
- [GR2](GR2.md) A user's key passed for Kafka's marker
- [GR3](GR3.md) After most clocks had been slow, a start from a time skipped writes
- [GR4](GR4.md) A sink forgot an aborted marker that readers had had
- [GR5](GR5.md) A folder with parts could not be continued after a restore
- [GR9](GR9.md) Slow clocks can be set right unnoticed
- [GS1](GS1.md) Markers passed a change whose commit Kafka had lost
- [GS2-GS3](GS2-GS3.md) The first rule for a marker that a reader has left
- [GS4](GS4.md) A loss between a sink's first look and its first run was passed
- [GS5](GS5.md) A long record could not be read back over a slow link
- [GS6](GS6.md) A lost cluster's timestamp passed once it had been saved
- [GT1](GT1.md) The upgrade's rule for Debezium's values misread the last release's
- [GT2](GT2.md) One old marker that a reader had left brought changes back
- [GT3](GT3.md) The upgrade had no step for an HTTP consumer that gives an earlier receipt
- [HC3](HC3.md) Stalled HTTP consumers delayed another's long value
- [HF2](HF2.md) After a reset, an owner with no counter is refused once (open)
- [HK1](HK1.md) The advice for a live copy of a bucket was refused
- [HK2-HK3](HK2-HK3.md) Two more ways for a missing log to pass
- [HK4](HK4.md) A jump of the clocks was forgotten as the leader changed
- [HK5](HK5.md) Commands succeeded in part on a cluster of v0.7.0
- [HK6](HK6.md) A whole copy was refused for a missing file
- [HK7](HK7.md) A topic was not filled after an upgrade that had been undone
- [HK8](HK8.md) A bucket of v0.8.0 was filled behind its markers
- [HL1-HL6](HL1-HL6.md) What the latest fixes had left, or brought
- [HL7](HL7.md) Receipts of a lost cluster pass, if they come in order (open)
- [HM1-HM2](HM1-HM2.md) The most that one store may hold
- [HM3](HM3.md) One burst of merges slowed a store's heartbeats for 10 s
- [HM4](HM4.md) On a quiet cluster, a store that has made wide merges stays refused
- [HP2](HP2.md) Requests over HTTP that failed were outside the budget
- [JC1](JC1.md) One of five that restarts beside two dead voters waits for a vouch
- [JC2](JC2.md) A start with `--trust-disk` left the folder's seal good for a copy
- [JC3](JC3.md) Distant followers were called cut off
- [JC4](JC4.md) Two old disks of five proved each other's seals
- [JC5](JC5.md) A run without the memo left it good for the old folder
- [JC6](JC6.md) A second replaced member stayed for five seconds
- [JC7](JC7.md) A restarted follower that could not reach the leader ended a term every 2 s
- [JD1](JD1.md) Consumers that waited for a dead store kept the room for long values
- [JD2](JD2.md) Storekit kept writes that nobody waited for
- [JD3](JD3.md) Questions for a dead store kept the subscribers' memory
- [JF1](JF1.md) A stream that was left behind expired a healthy subscription
- [JF2-status](JF2-status.md) A feed that waited for a store was blamed on its subscriber, beside "Healthy"
- [JF2](JF2.md) Hosted streams never left a server that was cut off
- [JF3](JF3.md) Streams that waited for a dead store kept the room for long values
- [JF4](JF4.md) A stuck prefix starved the others
- [JF5](JF5.md) The contents followed their own receipt
- [JF6](JF6.md) Hosted streams' buffers were outside `--memory`
- [JF7](JF7.md) Questions filled a server's memory, and none could finish
- [JF8](JF8.md) An old receipt was taken for the checkpoint
- [JK1](JK1.md) A peer that lacked some long values never caught up
- [JK2](JK2.md) A returning founder exited, or skipped confirmed writes
- [JK3](JK3.md) A frozen follower ended its leader
- [JK4](JK4.md) A live majority elected nobody
- [JK5](JK5.md) A returning founder erased the committed log of every peer
- [JL1](JL1.md) A few long keys stopped feeds in a takeover
- [JL2](JL2.md) A feed server kept the borders of merged regions
- [JL3](JL3.md) After a restart, subscribers held the memory that their regions needed
- [JL4](JL4.md) A replica that was still replaying was made leader
- [JL5](JL5.md) A large takeover took a feed server past `--memory`
- [JL6](JL6.md) From version 2²³ on, feeds did not follow an heir
- [JL7](JL7.md) Orders at their limit took replicas past 2 GiB
- [JL8](JL8.md) A survey of the rated map did not fit a replica
- [JM1](JM1.md) Lists of peers were outside a store's quota
- [JM2](JM2.md) Splits with short keys escaped their pacing
- [JM3](JM3.md) A split overtook its own merge
- [JM4](JM4.md) Departed IDs piled up
- [JO1](JO1.md) Following the manual from three voters to one lost acknowledged writes
- [JO2](JO2.md) `recover` ignored a member file that it could not use
- [JO3](JO3.md) One full disk ended a series of backups
- [JO4](JO4.md) After a restore, sizes passed the backup's figures off as current
- [JO5-JU5-JU6](JO5-JU5-JU6.md) Planners that waited or exited wrongly, and a wrong cause
- [JP1](JP1.md) A row policy made the sink skip deletes
- [JR1](JR1.md) A consumer over HTTP was replaced by its own request
- [JS1](JS1.md) Sqlitecopy knew only the span of a subscription's prefixes
- [JS2](JS2.md) A topic that retention had emptied passed for a new one
- [JS3](JS3.md) A frozen sink of an earlier subscription committed an old value last
- [JS4](JS4.md) A change of format was noticed only by a folder, or a topic with records
- [JS5](JS5.md) Another subscriber consumed a sink's subscription before its first checkpoint
- [JS6](JS6.md) A change-over that failed as expired used up the parts' rewinding
- [JS7](JS7.md) A subscription with a short TTL was dropped under a running sink
- [JT1](JT1.md) One tenant took all of every feed server's memory
- [JT2](JT2.md) One tenant took all the requests of an HTTP port
- [JT3](JT3.md) A watch went on under other prefixes
- [JT4](JT4.md) A renewed program asked by its new limits and was judged by its old
- [JT5](JT5.md) `lag` named wider subscriptions to a tenant
- [JT6](JT6.md) An administrator's takeover had no audit line
- [JT7](JT7.md) A tenant's sink missed revocations
- [JT8](JT8.md) A revoked feed server handed its refusal to its subscribers
- [JT9](JT9.md) A restored folder obeyed a revoked administrator
- [JT10](JT10.md) A replica that got no log asked nobody for revocations
- [JT11](JT11.md) A tenant was not told of its overdue subscription
- [JT12](JT12.md) 64 long prefixes could not consume over HTTP
- [JT13](JT13.md) A slip in a URI gave more keys
- [JT14](JT14.md) A feed server that started served revoked consumers
- [JU1](JU1.md) An emptied table passed for exact
- [JU2](JU2.md) The way out of a lost majority went in a circle
- [JU3](JU3.md) The manual's steps to a new authority destroyed the old one
- [JU4](JU4.md) Labels that were typed with a comma or spaces were misread
- [JU7](JU7.md) Six messages or lists misled
- [JV1](JV1.md) Gateways throttled lookups, and feeds waited behind routers
- [JV2](JV2.md) An heir was asked for 256 late reports at a time
- [JW1](JW1.md) A temporary file that the disk had dropped lost changes
- [JW2](JW2.md) A leader whose disk hung kept its regions
- [JW3](JW3.md) A full disk left hashistore unable to start
- [JW4](JW4.md) A folder that lacked a log passed for a whole one
- [JW5](JW5.md) Unfinished snapshots were never deleted
- [JW6](JW6.md) A standby sink wrote to a folder that it had not checked
- [JX1](JX1.md) Entries that conflicted with a snapshot survived it
- [JX2](JX2.md) Through a transaction pooler the table lacked changes
- [JX3](JX3.md) The S3 sink went on in a bucket that had gone back
- [JX4-JX13](JX4-JX13.md) Debezium's events had deletes of absent rows, and hex for text
- [JX5-JP2](JX5-JP2.md) The sink never left a silent PostgreSQL
- [JX6](JX6.md) A merge took quadratic time
- [JX7](JX7.md) A clean restart of MinIO ended the sink
- [JX8-JP5](JX8-JP5.md) A quiet sink kept the database from being frozen
- [JX9](JX9.md) A follower could not catch up on long values
- [JX10-JP3](JX10-JP3.md) A backlog never passed a narrow link to S3
- [JX11-JP4](JX11-JP4.md) A statement timeout stopped the table's sink for good
- [JX12](JX12.md) A reload turned the sink's synchronous commits off
- [JX14](JX14.md) The check of a bucket tried only conditions that must fail
- [JX15](JX15.md) A key's form followed the compiler
- [JX16-JX17-JX18](JX16-JX17-JX18.md) Backups and URLs differed from what Amazon and Kubernetes expect
- [JX19](JX19.md) Compaction can remove every marker of a topic in Debezium's format
- [KN2](KN2.md) The machine that a replica had left was believed
- [KN3](KN3.md) Two old disks of four lost writes if a third voter was slow
- [KN4](KN4.md) Copies of one folder each got markers for what the other had
- [KN5](KN5.md) Programs of v0.7.0 undid a restore's guards
- [KN6-late-store](KN6-late-store.md) A late store was let in beside an old replica that did not identify itself
- [KN6-relay](KN6-relay.md) Greetings that a relay had held could revive an old membership
- [KN7](KN7.md) The planner dropped a peer that was added by hand
- [KN10](KN10.md) Routers and subscribers believed a revoked server
- [KN11](KN11.md) `certs revoke` said "Revoked" of a certificate that still worked
- [KN12](KN12.md) A feed server's certificate acted, and was logged, as any administrator
- [KN13](KN13.md) An idle subscription held history for ever on an upgraded cluster
- [KN15](KN15.md) A replica that died after a commit left no audit line
- [KN17](KN17.md) One dead store held up the whole of a feed with previous values
- [NA1-NA2](NA1-NA2.md) A group's markers passed Kafka's loss of a part's last changes
- [NA3](NA3.md) The advice for a bucket from a live copy left a gap
- [NA4](NA4.md) The write that found Kafka's loss stayed ahead of what was sent again
- [NA5](NA5.md) An emptied member with `--join` asked only those addresses for revocations
- [NF1-NF3](NF1-NF3.md) Open writes at a feed server's limits
- [NF3-parts](NF3-parts.md) `--parts 64` was refused on a map with long borders
- [NK1](NK1.md) Hashistore served a folder whose logs were older than its mark
- [NK2](NK2.md) A refused start destroyed the log that was put back
- [NK3](NK3.md) The check for missing files refused a sound folder
- [NK4](NK4.md) A leader withheld the log that its region needed
- [NK6](NK6.md) Each refused start made an old log look newer
- [NK7](NK7.md) The check of a log crashed on one without buckets
- [NK8](NK8.md) A deposed leader lagged until the next snapshot
- [NK9](NK9.md) An old record had a region's only copy dropped
- [NO1](NO1.md) A group's first sink began each part at that part's own checkpoint
- [NO2](NO2.md) A trial restore's sink made the live one drop changes
- [NO3-NO6](NO3-NO6.md) Four slips of the operator's tools
- [NR11-NR12](NR11-NR12.md) Half of the new voters missed a majority of the old
- [NR13](NR13.md) A true vouch in mid-upgrade left the old release's seal good
- [NR14](NR14.md) A run that never served left no trace outside its folder
- [NR15-NR16](NR15-NR16.md) Vouches that were asked for in the wrong place, or twice
- [NS1](NS1.md) A webhook's sink waited for good for one that was killed
- [NS2](NS2.md) Other partitions made up for one that had lost its end
- [NS3](NS3.md) A group's changes hid a trial's markers in a topic
- [NS4](NS4.md) A part's path in S3 could be emptied under a running sink
- [NS5](NS5.md) The advice for a folder from a live backup left a gap
- [NS6](NS6.md) One part's records hid Kafka's loss of another's
- [NS7](NS7.md) Compaction made a continued topic look like another's
- [NT1](NT1.md) A revoked administrator founded a restored cluster through an empty replica
- [NT2](NT2.md) Without a majority, a server did not learn a revocation that a replica knew
- [NT3](NT3.md) A sink that had read the list still had a shut gate
- [NT4](NT4.md) A tenant's process took a follower's outdated word on a revocation
- [NT5](NT5.md) A tenant's denied calls were logged as begun, with no end
- [NT6](NT6.md) One tenant took all of a feed server's descriptors through its HTTP port
- [NT7](NT7.md) No tenant's sink ran
- [NT8](NT8.md) One tenant shut out every other's consumers over HTTP
- [NT9](NT9.md) A replica that waited to join asked nobody for revocations
- [NT10](NT10.md) A distant gateway never learned of a revocation
- [NU1-NU9](NU1-NU9.md) What the fixes of subscriptions had left
- [NU2](NU2.md) A start that no store saw passes after a whole restore
- [NU3](NU3.md) A restored cluster refused timestamps that it had just given
- [NU7](NU7.md) Contents came again after an end that was never saved
- [NU15](NU15.md) A destination that a program set on an answer was dropped
- [OU8-OU9](OU8-OU9.md) An ending sink aborted its successor's transaction, and one waits on too few brokers
- [SM9](SM9.md) A program that was cut off while every replica moved never found them again
- [address-of-a-removed-store](address-of-a-removed-store.md) Each `RouteCache.Address` of a removed store fetched every store
- [drains-and-merges](drains-and-merges.md) A draining store kept leading, and full stores declined merges without end
- [healthy-beside-an-expired-subscription](healthy-beside-an-expired-subscription.md) Status said "Healthy." beside an expired subscription
- [late-takeovers](late-takeovers.md) The simulator hid its own late takeovers
