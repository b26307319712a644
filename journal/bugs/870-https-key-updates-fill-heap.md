# Bug 870: one HTTPS connection fills a node's heap

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A client without credentials read nothing, requested `/health`, and sent TLS 1.3 KeyUpdates. The heap grew by 2-3 MB/s.

**Cause.** Each KeyUpdate queued a reply below the HTTP server's limits. The request canceled the connection's only timeout, and the close waited for the response to be written.

**Fix.** Every TLS port uses a `ServerSslEngine`, which limits the bytes of records without application data: 32 KiB for the handshake, and then 512 at once and 32 per second. An HTTP connection other than an event stream is closed after 60 s, without waiting for its output.

**Test.** `TlsKeyUpdateTest.shouldCloseAnHttpConnection`.

**Cost.** A peer may update its keys about once a second, and a response must be read within 60 s.
