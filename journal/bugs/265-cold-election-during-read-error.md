# Bug 265: a cold election discards entries that a read error hides

Status: fixed.

**Found by.** The simulator, in seeds 15465 and 73436.

**Symptom.** One copy of a saved entry was wiped, and the set lost power while the other copy's archive was unreadable. The third, lagging
replica won the cold election without that entry.

**Cause.** Since the fix of bug 53, a replica starts despite a read error. The election tolerated one shortened journal, although the
other copy can be on a disk that is now empty or old.

**Fix.** No cold election starts while a read error has shortened any journal.

**Test.** `DamagedFileTest.shouldElectNoPrimaryWhileAReadErrorHidesTheLastCopyOfASavedEntry`.

**Cost.** A cold start waits until the read succeeds, or an operator empties that replica's disk. The second release stopped such a replica,
so its cold start waited too. [Bug 342](342-cold-start-waits-for-archive.md) narrows that.
