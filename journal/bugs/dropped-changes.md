# A change that could not be decoded was dropped in silence

**Found by** a model that reviewed the design. It was never seen in a run, since streams and answers are checked as they arrive.

**Cause.** The log stopped at a malformed change and left out the rest of its run. The server only counted those that it had taken, and went on resolving.

**Fix.** The log at once stops answering for every key, so no reader passes the loss. The server then ends with the error, and its subscribers resume elsewhere.

**Cost.** None.

**Test.** `TestAChangeThatCannotBeDecodedEndsItsServerAndLeavesNoGap`.
