# Bug 23: an overlapping `next-day` begins the day again

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The later of two commands began the date a second time, even while it traded. Orders and fills vanished.

**Cause.** Its editor derived a next day from whatever files it had just read, and the command accepted a later day halfway through.

**Fix.** A command's day is fixed by its first read. If it then finds that the requested day has begun, it only finishes as a repeat would;
any other day fails it. Statuses name their day, which also protects the export and `audit.txt`.

**Test.** `ConfigDistributionTest.shouldBeginOnlyOneDayWhenTwoCommandsOverlap`. `OverlappingCommandsIT` runs, kills and repeats seeded
groups of commands over three days.

**Cost.** None.
