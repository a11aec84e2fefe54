# UD1, UD2, UD4: three faults in a fix of TT1

**Found by** a model acting as a tester of the fixes.

| | How it showed, after a forced recovery | Cause | Fix |
|---|---|---|---|
| UD1 | The survivor had started at its image's date, 700 days behind. Timestamps stayed 700 days ahead | Only a year before 2020 counted as unset | That rule is undone. The [earlier one](TT1.md) is back, with 30 days in place of one |
| UD2 | Its clock had strayed 700 days ahead in two steps, and returned. The same | A step back could cancel only the last step | The same |
| UD4 | Its machine was paused in a handshake, and both clocks counted that. Timestamps went back by 40 s | Only what the monotonic clock missed was counted, and a ready reply wins over the deadline | All the wall clock's time since the last ping counts, less a handshake's |

UD1 and UD2 last for good, and take only a flat battery. What the undone rule cured now takes a clock that is a month fast, and a pause of a month or [a boot about as far behind](UH1-UH2.md), which is the lesser harm.

**Tests.** `TestAnErrorOfMonthsEndsHoweverItCameAbout`, `TestAPauseBeforeTheWaitForAPingEndsItsConnection`.
