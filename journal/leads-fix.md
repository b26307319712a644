# Suspicions about the FIX gateway and TLS

Those that proved true are bugs 1140 and up.

| Suspicion | Evidence |
|---|---|
| A read with two proxy frames decrypts the second while a worker runs the first one's handshake task | `HandshakeScheduler` submits a task only from the loop's task queue, so after the read, and the socket is not read again until it ends. The exception was [bug 1140](bugs/1140-renegotiation-behind-first-message.md) |
| A replace to below an order's broken shares reports it as filled with CumQty 0 | It has OrdStatus 4 since bug 921: `RecoveryNoticeTest.shouldNotCallAnOrderFilledThatIsReplacedToBelowItsBrokenShares` |
| A TLS peer can grow an `OutputBuffer` until its capacity overflows | `MessageSender` stops at 256 KiB and `ProxyLink` at 4 MiB. Replies to KeyUpdates add about 32 bytes per second at most, since bug 871 |
| A session's routes grow although it confirms its reports | True, but they count toward its share of the memory, and `GrowthThrottle` bounds the rest (bug 724) |
| An automatic move of a session triggers its cancel on disconnect | `SlowMachineTest.shouldNotCancelOnDisconnectInAMove`. A shard's links state at least 5 s of grace |
| A distant member gets `BUSY` because of its distance | `DeadlineTest.shouldNotRefuseTheOrdersOfADistantMember`. The simulator has no TCP slow start, so one real run with 11% at 300 ms remains unexplained |
| `wex check` blames the feed if the primary's clock differs from the subscribers' | True, and [stated](../docs/checking.md) among the checker's limits. It is no fault of the exchange |
