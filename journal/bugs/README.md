# Bugs

Numbers up to 125 were known in commit fbfc45e. Those from 200 were found later, some of them in the fixes of others. The testers are models.

| Bug | Status | Subject |
|---|---|---|
| [1](001-snapshot-identity-ignored.md) | fixed | A directory with only a snapshot is taken for first-release data |
| [2](002-quickfix-frozen-endpoint.md) | a limit for a frozen container; fixed for a frozen process, process group or event loop | QuickFIX/J never gets past a frozen first endpoint |
| [3](003-gateways-cut-off-together.md) | a limit for a client without gateway queries; fixed otherwise | Gateways that are cut off together keep their members |
| [4](004-restart-with-one-replica-down.md) | fixed for a clean stop; a limit after a crash | With one replica down, a restart of another stops the partition |
| [5](005-damaged-unsaved-entry.md) | fixed | A damaged unsaved entry stops a replica |
| [6](006-saturated-gateway.md) | fixed | A starved gateway changes links, and one session can collapse it |
| [7](007-fix-orders-wait-for-all-partitions.md) | fixed | FIX orders in flight at a failover wait for every partition |
| [8](008-fix-resend-age.md) | fixed | The wait of a FIX order is understated |
| [9](009-starved-primary-hides-wait.md) | fixed | On starved CPUs, queuedUs misses part of the wait |
| [10](010-orders-in-a-stall.md) | a stated limit | Orders are accepted late when both backups stall |
| [11](011-fix-mass-cancel-side.md) | fixed | A FIX mass cancel with a Side is refused |
| [12](012-mass-cancel-after-many-logins.md) | fixed | A mass cancel that is retried after more than 63 logins leaves orders open |
| [13](013-fix-reset-and-lost-clordids.md) | fixed, with limits for ClOrdIDs that no running node has | A FIX reset discards answers, and a halted shard forgets ClOrdIDs |
| [14](014-refused-id-on-new-connection.md) | fixed | An ID that a gateway refused is accepted on a new connection |
| [15](015-false-figures-of-the-tools.md) | fixed | `wex check` and `summary.json` report delays that did not occur |
| [16](016-fix-cancel-on-disconnect-late.md) | a limit | Cancel on disconnect is late while a FIX shard is down |
| [17](017-failover-after-repeated-silences.md) | fixed | After repeated silences of a relay, subscribers are current only after 2.7 s |
| [18](018-reconnections-under-loss.md) | fixed | Packet loss makes subscribers reconnect, which adds to the loss |
| [19](019-all-publishers-restart.md) | open | When all publishers of a partition restart, books are stale for seconds |
| [20](020-rounds-by-account.md) | fixed | One account with many intervals delays a relay's other subscribers |
| [21](021-flood-makes-others-busy.md) | fixed | One flooding session gives other members BUSY |
| [22](022-lenient-checks.md) | fixed | Checks are weaker than the promises |
| [23](023-day-begins-twice.md) | fixed | An overlapping `next-day` begins the day again |
| [24](024-old-day-returns.md) | fixed | A change that overlaps `next-day` puts the old day back |
| [25](025-refused-edit-is-published.md) | fixed | A restart publishes a refused edit |
| [26](026-empty-export.md) | fixed | Overlapping `close` commands leave an empty `trades.csv` |
| [27](027-session-without-rules.md) | fixed | A new session trades without its member's protections |
| [28](028-edits-dropped.md) | fixed | `publish-config` succeeds without the edits |
| [29](029-start-does-not-publish-password.md) | fixed | `cluster start` does not publish a replaced password |
| [30](030-commands-demand-each-other.md) | fixed | `next-day` and `publish-config` demand each other |
| [31](031-copy-on-a-day-that-never-began.md) | fixed | A lost `next-day` leaves its copy on a day that never began |
| [32](032-resize-not-finished.md) | fixed | A repeat does not finish a resize |
| [33](033-returning-member-stays-blocked.md) | fixed | A repeated `add-member` leaves the member blocked |
| [34](034-wrong-route.md) | fixed | Gateways reject a symbol after concurrent listings |
| [35](035-open-skips-comparison.md) | fixed | `open` does not compare a slow partition |
| [36](036-halt-reaches-other-symbols.md) | fixed | The halt of a renamed symbol reaches other symbols |
| [37](037-invisible-character-in-name.md) | fixed | A no-break space makes another member |
| [38](038-history-lacks-file.md) | fixed | `config.history` lacks the replaced file |
| [39](039-audit-truncated.md) | fixed | The audit trail cuts a command line |
| [40](040-two-drained-replicas.md) | fixed | Two drained replicas cannot be restarted |
| [41](041-date-begins-twice.md) | fixed | Resuming on a date that began twice skips fills |
| [42](042-deleted-journal-segment-counts.md) | fixed | A replica acknowledges into a deleted journal segment |
| [43](043-deleted-output-segment.md) | fixed | A deleted current output segment is never rebuilt |
| [44](044-rollback-does-not-halt.md) | fixed | A set that was rolled back by several epochs trades on |
| [45](045-recovery-applies-unsaved-entries.md) | fixed | A recovery applies a deposed primary's unsaved entries |
| [46](046-lost-listing-restarts-at-one.md) | fixed | A symbol whose listing a recovery lost restarts at sequence 1 |
| [47](047-recovery-number-reused.md) | fixed | A second recovery reuses the numbers of the first |
| [48](048-check-misses-voided-reports.md) | fixed | `wex check` is clean after a recovery that voided fills |
| [49](049-verify-misses-output-damage.md) | fixed | `wex journal verify` misses long damage in the output log |
| [50](050-start-without-archive.md) | fixed | One start without the archive stops a partition for good |
| [51](051-full-archive-stops-next-day.md) | fixed | A full archive stops every replica at the next day |
| [52](052-mounted-archive-is-emptied.md) | fixed | `next-day` and `recover-partition` empty an archive that is a mount point |
| [53](053-unreadable-sector.md) | fixed | One unreadable sector stops a replica at every start |
| [54](054-grown-value-file.md) | fixed | A damaged `epoch` file that has grown is never repaired |
| [55](055-publisher-restart-after-recovery.md) | fixed | After a recovery, each start of a publisher ends in a fatal error |
| [56](056-mass-cancel-from-stale-login.md) | fixed | A restarted program's mass cancel covers nothing |
| [57](057-accepted-login-does-not-fence.md) | fixed | A cut-off gateway accepts a login that fences nothing |
| [58](058-order-command-enters-twice.md) | fixed | One wex order enter buys several times |
| [59](059-order-command-false-refusal.md) | fixed | wex order reports a refusal of a request that took effect |
| [60](060-partial-cancel-undoes-replace.md) | fixed | A resent partial cancel undoes a later replace |
| [61](061-partial-cancel-refused.md) | fixed | A partial cancel that was never sent gets DUPLICATE |
| [62](062-busy-after-fill.md) | fixed | A gateway's BUSY for an order that a later login has filled |
| [63](063-removed-account-drop-copy.md) | fixed | A removed account's fills vanish from the drop copy |
| [64](064-stale-gateway-ends-session.md) | fixed | A gateway that missed a new day or password ends sessions |
| [65](065-slow-listener-disconnects.md) | fixed | A slow listener makes the library drop healthy gateways |
| [66](066-fix-primary-cut-off.md) | fixed | A FIX primary that is cut off does not hand over |
| [67](067-cut-gateway-keeps-new-members.md) | fixed | A cut-off gateway keeps new members for up to 32 s |
| [68](068-refusing-cut.md) | fixed | A gateway whose cut refuses connections keeps its members |
| [69](069-healthy-gateway-disconnects.md) | fixed | A healthy gateway disconnects everybody while a partition is down |
| [70](070-added-gateway-disconnects.md) | fixed | An added gateway disconnects its members whenever a partition is down |
| [71](071-cut-link-and-restart.md) | fixed | One cut link and one restart stop a partition |
| [72](072-replay-waits-for-one-disk.md) | fixed | One replica's disk holds back a replay |
| [73](073-lagging-report-source.md) | fixed | A quiet gateway stays with a lagging backup |
| [74](074-cancel-on-disconnect-in-stall.md) | fixed | Cancel on disconnect fires despite a login in time |
| [75](075-short-grace-period.md) | fixed, with the limit that a short period ends up to 250 ms after a gateway's exit | A short grace period fires for a connected member |
| [76](076-silent-fix-shard.md) | fixed | Cancel on disconnect takes 21 s after a silent failure of a shard |
| [77](077-rejected-login-changes-grace-period.md) | fixed | Rejected logins restart or end the grace period |
| [78](078-fix-drop-copy-added-late.md) | fixed | A FIX drop copy that is added during the day lacks earlier events |
| [79](079-drop-copy-symbol-order.md) | fixed | A drop copy gets a symbol's events out of order |
| [80](080-fix-drop-copy-void-fills.md) | fixed | A FIX drop copy is not told that a FIX session's fills are void |
| [81](081-fix-drop-copy-after-halt.md) | fixed | After a halted shard's restart, a drop copy lacks the fills of absent sessions |
| [82](082-fix-exec-ids-reused.md) | fixed | After a halted shard's restart, refusals reuse ExecIDs |
| [83](083-fix-reset-after-upgrade.md) | fixed | A reset after the upgrade from the first release loses fills |
| [84](084-fix-flags-after-upgrade.md) | fixed | After the upgrade, a replace cannot repeat its order's flags |
| [85](085-fix-mass-cancel-count.md) | fixed | A mass cancel reports too few orders after a gateway failure |
| [86](086-fix-cancel-behind-refused-replace.md) | fixed | A cancel that names a refused replace finds no order |
| [87](087-fix-poss-resend-previous-day.md) | fixed | The previous day's orders take effect again with PossResend |
| [88](088-fix-retry-of-old-order.md) | fixed | The retry of an old filled order is answered as rejected |
| [89](089-fix-resend-request-behind-logon.md) | fixed | A ResendRequest directly behind a Logon is never answered |
| [90](090-fix-password-in-log.md) | fixed | A plaintext Logon to a TLS port writes the password to the log |
| [91](091-fix-probe-flood.md) | fixed | Connections without a Logon stall the FIX primary |
| [92](092-market-fok-beyond-collar.md) | fixed | Market fill-or-kill orders beyond a collar block everybody's sweeps |
| [93](093-fok-scan-beyond-partition-debt.md) | fixed | Fill-or-kill orders with cancel-newest escape the partition's sweep limit |
| [94](094-closing-replace-rejected.md) | fixed | A replace that closes a post-only order is rejected |
| [95](095-websocket-credit-lost.md) | fixed | A WebSocket subscriber that answers one of several pings never gets another book |
| [96](096-deep-book-never-stale.md) | fixed | Ten-level subscribers keep an old book that is not marked stale |
| [97](097-no-move-during-partial-outage.md) | fixed | While another partition has no feed, subscribers never leave a cut-off relay |
| [98](098-slow-failover-during-partial-outage.md) | fixed | While another partition has no feed, leaving a frozen relay takes up to 5.2 s |
| [99](099-publisher-with-old-primary.md) | fixed | A publisher that is cut off with the old primary keeps feeds over a second behind |
| [100](100-websocket-tls-login.md) | fixed | Over TLS, a WebSocket login is refused if a long subscription follows it |
| [101](101-glimpse-state-after-close.md) | fixed | After the close, GLIMPSE and ITCH give different trading states |
| [102](102-itch-rejection-late.md) | fixed | A too high ITCH sequence number is rejected after 2.5 s |
| [103](103-worker-outlives-day.md) | fixed | A worker of the old day changes the new day's files |
| [104](104-connection-limit-leaks.md) | fixed | Open connections lower the limit at each `next-day` |
| [105](105-publisher-use-after-free.md) | fixed | A publisher crashes at `next-day` |
| [106](106-paused-lock-holder.md) | fixed | A paused node blocks its host's admin ports |
| [107](107-past-day-data-root.md) | fixed | A past day names the wrong data root |
| [108](108-damaged-snapshot-is-kept.md) | fixed | A damaged snapshot is kept instead of the intact one |
| [109](109-recovery-skips-a-replica.md) | fixed | A recovery skips a replica that has an earlier day's kept directory |
| [110](110-fix-outgoing-descriptors.md) | fixed | A FIX gateway runs out of file descriptors |
| [111](111-fix-64-bit-sequence-numbers.md) | fixed | A MsgSeqNum above 2,147,483,647 gets a Logout |
| [112](112-paused-node-blames-others.md) | fixed | A publisher that wakes from a pause records all other nodes as down |
| [113](113-console-restart-and-new-day.md) | fixed | The console shows a restart as a failure, and a dead node as starting |
| [114](114-console-wiped-backup.md) | fixed | The console misdescribes a wiped backup |
| [115](115-console-figures.md) | fixed | The console counts members that have left, hides a lost feed and links to dead nodes |
| [116](116-archive-root-not-mounted.md) | fixed | Segments move under an unmounted `archive_root` |
| [117](117-two-replacements.md) | fixed | Two `replace` commands replace two replicas of a set |
| [118](118-export-keeps-void-trades.md) | fixed | `trades.csv` keeps void trades after a recovery |
| [119](119-foreign-publisher-files.md) | fixed | A publisher accepts the files of a copy of the cluster |
| [120](120-late-stream-skips-fills.md) | fixed | A stream that opens late skips fills |
| [121](121-empty-positions-skip-day.md) | fixed | Stored positions lose that a day is unread |
| [122](122-login-setting-misses-partition.md) | open | A login's grace period never reaches a partition that was down |
| [123](123-failover-journals-unpublished-session.md) | fixed | A failover journals an unpublished session |
| [124](124-late-books-in-a-surge.md) | fixed | Three books were late in a surge without faults |
| [125](125-fix-logon-wrong-clock.md) | fixed | A Logon with a wrong SendingTime is closed without a message |
| [200](200-export-uses-unpublished-names.md) | fixed | `close` exports names from an unpublished edit |
| [201](201-recovery-on-a-stale-host.md) | fixed | A host that missed `next-day` proposes the previous day's journal |
| [202](202-next-day-ends-drain.md) | fixed | `next-day` returns drained nodes to service |
| [203](203-fix-username-reused.md) | fixed | A removed FIX session logs in as the new owner of its username |
| [204](204-old-host-takes-session-back.md) | fixed | A replaced host takes the session back |
| [205](205-fix-cancel-names-late-replace.md) | fixed | The ClOrdID of a late replace names no order |
| [206](206-fix-cancel-crosses-sweep.md) | fixed | A cancel that crosses a large sweep is told that its order was rejected |
| [207](207-fix-unreadable-messages.md) | fixed | A FIX primary that cannot read old messages holds back a member |
| [208](208-rebalance-loses-stale-mark.md) | fixed | A relay that returns to its planned parent keeps an old book unmarked |
| [209](209-itch-end-lost.md) | fixed | The ITCH reader of a publisher that is paused across `next-day` never gets the day's end |
| [210](210-raw-segment-hides-archive.md) | fixed | An interrupted repair hides an intact archived segment |
| [211](211-start-needs-writable-archive.md) | fixed | A replica cannot start with a read-only archive |
| [212](212-catch-up-waits-for-one-archive.md) | fixed | A backup never recovers while the primary's archive is unreadable |
| [213](213-start-record-stalls.md) | fixed | A primary whose start record stalls never serves |
| [214](214-return-delay-hides-wait.md) | fixed | A slow return path hides an order's wait |
| [215](215-rate-limit-reject-after-fill.md) | fixed | A cut-off gateway rejects orders that a later login has filled |
| [216](216-held-cancels-block-other-partition.md) | fixed | Held cancels block those for a partition that is up |
| [217](217-incomplete-repair.md) | fixed | A repair is partial, unsynced, or trusted after a failed sync |
| [218](218-stray-snapshot-names.md) | fixed | Other files named `snapshot-*` displace all snapshots |
| [219](219-repeated-recovery-deletes-journals.md) | fixed | A recovery after a refused one deletes the journals |
| [220](220-interrupted-recovery.md) | fixed | An interrupted recovery resumes without a notice, or never finishes |
| [221](221-edit-moves-replicas.md) | fixed | An edited `host` stops all replicas |
| [222](222-unusable-tls.md) | fixed | Unusable TLS files stop every node at `next-day` |
| [223](223-add-node-keeps-used-port.md) | fixed | A failed `add-node` cannot be corrected |
| [224](224-verify-ignores-saved-end.md) | fixed | `wex journal verify` accepts half a journal without `synced-end` |
| [225](225-refused-edit-cannot-be-undone.md) | fixed | An edit that `cluster start` refused cannot be undone |
| [226](226-fix-stopped-drop-copy.md) | fixed | A stopped FIX drop copy logs on again and gets nothing |
| [227](227-fix-malformed-flag.md) | fixed | An order with a Reject for a malformed flag is requested again |
| [228](228-sessions-exhaust-the-heap.md) | fixed | 65,000 active sessions exhaust a replica's heap |
| [229](229-archive-directory-not-mounted.md) | fixed | Segments move under an unmounted `archive` directory |
| [230](230-fix-unread-connection.md) | fixed | A FIX connection that is not read never times out |
| [231](231-fix-isolated-order-gateway.md) | fixed | A FIX primary stays with an isolated order gateway |
| [232](232-mass-cancel-count-owner.md) | fixed | Orders count for another mass cancel than the manual says |
| [233](233-listing-arguments-over-http.md) | fixed | The console shows the price, collar and weight of `list-symbol` |
| [234](234-fix-recovery-cancel-without-order.md) | fixed | A FIX drop copy reports a wrong order after a void fill |
| [235](235-stat-error-overwrites-segment.md) | fixed | An I/O error from `stat` lets a spare file replace a journal segment |
| [236](236-start-ignores-collars.md) | fixed | `cluster start --symbols` ignores changed collars |
| [237](237-concurrent-restarts.md) | fixed | Two `restart` commands take two replicas of a set |
| [238](238-export-needs-primary.md) | fixed | An unreadable block at the primary stops the export |
| [239](239-fix-event-index-after-old-reset.md) | fixed | After an upgrade, a drop copy makes the FIX primary exit |
| [240](240-busy-after-pause-or-partial-cut.md) | fixed | BUSY for a filled order after a pause, or a cut together with a backup |
| [241](241-takeover-during-outage.md) | fixed | A replaced host that returns during an outage ends its standby |
| [242](242-partition-and-gateway-down.md) | fixed | A dead gateway makes the others take a stopped partition for a cut |
| [243](243-merged-replay-stalls-gateway.md) | fixed | A drop copy's replay of many sessions stalls its gateway |
| [244](244-halt-before-listing.md) | fixed | `halt` succeeds for a symbol that no journal lists |
| [245](245-second-fix-gateway-not-replaceable.md) | fixed | The second lost FIX gateway of a shard cannot be replaced |
| [246](246-foreign-published-copy.md) | fixed | A new cluster runs on another's published copy |
| [247](247-upgrade-adopts-refused-edit.md) | fixed | The upgrade adopts a refused edit for good |
| [248](248-start-accepts-replaced-password.md) | fixed | A password that was replaced in a stopped cluster logs in |
| [249](249-corrected-date-never-begins.md) | fixed | A mistyped date can never be traded |
| [250](250-fix-side-cancel-false-success.md) | fixed | A mass cancel with a Side reports success for nothing |
| [251](251-first-command-drops-edit.md) | fixed | A copy's first command drops an edit |
| [252](252-closed-login-ends-successor.md) | fixed | A dead program's held login ends its successor |
| [253](253-open-waits-for-down-partition.md) | fixed | `open` keeps healthy partitions closed while one is down |
| [254](254-edit-renames-gateways.md) | fixed | `publish-config` stops renamed gateways |
| [255](255-two-lost-hosts-not-replaceable.md) | fixed | Two lost hosts of three cannot be replaced |
| [256](256-recovery-voids-intact-fills.md) | fixed | A recovery cannot keep intact entries that are not recorded as saved |
| [257](257-fix-drop-copy-gap-after-upgrade.md) | fixed | An upgrade keeps the gap of a drop copy that was added during the day |
| [258](258-fix-busy-after-halted-shard.md) | fixed | After a halted shard's restart, the resend of an accepted order gets busy |
| [259](259-clone-commands-original.md) | fixed | A command in an edited clone reaches the original cluster |
| [260](260-rejected-login-in-slow-sync.md) | fixed | A login that is rejected after a slow sync ends the grace period |
| [261](261-gateway-fails-during-outage.md) | fixed | A gateway's exit during an outage makes the others disconnect their members |
| [262](262-repeated-date-itch-session.md) | fixed | A date that begins again reuses its ITCH session name |
| [263](263-earlier-days-volume-blocks-start.md) | fixed | A mounted archive with an earlier day's segments stops a start |
| [264](264-unreadable-journals-taken-as-empty.md) | fixed | Three unreadable journals are taken as empty |
| [265](265-cold-election-during-read-error.md) | fixed | A cold election discards entries that a read error hides |
| [266](266-old-book-after-a-change-of-backup.md) | fixed | An old book is not marked stale after a publisher changes its backup |
| [267](267-valid-checkpoint-discarded.md) | fixed | A publisher discards a valid checkpoint |
| [268](268-order-command-never-exits.md) | fixed | `wex order` does not exit while other orders fill |
| [269](269-mass-cancel-retry-by-new-client.md) | fixed | A mass cancel that a restarted client retries cancels later orders |
| [270](270-drop-copy-clock-step.md) | fixed | A drop copy's replay is out of order after a backward clock step |
| [271](271-read-error-blocks-cold-election.md) | fixed | A repaired read error, or one bad sector, prevents a cold election |
| [272](272-rollback-seen-by-fix-shard.md) | fixed | A rolled-back partition trades on, although a FIX shard or a checkpoint has its lost entries |
| [273](273-halt-after-interrupted-rename.md) | fixed | A halt after an interrupted rename is lost |
| [274](274-delisting-published-after-open.md) | fixed | An interrupted delisting is published after the open |
| [275](275-used-client-port.md) | fixed | `publish-config` accepts a client port that is in use |
| [276](276-overlapping-restarts-of-one-node.md) | fixed | Overlapping or interrupted restarts of one node fail |
| [277](277-restart-waits-for-down-partition.md) | fixed | `restart` of a gateway waits for a partition that is down |
| [278](278-unverified-order-reported-rejected.md) | fixed | After ReasonCode 107, an open order is reported as rejected |
| [279](279-repeated-replace-stops-partition.md) | fixed | A repeated `replace` stops the partition at a later restart |
| [280](280-sync-error-in-another-thread.md) | fixed | A replica counts entries whose sync error went to another thread |
| [281](281-drop-copy-falls-behind.md) | fixed | A drop copy of several sessions never catches up over slow links |
| [282](282-side-cancel-stalls-shard.md) | fixed | A large mass cancel with a Side stalls its shard |
| [283](283-reports-follow-next-day.md) | fixed | `wex order reports --follow` goes silent after `next-day` |
| [284](284-paused-publishers-miss-the-end.md) | fixed | Publishers that are paused or down during `next-day` leave the ITCH session without its end |
| [285](285-drop-copy-clock-correction.md) | fixed | A drop copy's replay is out of order after a clock correction |
| [286](286-side-cancel-waits-for-other-partition.md) | fixed | A mass cancel with a Side waits for another partition |
| [287](287-poss-dup-after-halted-shard.md) | fixed | After a halted shard's restart, an order with PossDupFlag takes effect again |
| [288](288-certificate-for-another-host.md) | fixed | `publish-config` accepts a certificate for another host |
| [289](289-edited-data-root.md) | fixed | After an edit of `data_root`, `D/days/DAY` has no data |
| [290](290-next-day-discards-fix-reports.md) | fixed | `next-day` discards the reports of a lagging FIX session |
| [291](291-local-replace-not-audited.md) | fixed | `replace` without a quorum leaves no audit record |
| [292](292-second-recovery-restores-void-entries.md) | fixed | A second recovery restores entries that the first has voided |
| [293](293-replace-with-a-peer-down.md) | fixed | `replace` accepts a replica whose peer is down |
| [294](294-split-hides-partition.md) | fixed | In a split, members never reach the other side's partition |
| [295](295-next-day-discards-native-reports.md) | fixed | `next-day` discards the reports of a lagging native session |
| [296](296-isolated-gateway-no-offer.md) | fixed | Members stay on an isolated gateway while the primary is often late |
| [297](297-answers-after-lost-journals.md) | fixed | Wrong answers about the orders from before a loss of the journals |
| [298](298-backup-cannot-proxy.md) | fixed | A FIX backup that cannot connect to the primary keeps accepting members |
| [299](299-retry-of-second-replace.md) | fixed | The retry of a second replace reports a filled order as rejected |
| [300](300-handover-target-not-adjacent.md) | fixed | A FIX primary never gives way to a backup that it cannot reach |
| [301](301-restored-fix-shard.md) | fixed | A FIX shard that is restored from old copies reuses IDs |
| [302](302-lost-busy-becomes-duplicate.md) | fixed | An order whose BUSY was lost gets only DUPLICATE |
| [303](303-first-logon-not-busy.md) | fixed | New FIX orders get ReasonCode 107 instead of busy |
| [304](304-silent-proxy-delays-cancel.md) | fixed | A silent FIX backup delays its members' cancel on disconnect |
| [305](305-split-unanswered-fix-orders.md) | fixed | FIX orders stay unanswered after their session crosses a split |
| [306](306-cancel-during-long-replay.md) | fixed | A cancel during a long replay gets "unknown order" |
| [307](307-tls-handshake-livelock.md) | fixed | TLS handshakes livelock a relay's WebSocket port |
| [308](308-resent-cancel-after-clock-step.md) | fixed | After a backward clock step, a resent FIX cancel gets a Reject |
| [309](309-second-recovery-after-fork.md) | fixed | A second recovery restores void fills if the first kept a forked journal |
| [310](310-replay-outruns-fix-disk.md) | fixed | A long replay outruns the FIX primary's disk |
| [311](311-fix-primary-disk-stall.md) | fixed | A FIX primary's stalled disk makes every order busy if one backup is distant |
| [312](312-clean-stop-during-peer-pause.md) | fixed | A clean stop during a short pause of the remaining peer sends no final state |
| [313](313-gateway-exit-after-next-day.md) | fixed | A gateway's exit after `next-day` discards a native reader's fills |
| [314](314-itch-reader-of-a-removed-partition.md) | fixed | A day with fewer partitions cuts off a lagging ITCH reader |
| [315](315-refused-command-takes-effect.md) | fixed | A command that fails after the end of the day takes effect |
| [316](316-old-tail-is-read.md) | fixed | A replica applies an unsaved entry that its repair has yet to overwrite |
| [317](317-timeout-skips-closing.md) | fixed | A timeout can skip the closing of a node |
| [318](318-two-emptied-replicas.md) | fixed | Two emptied replicas elect a lagging third |
| [319](319-background-error-not-recorded.md) | fixed | A replica counts entries whose error a repair has consumed |
| [320](320-recovery-drops-archive-link.md) | fixed | `recover-partition` drops an `archive` link |
| [322](322-changed-archive-root.md) | fixed | A changed `archive_root` keeps every replica from starting |
| [323](323-repeated-date-records.md) | fixed | A date that begins again loses an audit trail, and lists idle sessions as undelivered |
| [324](324-reports-of-an-earlier-day.md) | fixed | The reports that `next-day` discards cannot be read, and some of their readers are not named |
| [325](325-reports-omit-a-new-session.md) | fixed | `wex order reports --follow` omits a session that is added meanwhile |
| [326](326-reports-out-of-symbol-order.md) | fixed | `wex order reports` prints a drop copy's events out of order |
| [327](327-rollback-taken-for-lost-journal.md) | fixed | A FIX shard takes a partition's rollback for a loss of its own journal |
| [328](328-grace-period-after-slow-logout.md) | fixed | FIX cancel on disconnect starts 2 s late after a Logout behind unread reports |
| [329](329-void-fills-before-upgrade.md) | fixed | A FIX drop copy is not told of fills that were voided before the upgrade |
| [330](330-live-drop-copy-busy.md) | fixed | A live drop copy of many sessions gives other members BUSY |
| [331](331-reader-disconnects-during-wait.md) | fixed | A lagging native reader counts as complete once it disconnects |
| [332](332-replay-fills-output-backlog.md) | fixed | A replay deposes the FIX primary if all nodes sync slowly |
| [333](333-cold-election-adopts-a-copy.md) | fixed | A cold election adopts the journal of a copy of the cluster |
| [334](334-archive-root-unmounted-at-first-use.md) | fixed | Segments move under an `archive_root` that is not mounted at its first use |
| [335](335-removed-partition-failed-publisher.md) | fixed | A day with fewer partitions cuts off the reader of a failed publisher |
| [336](336-full-read-ages-next-order.md) | fixed | After a read of exactly 4,096 bytes, the next order gets BUSY |
| [337](337-member-setting-reaches-fix-link.md) | fixed | A member's new default cancels the orders of a connected FIX session |
| [338](338-each-relay-lacks-another-partition.md) | fixed | A subscriber stays stale in one partition if each relay lacks another |
| [339](339-paused-gateway-rejects-resume-position.md) | fixed | A gateway that was paused during `add-member` terminates a drop copy |
| [340](340-paused-gateway-refuses-new-password.md) | fixed | A gateway that was paused during `rotate-credential` terminates a session |
| [341](341-late-shard-misses-rollback.md) | fixed | A FIX shard that returns late misses a rollback |
| [342](342-cold-start-waits-for-archive.md) | a limit if that replica's journal is the longest; fixed otherwise | A cold start waits for one replica's unreadable archive |
| [343](343-cancel-held-on-ordinary-day.md) | fixed | A FIX cancel of an unknown order waits for an unrelated partition |
| [344](344-backup-hides-two-lost-disks.md) | fixed, up to a stated limit | A restored backup hides the loss of two disks |
| [345](345-copy-elected-beside-unsaved-tail.md) | fixed | A copy's journal is elected if a peer has an unsaved tail |
| [346](346-first-release-day-reports.md) | fixed | `wex order reports` gives a false cause for a day of the first release |
| [347](347-stale-login-in-an-outage.md) | fixed | A restarted client's login in an outage never sets its grace period |
| [348](348-replace-refused-before-replay.md) | fixed | A cancel that names a replace from before the replay finds no order |
| [349](349-restored-login-too-old.md) | fixed | A login from `held-logins` is dated too early |
| [350](350-overtaken-command-misses-partition.md) | fixed | A command that `next-day` overtakes succeeds without an added partition |
| [351](351-overtaken-reference-price.md) | fixed | A reference price that `next-day` overtakes is confirmed, and then reverted |
| [352](352-recovery-voids-fills-after-a-restore.md) | fixed | A recovery must void all that a restored partition has traded |
| [353](353-login-retry-hides-lost-journal.md) | fixed | A failed connection hides the loss of a FIX shard's journals |
| [354](354-relisted-after-end-of-day.md) | fixed | A symbol that is listed again after the end of the day gets its old last price |
| [355](355-publisher-without-the-ended-day.md) | fixed | A publisher without the ended day's directory never serves its ITCH session |
| [356](356-copy-without-its-own-id.md) | fixed, up to a stated limit | The directory ID does not reveal every copy of the cluster |
| [357](357-removed-partition-without-publishers.md) | fixed | Removing a partition whose publishers are down leaves its ITCH session without an end |
| [358](358-owner-rejected-in-an-outage.md) | fixed | In an outage, a replaced host's login ends the session's owner |
| [359](359-stale-path-delay.md) | fixed | An order is accepted after about 20 ms with a small `queuedUs` |
| [360](360-resend-after-lost-journals.md) | fixed | After a halted shard's restart, a resend of that day gets a Reject |
| [361](361-recovery-voids-the-backup.md) | fixed | After a restore and one more election, a recovery voids the backup too |
| [362](362-recovery-hides-the-loss.md) | fixed | A recovery misses a loss whose epoch numbers were used again |
| [363](363-side-cancel-in-mid-replay.md) | fixed | A mass cancel with a Side that finds no order in mid-replay waits for another partition |
| [364](364-notices-omit-lost-reports.md) | fixed | A notice cannot name lost reports whose numbers a kept report has |
| [365](365-repeat-removes-partition-without-publishers.md) | fixed | A repeated `next-day` removes a partition without ending its ITCH session |
| [366](366-commands-retry-after-the-end.md) | fixed | Commands after the end of the day wait for their whole timeout |
| [367](367-resumed-gateway-accepts-revoked-password.md) | fixed | A node that has missed `rotate-credential` accepts the revoked password |
| [368](368-drop-copy-order-after-source-stops-serving.md) | fixed | A live drop copy gets a symbol's events out of order after its source has stopped serving |
| [370](370-burst-tail-accepted-late.md) | fixed | The tail of a large burst is accepted late with a small `queuedUs` |
| [371](371-host-without-halt-marker.md) | fixed | A host that has missed a halt proposes a position past the loss |
| [372](372-old-books-behind-a-slow-path.md) | fixed | Books behind a slow relay or link are old without a stale mark |
| [373](373-probe-reply-inflates-cancel-batches.md) | fixed | A probe's reply makes a gateway forward all held cancels at once |
| [374](374-recovery-after-a-shards-halt.md) | fixed | After a FIX shard has halted a restored partition, the recovery hides the lost reports |
| [375](375-resumed-feed-node-has-old-passwords.md) | fixed | A resumed publisher or relay authenticates with old passwords |
| [376](376-clean-stop-beside-a-recovering-peer.md) | fixed | One cut link and two clean restarts stop a partition |
| [377](377-return-to-a-lagging-parent.md) | fixed | A relay that returns to a lagging parent serves frozen books |
| [378](378-publisher-beside-a-delayed-backup.md) | fixed | A publisher beside a delayed backup stays current with old books |
| [379](379-delayed-login-copy.md) | fixed | A delayed copy of an earlier login replaces the last login's grace period |
| [380](380-stalled-archive-blocks-resume.md) | fixed | A stalled archive withholds the live reports of a session that resumes |
| [381](381-restricted-session-before-replay.md) | fixed | A session past its limits gets "unknown order" before the replay |
| [382](382-resumed-node-retries-late.md) | fixed | After a pause of 10 s or more, a gateway still accepts a revoked password |
| [383](383-old-feed-password-after-a-long-pause.md) | fixed | After a long pause, a publisher or relay still accepts a revoked password |
| [384](384-restore-without-records.md) | fixed | A backup on a machine without `D/started` hides a loss |
| [385](385-rebuilt-replica-lacks-cold-starts.md) | fixed | A replica that was rebuilt after a restore hides the fork |
| [386](386-better-journal-after-halt.md) | fixed | After a halt, a recovery disregards a better journal |
| [387](387-one-read-before-the-refresh.md) | fixed | A resumed node can read a revoked session's requests once |
| [388](388-crash-inside-a-truncation.md) | fixed | A crash inside a truncation makes the journal count as damaged |
| [389](389-login-copy-dated-early.md) | fixed | Over a slow link, the last login's copy is dated too early and discarded |
| [390](390-earlier-release-backup.md) | fixed | A backup from before the upgrade hides a loss |
| [391](391-replay-behind-stalled-read.md) | fixed | Stalled reads of other sessions withhold reports that are in memory |
| [392](392-login-copy-dated-late.md) | fixed | Over a slow link, an earlier login's copy is dated too late and replaces the last login |
| [393](393-restore-reuses-a-match-id.md) | fixed | A restored cluster directory gives a lost fill's match ID to another trade |
| [394](394-resume-with-a-foreign-sequence.md) | fixed | A subscriber that resumes with the previous day's sequences gets no books |
| [395](395-two-lost-fix-gateways.md) | fixed | Two lost FIX gateways cannot be replaced one by one |
| [396](396-grown-value-file-reads-as-zeros.md) | fixed | A value file that grows can read as zeros after a power loss |
| [397](397-resend-trades-late.md) | fixed | The library's resend of an order trades late |
| [398](398-busy-precedes-its-mark.md) | fixed | A gateway dies between a BUSY and its mark |
| [399](399-last-login-of-an-outage.md) | fixed | The last login of an outage is discarded |
| [400](400-connected-login-loses-to-cancel.md) | fixed | A connected member is not told that an earlier setting still holds |
| [401](401-order-command-displaces-member.md) | fixed | `wex order` ends a member's login and turns off its cancel on disconnect |
| [402](402-orders-behind-a-congestion-window.md) | fixed | A surge without faults has a few late orders |
| [403](403-fix-cancel-wait.md) | fixed | A FIX cancel reports the wait since its session's last order |
| [404](404-backdated-entry.md) | fixed | An entry is backdated over a pause of the primary |
| [405](405-fix-logout-behind-a-gap.md) | fixed | A FIX Logout behind a gap gets no ResendRequest |
| [406](406-fix-resent-session-message.md) | fixed | Resent FIX session messages are executed |
| [407](407-fix-void-fills-only-in-news.md) | fixed | Void fills are announced only in News text |
| [408](408-releases-share-a-version.md) | fixed | Releases that cannot work together have the same version |
| [409](409-halt-shown-as-open.md) | fixed | After a cold start, the console shows a halted market as open |
| [410](410-cancel-by-latest-id.md) | fixed | A cancel by an order's latest ID gets NOT_OPEN |
| [411](411-idle-reader-delays-next-day.md) | a stated limit | A connected member that reads nothing delays next-day by minutes |
| [412](412-restart-stops-a-healthy-node.md) | fixed | `wex admin restart` stops a node that cannot start again |
| [413](413-start-waits-for-a-refused-election.md) | fixed | `cluster start` prints "recovering" until its timeout after a restore |
| [414](414-order-without-a-backup.md) | fixed | An idle primary sequences an order 100 ms after both backups died |
| [415](415-late-acknowledgements-in-an-overload.md) | open | In an overload, acknowledgements are more than 5 ms later |
| [416](416-catch-up-after-paused-relays.md) | fixed | A slow subscriber misses the second after a pause of all relays |
| [417](417-fix-busy-after-lost-start-records.md) | fixed | A FIX shard without start records answers busy to an order that took effect |
| [418](418-fix-orders-wait-past-two-syncs.md) | fixed | FIX orders miss a deadline that covers two syncs |
| [420](420-restore-reuses-an-exec-id.md) | fixed | After a restore of copied files, FIX gets no notice of void fills, and ExecIDs repeat |
| [421](421-itch-session-spans-two-histories.md) | fixed | After a restore of copied files, one ITCH session spans two histories |
| [422](422-relay-keeps-a-void-book.md) | fixed | A relay that outlives a restore of copied files keeps a void book |
| [423](423-restore-repeats-an-itch-session-name.md) | fixed | One restore in 26 repeats the ITCH session name |
| [424](424-order-command-skips-the-resume-check.md) | fixed | After a restore of copied files, `wex order` disables the check of a member's resume position |
| [430](430-backup-serves-a-forked-history.md) | fixed | After a restore under running gateways, members get reports of another history |
| [455](455-tcp-subscribers-reconnect-under-loss.md) | open | Packet loss makes TCP subscribers reconnect |
| [460](460-replace-reopens-broken-shares.md) | fixed | A replace after a trade break opens the broken shares again |
| [475](475-failover-ends-the-first-pre-open.md) | fixed | A failover ends the pre-open of a cluster's first day |
| [494](494-fix-pause-after-read.md) | fixed | A pause after a read hides the age of FIX orders |
| [525](525-fix-orders-kept-behind-void-reports.md) | fixed | A promotion keeps FIX orders that their session calls closed |
| [526](526-find-order-shows-a-void-fill.md) | fixed | `find-order` shows a FIX order's void fill as valid |
| [555](555-fix-throughput-in-an-overload.md) | open | A FIX shard's throughput falls in an overload |
| [570](570-former-primary-states-a-queue.md) | fixed | A former primary keeps a gateway's window closed |
| [605](605-one-clock-offset-for-two-primaries.md) | fixed | `wex check` times an order by another primary's clock |
| [610](610-late-catch-up-on-a-slow-edge-relay.md) | fixed | Subscribers of a slow edge relay catch up late |
| [616](616-position-moves-back-before-notice.md) | fixed | A position moves back before its recovery notice is delivered |
| [617](617-cold-election-forgets-a-history.md) | fixed | Repeated cold elections make a peer forget a history |
| [618](618-gateway-forgets-a-lost-entry.md) | fixed | After a second restore, surviving reports are called void |
| [701](701-lost-days-numbers-are-used-again.md) | fixed | After a restore, a lost day's numbers are used again |
| [702](702-promotion-trusts-emptied-replicas.md) | fixed | A promotion takes the answers of emptied replicas as proof |
| [703](703-late-change-undoes-the-fence.md) | fixed | A late change of the configuration undoes the fence |
| [704](704-planned-promotion-loses-data.md) | fixed | A promotion without `--old-site-is-fenced` loses data |
| [705](705-promotion-reads-one-old-replica.md) | fixed | One damaged old replica voids fills that the others have |
| [706](706-old-site-gets-three-seconds.md) | fixed | A slow old site gets 3 s, whatever `--timeout` says |
| [707](707-restarted-standby-discards-saved-entries.md) | fixed | A restarted standby sets aside the last copy of saved entries |
| [708](708-promotion-revives-a-password.md) | fixed | A promotion without loss revives a revoked password |
| [709](709-promotion-denies-its-fence.md) | fixed | A promotion fences the active site, and says that nothing has changed |
| [710](710-promotion-skips-the-node-checks.md) | fixed | A planned switch stops trading for a site that cannot serve |
| [711](711-no-reset-after-empty-fix-journal.md) | fixed | A session that is created after a restore needs no reset |
| [712](712-planned-switch-drops-closing-auctions.md) | fixed | A planned switch during the close drops the remaining closing auctions |
| [713](713-new-site-has-no-mold-channel.md) | fixed | A promoted or restored site silently has no MoldUDP64 channel |
| [714](714-restore-seeds-with-wrong-reports.md) | fixed, as bugs 616 and 618 | After a simulated restore, a reader has wrong or repeated reports |
| [715](715-clone-without-its-own-entry.md) | fixed, in the scenario | The simulator expects the refusal of a clone that has no foreign entry |
| [716](716-standby-never-repairs-its-logs.md) | fixed | A damaged standby replica is never repaired, and blocks a planned switch |
| [717](717-backup-directory-is-not-synced.md) | fixed | A backup's directory entry is not synced |
| [720](720-notice-reads-side-lists-as-orders.md) | fixed | A recovery notice ends all nodes of a FIX shard |
| [721](721-next-day-misjudges-proxied-reader.md) | fixed | `next-day` discards the reports of a member that reads through a backup |
| [722](722-member-wide-cancel-acts-twice.md) | fixed | A member-wide mass cancel acts twice |
| [723](723-snapshot-omits-last-word.md) | fixed | A FIX snapshot can omit the state's last 8 bytes |
| [724](724-one-session-exhausts-fix-state.md) | fixed | One session exhausts a FIX shard's state |
| [725](725-fix-mass-cancel-makes-others-busy.md) | fixed | A large FIX mass cancel makes other members' orders busy |
| [726](726-fix-searches-make-others-busy.md) | fixed | Cancels that need a search on disk make other members' orders busy |
| [727](727-fix-answer-on-the-orders-route.md) | fixed | A replace or cancel is answered on its order's route |
| [728](728-grace-period-follows-wall-clock.md) | fixed | A FIX failover changes a grace period by the hosts' clock difference |
| [740](740-drop-copy-auction-order.md) | fixed | A replayed drop copy has auction fills out of order |
| [741](741-exclusive-drop-copy-gets-nothing.md) | fixed | A drop copy with `REJECT_IF_IN_USE` is accepted and gets no reports |
| [742](742-drop-copy-resumes-from-a-lost-report.md) | fixed | A drop copy's second attempt resumes from a lost report |
| [743](743-tracker-shows-an-open-order-as-refused.md) | fixed | `OrderTracker` shows an open order as refused |
| [744](744-tracker-loses-fills.md) | fixed | `getExecutedQuantity()` loses the fills that cross a replace |
| [745](745-set-quote-adopts-another-order.md) | fixed | `setQuote` takes liquidity, or converts an on-close order |
| [746](746-drop-copy-position-rejected.md) | fixed | A drop copy's valid position is rejected after a lossless restart |
| [747](747-restore-locks-out-a-drop-copy.md) | fixed | A restore locks out a drop copy whose member got an account after the backup |
| [748](748-refused-login-ends-the-session.md) | fixed | A login that is refused as in use ends the member's session |
| [749](749-restore-reverses-a-takeover.md) | fixed | After a restore, a superseded host retakes the session |
| [750](750-all-sessions-cancel-flood.md) | fixed | One member's mass cancels for all its sessions block other members' orders |
| [751](751-drain-refuses-orders.md) | fixed | A gateway's drain gives `BUSY` |
| [760](760-cancels-prolong-auction.md) | fixed | A flood of cancels keeps an auction running, and kills all publishers |
| [761](761-imbalance-stalls-publishers.md) | fixed | One member's on-close orders delay a partition's feeds |
| [762](762-imbalance-reveals-hidden-shares.md) | fixed | A one-share on-close order reveals hidden and reserve orders |
| [763](763-auction-fills-restricted-short-sales.md) | fixed | An auction fills restricted short sales at or below the bid |
| [764](764-auction-exceeds-notional-limit.md) | fixed | Orders that wait for an auction bypass the notional limit |
| [765](765-corrected-date-lifts-rule-201.md) | fixed | Correcting a wrong date lifts Rule 201 |
| [766](766-second-rename-lifts-rule-201.md) | fixed | A second rename lifts Rule 201 |
| [767](767-reference-price-keeps-rule-201.md) | fixed | A new reference price keeps a break from lifting Rule 201 |
| [768](768-market-reopening-cannot-move-earlier.md) | fixed | A market-wide reopening cannot be moved earlier |
| [769](769-collar-cancels-market-orders.md) | fixed | A new issue opens on 100 shares and cancels its market buys |
| [780](780-stale-imbalance-after-extension.md) | fixed | Feeds keep the old indicative price after an extension |
| [781](781-itch-client-voids-an-ended-day.md) | fixed | `ItchClient` declares a valid day void |
| [782](782-itch-keeps-removed-bands.md) | fixed | ITCH never withdraws bands that are removed during a halt |
| [783](783-directory-reads-stall-a-relay.md) | fixed | Directory reads and long requests stall a whole relay |
| [784](784-pacer-delays-catch-up.md) | fixed | Datagram subscribers stay paced after the load eases |
| [785](785-relay-returns-over-a-slow-link.md) | fixed | A relay keeps returning to the parent that it left for lag |
| [786](786-ended-session-refuses-its-earlier-name.md) | fixed | An ended ITCH session refuses its earlier name |
| [787](787-mold-gap-serves-four-readers.md) | fixed | After a restart, MoldUDP64 fills gaps for only four readers every 2 s |
| [788](788-foreign-sequence-never-rejected.md) | fixed | A foreign sequence is never rejected while the connection names others |
| [789](789-glimpse-loses-a-halt-reason.md) | fixed | After the close, GLIMPSE loses a market halt's reason |
| [800](800-removed-member-fix-orders.md) | fixed | `remove-member` hides that day's FIX orders |
| [801](801-incomplete-fix-journal-of-past-day.md) | fixed | `find-order --day` trusts an incomplete FIX journal |
| [802](802-refusal-in-another-partition.md) | fixed | `find-order` omits a refusal in another partition |
| [803](803-past-day-gateway-refusals.md) | fixed | `find-order --day` silently omits gateways' refusals |
| [804](804-break-changes-other-close.md) | fixed | A break after the close changes another symbol's official close |
| [805](805-past-day-released-fix-snapshot.md) | fixed | `find-order --day` fails at an earlier release's FIX snapshot |
| [806](806-export-of-upgrade-day.md) | fixed | `export-trades --day` fails for a day that an earlier release began |
| [807](807-open-ignores-unpublished-edits.md) | fixed | Unpublished edits do not stop `open` |
| [808](808-close-without-prices.md) | fixed | `close` succeeds without `prices.csv` |
| [809](809-restart-ends-early-libraries.md) | fixed | A gateway's restart ends programs of the first two libraries |
| [810](810-check-accuses-earlier-histories.md) | fixed | `wex check` accuses a right history of the third release |
| [811](811-event-order-after-clock-step.md) | fixed | `find-order` lists events in the wrong order after a clock step |
| [812](812-formula-behind-tab.md) | fixed | An export keeps a formula behind a tab or a carriage return |
| [820](820-ready-without-a-full-copy.md) | fixed | Emptying ready replicas in turn loses the day |
| [821](821-truncated-entries-pass-verification.md) | fixed | Truncated entries pass verification, and halt the set |
| [822](822-search-does-not-report-damage.md) | fixed | One damaged bit on the primary breaks `find-order` |
| [823](823-next-day-keeps-a-partial-copy.md) | fixed | `next-day` keeps a partial copy, and the inquiries choose it |
| [824](824-slow-primary-disk-sets-the-pace.md) | fixed | A primary with a slow disk refuses orders, and does not step down |
| [825](825-failed-handover-leaves-its-epoch.md) | fixed | After a failed handover, restarting a backup deposes the primary |
| [830](830-console-hides-paused-symbols.md) | fixed | The console hides symbols that are paused or await their reopening |
| [831](831-console-sums-truncated-rankings.md) | fixed | The console understates the message rates of hot symbols |
| [832](832-console-misreports-two-sites.md) | fixed | The console misreports a promotion, a standby's book and a dead standby |
| [833](833-console-nets-a-break-against-new-trades.md) | fixed | The console subtracts a break from a row of new trades |
| [840](840-former-primary-states-a-queue.md) | fixed | After a failover under load, a gateway refuses most of a normal load |
| [841](841-late-cancel-on-disconnect.md) | fixed | After a gateway's failure, orders trade seconds past their grace period |
| [842](842-short-grace-period-deposes-the-primary.md) | fixed | With many sessions and a short grace period, a gateway's failure deposes the primary |
| [843](843-drop-copy-of-many-sessions.md) | fixed | The drop copy of thousands of sessions cannot replay |
| [844](844-mass-cancel-stalls-opening.md) | fixed | A mass cancel during the opening stalls the partition |
| [845](845-free-sweeps-of-slices.md) | fixed | Free sweeps of reserve orders make other members' orders busy |
| [846](846-restart-concentrates-sessions.md) | fixed | A rolling restart leaves most sessions on one gateway |
| [847](847-borrowed-sessions-never-return.md) | fixed | Sessions that left a slow gateway may never return |
| [848](848-commands-pause-large-replicas.md) | open | Operators' commands make a large partition elect a primary |
| [849](849-drop-copy-after-a-large-recovery.md) | fixed | After a restore, a large member's drop copy is evicted at every login |
| [860](860-replaces-leak-heap.md) | fixed | Replaces leak heap until all publishers exit |
| [861](861-listing-past-the-limit-stops-publishers.md) | fixed | A rename in a full partition stops its publishers for the day |
| [862](862-status-exceeds-a-message.md) | fixed | With many symbols and sessions, `status` and `close` fail |
| [863](863-next-day-fails-after-ending-the-day.md) | fixed | `next-day` ends the day, and then fails on its own plan |
| [864](864-replaces-depose-primary.md) | fixed | Replacing millions of orders deposes healthy primaries |
| [865](865-session-memory-grows-with-symbols.md) | fixed | A session's memory grows with the symbols |
| [870](870-https-key-updates-fill-heap.md) | fixed | One HTTPS connection fills a node's heap |
| [871](871-fix-key-updates.md) | fixed | TLS KeyUpdates make a FIX shard's orders busy, and grow its buffers |
| [900](900-overlapping-promotions.md) | fixed | Two overlapping promotions fence the new standby for good |
| [901](901-promotion-keeps-void-entries.md) | fixed | A forced switch back keeps void entries, and loses the successor's |
| [902](902-old-site-halts-its-successor.md) | fixed | An old site that returns with its own beginning of the day halts its successor |
| [903](903-check-excuses-too-much.md) | fixed | `wex check` calls a run clean that it excused or did not check |
| [920](920-max-floor-discarded.md) | fixed | FIX discards a MaxFloor of at least OrderQty |
| [921](921-filled-status-after-a-break.md) | fixed | A FIX order with broken shares ends as filled |
| [922](922-valid-list-request-rejected.md) | fixed | A valid FIX list request gets a session Reject |
| [923](923-unconsumed-input-counted-twice.md) | fixed | A FIX connection counts unconsumed input as read again |
| [924](924-list-delays-throttled-cancels.md) | fixed | A list delays the cancels of a throttled FIX session |
| [925](925-fix-logon-on-a-renumbered-day.md) | fixed | On a renumbered day, a FIX member never learns that its fills are void |
| [940](940-band-mean-differs-from-plan.md) | fixed | The price bands omit the auction, and can follow an odd lot |
| [941](941-publisher-holds-three-matchers.md) | fixed | A publisher that catches up holds three matchers |
| [942](942-displayed-short-sale-canceled.md) | fixed | An auction cancels a short sale whose shares are all displayed |
| [943](943-superseded-auction-time.md) | fixed | A symbol keeps waiting for a superseded auction time |
| [950](950-slewed-clock-disables-deadline.md) | fixed | After a host's clock is slewed, late orders take effect |
| [951](951-superseded-host-ends-its-standby.md) | fixed | A superseded host's login ends its standby, and both hosts stop |
| [952](952-window-outgrows-its-link.md) | fixed | A gateway whose window has outgrown its link never reaches the partition again |
| [953](953-one-slow-save-extends-admission.md) | fixed | One slow save in a quiet partition makes the next stall admit 280 ms of orders |
| [954](954-idle-gateway-throttles-a-session.md) | fixed | After one large basket, an idle gateway throttles its session |
| [955](955-gateway-queries-exhaust-descriptors.md) | fixed | Gateway queries use up a FIX primary's file descriptors |
| [956](956-itch-client-voids-a-day-at-a-cold-start.md) | fixed | `ItchClient` declares the day void after a cold start that lost nothing |
| [957](957-export-reads-the-next-day.md) | fixed | An export that overlaps `next-day` writes empty trade files |
| [958](958-past-day-reads-a-void-history.md) | fixed | After a restore, `--day` inquiries answer from the void history |
| [959](959-ended-day-lacks-unwritten-output.md) | fixed | An ended day lacks the output that was still unwritten |
| [960](960-deferred-output-fails-inquiries.md) | fixed | Deferred output makes `find-order` fail |
| [961](961-tier-column-ignored.md) | fixed | A column "Tier" is ignored, so no symbol has price bands |
| [962](962-fix-floods-make-others-busy.md) | fixed | Several FIX floods make a quiet member's orders busy |
| [963](963-proxy-clock-decays-behind-backlog.md) | fixed | A member that reads slowly through a backup gets only busy after three minutes |
| [964](964-formats-changed-under-released-numbers.md) | fixed | Formats changed under the numbers of 0.4.0 |
| [965](965-new-member-gets-a-lost-session.md) | fixed | A new member gets a session that the journal has for another |
| [966](966-warm-up-tests-time-out.md) | fixed | The warm-up's tests depend on the host's speed |
| [967](967-repeated-date-reads-a-void-history.md) | fixed | A date that begins again after a restore is read from its void history |
| [968](968-old-publisher-copy-hides-a-session.md) | fixed | An old copy of a publisher's directory displaces a complete ended session |
| [969](969-void-day-with-a-higher-counter.md) | fixed | A void day with a higher counter keeps its date's directory |
| [970](970-damaged-voter-blocks-first-history.md) | fixed | Damage to one replica keeps down a day that two replicas began |
| [975](975-itch-reuses-a-broken-match-number.md) | fixed | ITCH reuses a match number after breaking it |
| [976](976-itch-directory-lacks-tier-and-ipo-flag.md) | fixed | ITCH's directory has no LULD tier and no IPO flag |
| [977](977-mold-source-address.md) | fixed | MoldUDP64 does not send from the relay's address |
| [978](978-itch-client-keeps-void-trades.md) | fixed | `ItchClient` keeps void trades if it reconnects after `next-day` |
| [979](979-long-messages-starve-other-accounts.md) | fixed | One account's long WebSocket messages starve other accounts |
| [990](990-requested-move-tries-one-relay.md) | fixed | A requested move tries only one relay |
| [991](991-tests-give-up-on-busy.md) | fixed | A stalled disk fails any system test that enters an order |
| [1010](1010-long-work-taken-for-a-pause.md) | fixed | A long step of work is taken for a pause |
| [1011](1011-wait-before-a-links-write-not-counted.md) | fixed | An order's wait for the gateway's write is not always counted |
| [1012](1012-deadline-in-a-socket-that-is-never-empty.md) | fixed | Fresh orders miss their deadline in a socket that is never empty |
| [1013](1013-no-credit-behind-a-full-tcp-window.md) | fixed | A session that exceeds its TCP window gets only BUSY |
| [1030](1030-long-peak-refuses-orders.md) | fixed | A long peak refuses orders |
| [1040](1040-credit-ends-in-an-overload.md) | fixed | A gateway ends a session's credit in the middle of its overload |
| [1060](1060-host-answers-from-a-void-day.md) | fixed | A host that has only the void history of a day answers from it |
| [1061](1061-newer-backup-lowers-numbers.md) | fixed | Restoring a newer backup after an older one lowers a day's numbers |
| [1062](1062-promotions-share-a-number.md) | fixed | Two promotions within ten seconds share a recovery number |
| [1063](1063-discarded-entries-share-ids.md) | fixed | A restored copy of a running primary's disk reuses IDs |
| [1064](1064-void-break-only-in-news.md) | fixed | A void trade break reaches FIX only as News text |
| [1065](1065-unfenced-site-trades-on.md) | a [stated limit](../../docs/standby.md#the-old-site) | An old site that is not fenced goes on acknowledging |
| [1066](1066-delayed-login-ends-successor.md) | fixed | A closed login that is delayed on its link ends a successor |
| [1080](1080-fix-shard-stays-behind-after-a-pause.md) | fixed | After a pause in an overload, a FIX shard's cancels fall behind without bound |
| [1100](1100-silence-confirmed-by-21-timers.md) | fixed | Clients that share an event loop notice a frozen relay late |
| [1101](1101-slow-reader-after-a-frozen-relay.md) | fixed | A slow reader is late when its relay freezes as the load eases |
| [1102](1102-no-move-below-a-second-of-lag.md) | fixed | Subscribers stay on a relay that is just under a second late |
| [1103](1103-thread-for-each-name-lookup.md) | fixed | Each connection to a host name starts a thread |
| [1104](1104-clean-verdict-for-unread-data.md) | fixed | `wex check` says "clean" of data that it has not read |
| [1105](1105-shutdown-excuses-late-books.md) | fixed | `wex check` excuses late books by an election after the run |
| [1106](1106-generator-hides-its-late-reads.md) | fixed | The load generator blames the feed for its own late reads |
| [1107](1107-late-until-the-move.md) | open | Some of 250,000 subscribers still catch up late |
| [1120](1120-frozen-publisher-stops-itch.md) | fixed | A frozen publisher stops MoldUDP64 and `ItchClient` for seconds |
| [1121](1121-obsolete-names-hold-mold-replays.md) | fixed | Requests with obsolete session names hold all MoldUDP64 replays |
| [1122](1122-mold-misses-the-end-in-a-failover.md) | fixed | A MoldUDP64 channel drops the day's end while it changes its publisher |
| [1123](1123-itch-client-never-fails.md) | fixed | `ItchClient` never fails while one publisher is down |
| [1124](1124-age-omits-backup-and-sibling.md) | fixed | A book's age omits the delay of a backup and of a sibling |
| [1125](1125-relay-stays-on-its-sibling.md) | fixed | A relay stays on its sibling while only its first publisher is unreachable |
| [1126](1126-ended-session-is-refused-or-called-replaced.md) | fixed | A publisher refuses an ended ITCH session that it could serve, or calls it replaced |
| [1127](1127-session-rebuild-is-a-third-matcher.md) | fixed | A reader's login can give a publisher a third matcher |
| [1128](1128-sweeping-sessions-block-deep-orders.md) | fixed | A few sweeping sessions make every member's deep orders busy |
| [1129](1129-itch-client-keeps-a-lost-day.md) | fixed | `ItchClient` keeps the trades of a day that a restore has lost |
| [1130](1130-tcp-loss-causes-silences.md) | fixed | Moderate packet loss makes TCP subscribers reconnect |
| [1131](1131-relays-lack-different-partitions.md) | open | Books stay stale while each relay lacks another partition |
| [1132](1132-frozen-next-relay.md) | open | A frozen next relay delays a failover by 1.2 s |
| [1133](1133-subscriber-stays-without-its-partition.md) | fixed | A subscriber stays at a relay that lacks its only partition |
| [1134](1134-damaged-ended-session-is-never-rebuilt.md) | fixed | A damaged ITCH session of the previous day is never rebuilt |
| [1140](1140-renegotiation-behind-first-message.md) | fixed | A TLS renegotiation right behind a FIX Logon is not refused |
| [1141](1141-new-member-gets-a-lost-fix-session.md) | fixed | A new member gets a FIX session whose account was lost |
| [1142](1142-fix-restart-grows-with-the-day.md) | open | A FIX gateway's restart grows with the day |
| [1143](1143-failover-rejects-resends-of-the-day.md) | fixed | After a failover to a host whose clock is behind, FIX rejects resends of the day |
| [1160](1160-cancels-wait-for-a-silent-login.md) | fixed | Cancels wait for seconds at a gateway that is silent during a login or a drain |
| [1161](1161-simultaneous-logins-reject-each-other.md) | fixed | Two simultaneous logins with `REJECT_IF_IN_USE` reject each other |
| [1162](1162-drop-copy-listing-never-ends.md) | fixed | A drop copy's `requestOpenOrders` never calls back |
| [1163](1163-tracker-reset-drops-a-listing.md) | fixed | A tracker's reset drops `requestOpenOrders` |
| [1164](1164-slow-primary-chooses-a-stalled-backup.md) | fixed | A slow primary never hands over if its healthiest backup's disk is stalled |
| [1165](1165-frozen-partition-delays-logins.md) | fixed | A frozen partition delays a login without a trading day by seconds |
| [1166](1166-return-queries-exhaust-descriptors.md) | fixed | The queries for a return use up a FIX primary's descriptors |
| [1167](1167-sessions-return-to-a-stalling-gateway.md) | fixed | Sessions return to a stalling gateway without end |
| [1168](1168-work-that-ends-a-hold-not-counted.md) | fixed | A long step at the end of a primary's hold is not counted |
| [1169](1169-wait-behind-a-full-socket-not-counted.md) | open on links that compress, which have a round trip of 400 µs or more | A batch's wait behind a full socket is not counted |
| [1170](1170-short-deadlines-throttle-a-session.md) | fixed | An idle gateway throttles a session with short deadlines |
| [1171](1171-void-rehearsal-day-is-read.md) | fixed | Inquiries read a void day whose date was far ahead of the clock |
| [1172](1172-drained-buffers-escape-the-memory-limit.md) | fixed | A gateway keeps the buffers of past backlogs outside its memory limit |
| [1173](1173-version-2-program-resumes-from-a-lost-report.md) | open | A second program of protocol version 1 or 2 can resume from a lost report |
| [1174](1174-network-delay-throttles-a-session.md) | fixed | A delay of the network makes an idle gateway throttle a session |
| [1175](1175-many-quiet-sessions-saturate-a-gateway.md) | open | Thousands of quiet sessions saturate a gateway |
| [1180](1180-output-of-another-history-is-served.md) | fixed | The output of another history passes as intact |
| [1181](1181-download-needs-a-third-matcher.md) | fixed | A snapshot's download can need a third matcher |
| [1182](1182-duplicate-id-completes-one-order.md) | fixed | `find-order` completes only the first order that an ID names |
| [1183](1183-refused-replace-shows-the-order.md) | fixed | `find-order` shows a refused FIX replace with the order's quantity and price |
| [1184](1184-orders-times-out-or-omits-silently.md) | fixed | `orders` times out while it makes progress, and succeeds without ClOrdIDs |
| [1185](1185-repeated-date-keeps-void-closes.md) | fixed | A date that begins twice publishes the first attempt's official closes |
| [1186](1186-pages-without-login-name-members.md) | fixed | Pages without a login name members |
| [1187](1187-replaying-backup-blocks-the-election.md) | fixed | A backup that still replays its journal can keep a partition without a primary |
| [1188](1188-removed-member-on-a-past-day.md) | fixed | `find-order --day` fails for a removed FIX member whose trade was broken |
| [1189](1189-mold-channel-stops-unnoticed.md) | fixed | A MoldUDP64 channel stops without an alert |
| [1190](1190-undo-of-a-delisting-loses-the-pin.md) | fixed | The printed undo of `delist-symbol` loses the pin |
| [1191](1191-long-admin-requests.md) | fixed | An admin request cannot hold a large configuration |
| [1200](1200-next-day-abandons-slow-reader.md) | fixed | `next-day` discards the reports of a reader whose window opens rarely |
| [1201](1201-repeated-break-names-unknown-fill.md) | fixed, with a limit after the loss of a shard's journals | A repeated break names an ExecID that a drop copy lacks |
| [1202](1202-repeated-news-has-no-upper-bound.md) | fixed | A recovered FIX shard repeats a News that voids later fills too |
| [1203](1203-standby-drops-edited-mold-table.md) | fixed, in the manual | The upgrade step for a standby's MoldUDP64 tables does not last |
| [1204](1204-lost-hosts-undo-restore.md) | fixed | The lost cluster's configuration replaces that of a restored earlier day |
| [1205](1205-lost-day-follower-halts-partition.md) | fixed | A node that returns with the lost day's data halts a restored partition |
| [1206](1206-rehearsal-replaces-original.md) | fixed, before any release | A rehearsal's configuration replaces the original's, and every node stops |
| [1207](1207-fix-link-returns-across-a-cut.md) | fixed, before any release | A FIX session keeps leaving a healthy gateway for one that it cannot reach |
| [1220](1220-check-mistakes-void-reports.md) | fixed | `wex check` cannot tell a promotion's loss from a wrong report or book |
| [1221](1221-check-allows-earlier-histories-too-much.md) | fixed | `wex check` allows the orders of an earlier release 35 ms |
| [1222](1222-simulator-does-not-bound-cancels.md) | fixed | No simulated run could fail `CANCEL_WAIT` |
| [1223](1223-check-blames-the-feed-for-a-pause.md) | open | `wex check` blames the feed for a partition's pause |
| [1224](1224-check-calls-untimed-orders-clean.md) | fixed | `wex check` calls the timing clean although it has not timed all orders |
| [1240](1240-lost-day-host-halts-or-exits.md) | fixed | A host that returns with a lost day halts the set, or cannot start |
| [1241](1241-void-days-that-numbers-miss.md) | fixed | A past day's void copy passes as valid if its number does not show it |
| [1242](1242-returning-gateway-ends-a-session.md) | fixed | A returning old site ends a session that is on its successor's day |
| [1243](1243-lost-site-fences-restored-cluster.md) | fixed | A site of the lost cluster fences the restored one |
| [1244](1244-new-replica-on-a-host-that-is-down.md) | fixed | `next-day --partitions` adds a replica on a host that is down |
| [1245](1245-standby-cannot-initialize-its-archive.md) | fixed | A standby cannot initialize its archive |
| [1246](1246-campaign-expects-a-standby-to-resume.md) | fixed, in the scenario | The promotion campaign expects a standby to resume during its own commit |
