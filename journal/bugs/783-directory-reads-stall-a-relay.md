# Bug 783: directory reads and long requests stall a whole relay

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** While 2,000 WebSocket connections each read a directory of 4,000 symbols once, another account's subscriber was 2.5 to 12 s late. 700 `subscribe` messages of 4,000 symbols cost it 1.4 s.

**Cause.** A message was parsed, and a page encoded anew, inside the read handler. One iteration of the event loop therefore did the work of every ready connection, and the only limit was per connection.

**Fix.** Every WebSocket message after the login, and every binary directory request, is a task in the accounts' round robin, charged by its length or as a page. Waiting messages count against the input quota. A symbol's JSON is encoded once per directory. In the same two reads, the other subscriber was 0.17 and 0.37 s late at most.

**Test.** `SymbolDirectoryFeedTest.shouldSpreadTheWebSocketRequestsOfManyConnectionsOverIterations`.

**Cost.** A relay sends about 15,000 pages and parses 8 MB of JSON a second at most.
