# Bug 365: A repeated `next-day` removes a partition without ending its ITCH session

Status: fixed.

**Found by.** A review of the fix of [bug 357](357-removed-partition-without-publishers.md).

**Symptom.** `next-day --partitions` failed because all publishers of a removed partition were down. An unchanged repeat, as from a scheduler, succeeded with a warning,
and no node served that session's End of Session.

**Cause.** A repeat was taken for the operator's consent. A removed partition has neither publishers nor replicas on the next day.

**Fix.** Only `--discard-itch-sessions` is that consent.

| Rejected | Why |
|---|---|
| Begin the day and keep the partition | The command would succeed without its result. Omitting `--partitions` does that |
| Let a removed publisher serve the session when it is started later | It needs the journals from two replicas of its partition, which have exited |

**Test.** `NextDayDeliveryIT.shouldEndTheItchSessionOfAPartitionThatARepeatedCommandRemoves` and `shouldRemoveAPartitionWhosePublishersAreDownOnlyWhenTold`.

**Cost.** With a lost publisher host, a scheduler's retries of such a command leave the market closed until an operator decides.
