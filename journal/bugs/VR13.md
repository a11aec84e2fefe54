# VR13. The first of two moves did not return

- **Found by** a model acting as tester, with real processes.
- **How it showed.** Two replicas had new addresses, and the first `quarry member move` went on waiting after it had been recorded.
- **Cause.** It waited for the member to serve, which needed the second move.
- **Fix.** If the member is still recovering after `--timeout`, and cannot reach some voters, the command succeeds and names them.
- **Cost.** The command can succeed before the member serves. It says so, though not with `--json`.
- **Test.** `TestTwoReplicasCanMoveAtOnce`.
