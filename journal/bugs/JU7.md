# JU7: six messages or lists misled

**Found by** a model acting as tester, which followed the manual of v0.8.0. **Fixed,** but for one that is no fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `quarry restore` on a folder of backups pointed to `quarry recover` | Every folder was taken for a replica's | It names the newest backup there | `TestRestoreOfAFolderNamesTheNextStep` |
| `quarry hot` listed a region twice after its leader moved | Both leaders' last reports had it | The line of the map's leader stays | `TestAHotRegionWhoseLeaderMovedIsListedOnce` |
| `--endpoints 127.0.0.1` exited with 1, where the manual gives 2 | The client checked it, after the flags were read | The flag checks it | `TestAnEndpointWithoutAPortIsASettingThatCannotBeRead` |
| A restored cluster without stores asked for `--stores IDS` | The advice had no case for that | It asks for the stores to be started | `TestAClusterWithoutStoresIsNotAskedToNameThem` |
| `quarry certs revoke` on a certificate's file advised the name `tls.crt` | The path's last part was taken for the name | It reads the name from the file | `TestNoSlipRevokesTheCallerOrAMember` |

The planner's log has `\"` inside a quoted reason. That is how `log/slog` quotes text, and programs that read such logs rely on it.

**Cost.** None. The two reports of a hot region are not added up, since a dead leader's last one stands for a minute.
