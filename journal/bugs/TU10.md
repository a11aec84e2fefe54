# TU10: a wide subscriber in history fell ever further behind

**Open, and the cause is not known.** A model acting as a tester found it in random runs. 94ca7c1 has it too.

**How it showed.** Each `History` call took up to 600 ms, and 6 MB a second were written in values of up to 8 MiB. Restarts of feed servers threw a wide subscriber into history. It fell over 160 s behind,
and still crawled once all faults and writes had stopped. Nothing wrong was delivered. That was 3 of 3 runs. Without the standing delay it caught up in 0.13 s.

**A guess.** Windows are halved down to 1 s, and each costs a visit to every region in turn. `quarry lag` blames the subscriber because that phase is not cleared while a query lasts.

**Not tried.** No fix, and no case short enough to keep.
