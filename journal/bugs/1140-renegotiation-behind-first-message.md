# Bug 1140: A TLS renegotiation right behind a FIX Logon is not refused

Status: fixed.

**Found by.** A review of the threads that use a FIX connection's TLS state.

**Symptom.** The port accepted a TLS 1.2 renegotiation that came in the same read as the connection's first message. While a worker ran its handshake, the session could enable reads, so two threads could use a channel that is not thread-safe.

**Cause.** A task counted as a renegotiation only once a message had been passed on, which happens after the whole read is decrypted.

**Fix.** Any task after the end of the first handshake closes the connection.

**Test.** `TlsHandshakeTaskTest`.

**Cost.** None.
