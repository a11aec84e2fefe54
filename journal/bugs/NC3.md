# NC3: status took a member for the one whose old address it had

**Found by** a model acting as a tester, on the programs of 73591311. It is [VR12](VR12.md) by another road.

**How it showed.** Member 3 ran at member 2's old address. Status pointed to `recover`, and once to a vouch at the wrong replica.

**Cause.** Whatever answered at a member's address counted as that member.

**Fix.** An answer that is another member's never does.

**Cost.** None.

**Test.** `TestASurveyTakesNoMemberForTheOneWhoseAddressItHas`.
