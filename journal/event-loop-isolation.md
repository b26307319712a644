# Keeping one peer from stopping an event loop

Five separate faults had one shape: something outside a node's control could block or end its only thread.

| Fault | Options | Choice |
|---|---|---|
| An exception while serving one connection ended the node | A `catch` in each of six protocols; one in the socket | In the socket. Its next read fails, so each protocol cleans up as for a broken connection. Links between nodes opt out, since their handlers change replicated state. The simulated network does not catch, so the fuzzers still see every exception |
| A name lookup blocked the loop for as long as the name server took | One resolver thread; a thread per name | A thread per name, and the last known address is used at once. With one thread, a lost host's lookups would queue ahead of a live host's |
| Idle connections to the HTTP port used the descriptors that the journal needed | A fixed limit per port; one total; a dynamic threshold | A port may hold 8 times what is free. One total lets a single port lock out the peers, and fixed limits waste what a relay needs for its subscribers |
| A client could write megabytes of log, synchronously | Logback with a filter; a small SLF4J provider | The provider. Logs are a redirected standard error, so that the JVM's own failures are in them, and a rolling appender would rename the file away from that descriptor. The limit is per statement: a limit in bytes would drop an election's messages during a flood |
| A wait was rounded up to a whole millisecond | See below | A second thread wakes the selector |

## Short timers

Java 17's selector takes whole milliseconds. Sleeping in short steps between polls would delay every socket by half a step, so a
thread sleeps until the deadline and then wakes the selector. Only timers shorter than 10 ms, and write pacing, use it. At first
any wait that would overrun by a tenth did, but the remainder of a long timer is usually short, so idle replicas woke 550 to 700 times a second.

Period of a repeating 250 µs timer on an otherwise idle loop; medians of 4,000 periods, three alternated runs on a busy machine:

| | µs |
|---|---|
| Rounded up | 1,105, 1,112, 1,107 |
| With the thread | 409, 427, 411 (under more load) |
| Waking 50 µs early, for the kernel's timer slack | 358, 366, 354 |

The rest is two wake-ups of a halted virtual CPU. Nodes that spin never wait, so this concerns clients and crowded hosts.
