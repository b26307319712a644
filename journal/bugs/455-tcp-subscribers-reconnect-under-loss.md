# Bug 455: packet loss makes TCP subscribers reconnect

Status: open.

**Symptom.** A subscriber that chooses TCP, has over 100 books or is behind a firewall that blocks UDP can leave its relay when heavy packet loss begins. On a congested network the reconnections add to the loss.
It shows no false or unmarked old book meanwhile: a book's age is measured on its own clock, whatever the transport does.

**Cause.** Until a delayed write arrives, TCP's retransmissions look exactly like a dead relay, which it must leave within the second. This is the part of [bug 18](018-reconnections-under-loss.md) that datagrams leave; that file has more attempts.

**Attempts.** A write that ends a silence now shows whether it was retransmitted or its relay had paused. After a retransmission the subscriber waits four times that delay, for a minute.
With 30% loss for 100 s, 30 simulated subscribers moved 18 times instead of 55, and twice instead of 40 times after the first 20 s. The first silence remains, and avoiding that move would break the one-second failover.

Faster retransmissions then removed most moves at 10% loss, and a third at 30% ([bug 1130](1130-tcp-loss-causes-silences.md)). [No policy avoids the rest](../catch-up-limits.md#without-a-fix) and still leaves a frozen relay within the second.

**Test.** `DelayedUpdatesTest.shouldNotReconnectOverTcpBecauseOfPacketLossAlone` is an expected failure. `shouldWaitLongerOverTcpForAMinuteAfterARetransmittedWrite` and `shouldMarkEveryOldBookWhileMostPacketsAreLost` pass.
