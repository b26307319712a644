package com.wakefield.wex.matching;

/** The record pools that all books of one engine share. */
record BookStorage(RecordPool orders, RecordPool levels, RecordPool trieNodes) {
    BookStorage(NativeMemory memory) {
        this(
                new RecordPool(memory, Order.BYTES),
                new RecordPool(memory, Level.BYTES),
                new RecordPool(memory, PriceTrie.NODE_BYTES));
    }
}
