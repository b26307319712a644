# Monitoring and the console

Operators need rates, latencies and roles from up to 1,000 nodes, and must see a failover within a second. The nodes' event loops
must not pay for it. All figures are from JDK 17 on 14 cores shared with other builds (load average 18-36), so they are pessimistic.

## How counters leave the event loop

| Option | Verdict |
|---|---|
| The Prometheus library's counters in node code | Not built: an atomic update per message, and a dependency in code that the simulator runs |
| A timer that publishes a snapshot | Not built: it costs the same while nobody looks |
| Plain fields, copied by a task on request | Chosen |

Most figures already existed as protocol state (link sequence numbers, peers' heartbeats), so the order path gained one increment
per busy reply. Histograms are swapped with a second set, where `/latency` used to make the loop allocate new ones.

The guess was a few microseconds per read. A probe over 79 reads gave a median of 104 µs on a gateway and 133 µs on a replica, presumably
because code that runs once a second stays interpreted and cold. Waking the HTTP thread cost the loop as much again (103 and 110 µs), so
that thread now polls a flag. The pass over 2,000 books for the hottest symbols takes 612 µs, which is why publishers do it.

## Garbage is the real cost

The HTTP thread shares the heap, and every collection stops the loop. A gateway at 5,000 messages/s allocates 37 kB/s by itself, so it
collects about every 17 minutes. A scrape adds 190 kB (479 kB with its TLS handshake) and an open console 20 kB/s, which together about
double that frequency. Forcing collections with 450 scrapes over TLS gave these pauses, one run each:

| | Pauses in ms |
|---|---|
| Default | 15.2, 28.5, 10.2, 6.7, 5.8 |
| `-XX:MaxTenuringThreshold=0` | 25.6, 4.4, 2.3, 3.2, 2.2 |

The first scrape leaves 1.0 MB of live objects (2.5 MB with TLS), which each young collection copies again. Hosts with cores to spare now
initialize the library before the collection at start. The TLS share remains. The threshold is unchanged: it promotes short-lived objects
too, and when that leads to a full collection was not measured.

## The HTTP server

The JDK's server needs a thread per open response. A gateway's start, four runs each:

| | CPU s, with C2 | RSS MB | CPU s, C1 only, no pre-touch | RSS MB |
|---|---|---|---|---|
| JDK server | 4.3-5.0 | 185-201 | 2.5-2.8 | 108 |
| Netty | 4.8-5.0 | 193-232 | 2.8 | 115 |
| Netty with a class data archive | 3.2-3.9 | 181-204 | 2.1-2.5 | 100 |

Netty costs about 0.3 s and 7 MB. The archive would more than repay that, but takes 4.7 s to build and is valid only for one JVM and one
set of jars, so the launcher would need a cache. It is not used.

One gateway's metrics showed no full collection after its start. The likely cause is that the JVM skips `System.gc()` while another
thread is in a JNI critical region, as the HTTP thread is when it inflates a class for the first health check. The call now runs on
the HTTP thread.

## The console

Polling 1,000 nodes four times a second would be 4,000 requests/s. Instead each node pushes a sample once a second, and within 50 ms of a
change of role. The serving node copies these lines to the browser unparsed. From the signal until the page's DOM showed the new primary:
162-305 ms after SIGKILL and 117-293 ms after SIGSTOP, five runs each. A frozen primary's last sample still says "primary", so the page
believes only the highest epoch.

With 1,000 mock nodes the serving process took 14-18% of a core. Redrawing every 100 ms kept Chromium's main thread 78% busy (software
rendering); redrawing once a second and on changes of state, with all tree links in one path, 36%.

The book is read as an ordinary subscriber, which needs nothing in publishers and inherits failover and staleness. The price is that trades
are summed per 100 ms. An exact tape would need the ITCH feed of a whole partition for one symbol.

## Installation checks

`wex demo` as the user `nobody`, outside the checkout, on cores that other builds were using:

| Source | Cores, rate | Result |
|---|---|---|
| Archive | 14, the default 70,000/s | FEED_CATCH_UP violated. The load average was 44, and the generator itself ran 5.6 s late |
| Archive; git URL with an empty Maven cache | 14, 5,000/s | Both clean |
| Archive; git URL | 4, the default 20,000/s | Both clean |

The systemd unit passes `systemd-analyze verify`, but has not run under systemd.

## Measured costs

Measured on 14 busy, shared cores with JDK 17:

| | Measured |
|---|---|
| From killing or freezing a primary until the page shows its successor | 117-305 ms (10 runs, 21 nodes, 10,000 messages/s) |
| Event loop time per read | about 0.1 ms on a replica or gateway, 0.6 ms on a publisher with 2,000 symbols |
| Garbage | 0.2 MB per scrape, 0.5 MB with TLS; 20 kB/s while a console is open |
| A console of 1,000 mock nodes | 14-18% of a core on the serving node |
