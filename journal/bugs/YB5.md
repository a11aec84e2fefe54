# YB5. A long split over a narrow link was sent again for good

- **Found by** a model acting as tester, with real processes.
- **How it showed.** 3.4 MB over 500 KB a second, or 186 KB over 70, was never saved, and nor were that store's later reports.
- **Cause.** Both ends gave a long message only the time that it takes at 1 MiB a second, and the next try was the same.
- **Fix.** A server cuts a late sender off only once another batch waits for its room. A client doubles its own allowance after each try that used it up, down to 16 KiB a second. It cannot watch its bytes leave, since a proxy may take them all at once.
- **Cost.** The client's first tries are wasted: the longer split took 11 s and 5.6 MB, and the shorter 2.7 s. A slow sender still loses its place whenever other hosts want it.
- **Test.** `TestASlowSenderIsCutOffOnlyOnceItsRoomIsWanted`, `TestALongRequestGetsTwiceTheTimeAfterATryThatUsedItUp`.
