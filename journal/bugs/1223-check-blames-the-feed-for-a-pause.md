# Bug 1223: `wex check` blames the feed for a partition's pause

Status: open.

**Found by.** A review of the limits in the checker's manual.

**Symptom.** A right feed fails `FEED_CATCH_UP` if load eases while its partition is paused, and the primary then continues in its epoch. No wrong run passes because of this.

**Cause.** The last entries before the pause are saved only after it. The check restarts the second only for a gap in the journal that ends at an election, or within 250 ms of one.

**Fix.** None. These were considered, and not built:

| Option | Obstacle |
|---|---|
| Take every gap of a second for an outage | A partition is often idle once load has eased, so a dead feed would pass |
| Take a gap that ends with an expired order for one | A paused gateway causes the same entries, and a gateway that has noticed the pause forwards no orders |
| Require that the answers to the entry's requests came equally late | Probably right. Each history's digest would need the times of its late answers |

**Test.** `PausedPrimaryTest`, an expected failure.

**Cost.** Such a run has to be judged from its logs.
