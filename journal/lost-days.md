# Days that only a lost site knows

**Problem.** A backup of Monday's close says nothing about Tuesday. If the site traded on Tuesday and was then lost, the restored cluster begins Tuesday again, and its IDs, report numbers and ITCH name all start from the same values
([bug 701](bugs/701-lost-days-numbers-are-used-again.md)). It cannot learn which dates were begun, so it has to assume.

| Option | Result |
|---|---|
| Ask the operator for the last date begun | A wrong answer repeats IDs silently, and the default has to be safe |
| Renumber every day, restored or not | No assumption. But ITCH readers compute a day's session name, and every member would get a notice each morning for good |
| Renumber only the next day | Misses a second lost day, as after a backup that failed on one evening |
| Renumber after any day that had a recovery | Needs no file. But a planned switch and `recover-partition` lose no later day, and would cause notices for days |
| **Record the fork's date and number in the configuration, and renumber for ten days** | Chosen. The record reaches every host, backups and the standby like any other file |

All were weighed by reading; only the last was built.

**Which dates.** A site begins a date at most a long weekend ahead of the clock, and ten days is the distance beyond which `next-day` asks for a confirmation. Rehearsals begin dates that have nothing to do with the clock,
so during the ten days every date counts, and after them only those up to the tenth.

**Which number.** A fork's recovery number grows with the age of the restored day, by one in 10 s, which is faster than recoveries can occur. Every lost day is younger than the restored one. So the fork's number is above all that a lost day
has used, and above that of an earlier restore of the same backup. Each later date starts from the next number.

**An older backup, then a newer one.** The newer day is younger, so its number is lower ([bug 1061](bugs/1061-newer-backup-lowers-numbers.md)). A restore in place counts on from the directory's record.
A number from the clock and the date alone would also cover a new directory. But 16 bits hold only three days before the date, and a date that is begun earlier would need the age again; the two origins cannot be ordered, so it was not built.

**Which files are the lost cluster's.** Its later days can have the successor's identities, so a host that returns has to tell them apart ([bug 1240](bugs/1240-lost-day-host-halts-or-exits.md)).

| Option | Result |
|---|---|
| Compare the day's first recovery number | Built first. It covers only a day of the same identity, and days are renumbered only for ten days |
| Void the files when the host stores a configuration with a new row | Needs no file, but is not atomic with that step, and a copied directory skips it |
| Record which fork a node knew, and require equality | An outdated configuration would then move valid data aside |
| **Record the time of the last fork that the node knew** | Chosen. Files of a later day than the forked one, with an earlier time, are void. The order relies on the clocks of two forks that do not know of each other, as their revisions do |

**The limit.** The number has 16 bits, because a sequence is that number times 10^11, and JSON readers round above 2^53. A fork adds up to 30,001, so a day starts from at most 35,001. That is reached once the restored days were four days old
in total, within one period of ten days. Report sequences can then repeat those of a lost day. Order and match IDs and ITCH names cannot, since they come from the clock and from a random ID.
