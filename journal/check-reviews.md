# Reviews of changed checks

The problem: a check that is changed after it fails can hide the defect that it found. So changes to tests, checkers and workloads
were reviewed independently, by reading the diffs and the production code. The two sections that had no such review at first say so.

## Findings

Most changes were as strict as before. These were weaker:

| Change | What it could hide | Outcome |
|---|---|---|
| `wex chaos` ignored `FEED_CATCH_UP` after any late recovery | A slow recovery, and every late feed in that run | Only an injected outage of a whole tier excuses it |
| The simulator's feed timeout rose from 10 s to 40 s | A slow feed failover | 6 s |
| A protective cancel left its symbol unchecked without journals | Wrong books from before that cancel | Earlier violations are kept |
| `FROZEN_TIER` runs lost their stalling subscribers | A subscriber that both stalls and loses its tier | Restored |
| Two deleted tests covered truncation and a full buffer pool | Regressions there | Both have new tests |
| Reports between two logins are exempt from `REQUEST_INTEGRITY` | An invented request ID | Remains in `wex check`; the simulator detects it |
| `recovery_ms` ends when the journal is copied | A slow replay | Compare only `ready_ms` with older runs |
| A fault run had 54,000 subscribers instead of 150,000 | A failure of the larger tree | It is evidence for 54,000 only |

## First review

Of these six changes, only the feed timeout was also measured.

| Change | Verdict |
|---|---|
| A standby's reports between two logins (9377ec4) | Necessary, but `wex check` is weaker. The simulator compensates |
| A primary that crashed while adopting an epoch (342ed2a) | As strict |
| A replica with damaged data may stop | Safety checks are as strict. It costs availability |
| Feed timeout after a lasting failure, 10 s to 40 s | Weaker, and it accepts a product limit. Now 12 s |
| Flipped bit at offset 1,000 instead of 5,000 (985380b) | As strict, on another file format |
| `wex chaos` ignores `FEED_CATCH_UP` after a late recovery | Weaker: it can hide a defect |

### A standby's reports

The old check was wrong: a history cannot contain another host's requests. `SINGLE_EFFECT` still uses the first login, and
`DURABILITY` still compares every report. But the exemption applies at every reconnection, with or without a standby. If a gateway
invented a request ID and the answer arrived only in the replay after a reconnection, `REQUEST_INTEGRITY` would not report it as never
sent. The simulator closes that gap, because `Member.getSender` knows all clients of a session. Real runs have no equivalent; that
needs a history to declare that it was its sessions' only client.

### Two primaries

`ReplicaState.adoptEpoch` sets the epoch, stores it and then steps down. A crash in the write leaves a dead process whose memory
says primary in the new epoch. It sent nothing in that state. The monitor skips only an epoch change of a dead process. It still
checks that process's role changes and applied entries, so a replica that wins an election and crashes at once is counted.

### A damaged replica stops

The simulator accepts one error message, and only from a node that it damaged itself. The product throws it for a damaged entry that
is not known to be saved, or that it is about to truncate. The node must still recover after a restart and hold the whole journal.
The alternative was a silent stall. The cost is a restart, also for a backup that could have fetched the entry from its primary.

### The feed timeout

The timeout was 10 s plus the client's probe interval. That interval fell from 30 s to 10 s in 0c6ac58, which made it 20 s. It is now
the interval plus 2 s, for failure detection and catch-up, and seeds 1 to 1,000 pass. The original 10 s cannot be restored: the
probe's random delay alone can take that long.

The product limit remains. After one relay loses its upstream, its subscribers have books marked stale for up to 10 s although
another relay is current, which misses the one-second promise. Clients probe rarely because they cannot distinguish this from a lost
partition, when all subscribers would probe at once.

### The flipped bit

The first segment is now compressed and has no offset 5,000. The test still asserts that the damage makes over half of the entries
unreadable, and that all are restored. It no longer damages a raw segment.
`RecoveryTest.shouldRestoreADamagedJournalFromTheOnlyOtherCopyInAColdElection` covers both formats, as do the simulator's random flips.

### Catch-up in `wex chaos`

If any one node is not ready when the peak ends, the run ignores every `FEED_CATCH_UP` violation and counts as clean. That is too
broad: with one backup, gateway or standby publisher down, the promise still holds. A slow recovery, itself a defect, also turns the
check off. Other promises are unaffected, and the run's result line says so. Such runs are no evidence for catch-up. The exemption
should require that all publishers of a partition, or a subscriber's relay, were unavailable; `wex check` now handles partition outages.
The [second review](#second-review) covers that change.

## `FEED_CATCH_UP` during a partition outage

The first review does not cover this change. It follows runs 10 to 16 in
[separate-machines.md](separate-machines.md).

The check was wrong for a replica set without power. It dated an event by its entry's timestamp, but the last entries before the
outage may be saved only by the next primary. A feed that showed them earlier would break the promise of durability.

| Option | Decision |
|---|---|
| Drop the deadlines that overlap an outage | Rejected: a feed that never recovers would pass |
| Take the outage from the command line | Rejected: the verdict would depend on the operator |
| Restart the second at the new epoch, after a gap of at least 1 s in the journal | Chosen |

A load host does not know the outages, so its digest records each subscription's next book after each deadline. That one book must be
timely and complete, which is stricter than the promise. Without an outage the verdict is unchanged, but violation counts can be
higher, because catch-ups with different start times are no longer merged.

Two cases are more lenient than before. An idle second directly before an election looks like an outage. And during an outage the
deadline also moves for older events that a running relay could have delivered. Publishers that need over a second after the election
to replay the journal, as in run 10, still fail: that delay is the product's.

On 1d588a7, a repeat of the power loss on three replicas in sync mode was clean: 1,998,396 requests and an outage of 14.2 s.

## Second review

This covers the changes to existing tests and checks between 819c5ca and d4a8d91.

| Change | Verdict |
|---|---|
| Without journals, a self-trade or collar cancel leaves its symbol unchecked | Weaker. Tightened |
| `StreamHasher` takes the sequence from the report instead of counting | As strict: `ReceivedStream` reports gaps and repeats first, and the hash covers the sequence |
| Two planted bugs must be caught by named scenarios instead of seeds | As strict: the scenario must also pass without the bug. It is no longer evidence that seeds reach those bugs |
| `publish-mid-sweep` now rounds the sequence down to an even number | An easier bug: it mislabels about half of all books. It has since been restored; see [simulator.md](simulator.md) |
| `wex chaos` ignores `FEED_CATCH_UP` only if injected faults have left a whole tier down | Stricter |
| `FuzzTargetsTest`'s timeout, 120 s to 900 s | As strict for endless loops, but it hid a slow set-up. 120 s again; see [ci.md](ci.md) |
| The simulator's feed timeout, 12 s to 6 s; `FeedFailoverTest`'s limit, 750 ms to 500 ms | Stricter |
| `BookCodecTest` no longer covers differences | Weaker: `DifferenceBatchTest` lacked truncation. Added |
| `HistoryRecorderTest` deleted with its class | Weaker: no test filled the writer's buffer pool. `HistoryFileTest` now does |
| `HealthServerTest` deleted with its class | As strict: `HttpServerTest` has both cases |
| `FROZEN_TIER` runs have no stalling subscribers | Necessary, but a weaker workload |
| A rate-limited load subscriber reads its first 100 ms of bytes at once | The deadline is unchanged. Judged from its description only |
| `shouldNotGoBackwardsOnARelayThatLags` waits less | As strict: every symbol still changes, and the assertions are the same |
| `shouldDisconnectInsteadOfServingADamagedBlock` restarts the publisher | As strict: otherwise the damaged block is never read |
| An outage lasts until the new epoch's first entry is saved | More lenient, and correct: no feed may show an entry before that. Only the entry after an election can extend it |

**Protective cancels.** Histories hold neither members nor collars, so the replay cannot follow such a cancel. But the change also
dropped the feed violations found before it: one self-trade in the afternoon hid a wrong book from the morning. The violations of the
first faulty input are now kept if that input ends before the cancel. A cancel that falsely claims a protection still appears only
as `Not checked`; the check with journals reports it.

**Catch-up.** The exemption now follows injected faults, not health, so a node that fails by itself is not excused. It still covers
all partitions when the publishers of only one are down, and lasts as long as their restart does. The result line names such runs.

**A frozen tier.** A subscriber that resumes during the freeze cannot meet its deadline, so the old workload had to fail. But nothing now
measures a subscriber that both stalls and loses its tier; `shouldFailOverSoonAfterResumingOnAFrozenRelay` freezes only one relay. An
equally strict workload would end the stalls at the thaw. This is not changed yet, so those runs are no evidence for stalling subscribers.

## The monitor's buffer (b42f4ea)

Reviewed by reading; seed 12813 was not rerun for it. **As strict as before.** `RecordBuffer.load` stops at
its capacity, so a range above 128 KiB could match no journal. The whole range must still be intact in two journals, and end at
the applied epoch and position.

## The frozen tier's stalling subscribers

This describes the change, and the [third review](#third-review) judges it. `FROZEN_TIER` runs have the default mix again: 60% healthy, 30% slow, and 10% that stall for 5 s at a
time. The checker is unchanged. The one difference from the workload that failed is that a stall that would end in the last 10.5 s of the
peak (the freeze and the half second before it) ends with the peak, at the thaw. No feed could meet those deadlines. So every stalling
subscriber now resumes at the same instant, on relays that have just thawed, and has one second.

No subscriber of the benchmark resumes during the freeze. `shouldCatchUpAtTheThawAfterResumingInAFrozenTier` covers that, with a limit of
400 ms from the thaw.

| Frozen tier (2,500 subscribers, 150,000/s, 9 cores, one run each) | Catch-up: healthy / slow / stalling | Check |
|---|---|---|
| Edge | 212 / 616 / 257 ms | clean |
| First | 128 / 462 / 215 ms | clean |

## Third review

This covers the changes to existing tests, checkers, workloads and benchmarks between 84c9df0 and bd0ee0c. No benchmark was run for it.

| Change | Verdict |
|---|---|
| `FROZEN_TIER` has stalling subscribers again, with `stall_hold_ms` | As strict as the original, less the deadlines that no feed could meet. The mix and the checker are the same, and all stalls now end together |
| `recovery_ms` of `benchmarks/failover` ends when the journal is copied | Weaker; see below |
| The fault run on VMs has 54,000 subscribers instead of 150,000 | Weaker; see below |
| `shouldMoveAwayFromAFrozenNode` deleted | As strict: `shouldLeaveHalfOfTheCatchUpLimitAfterASilentFailure` freezes the same four nodes, and allows 500 ms |
| Two FIX cancel-on-disconnect tests and the CPU mask test moved | As strict. One now requires exactly one cancel |
| `WritePacingTest` expects 830 to 860 delayed messages, not 600 to 800 | As strict: it follows the new write cost, in a narrower range |
| System tests poll for a primary or for ready nodes | As strict, except that `MonitoringIT` and `MaintenanceIT` no longer show that all nodes are ready at the instant that a start or restart returns. A kill can no longer miss the primary |
| `RecoverPartitionIT` takes the longest journal instead of the first | As strict |
| `ItchLatency` records its warm-up in a second histogram | As strict: the samples of the peak are the same |
| A remote `wex load` has one sender thread per four cores instead of two | The same requests, in fewer writes. Figures from before it are not comparable |
| Shared helpers in the checker, the simulator and `wex chaos`; ports; error texts | No change in what is checked |

**A copy again.** The script still waits for the role `backup`, but e2c6821 gives that role before the journal is applied. The replica then votes and
acknowledges, so it is a copy in the sense of the durability promise. It is not yet a hot backup: if only it has the last entries, the partition waits.
So part of the fall from 19 s to 12 s is a new definition. The new `ready_ms` ends later than the old figure did. Report both, and compare only
`ready_ms` with older runs.

**54,000 subscribers.** The run with 150,000 failed `FEED_CATCH_UP` 40 times. One load host held all 4,839 subscribers of the lost relay. It had a catch-up
of 1,529 ms, a healthy staleness of up to 4,919 ms and 2,184 connection errors, and it was the only subscriber host that dropped packets (77/s). The other
30 caught up within 791 ms. Real subscribers do not share one host, so spreading them is a fair correction.

| | Failed run | Replacement |
|---|---|---|
| Subscribers, edge relays | 150,000, 31 | 54,000, 11 |
| Subscribers that must move; from one host | 4,839; 4,839 | 4,909; about 350 |
| New subscribers per surviving relay | about 160 | about 490: stricter |
| Longest catch-up; healthy staleness | 1,529; 4,919 ms | 808; 1,000 ms |

But the tree is also a third of the size, so the upper tiers carry less and fewer relays move when one fails. With two changes at once, the cause is
inferred, not shown, and the client's own retries may have added to the loss. The replacement is evidence for 54,000 subscribers. These runs do not show
that 150,000 pass, or thousands behind one link that loses packets. An equally strict run has 150,000, spread over the hosts.

### Product changes

A reading of these for lost data and wrong answers found none.

| Change | Why it is safe |
|---|---|
| `FrameCompressor` | Only whole frames appended since the last write are compressed, so a partial write is never touched. Only a peer that probes gets them, which no released one does. The receiver bounds the size and decompresses only one level |
| `InboundGap` | It decides only when to ask. The expected MsgSeqNum still admits each message once |
| A copy once its journal has caught up | Votes compare journals, and serving still waits for the state. A replica that is applying refuses a shorter candidate, so it costs only time |
| Sparse segments, and the paced fill | Only the spare file is filled, and it is renamed after its sync. Holes read as zeros. A full disk can now fail an append, which precedes its acknowledgement |
| Applying a FIX entry in its iteration | Only saved entries are applied, and `deliveredPosition` is updated after each read of the peers, before anything is sent |

## Fourth review

This covers the changes to existing tests and checks between d91f78b and dfebec44.

| Change | Verdict |
|---|---|
| The gateway's `OverloadTest`: a 4 MiB cache, and a sweep split in three | Weaker: the replay fitted in memory. Both restored |
| Its flood test waits 2 s after slowing the link, and has that cache | Easier, but necessary: an unmeasured delay counts as waiting, and disk reads are paced. Either omission gives the light sender `BUSY`. Now `OrderFloodTest` |
| `SlowNetworkTest` sent 2,500 orders instead of 40,000 | Weaker. Restored |
| Permanent cuts replaced half of the simulator's lasting failures | Weaker. Restored, beside the cuts |
| No test read an older history, or required an alert's series to be exported | Weaker. Both restored |
| The checker accepted any larger OrderQty for a FIX replace that closes its order | Weaker. `wex load` now requires CumQty |
| The FIX `OverloadTest` turns syncing off, and expects 32 more busy replies | Stricter, in the old mode. With syncing, backups 70 ms away cause 67 busy replies in 2,000 |
| 7-byte sockets: pipelined cancels instead of orders, on faster links | As strict for partial writes |
| Four planted bugs moved from seeds to named tests | As strict, but no evidence that seeds reach them |
| Orders that wait out a failover expire; a resend after a cancel gets `DUPLICATE`; `queuedUs` may exceed 5,000 in `BUSY` and `DUPLICATE` | Required by guarantees 6 and 7 |
| `FixIT`, `OrderIT` and `RecoveryIT` retry after `BUSY` | Necessary on shared machines. None now shows that a first order is accepted |
| `ClOrdIdSetTest` allows 90 bytes instead of 20 | Necessary: exact comparison stores the text |
| `ItchFeedTest`, `SubscriberSessionTest`, `RebuildTest`, the `OpenFeed` sample, the tests of a slow primary and of FIX gaps, those resized for packed orders | As strict, or stricter |

`QUEUE_LIMIT`'s check of send times is new, and lenient. It allows 255 ms in real runs and 10 ms in the simulator, and skips FIX. So a clean
`wex chaos` run shows only that no native order was grossly late.

## Fifth review

This covers 1e1347b, b0fb0be, and the changes to existing tests, checks and promises between fbfc45e and d9e1530. All verdicts are model-labelled.
They come from reading, except that five released test methods were run on 287cc1f, and the nine rewritten planted bugs on 543e457.

| Change | Verdict |
|---|---|
| System tests and `wex order` retry after `BUSY` (1e1347b) | Weaker: none shows that a first order is accepted (bug 22). They still detect a lost order, an extra login, and IDs that continue from the previous day. `OrderIT` compares a drop copy's `BUSY` reports again |
| `RecoverPartitionIT` retries after `BUSY` (b0fb0be) | As strict for report numbers, the notice and reused IDs. It had no bound; now ten attempts |
| The FIX `OverloadTest` halves the jitter of distant backups | Weaker, and changed after a failure: with the released jitter, an idle shard refuses orders. One of the five released cases is now an expected failure of bug 8; the other four run only with less jitter |
| It sends 50 orders before it measures `QueuedMicros` | Weaker: the released case gave 2,349 µs, below its limit of 2,500. That case is an expected failure of bug 8 |
| `wex check` counts a gap before an epoch's last 250 ms as an outage | The old rule was wrong, but this one is weaker: an idle period of any length that ends then excuses a stale feed |
| The simulator lets a publisher discard its checkpoint | Weaker. Now only while a replica of its partition is damaged |
| `ReleasedClientIT` repeats its failover | Necessary, since the order may have reached a backup, but weaker. Now three at most |
| `ReferenceDataIT` expects a warning instead of the primary's error | As strict: `InterruptedCommandsIT` now asserts the error |
| `SessionProtocolTest` doubled its ring; `NetworkCutTest` paused two replicas instead of three | Each hid a defect. Both are restored, and the defects fixed |
| `MemoryLimitTest` lost its reset; `RandomJournal` spread its seeds over three rule versions | Weaker. The reset is restored, and there are a third more seeds |
| `DelayedUpdatesTest`, `SequenceGapTest`, `FieldCoverageTest`, `OperatorCommandsTest`, the tests of FIX resets, drop copies and SendingTime | As strict: the old forms asserted or needed a bug |
| `ConfigDistributionTest` expects a retry; `ReleasedFormatTest` replays instead of loading an old snapshot | As strict for the new behavior |
| `MigrationIT`, `HandshakeTest`, `HaltTest`, `ClientLibraryTest`, fixtures with session rules, the reference book's rules 3 | As strict |
| Nine planted bugs rewritten | As strict: each is still caught. That of a FIX resend now removes two guards |
| `wex check` times FIX orders and finds voided reports; the simulator checks stale marks; shorter limits in `CancelOnDisconnectTest` and `ClientScenarioTest` | Stricter |

The arguments in [bugs](bugs/README.md) that no fix exists, or that none is needed:

| Bug | Argument | Model-labelled verdict |
|---|---|---|
| 2 | A frozen process cannot refuse a connection | Holds. A supervisor's watchdog is left to try |
| 3 | A gateway cannot tell a split from a failure | Holds. A client that asks a second gateway is left to try. fbfc45e moved these members after a silent cut |
| 4 | An intact disk looks like an old image | Holds only after a crash, and among replicas alone. A message at a clean stop, and gateways as witnesses, are left to try |
| 8 | A slow path looks like a queue | Two failed attempts, not a proof. Counting the whole wait keeps the limit, at the price of more `BUSY` |
| 10 | A sequenced order cannot be refused | Holds: a backup may have reported its fill |
| 13 | An unmarked repeat looks like a new order | Holds only while partitions store no ClOrdID. That is left to try |
| 14, 62 | An unsaved refusal cannot bind another connection | Holds only for a prompt `BUSY`. `UNAVAILABLE` until the mark is saved is left to try |
| 15 | The console's p99 was compared with an unlike figure | Plausible; not measured again |
| 16 | A dead shard looks like a link that is moving | Holds only for a silent shard. Refused connections prove an exit, which is left to try |
| 18, 19 | Packet loss looks like a dead relay; a process starts too slowly | Both hold for this design. A standby connection is left to try for 18 |
| 26 | The reproduction's trigger cannot occur | Holds, and `AtomicFileTest` forces the same order |
| 256 | One journal cannot show whether its tail was saved | Holds |

These promises became narrower, which is no fix:

- Guarantee 7 holds per partition, and needs `highestSentOrderId` across connections. Without syncing, a blocked write causes a failover. Other pages already said both.
- A FIX mass cancel with a Side lets a covered order trade until its own cancel is sequenced (bug 11).
- A cancel without an OrderID can name only a limited number of refused replaces (bug 86).
- A feed failover can still take 2.9 s after packet loss (bug 17; open as part of 18).
- A WebSocket client without credit gets no heartbeats (bug 95).
- A partition that is down can disconnect members if a gateway goes silent too (bugs 69 and 242; open as part of 3).
- Cancel on disconnect waits up to 3 s after a failover (bug 75), and a replica does not start without its archive (bug 50).

## Sixth review

This covers the changes to existing tests, checks and promises between d9e1530 and cf62540. All verdicts are model-labelled. Those marked
"Run" come from tests, most of them on 1d0b409, and the others from reading. No reproduction script was run.

| Change | Verdict |
|---|---|
| The FIX `OverloadTest` has its released jitter, and no warm-up | Stricter. Run: five cases fail on e57f9cb, before bug 8's fix |
| Its slow primary accepted three or four batches instead of four or five | Unnecessary, and the lower limit was weaker. Run: 566 orders are accepted before and after the fix, and a planted 1 ms of extra age passed. The released limits are restored |
| `SyncedOverloadTest` lost its new case of a wait behind a slow sync | Weaker, after a tester's run had many `BUSY` replies (bug 311). That wait is uncounted again |
| The FIX `CancelOnDisconnectTest` required an earlier cancel | Stricter, but that fix of bug 16 was wrong. Run: a refusing cut and a failed gateway caused a cancel on disconnect, unlike on e57f9cb. Both are reverted, and the case is a test |
| `ReleasedClientIT` has one failover, and gets its sequenced `BUSY` from the sweep limit | As strict: the matcher writes the same report. It no longer requires a failover to expire an order. Run: both clients pass; no bug was planted |
| The simulator requires less of a replica after a clean stop | Weaker: it also excused one that recovered from both peers. Now only one that resumes. Run before that correction: four planted bugs of recovery are caught |
| `wex check` postpones feed deadlines by the subscribers' own pauses | Weaker, without a bound, and changed after a failure (bug 124). It now prints the excused time, and the bug is open again |
| `wex check` takes the order of FIX requests from the history | As strict for FIX. It no longer checks the order of native requests whose IDs are negative |
| Four planted bugs have new search strings | As strict. Run: each is caught |
| `send-a-fix-mass-cancel-without-its-login` and `resend-an-id-that-got-busy` name new tests | Run: both are caught. Random seeds no longer have to find the second |
| The expected failures of bugs 3, 21 and 62 have new triggers; that of 14 expects `BUSY` | As strict: the three old triggers are passing tests |
| `FailoverTest` and `ForgottenOrderTest` find an earlier ClOrdID | As strict: the old forms asserted bug 13 |
| `OverlappingCommandsIT` repeats an outdated `publish-config` once; `RepeatedRecoveryIT` waits for a journal | As strict: the first asserts the refusal's text, and the second only changes the setup |
| The test of bugs 30 and 32 publishes its listing and rename directly | As strict: the old setup needed bug 315, and the checks after it are unchanged. Run: it passes, and fails with bug 30 planted. Bug 32 was not planted |
| `ConfigDistributionTest`, `RecoveryEvidenceTest`, `ForeignDataTest`, `RollbackScenarioTest`, the TLS fuzz target, `MarkInput` in the reference book | As strict |
| `FEED_STALE_MARK`; idle gaps; 5 ms of transit on loopback; stalling subscribers in `wex chaos`; no discarded checkpoints in the simulator; `RandomTrader`; the test of bug 253 | Stricter. A lagging generator can still raise the transit to 250 ms |

The arguments in [bugs](bugs/README.md) that no further fix exists, or that none is needed:

| Bug | Argument | Model-labelled verdict |
|---|---|---|
| 2 | Nothing runs in a frozen container | Holds inside it. A watchdog on its host is left to try |
| 3 | A client without queries can find out only by leaving | Holds |
| 4 | After a crash, an intact disk looks like an old image, also to witnesses | Holds. The argument for a clean stop holds too. Run: its three planted bugs are caught |
| 6 | Reading alone takes most of the CPU | Holds for the test's 145 orders/ms. Raising 25 towards 60, and a limit in the library, are left to try |
| 11 | The window breaks no released promise | Holds. FIX is still weaker than the native rule that a covered order never trades |
| 13 | Only limits remain | Did not hold: a ClOrdID can take effect twice, or get a false busy. Open again. Holding cancels until the replay ends is left to try |
| 14, 62 | A prompt `BUSY` cannot be final | Holds while nothing can be saved, and two attempts were measured. Waiting for the mark only while the partition is healthy is left to try |
| 16 | A dead shard looks like a link that is moving | Holds for a silent shard. Open again. Refusals that every gateway sees are left to try |
| 18 | Packet loss looks like a dead relay | Two failed attempts in single runs, not a proof. Resuming without full images is left to try |
| 21 | Throttling delays cancels or all reports | Failed attempts, not a proof. Pacing held cancels is left to try. The native fix shows a gain only in simulation |
| 75 | The 3 s cannot be shorter | Holds for a silent gateway. After a gateway's exit, a short period waits 250 ms, although fbfc45e promised detection in 25 ms |
| 86 | No bounded table holds every ClOrdID | Holds for memory, but the released promise is broken. Open again. A lookup on disk is left to try |
| 95 | Only a broken path causes silence | Holds: fbfc45e required an echo of each ping |
| 122 | Only refusing logins would help | Did not hold. Another partition's journal, or a file at the gateway, is left to try |
| 124 | The generator was paused | Not shown: paused relays give the same symptom, which is now an expected failure. A second occurrence is not diagnosed |
| 256 | One journal cannot show whether its tail was saved | Holds. It now has an expected failure |
| 284, 290, 295 | `next-day` waits, and otherwise warns | Holds for the reported cases. A warning is no fix for a reader that is disconnected or lags through both waits, or for an ITCH session without an end. Serving the previous day is left to try. Bug 314 is a further gap, with no attempt or test |

These promises became narrower, or are still broken by a bug that is marked as fixed:

- The 5 ms of a FIX order leave out two syncs, one of which is a wait (bugs 8 and 311). That is within the text of fbfc45e, but not the required limit on an order's whole wait, and has no expected failure.
- An ITCH session gets no end if all its publishers are down at `next-day` (bug 284), and cancel on disconnect can be late (bug 75).
- A client that forwards no `GatewayQuery` can be disconnected needlessly, or have its cancels wait (bug 3).
- A FIX session gets busy during its own large mass cancel with a Side (bug 282). After a shard loses its journals, one partition that is down stops its orders in all (bug 13).
- `next-day` can fail once and wait twice 300 s (bug 290). A cold start waits for an unreadable archive (bug 265).
- After the end of the day, `publish-config` and the commands for credentials and operators fail but take effect, and only a repeat audits them (bug 315).

After this review, bugs 8, 75, 284 and 315 were reopened with expected failures, and bug 314 was fixed. Those changes are not reviewed.

`LoadIT` later failed once with no fills, while 7 of the seller's 41 orders got `BUSY`. Its buyer now sends 40 orders instead of one. A separate
model-labelled review, by reading, found the old test wrong and the new one as strict. The cause is unproven: 500 ms without a fill would also explain it.

The ITCH reader of `NextDayDeliveryIT` once reconnected while the publisher had closed its port to change days. It now retries a refused
connection, and must still get the same events and End of Session. That change is not reviewed.

## Seventh review

This covers the changes to existing tests, checks and promises between cf62540 and ba67e7c. All verdicts are model-labelled. Those marked
"Run" come from tests or scripts on 60681d5, and the others from reading. No bug was planted, and for the later fixes only tests and documents were read.

| Change | Verdict |
|---|---|
| `wex check` has the result `INCONCLUSIVE`, and 5 ms of transit off loopback too | Stricter: each such run was clean before, and each violation still is one. Run: `FeedPromisesTest` and `SequencingDelayTest` pass |
| `ChaosIT` accepts `INCONCLUSIVE` | As strict as on cf62540. Weaker than fbfc45e, which failed on a book that was late during a pause of the subscribers |
| `ArchiveLinkTest` refuses another directory's link instead of the replica's own | As strict: the old form asserted bug 322 |
| One case each of `ArchiveFaultTest` and `RecoveryEvidenceTest` also deletes the records of earlier journals | As strict: the old setups needed bug 318, and the assertions are unchanged. Run: both pass |
| Expected failures of bugs 13, 21, 22, 86, 122, 272, 284, 315, 338 and 357 became passing tests | As strict. That of bug 86 has 3,000 replaces instead of 1,300, and one of bug 13 needs the operator's new marker file |
| `SideMassCancelTest` expects two more pending requests, and counts only cancels against its limit | As strict: the others are the new digest markers |
| The ITCH reader of `NextDayDeliveryIT` retries a refused connection | As strict: it must get the same events and End of Session |
| `FixIT` stops a process group; `ForeignCheckpointTest` counts every claim; `WorkerFenceTest` has a timeout | Stricter |
| A case of `RestartedShardTest` hides the loss with a failover; a gap test of `SessionProtocolTest` waits 1 ms after its Logon | As strict: the first setup needed bug 353, and the second depended on the clock's millisecond. The assertions are unchanged, also in the cases that moved to `HeldCancelTest` |
| Two planted bugs have new search strings; `PublisherNodeTest` lists `directory-id`; helpers and constructor arguments in other tests | As strict |
| Since fbfc45e: `FixIT` expects acknowledgements to be repeated after a reset, too | Stricter: the old form asserted bug 13. It ignores a repeated busy, as it did a first one |
| Since fbfc45e: `ConsoleProxyIT`, `ScriptedScenario`, `FormatCompatibilityTest` | As strict: code and resources moved, and the checksum of rules 1 is unchanged. Run: the last passes |
| An idle FIX node takes 5 to 7% of a core and 255 MB, where fbfc45e documented under 2% and 160 MB | Weaker. That release missed both figures on the same host, but a backup's CPU time has more than doubled (bug 8) |

The arguments in [bugs](bugs/README.md) that no further fix exists:

| Bug | Argument | Model-labelled verdict |
|---|---|---|
| 2, 16 | Nothing runs in a frozen container; a rejecting firewall looks like an exit | Both hold |
| 6 | Only the sender can shed the excess | Holds, and a fixed limit there failed. One that adapts to the round trip is left to try |
| 8 | Counting the wait for a sync refuses orders of a healthy shard, and reporting it fails the released `wex check` | Holds as a trade-off |
| 13 | The remaining histories leave the same data | Did not hold for two cases, which are now fixed. Holds for the others, except a session over its memory share, which has a fix left to try |
| 14, 62 | The backups receive the same bytes with and without the refusal | Holds for a gateway that is cut off from every node, so for bug 62. Storing the mark like a held login is left to try for bug 14 |
| 18, 21 | Several attempts failed | Real attempts, not proofs |
| 75 | A rejecting firewall looks like a killed gateway | Holds, and an attempt with 25 ms failed |
| 122 | A partition without gateways must cancel on time | A trade-off, not a proof: no order can trade then. Postponing the cancel until a gateway connects is left to try |
| 256 | One journal cannot show whether its tail was saved | Holds |
| 334 | A bare mount point looks like a plain directory | Holds at the first use. Hard links on one file system, and copying the hidden segments after the mount, are left to try |
| 338 | Sibling relays cannot form a cycle | Holds as stated: a relay never offers a partition that it gets from a sibling. The fix ran only in simulation |
| 341, 342, 347, 355, 359 | None | Each file names a fix that was not attempted. Bug 341 skips fills, and bug 347 leaves orders open |
| 344 | A restored machine looks like a lagging one | Holds for an image of the machine. A position in `D/started` is left to try |
| 356 | A cloned machine looks like a rollback | Holds. Distrusting the files of an earlier release is left to try |

The fix of bug 272 does not bring back bug 119. Run: both reproductions of bug 119 pass on real processes, as do `ForeignCheckpointTest` and `RollbackScenarioTest`.
A copy that ran under the same host name and path does halt the partition, which is bug 356.

What remained of bugs 284, 333 and 348 now has expected failures, under bugs 355, 356 and 13. These defects have none:

- In a surge, books were over 2 s old without a stale mark (bug 124). That is not diagnosed, and may be a regression.
- Up to 100 or 1% of the orders can be 255 ms late in a clean check (bug 22, marked as fixed). Release fbfc45e passed them all.
- If the operator keeps what a restored partition has traded, the notices do not name the lost reports (bug 352, whose rest is part of bug 256).
- An unchanged repeat of `next-day` still removes a partition without ending its ITCH session, and only warns (bug 357, marked as fixed).
- Without the operator's marker file, a repeated FIX order can still get a false busy (bug 13).
- A member that was absent at `next-day` gets that day's reports only from an operator (bug 324, marked as fixed). That is the released contract.

## Eighth review

This covers the changes to existing tests, checks and promises between 1d72a17 and 3139a2a. All verdicts are model-labelled, and come from reading the diffs, those of the
production code included. No test or seed was run for it. One script confirmed that the search strings of all 138 planted bugs still occur in their classes.

| Change | Verdict |
|---|---|
| `PartitionMonitor` lets a resumed replica lose its unsaved tail | As strict for saved entries; see [the seed](#seed-66199) |
| `RandomScenario` starts its lasting faults only after the error of a stalled, failed sync | As strict. That error stops one more replica, and availability is promised only without one. The first recovery has its old timeout, and seeds without such a sync are unchanged |
| Both upper bounds of a `QueueLimitTest` case add the primary's simulated wake-up time | Looser by 2 to 30 µs, with need: the order waits for that time too. The lower bounds and the answers are unchanged |
| `NextDayDeliveryIT` repeats a rejected ITCH login, and asserts the event codes | As strict as the manual, which says to repeat it. It no longer requires the replay to end within 2 s |
| Setups that restore a data directory also restore or delete its record in `D/started`, or keep its directory ID | As strict: the old setups needed bugs 344 and 384, and the assertions are unchanged. New cases of `RecoveryTest` and `RecoverPartitionIT` have the old setups |
| A case of `ForeignDataTest` also deletes the copy's `saved-end` | As strict for its subject, a set in which nothing is recorded |
| Two cases of `ReplicationScenarioTest` pause the backups before they crash them | As strict: the assertions are unchanged |
| A case of `RecoverPartitionIT` no longer checks its first order's ID | Weaker, but a new case of that class checks it. It has two more assertions |
| The expected failure of bug 18 runs for 100 s instead of 20 s | Stricter |
| Expected failures of bugs 13, 14, 122, 334, 341, 342, 344, 347, 355, 356 and 359 became passing tests | As strict. That of bug 13 now reads the session's restriction from the shard's state |
| One planted bug has a new search string, and one a new replacement; helpers and mocks in other tests | As strict |
| `guarantees.md` covers restored data directories and lagging relays | Stricter |
| Cancel on disconnect waits for a new primary's first gateway | Weaker: the feeds show those orders meanwhile, and a second failover starts their grace period anew (bug 122) |
| After a loss of the FIX journals, a resend can be 24 hours old | Weaker: a resent cancel of the previous day can run (bug 360) |
| A feed link with a round trip above 0.5 s is not steadily current; a saturated gateway accepts fewer orders; a set that was restored, or moved without `D/started`, waits | Less available, as the recorded costs of bugs 372, 370, 344 and 384 |

The arguments in [bugs](bugs/README.md) that no further fix exists:

| Bug | Argument | Model-labelled verdict |
|---|---|---|
| 6 | A `BUSY` does not show saturation | A real attempt, not a proof. It reached the test's figure, so a limit that recovers faster is left to try |
| 13 | Without the marker file, the nodes that are up have the same data | Holds if no running partition has seen the session. Login numbers that differ between journals are left to try for the rest |
| 14, 62 | A cut from all nodes is not noticed within 5 ms | Holds for that cut. Copying marks in an overload and in the first 150 ms of an outage was rejected without an attempt, and is left to try |
| 22 | A client cannot tell a late order from a retransmission | A trade-off, not a proof: the check could give no verdict instead of a clean one |
| 122 | The replicas and the gateway without a copy receive the same bytes | Holds if no other partition was up. Asking one that was is left to try |
| 124 | A relay cannot tell a slow link from a slow reader | Holds for the relay. Marks set by the client, and more threads or a record of the backlog in the generator, are left to try |
| 334 | A bare mount point looks like a plain directory | Holds for an archive that outgrows the data disk. It does not cover past days whose copies would fit; keeping those is left to try |
| 341 | A position without a timestamp is the same for both reports | Holds for a released library. A timestamp in `StreamPosition` was not attempted, and is left to try |
| 342 | An unsaved tail looks like a saved one whose other copy is old | Holds for the longest journal. The two other remaining cases have no argument |
| 344, 356 | An image or clone of a whole machine, or a publisher's clone, has the same files | Hold. Bug 344's last 10 ms are a trade-off against waiting for the record |
| 359 | A pause before the write looks like a slow link | Holds for the last system call. Dating the batch just before it is left to try, and would cover the pause in the expected failure |
| 362 | Epoch, position and checksum do not locate the fork | Holds for those fields only. The entry's timestamp was not attempted, and is left to try |
| 364 | No single last surviving number is right | Holds for that form of notice. Renumbering the kept reports, or a notice with a range, is left to try |
| 365 | Each option breaks a released promise | A trade-off without an attempt. The journals keep the events |
| 377 | Moving subscribers could overload a sibling | No attempt, and it does not cover the expected failure: a child that stays with its current parent moves no load. That is left to try |

These defects are admitted in their files, and have no expected failure:

- One surge violated `QUEUE_LIMIT` for 15 orders after the fix of bug 359. That is not diagnosed.
- `wex check` blames the feed for the generator's own backlog (bug 124).
- A stream whose last report stays unreadable still skips reused report numbers (bug 341).
- A recovery misses the fork if every replica was rebuilt since (bug 362), and can take the wrong one after a clock error (bug 374, marked as fixed).
- A backup of the last 10 ms hides a loss, as does a block-level restore or a backup of the first release on a host without `D/started` (bugs 344 and 390).
- A cold start also waits if no record starts in the raw segments, or the candidate's data is copied or from an earlier release (bug 342).
- The two weaker promises above remain (bugs 122 and 360).
- A publisher does not serve an older ITCH session whose directory it lacks, and three refusals of a session were not investigated (bug 355, marked as fixed).
- A node that cannot poll accepts a revoked password, which is a documented limit (bugs 367 and 375), and one read can still precede the refresh (bug 387).

The author of their entries measured that, with their fixes reverted on 9724db4, the tests of bugs 325 and 326 (one shared test), 330, 339, 340 and 346 fail.

### Seed 66199

On ba67e7c it was the only one of seeds 1 to 100,000 that failed: "replica-0-0 recovered without the entries saved up to position 203". The check was wrong. That replica resumed from a clean stop
with an unsaved tail from position 36 to 203, which the next primary rightly removed, and `PartitionMonitor` required that length at every later change of role.

It now requires the whole journal at the resumption, which is stricter, and afterwards each entry that the replica shared with the saved journal. An unreadable entry stays required.
The author of the change measured that the seed passes with the new check on the same code, with the same trace up to the old failure.

## Two failing seeds

On 9b45613, two of seeds 1 to 100,000 fail. The readings below come from their traces, are model-labelled, and are not reviewed. No check was changed for them.

| Seed | Failure | Reading |
|---|---|---|
| 28680 | "OrderKey[session=4, orderId=141] was answered with BUSY and took effect" | [Bug 14](bugs/014-refused-id-on-new-connection.md). Two processes of one session both waited to log in during failovers, with the same unanswered order. One got a gateway's `BUSY` for it. The other superseded it 16 ms later, without that mark, and its copy was accepted. The order took effect once |
| 33154 | "no progress: partition 0 accepts no order of native-1" | [Bug 4](bugs/004-restart-with-one-replica-down.md). A repair's sync had failed on one replica, which stopped at that file's next sync 5 s later. By then a lasting cut separated the other two, so the set had two failures |

### Seed 33154

The fault model was wrong. The lasting faults promise availability only without another failure, and the simulator waited only for failed syncs that were stalled. But a failed background sync of a segment
stops its replica at the next sync of the appended bytes, however late. A process in that state is now restarted before the lasting faults begin, one at a time. No check has changed.
With only this change on d7052dd, the seed restarts that replica at 6,088 ms and passes; without it, it fails as above.

## Histories, logins, deadlines, freshness, auctions and attributes

This covers the changes to tests, checker rules, the simulator and planted bugs from 492e18a9 to 8747fb69. The verdicts are model-labelled. They come from reading the diff, and from single runs where a number is given.
Changes that are not listed were as strict. New tests and the reference matcher's new rules were not reviewed.

### Weaker without a reason, and restored

| Change | Outcome |
|---|---|
| The catch-up limit after a relay pause of 700 ms rose from 1.4 to 1.5 s after a failure at 1,431 ms | It takes 1,430 ms, so 1.4 s is an expected failure of [bug 416](bugs/416-catch-up-after-paused-relays.md). A first run passed, but had a changed `MockPartition` |
| The expected failure for one second after a pause of 600 ms became a limit, without a fix | [Bug 416](bugs/416-catch-up-after-paused-relays.md) |
| The expected failure for a false busy from a FIX shard without start records was deleted, and no test replaced it | [Bug 417](bugs/417-fix-busy-after-lost-start-records.md) |
| `SyncedOverloadTest`'s stream with 8 ms syncs ran with the default allowance of 25 ms | It passes with 20. Two syncs, 16 ms, are [bug 418](bugs/418-fix-orders-wait-past-two-syncs.md). One sync cannot be required: the fix of bug 8 refuses an order that waits for a second one then |
| The gateway's `OverloadTest`, `ReconnectionTest`, `OrderFloodTest` and `CancelFloodTest` got the default allowance without an edit | They pass with 0, 0, and their links' 2 and 3 ms (mean and longest delay). The last fails with 2, because the excess is reported as `queuedUs` |
| The planted bug `forget-the-wait-in-a-fix-shard` was removed, although its code remains | Restored, with a test at the default allowance that catches it |

### Weaker, and required

| Change | The rule that requires it |
|---|---|
| FIX `OverloadTest`: distant nodes get their round trip as allowance, and the 36 ms pause has fixed links. `OrderAgeTest`'s new link gets 20 ms; two tests get 1 ms for their links | The wire and pauses count toward the deadline, so a pause within a link's jitter is transit |
| `wex check` allows the stated deadline, and does not time remote FIX orders by default. `CheckAllowanceIT` bounds the shortest recorded delay instead of the longest | The same; the library adds its measured round trip. Remote FIX orders were timed before, with 250 ms for a retransmission |
| `FEED_CATCH_UP` does not count the subscriber thread's unread time, which made a run inconclusive before. `CatchUpTest` allows stale books during a backlog | Freshness is judged on the reader's clock. `FEED_STALE_MARK` became stricter |
| Refusal tests name `highestSentOrderId`; `ReconnectionTest` expects `BUSY` for resends; four planted bugs of resends and path delays were replaced | A resend never trades, and only such a login is protected |
| The tests of held and stale logins were deleted. `OrderIT` checks a flag instead of login numbers | A login counts where it was confirmed |
| Two `ForeignDataTest` cases no longer resume unaided; the expected failures of bugs 256 and 344 assert a choice and a limit | A cold election refuses a history that no peer has recorded; data that is on no disk stays lost |
| The expected failures of bugs 2, 3, 4, 10, 16, 75 and 342, and bug 13's reused ClOrdID of a cancel, assert their limits | Their reviewed arguments; a cancel is never refused while its partition is up |
| `CancelFinalityChecker` exempts auction fills, and `InvariantValidator` books that are not open or have unfinished mass cancels | A history does not show which was sequenced first; the journal replay checks it. The exemption is wider than needed: it also covers fills after the mass cancel's answer |
| `REQUEST_INTEGRITY` accepts either ID in a cancel's answer | Bug 410 |
| The simulator restarts a process with a failed segment sync before the lasting faults | Those promise availability only without a second failure (bug 4). No check changed |

`MockPartition`'s shorter inputs are as strict: they keep the earlier workload's bytes, and real journals are packed. With 8 more bytes per order, `ItchIsolationTest` fails, so its margin is small.

`ReleasedClientIT` no longer runs the libraries of d91f78b and fbfc45e. Only d7052dd's is required to work, and nothing now shows whether the other two do.

`MarketMonitorTest` now expects the member of a kill switch in the console's events. That is weaker: it was a requested feature, but no contract needs it, and the console has no login.
Whoever reaches a node's HTTP port learns which member is blocked. It was not reverted.

### Six tests that the merged changes broke

A model-labelled review by reading, by someone who had not changed them, found four as strict as before: `RecoverPartitionIT` runs its event loop before an order's deadline,
`AdminCommandsIT` expects the new columns, `OverlappingCommandsIT` passes `--void-tail`, and `QuickFixMember` has a session qualifier. Two lose an incidental check.
`FixText` accepts a RefSeqNum above 31 bits, which the documented limit allows. The FIX `FloodTest` runs 2 s longer, because its harness left the primary paused, so it
no longer notices reports that are that late.

## Datagrams, the window, moves and market controls

This is a model's review of the changes from fbc91875 to dfacc47e, by a reader who wrote none of them. It found no product regression. It did not run the planted bugs or the system tests.

### Weaker, and restored

| Change | Outcome |
|---|---|
| The feed's tests followed the client's default to datagrams, which left TCP with two cases and a third of the simulator's subscribers | Eleven classes now run over both. All pass over TCP, bug 416's limits included, except [bug 455](bugs/455-tcp-subscribers-reconnect-under-loss.md) |
| `QueueLimitTest`'s upper bounds gained 150 µs | All are back. `shouldAddTheWaitsOfAllStages` measured 4,112 µs against 4,100, because a deadline is early by a probe reply's random delay, as it was before. Its links now have equal delays |
| A third of the auction seeds run bands instead of halts | 150 seeds instead of 100 |
| `FlushPolicyTest` lacked `WritePacingTest`'s case of a connection without probes | Added. Such a connection now combines writes under load too (495 writes for 1,000 messages), but distance must not matter |

### Weaker, and required

| Change | The rule that requires it |
|---|---|
| Two FIX tests expect ReasonCode 107 instead of busy and unknown order | The fix of [bug 417](bugs/417-fix-busy-after-lost-start-records.md); the changelog has it |
| `LinkStabilityTest` allows any direct link, and times without a primary | A slow primary hands over |
| `SlowNetworkTest` blocks all reports; no test draws a reply policy; `never-hedge` became `keep-a-late-source` | `reply_policy` and hedging were removed |
| Loopback and fast links may combine writes; `CreditControllerTest` is deleted | The flush policy and the window replace the pacers and the credit |
| Without journals, a symbol is checked only up to a break or a cancel at a band | Histories hold neither the bands nor the previous trade; the journal replay checks both |
| `benchmarks/failover`'s `ready_ms` no longer waits for the whole day's logs | A replica serves before it has them. **Do not compare this figure with older runs** |

### As strict

- Three gateway tests keep the library from its standby gateway, so that they reach the same resends. `NextDayTest` waits for the third copy before it images that disk.
- `hasVerifiedHistory` and the simulator's `isReady` keep the earlier meaning of ready. `ReplicaNodeTest`, the ITCH file's tests and the subscription quota follow new formats and limits.
- The expected failures of bugs 6, 416, 417, 418 and 420 to 424 pass with their earlier limits, or stricter ones. Bug 18 remains over TCP, and bug 415 in two other cases; both are listed as open.
- `ignore-an-overdue-entry` and `skip-the-directory-sync` name other tests; the earlier ones remain.
- The surge has d7052dd's traffic, subscriber mix and intended send times, and a refusal still counts as an infinite latency. Its conditions differ in three ways:
  subscribers use datagrams, the generator warms up for up to 12 s instead of 3, and it sizes its threads for half the earlier utilization, within the same maximum.

### Auction seed 52

It fails `REQUEST_INTEGRITY`, and the checker is wrong. An auction deferred a process's resent cancels, another process took the session over, and the `NOT_OPEN` answers followed its `StreamOpened`.
The checker expects such late answers only for mass cancels.
It now also expects them for a cancel whose target is at or below the login's `highestOrderId`. With that, auction seeds 52 to 1,051 pass. A history alone no longer shows an invented cancel
of such an order; a cancel whose request ID was altered still lacks its answer.

### A second reading

A model that wrote none of these three changes read them.

- `shouldAddTheWaitsOfAllStages` has its earlier bounds, but now runs without link jitter, with which it measured 4,112 µs against 4,100. The bound did not allow for the early conversion of a deadline, so the change is accepted. That case no longer covers jitter.
- `OverloadDelayTest`'s drain case keeps its pause of 8 ms and its assertions, and has a new case of 12 ms.
- The exception for deferred cancels is accepted as the counterpart of that for mass cancels. It is looser than before, as described above.

## Inquiries, promotion and the faster order path

An independent reading of the changes to existing fault and overload tests, the checker and the load generator from 3fda334c to 1f3a0e57. No test was deleted or disabled, no planted bug was removed, and nothing had to be restored.

### Weaker, and required

| Change | Why it is accepted |
|---|---|
| `OverloadTest`: a primary that sends no reports may have 26,692 saved orders unapplied, instead of 8,192 | It now [sequences first](sequencing-first.md). With the same workload, a primary that sends reports keeps 8,192. The tests of the 5 ms limit have their earlier bounds |
| `FlushPolicyTest` expects about 16% fewer writes, and the new `FlushOrderTest` allows 8 writes in an iteration instead of 5 | They state the policy, which changed. Neither injects a fault |
| The simulator wipes a publisher after damage to `trades.log`, as for `itch.log` | No simulated reader follows that session. On real processes, a flipped bit disconnected the reader with its cause and the next restart rebuilt the file; a truncated or deleted file and a damaged index changed no message |
| `SlowMachineTest.shouldLeaveTheNoisiestOfNoisyMachines` takes its baseline until the move, not over 4 s | The move came within those 4 s. The ratio is the same, and the later share now starts at the move |

### As strict, or stricter

- `lagging_books` judges expiry when a thread stops reading. The condition is still `Book.isStale`'s, the comparison of sequences is the same, and `wex check` does not use it.
- Deferred histories have the same blocks in the same order, and no latency or refusal is scored differently. **The surge's conditions differ:** beside a local cluster, the generator no longer competes with the journals for the disk at the peak. Its warm-up also covers resends.
- `FeedVerifier` reuses a digest only within one state of the book, and packs the same sequences. `CpuPlanTest` follows FIX gateways that no longer poll. `RestoreScenario`'s comparison moved to `LedgerChecker`.
- `LongDayIT` repeats its load until it has the 500 trades that it asserts. The option that it dropped was the default.
- Bug 21's expected failure passes with its workload and bound. Bug 455's has ten subscribers, and fails at the first move.
- `SlowMachineTest` runs five times as long on equal machines, and allows half the time for a handover. `wex chaos random` has one more fault, so its seeds draw other runs.

## The first fixes of 0.5.0

Models that had written none of these changes read each existing test, planted bug and checker rule that they changed. They ran none. Tests that are not listed were only extended or adapted to an API.

### Tests that depended on the host's speed

| Change | Verdict | What followed |
|---|---|---|
| `WarmUpIT` keeps its class loads; `WarmUpCoverageTest` replaces its count of first compilations | Stricter for methods that one request in 50 calls. **Weaker:** nothing bounds discarded methods, and nothing showed that a node runs its warm-up | `WarmUpIT` asserts the warm-up's log line. Discarded methods stay uncovered |
| `ChaosIT` passes `--no-speed-limits`; five system tests allow `FEED_CATCH_UP` to fail; `CatchUpScenarioTest` is new | Equal for all other promises. **Weaker:** a subscriber that never catches up passed, no test filled a frozen feed's sockets, and the simulation has no recovery, new day or auction | `MaintenanceIT` waits for a subscriber that has lived through its faults, and `ClientScenarioTest` fills the sockets. The second is not timed after a recovery or across a day |
| `ConsoleEventsIT` computes rates from scripted samples, and ignores silences | Exact arithmetic. **Weaker** for a rate of 0 during a real restart, and for a stop that is shown as a silence | Accepted |
| `SilenceDetectorTest` replaces the assertion that a resumed node blames nobody | As strict for the detector, with a planted bug | Accepted |

### Tests that changed with a fix

| Change | Verdict |
|---|---|
| `EarlyReadinessTest` and `ListRequestTest` | They asserted bugs 820 and 922. The new cases are stricter |
| `MemoryPlanTest` | As strict. It records that 4 GiB now hold 3.5 million orders instead of 5 million |
| `AuctionRulesTest.shouldKeepTheFillsOfASequencedAuctionWhileOtherSymbolsTrade` | As strict |
| `PromotionScenarioTest`: an interrupted promotion keeps open orders; `StandbyIT` blocks the command before it kills it | Stricter, and deterministic. Only the simulator kills a promotion during its activation |
| `SimulatedOperator` counts consecutive calls of one operation as one step | **Weaker:** no crash fell between them. It has since merged only identical calls, and it runs the real ballot |
| Bug 617's seed became `ColdElectionScenarioTest` | As strict |
| The simulator's members tolerate a refusal as in use | **Slightly weaker** than needed, and since limited to the drop copy's process that can get one |
| Planted `take-an-interrupted-promotion-for-the-last-entry` went with its code | Its successor, `PreparedFork`, had no planted bug |
| The reference book follows rules 5; `DropCopyOrderChecker` is new | Exact comparisons. The condition for a repeated member-wide cancel is the product's own |
| `NextDayPlanTest`'s case of renames became `ShortSaleInheritanceTest` | As strict for chains. Nothing asserts directly that a symbol outside them keeps its name |
| `EarlierClientTest` has a shorter cut; `CatchUpTest` loses bug 610's expected failure | Stricter |

### The answers to these reviews

A model that had written none of them read these changes, and those of the next two sections. It ran only what a row says.

| Change | Verdict |
|---|---|
| `MaintenanceIT`'s subscriber, `ClientScenarioTest`'s full sockets, `SimulatedOperator`'s steps, the members' refusal as in use | Each closes the gap that was found |
| `PreparedFork` still had no planted bug | `apply-the-fork-of-an-abandoned-promotion` is new. Run: caught |
| [Bug 966](bugs/966-warm-up-tests-time-out.md): ten minutes for the first reports; `WarmUpIT` accepts a warm-up of 0 reports | The unit tests still require reports. `WarmUpIT` shows only that a node runs its warm-up, and the classes that it loads |
| [Bug 991](bugs/991-tests-give-up-on-busy.md): an order is repeated for two minutes | **Weaker, and required.** Only `BUSY` is repeated, which has no effect. Simulated tests still require an acceptance within 4 ms |
| The additions to the tests of inquiries and the console | Only new assertions. The inquiries raced a 5 s limit; see [below](#tests-that-raced-a-stall) |

## Changes with the surge's speed work

| Change | Verdict |
|---|---|
| The rules of [bug 903](bugs/903-check-excuses-too-much.md) | Stricter, and each has a broken history in its test. The row with 3 s of unread time now has 1,010 ms, and a new case requires the failure at 3 s |
| `--no-speed-limits`, `expectSafeHistory` and `RecoveryIT` leave `CANCEL_WAIT` out | As strict as before that rule, but no simulated run could fail it either. Fixed: [bug 1222](bugs/1222-simulator-does-not-bound-cancels.md) |
| Histories of the first three releases are compared without attributes | Required. `EarlierHistoryTest` catches a wrong fixed field, and missing attributes in a later format |
| Their orders get 35 ms instead of 10 | **Weaker.** Fixed: [bug 1221](bugs/1221-check-allows-earlier-histories-too-much.md) |
| `QueueLimitIT` sends 100 orders to stopped nodes instead of counting refusals | Stricter, but it raced a stall |
| `MaintenanceIT`, `RecoveryIT` and `InterruptedCommandsIT` show that they reached their fault | Stricter. `RecoveryIT` then raced its load's 12 s |
| `RunningClockTest`, `DeadlineTest` and `OrderAgeTest` tell work from a preemption | Stricter: a long step of work now counts in full, which a new planted bug covers |
| `FlushPolicyTest` lets a link beside many busy sessions wait; `FlushOrderTest`'s new bound went from 2 to 3 ms | **Weaker, and required** by the policy. The wait is bounded. Run: `rank-writes-by-total-wait` is still caught at 3 ms |
| `SimulatedSurge` uses both gateways; `AdminCommandsIT` uses the printed IDs; `ConsoleSessionTest` is simulated | The same assertions |
| `OutputLogTest`: a search writes nothing | Stricter: it must read every record. The write on request has its own case |
| `RestoreScenario` skips no ID | Stricter |
| `PromotionCampaignTest` allows one refusal | Weaker than its first form, and narrow: only while the other site has accepted its commit, and that site must then be promoted |
| Planted bugs quote changed code, or name other tests | The same bugs. Run: `resend-a-closed-login` is caught |
| `NextDayDeliveryIT` expects a wait for members that read nothing | It follows [bug 1200](bugs/1200-next-day-abandons-slow-reader.md). Its FIX reader alone causes the first failure; the native one shows only in the list of what is discarded |
| `ExampleIT` repeats its load | The same positions. On a slow host, its kills can follow the load |
| `CheckAllowanceIT` uses 5 s; `DeadlineTest` has the exact sum | As strict together |
| `RecoverPartitionIT` repeats for two minutes; `FuzzTargetsTest` has 20 | As bug 991. A slow input is no longer noticed, only an endless loop |

## The last fixes of 0.5.0

| Change | Verdict |
|---|---|
| `SideMassCancelTest` is split; `HeldCancelTest` runs the new path | As strict: every earlier assertion runs on an upgraded day. The held cancels of such a day are no longer tested |
| `RandomJournal` gives a third of its mass cancels a side mask; the reference book follows | As strict. Those lose their other flags |
| `OfficialPricesTest` | It asserted the cause of bug 1185. `ClosingFilesIT` and `TradingStatusTest` have its changes after the close |
| `MarketMonitorTest`, the gateway's `InquiryTest`, `ConsoleIT` | Stricter: they expect no member's name |
| `DeliveryWaitTest` and `ReaderProgressTest` lose the cases of the 9 s rule | That rule is gone |
| `FillOrKillDebtTest`, `LimitsTest`: the other session is the same member's | It follows bug 1128, and a new case bounds other members |
| `EarlierClientTest`: a refusal in an outage is `UNAVAILABLE` | Stricter: the expected failures of bugs 14 and 62 are gone, and both answers have time limits |
| `ReferenceDataTest` has another expected failure of bug 848 | The earlier one passes with its bound. Run with and without escape analysis: 3.7 and 75 MB against 16.8 |
| `wex check` names unread shards, feeds and journals, and an election after the run excuses no book | Stricter. `HistoryCommandsTest` and `FeedPromisesTest` have the broken cases |
| `GatewayQueryTest` no longer expects FIX sessions to return to a restarted gateway | That return was undone. The new case requires that they keep their logins |
| `RebuildTest`: the current backup wins, with the replaying one's last entries | It follows bug 1187, and requires the same entries |
| `PromotionScenarioTest` waits for the moving member, after seed 21 failed | As strict: that member needs the token, and the seeds and assertions are the same |
| `PromotionCampaignTest` finishes the standby's accepted commit | Stricter: that attempt's result was ignored |
| `SiteDataTest` is rewritten, and `LostHistoryTest` loses a case with its method | Judged only from the cases' names and assertions. The case that keeps data without a recovery number went with its rule, and no successor was identified |
| `NodePlannerTest` expects more relays | It states the plan, which changed |
| `FixStateTest`, `VoidFillTest`, `ConfigPollerTest`, `OrderTrackerTest`, `ResumeAfterRestoreTest`, `StaleEntryTest`, `MigrationIT` | A longer text, or helpers; the same assertions |

### Earlier loosened tests

| Test | Now |
|---|---|
| `shouldAddTheWaitsOfAllStages` | It runs with jitter again, with a bound that adds the jitter's 100 µs |
| The FIX `FloodTest` | All reports must have arrived 20 ms after the flood, instead of 2 s |
| `ReleasedClientIT` | It runs the libraries of all four releases |
| `OverloadTest`'s 26,692 orders | Kept: it is the earlier 8,192 plus the 256 KiB by which a primary may lag by design |
| `computeApplyLength` | Each branch has a planted bug, and the test compares every iteration with the formula. Run: both are caught |

### Tests that raced a stall

The reviewer made these changes, and those of bugs 1220 to 1224, so they have had no independent review.

| Race | Change |
|---|---|
| `wex order` gives up after 10 s | An order command that must succeed gets two minutes |
| `wex book` waits 10 s, and an inquiry 5 s for a gateway or FIX shard | One that must succeed is repeated after exactly that error |
| `RecoveryIT`'s load could end before the kill | It repeats the load and the kill, and checks all histories |
| `QueueLimitIT` measured its stop from a stale time, and could resume the nodes just after its write | It counts 20 steps of 100 ms |
| Two planted bugs were caught only by chance | New tests reach them by construction: one pauses the gateway until the cache has overflowed, and one delays the primary's last order |
| `JournalPromisesTest` expects `RECOVERY_LOSS` for a void report | [Bug 1220](bugs/1220-check-mistakes-void-reports.md); the check still fails |

Three later changes have no review either. `AlertsIT`'s relay has a MoldUDP64 channel, because it requires a real series for the new alert. `RebuildTest` asserted the wait that [bug 1187](bugs/1187-replaying-backup-blocks-the-election.md) removes, and now expects the current replica as the primary, with the same entries.
A FIX test order is repeated for two minutes instead of 50 times, as in bug 991: `StandbyIT` had failed once with eight runnable threads per CPU, and that run was not traced.
