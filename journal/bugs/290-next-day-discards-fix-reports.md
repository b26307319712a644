# Bug 290: `next-day` discards the reports of a lagging FIX session

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** A drop copy read 200 reports/s and was three minutes behind at `close`. `next-day` exited with 0 and closed its connection. It had
17,730 of 40,000 fills, and could not get the rest.

**Cause.** No node serves an earlier day's reports, and nothing asked whether they had been delivered.

**Fix.** After the end of the day is journaled, `next-day` reads the last report of every stream from the primaries. `DeliveryWait` then polls the
gateways, FIX gateways and publishers until their readers have got that far. A FIX session is complete once it has answered a TestRequest
after its last report: megabytes of written reports can still be in the kernels and in a backup's proxy. A reader that lags for
`--delivery-timeout` fails the command before anything is discarded. The repeat, which the docs already asked for after a failure, waits again and
then proceeds. Every reader that may lack output is named on stderr and in `undelivered.txt`.

These were considered and not built:

| Option | Objection |
|---|---|
| Each node waits by itself, as a publisher does for 5 s | The replicas, which hold the backlog, would already be on the next day |
| Wait while a reader makes progress | The kernels' buffers hide a slow reader's progress, and a very slow one would block the day |
| Fail until an option is given | An existing script would never get past one stalled member |

**Test.** `NextDayDeliveryIT`: `shouldDeliverAllFillsToALaggingFixDropCopy` and `shouldFailOnceForAStalledMemberAndThenRecordWhatIsDiscarded`.
`DeliveryWaitTest` covers failovers during the wait. The tester's script allowed a command 150 s, less than its reader needs, so it was rerun with 400 s.

**Cost.** A connected member that does not read, or never answers a TestRequest, delays `next-day` by up to twice 300 s and one failure.
[Bug 324](324-reports-of-an-earlier-day.md) covers a member that is not connected.
