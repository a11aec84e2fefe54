# JD1: consumers that waited for a dead store kept the room for long values

This is [JF3](JF3.md), found a second time.
