# Bug 42: a replica acknowledges into a deleted journal segment

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** After its current segment was deleted, a ready replica went on acknowledging. With later tolerated faults, reported fills were
in no journal.

**Cause.** The check tested the file's name. A repair created that name again, while the journal's thread kept its handle on the unlinked
file.

**Fix.** `CurrentSegment` holds the newest raw file of each log open, and compares its device and inode with those of the name: every
second, and before the log moves to the next segment. `epoch`, `synced-end` and `saved-end` are compared in the same way, which also finds a
replaced file. A sync of a missing segment now fails.

**Test.** `ReplacedFileTest`.

**Cost.** Two more open files, and one `stat` for each opened file.
