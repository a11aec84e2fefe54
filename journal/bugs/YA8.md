# YA8. Timestamps crept towards one fast clock

- **Found by** a model acting as tester, with real processes.
- **How it showed.** With one voter of three down and the clock of another fast, timestamps gained up to 12 ms a minute.
- **Cause.** Since the fix of [OT1](OT1.md), the leader's time comes back in its followers' pings. Rounding could add a millisecond each time round.
- **Fix.** A millisecond is taken off what is heard.
- **Cost.** None. While a voter is down, stamps can still follow the quicker of two monotonic clocks, as far as the later wall clock.
- **Test.** `TestTimeGainsNothingByGoingRound`.
