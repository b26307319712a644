package com.wakefield.wex.client.feed;

/** How a {@link FeedClient} gets its books. It logs in and subscribes over TCP in either case. */
public enum FeedTransport {
    /** As UDP datagrams while those arrive and the client has at most 100 books, and otherwise over TCP. */
    AUTO,

    /** Always over TCP. That needs one socket less, but a relay can serve fewer such subscribers. */
    TCP
}
