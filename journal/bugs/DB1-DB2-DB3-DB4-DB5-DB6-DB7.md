# DB1 to DB7: the dashboard gave wrong answers

**Found by** a model acting as a tester, in a browser, on the programs of 94ca7c1.

| | How it showed | Cause | Fix |
|---|---|---|---|
| DB1 | "The largest" store was not the fullest | Only bytes led were ranked | Bytes held are |
| DB2 | Eight even bars for nine stores, one of them empty | A store with no region has no total | The list of stores is read too |
| DB3 | "There is no leader" under "healthy", for up to 10 s | Panels were cleared at once, and refilled by their own polls | They are refilled when the outage ends |
| DB4 | A removed replica's page said "healthy" | The overview described only the others | It gives the replica's own state |
| DB5 | 1,015 MiB read as 1,020 | Three significant digits | Digits before the point are kept |
| DB6 | `'Z'` was looked up as `Z`, with no sign | The box takes the command line's quotes | The answer names the key |
| DB7 | An error that came and went. Two zooms from a double click | Two polls cleared one panel. The old bars stayed until the answer | Only the overview is polled in an outage. A zoom clears the bars |

**Test.** `TestThirdPartyBrowserShowsWhatTheMapHolds`.

A store's panel is still read every 10 s, since listing its regions can scan the whole map.
