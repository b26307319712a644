# Bug 871: TLS KeyUpdates make a FIX shard's orders busy, and grow its buffers

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Four connections without a Logon flooded KeyUpdates, and all orders of the shard got busy. A session that read nothing grew its output buffer by 16 to 33 MiB per minute in the same way.

**Cause.** The JDK derives the keys of a KeyUpdate on the calling thread, which is the event loop, and queues a reply. The limits of FIX and of WebSocket count only application data.

**Fix.** That of [bug 870](870-https-key-updates-fill-heap.md). The JDK processes all messages of a record in one call, so the limit takes effect after that record: a connection can cost the KeyUpdates of one record of 16 KiB.

**Test.** `TlsKeyUpdateTest`, for FIX before and after the Logon, and for WebSocket.

**Cost.** As in bug 870.
