# Bug 863: `next-day` ends the day, and then fails on its own plan

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 100,000 symbols in two partitions and one hot symbol, `next-day` failed with `partition 1 has more than 65535 symbols`. With `--partitions 1`, it failed on a relay's MoldUDP64 channel for partition 1.
The old day had ended, so `open` was refused too.

**Cause.** The new day's files were first built and validated after the end of the day was journaled. The assignment balanced weights without regard to the limit, and the resizing kept every channel.

**Fix.** The command first builds and validates a draft with the code that later writes the real files. The assignment passes over full partitions, and a removed partition's channels are removed with it.

**Test.** `AdminCommandsIT.shouldLeaveTheDayUnendedIfTheNextDaysFilesWouldBeInvalid`, `ListingsTest.shouldAssignNoSymbolToAFullPartition` and `NodePlannerTest.shouldRemoveTheMoldChannelsOfARemovedPartition`.

**Cost.** The command builds the files twice.
