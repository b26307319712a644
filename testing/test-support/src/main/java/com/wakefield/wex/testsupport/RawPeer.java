package com.wakefield.wex.testsupport;

/** One end of a connection that sends arbitrary bytes and records what it receives. */
public interface RawPeer {
    /** Sends {@code bytes} as soon as the connection accepts them. */
    void send(byte[] bytes);

    void close();

    boolean isClosed();

    /** Returns text that contains the other end's explanation, once that end has closed the connection. */
    String getCloseText();
}
