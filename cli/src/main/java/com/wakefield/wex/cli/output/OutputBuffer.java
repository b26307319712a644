package com.wakefield.wex.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.agrona.ExpandableArrayBuffer;

/** Collects UTF-8 text for standard output, without a {@link StringBuilder}'s copies and encoding. */
final class OutputBuffer {
    private static final char MAX_ASCII = 0x7f;

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private int length;

    /** Returns the number of characters. */
    int appendNumber(long value) {
        int characterCount = buffer.putLongAscii(length, value);
        length += characterCount;
        return characterCount;
    }

    void appendText(String text) {
        byte[] bytes = reserveBytes(text.length());
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character > MAX_ASCII) {
                appendBytes(text.getBytes(UTF_8));
                return;
            }
            bytes[length + index] = (byte) character;
        }
        length += text.length();
    }

    void appendAscii(char character, int count) {
        byte[] bytes = reserveBytes(count);
        for (int index = 0; index < count; index++) {
            bytes[length++] = (byte) character;
        }
    }

    void appendBytes(byte[] source) {
        System.arraycopy(source, 0, reserveBytes(source.length), length, source.length);
        length += source.length;
    }

    @SuppressWarnings("SystemOut") // The command's writer takes only characters.
    void flush() {
        System.out.write(buffer.byteArray(), 0, length);
        length = 0;
        if (System.out.checkError()) {
            throw new IllegalStateException("cannot write to standard output: it is closed or full");
        }
    }

    private byte[] reserveBytes(int count) {
        buffer.checkLimit(length + count);
        return buffer.byteArray();
    }
}
