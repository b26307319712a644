package com.wakefield.wex.matching;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** Converts between engines and snapshots in byte arrays. */
public final class Snapshots {
    private Snapshots() {}

    public static byte[] write(MatchingEngine engine) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        engine.writeSnapshot(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }

    public static void read(MatchingEngine engine, byte[] snapshot) throws IOException {
        engine.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot)));
    }
}
