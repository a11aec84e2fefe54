# A release that `go install` takes

## The problem

`go install MODULE@VERSION` refuses a module with a `replace` line, and the servers needed one to find [the SDK](modules.md).
Also `internal/ops` and `internal/sim` imported each other.

## The options

Only the last was built.

| Option | Outcome |
|---|---|
| One module | It raises a store's Raft library again, which is why there are two |
| The SDK at the root, the servers in `server/` | One `go-import` page would serve both, but every file moves, `go test ./...` runs almost nothing, and the `replace` line is still needed |
| Require the SDK at a commit's pseudo-version | Needs no tags, but each change to the SDK takes a second commit, and a forgotten one installs the wrong SDK |
| **Require the SDK at the release's own version, and let `go.work` replace it in a clone** | No import path or command changes. A release is two tags on one commit |

## What it cost

- `go mod tidy` and `go get` ignore `go.work`, so `.ci/tidy` wraps them.
- A workspace loads more of the module graph, and found `googleapis` twice through Pebble's old `genproto`. `go.mod` pins a later one.
- Each other module in the tree has a `go.work` of its own. Joining the root's would have let etcd raise the servers' dependencies.
- Nobody can serve `quarry.example`. Installing by import path therefore needs the archive that `deploy/release` writes, or two `go-import`
  pages. A clone, and a `replace` line with a git URL, need neither. `TestThirdPartyReleaseInstalls` tries each way.

## The simulator

Only the command line imported the simulator, so moving it to `internal/cli` ended the cycle, and `internal/imports_test.go` keeps it so.
A second binary would save the 19 MB, but `quarry up`, `put` and `sim` would then need both installed, so there is still one.
