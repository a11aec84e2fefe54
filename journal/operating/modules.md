# A module of their own for the public packages

## The problem

With one module, importing `client` raised a program from raft 3.6 to 3.7, whose types differ, so the
program stopped compiling. Storage nodes are raft's likeliest users. It also pinned Pebble and
Prometheus, linked the gRPC server and the certificate authority, and did not compile for Windows.

Three things had to stay: the public import paths, `go run ./cmd/quarry` and `go install` from a
clone, and `go test ./...` as the one command that runs every test.

## The options

They were weighed, and only the chosen one was built.

| Option | Outcome |
|---|---|
| One module, with tidier imports | Versions are chosen by module and not by package, so raft is still raised |
| The public module at the root, the servers below it | `./...` stops at a module's edge, so the README's commands would run almost nothing |
| A module for each public package | Five `replace` lines for every user, and a sixth for what they share |
| **`quarry.example/quarry` in `sdk/`, and `quarry.example/quarry/server` at the root** | Imports and commands stay. A user's `replace` line gains `/sdk` |

Go's rule for `internal` goes by import path, not by module. The servers' path lies under the public
module's, so they can import `sdk/internal`, and the encodings exist once without becoming public.

## What it cost

- Dialling and accepting had to leave `port`, signing to leave `security`, and the server's half to
  leave `framed`. A store's own port no longer answers gRPC health checks, which it did by accident.
- The seeded model of stores and feed servers needs both `storefeed`'s private session and the
  frontier. Moving the frontier to `sdk/` would have hidden a part of the feed server there, so the
  model moved instead, and reaches the session through `storestep`.
- One test at the root runs the tests that stayed in `sdk/`.
- The simulator's protocol left `api/`, but kept its names on the wire, so callers in other languages
  and the role policy did not change.
