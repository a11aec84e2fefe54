# KF34. A watch stays on a follower that loses packets (open)

- **Found by** the model that wrote the [choice of ways](../requests/choosing-ways.md).
- **Cause.** A watch leaves a follower only after 0.5 s of silence, and a lost packet holds it up for 0.2 s.
- **Fixed in part.** A watch now leaves a follower that its client's lookups have left as slow. That covers route caches and feed servers while they look keys up. `TestAFollowerThatLosesPacketsIsNamedSoThatWatchesLeaveItToo` shows the choice, and no test the move on real sockets.
- **Cost.** A slow gateway can move a watch once for nothing, since a way is shunned as a whole.
- **Left.** A client that only watches runs no races, so it cannot tell a follower's losses from its own. Racing would keep a connection from each such client to every replica. `go run ./test/known KF34` shows it.
