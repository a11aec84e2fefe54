# Authorisation that fails closed

## The problem

A handler found its caller by asking whether the connection was a `*tls.Conn`, and took "no" to mean
a plaintext listener, on which everyone may do everything. Any wrapper gave that answer, so behind a
port multiplexer a `reader` certificate read a store's values. gRPC (no `TLSInfo`) and HTTP (a nil
`Request.TLS`) made the same inference, though nothing of ours wrapped their connections.

Diallers checked only the host name. All holders on one machine share it, so any of them could
listen at a stopped replica's address and be believed.

## The decision

The listener knows whether it was configured with TLS, so it alone decides who is calling, and hands
the identity to the handler. A handler that was told nothing gets the zero identity, which may do
nothing. Every dial takes the server that it expects as an argument, so a new one cannot forget it.
The check is part of the handshake, before the dialler has sent anything. Every handshake then ends in one
place, which closes the connection if its authority is dropped ([OP2](../bugs/OP2-OP15-TB5.md)). Until a caller has shown a
role, a lobby bounds what it holds ([MA1](../bugs/MA1.md)).

`storefeed.ServeConn` is the one place where the listener is somebody else's. The options were
weighed, not measured:

| Option | Why not, or why |
|---|---|
| A required argument for TLS or plaintext | Safe, but no existing caller would compile |
| Refuse all but `*tls.Conn` | Stops plaintext nodes that are as safe as `Listen` is by default |
| Unwrap by reflection | Guesses at other people's types |
| Serve any bare `*net.TCPConn` | A multiplexer that takes both TLS and plaintext would let in anyone who skips TLS |
| **TLS that can be seen, or a bare `*net.TCPConn` from loopback; two new methods for the rest** | `Listen`'s own default. The refusal names the method to call, and shows in the feed server's log |

A wrapped plaintext connection cannot be told from a wrapped TLS one, so those nodes must change a line.

A wrong server is *unavailable*, not *denied*: denial is final, and one wrong entry in the list of
feed servers would end subscriptions that another server could serve. An administrator's certificate
is no server's, and a gateway's is no store's, although both may report for any store.

## What it does not do

A replica's certificate carries no member ID, so it passes for any member on its hosts ([KC25](../bugs/KC25.md)).
The simulator shares one connection among a host's stores, and checks only the role there.
