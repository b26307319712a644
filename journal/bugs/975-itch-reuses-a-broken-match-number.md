# Bug 975: ITCH reuses a match number after breaking it

Status: fixed.

**Found by.** A review against the specification.

**Symptom.** Two breaks in one auction gave `Q`, `B`, `Q`, `B`, `Q`, all with one match number. A vendor that excludes broken numbers lost the whole cross.

**Cause.** The rest of a broken cross was sent under the cross's number, although a break is final in ITCH.

**Fix.** The rest gets a new number, above every match ID, in both sessions. The next `B` names that. The first `Q` keeps its last trade's number, which readers may rely on, so the first `B` names that trade even if another was broken.

**Test.** `ItchDayTest.shouldNotReuseTheMatchNumberOfABrokenCross`.

**Cost.** It applies from the first day that this release begins.
