# Bug 958: after a restore, `--day` inquiries answer from the void history

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** An ended day was restored from its backup, and ended again. `export-trades --day` and `find-order --day` then had the void trades, and lacked the real ones.

**Cause.** Both histories have the same identity. The rollover left `data/DAY/NODE` to the first, and every reader uses that name.

**Fix.** The directory with the later recovery takes the name, which also corrects `wex check`, `wex journal` and the rebuilding of an ended ITCH session. A publisher has no journal to compare, so its newer directory wins.
The inquiries also skip a directory with an earlier recovery than another on the host, as that of a replica that was down.

**Test.** `NextDayTest.shouldGiveTheDirectoryOfAVoidHistoryToTheRestoredDayThatEndsAgain`.

**Cost.** None. Directories that an earlier release has named are not renamed.
