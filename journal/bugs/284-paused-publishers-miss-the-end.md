# Bug 284: publishers that are paused during `next-day` leave the ITCH session without its end

Status: open. If all publishers of a partition are down at `next-day`, its ITCH session still gets no `E`, `C` or End of Session.
`NextDayDeliveryIT.shouldEndTheItchSessionOfAPublisherThatWasDown` is the expected failure. Serving the previous day's journal is left to try.

**Found by.** An independent tester of the clients.

**Symptom.** All publishers of a partition were paused for 12 to 20 s from the start of `next-day`, which exited with 0. The reader never got `E`, `C`
or End of Session, and every publisher refused the ended session.

**Cause.** The replicas began the next day before any publisher had read the end of the old journal.

**Fix.** The wait of [bug 290](290-next-day-discards-fix-reports.md) lasts until one publisher of each partition has stored the session's end. A publisher
whose port accepts connections is awaited. If all are down, the command warns and does not wait, as it promises for nodes that are down, and only the
journal has the day's last events.

**Test.** `NextDayDeliveryIT`: `shouldEndTheItchSessionOfAPausedPublisher` and `shouldNameButNotAwaitNodesThatAreDown`.

**Cost.** A gateway, FIX gateway or publisher that neither answers nor refuses connections adds at least 5 s to `next-day`.
