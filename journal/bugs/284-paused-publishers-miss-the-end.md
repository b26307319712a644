# Bug 284: publishers that are paused or down during `next-day` leave the ITCH session without its end

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** All publishers of a partition were paused for 12 to 20 s from the start of `next-day`, which exited with 0. The reader never got `E`, `C`
or End of Session, and every publisher refused the ended session. If they were down, the session also lacked every event since.

**Cause.** The replicas began the next day before any publisher had read the end of the old journal, and served only the current day.

**Fix.** The wait of [bug 290](290-next-day-discards-fix-reports.md) lasts until one running publisher of each partition has stored the session's end.
A publisher that missed the end completes the session on a later day. A background thread continues from that day's checkpoint, with the journal
that the replicas keep in `data/DAY/NODE`, and the same encoder as the live feed. A replica that missed the end too can have entries that were never saved,
so only those that two replicas return are applied. If they do not continue the checkpoint, as after a recovery, the replay starts from the first entry.

Failing `next-day` until a publisher runs was rejected. Release fbfc45e promises that it does not wait for a node that is down, and an override
would have lost the events all the same.

**Test.** `NextDayDeliveryIT`: `shouldEndTheItchSessionOfAPausedPublisher`, `shouldEndTheItchSessionOfAPublisherThatWasDown` and
`shouldServeAllEventsThatAPublisherAndAReplicaMissedTwoDaysAgo`. `EarlierDayReplayTest` compares the bytes with a live publisher's, and
`EarlierJournalClientTest` covers replicas that disagree.

**Cost.** A gateway, FIX gateway or publisher that neither answers nor refuses connections adds at least 5 s to `next-day`. A publisher that missed
the end holds a second matcher, and reads the missed journal from each replica's admin port, while the new day trades. That load was not measured.

**Limit.** The completion needs two replicas with that day's directory. It does not cover a publisher
[without that directory, or an earlier day than its last](355-publisher-without-the-ended-day.md), or a [removed partition](357-removed-partition-without-publishers.md).
