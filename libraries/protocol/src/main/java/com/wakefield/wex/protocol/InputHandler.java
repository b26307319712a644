package com.wakefield.wex.protocol;

/** Consumes the inputs of a journal, in order. */
@FunctionalInterface
public interface InputHandler {
    /** Handles one message of journal.xml. {@code input} is valid only during the call. */
    void onInput(long timestampNs, Frame input);
}
