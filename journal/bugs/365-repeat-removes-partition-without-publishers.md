# Bug 365: a repeated `next-day` removes a partition without ending its ITCH session

Status: open.

**Found by.** A review of the fix of [bug 357](357-removed-partition-without-publishers.md).

**Symptom.** `next-day --partitions` fails because all publishers of a removed partition are down. The operator repeats it unchanged, and it succeeds with a warning.
No node serves that session's End of Session, or its events since the publishers stopped. The kept journals and `trades.csv` have them.

**Cause.** A removed partition has neither publishers nor replicas on the next day.

**Why it stays.** The readers of that session connect only to its publishers, which are down. So the end can reach them only if one of those runs again, before or after the day begins.

| Option | Consequence |
|---|---|
| Refuse every repeat until a publisher runs | Release fbfc45e promises that the command does not wait for a node that is down. With a lost host, a scheduler's retries would leave the whole market closed |
| Begin the day and keep the partition | The command would succeed without its result. The operator gets this by omitting `--partitions`, as the first failure says |
| Let a removed publisher serve the session when it is started later | It needs the journals from two replicas of its partition, and that release promises that removed nodes exit |

Each breaks a released promise, and none was built.

**Test.** `NextDayDeliveryIT.shouldEndTheItchSessionOfAPartitionThatARepeatedCommandRemoves`, an expected failure.

**Cost.** None.
