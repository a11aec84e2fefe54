# Leads on subscribers and on reading the past

Models acting as testers left these without showing them.

| Lead | Outcome |
|---|---|
| A disk that hangs on reads keeps a connection's goroutine and its turn for good, and other readers of the disk are never sent elsewhere | True by the code, and in a unit test. A read is now given up after 3 s, its block is dropped, and its readers use the stores' history. While both places hang, nobody waits. It costs a goroutine for each block read. `TestADiskThatHangsSendsItsReadersElsewhere`; not shown on a real disk |
| One long value passes "an eighth more" of a small `--log-disk` | True, by one batch. The manual now says so |
| A miss throws away what was read ahead | True, and left: the read advances, and only more slowly |
| A new cluster's retention point stands still for its first window | Nothing more is kept, since no change is that old |
| A page that is given up once; a false start; a late resume; `--until` by the command's clock | [LE18](LE18.md), [LE17](SU8-LE17.md), [LE13](LE13-RE4-SU7.md), [LE8](SU5-LE8.md) |
| Catching up took 6 and 9 s, once, on a busy machine | Not tried |
