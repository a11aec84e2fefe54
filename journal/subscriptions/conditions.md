# A subscriber's saves carry their conditions

## The problem

The replicas took a consumer's word for where it was. Testers, who were models, found seven ways to lose changes or end a healthy consumer by that: [JS4](../bugs/JS4.md), [JS5](../bugs/JS5.md), [JS6](../bugs/JS6.md), [NO1](../bugs/NO1.md), [JR1](../bugs/JR1.md), [JF1](../bugs/JF1.md) and [LF2](../bugs/LF2.md).
Each had a sender read the subscription, decide, and then save with nothing to say what it had read. [Earlier guards](sinks-guess-nothing.md#where-the-changes-go) had each closed one road.

## The rules, from cluster version 9

1. A resume or a join names the subscription's ID, which fixes its keys and parts, and the count of takeovers that it read. It replaces nobody who has come since.
2. It also names its destination and format, which binds them or is refused. Whoever consumes without naming one binds the subscription to an unnamed destination.
3. Only a lone subscriber that holds the token can replace them. Every part then goes back to the subscription's checkpoint, or nothing changes.
4. A report of expiry says how far its feed had come.

## Options

These were chosen by argument and by the project's tests, not by measurement. No save was added to a running subscriber's.

| Option | Verdict |
|---|---|
| Make the resume depend on the last token | A token is told only to its holder. A count can be listed |
| Bind a group by a resume before its sinks join | At version 8 there is no condition, so two sinks that start together could end each other. The join itself binds |
| Refuse a worker that names no destination when it joins | Sinks of v0.8.0 name theirs only with a checkpoint. It is refused when it first consumes, as before |
| Let the first binding last | Tried. A sink with a wrong address, whose destination took nothing, then kept the right one out, and `TestASinkSendsContentsUntilTheyHaveAllArrived` failed. A binding under which nothing was consumed now lapses once its subscribers have gone |
| Bind every consumer at once after the upgrade | Tried. Sinks of v0.7.0 name no destination, so their successors were refused. A consumer that began before version 9 binds nothing, and the next sink gets every part from the checkpoint |
| Change the destination and the checkpoint in the resume itself | Version 8 refuses a resume that raises the checkpoint, so sinks would need both ways. It takes two saves, the second under the token |

## What it costs

Nothing in a sink's rate, by construction: the same saves carry a few more bytes. A sink that follows another kind of subscriber needs `--after`. After a crash, a lapsed binding takes up to 6 s to show.

## Left

A sink with `--after` that is started beside a healthy lone one, against the manual, can end it and then be refused itself, if the checkpoint rises between its read and its resume.
