# Bug 962: several FIX floods make a quiet member's orders busy

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Beside four sessions that sent as fast as TCP allowed, 86-92% of another member's orders were busy. Beside one, none were.

**Cause.** A backlog is due before current input, so that its cancels do not starve. Two backlogs filled the slice of each iteration, and the quiet member's input expired in the queue.

**Fix.** Input that is over 50 ms old is a flood. For a second after any other connection's input, all floods together get the share of one, and since [bug 1080](1080-fix-shard-stays-behind-after-a-pause.md) of two. [fix-overload](../fix-overload.md#several-floods) has the runs.

**Test.** `SaturatedShardTest.shouldAcceptTheOrdersOfAQuietMemberBesideSeveralFloods`.

**Cost.** Several floods drain more slowly.
