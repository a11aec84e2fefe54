# CC3, CC4: subscribers on narrow or far links got nowhere

**Found by** a model acting as a tester, with processes and a proxy.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| CC3 | Under TLS at 7 KB/s, a subscriber hung up again and again, and got 4 changes of 100 | Silence was counted above TLS, which gives nothing until a record is whole | Bytes that reach the socket count. So too on a feed server's links to stores and relays | `TestATLSRecordThatIsStillComingIsNoSilence` |
| CC4 | At a round trip of 600 ms, a Go subscriber was held to 100 KB/s | Its window grew only if half was used within 500 ms, the round trip included | The time that the server took to accept the stream is left out | `TestTheWindowOfAFarSubscriberGrows` |

**Cost.** A link that dies in the middle of a record can take twice as long to be given up.
