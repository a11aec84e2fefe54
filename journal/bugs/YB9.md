# YB9: a sink that reached no feed server ended its healthy successor

**Found by** a model acting as a tester, on the programs of 34bcc9de.

It resumed the subscription anew at each try. The cause, fix and test are those of [YB3](YB3.md).
