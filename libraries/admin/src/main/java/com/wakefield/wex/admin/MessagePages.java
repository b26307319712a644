package com.wakefield.wex.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.ProtocolException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Sends a long request or reply in pages while it is being formatted, so that a node's heap never holds its text. The
 * pages are compressed, because they wait in the connection's send buffer.
 */
final class MessagePages extends OutputStream {
    private static final int PAGE_LENGTH = 256 * 1024;

    private final ByteArrayOutputStream page = new ByteArrayOutputStream();
    private final BiConsumer<String, String> sender;
    private boolean hasSentPage;

    private MessagePages(BiConsumer<String, String> sender) {
        this.sender = sender;
    }

    /**
     * Passes the type and the body of each {@link Envelope} of {@code message} to {@code sender}. The last has
     * {@code type}.
     */
    static void sendMessage(String type, Record message, BiConsumer<String, String> sender) {
        MessagePages pages = new MessagePages(sender);
        JsonRecords.write(message, pages);
        if (pages.hasSentPage) {
            pages.sendPage();
        }
        sender.accept(type, pages.page.toString(UTF_8));
    }

    /** The pages of one message, which are consecutive. They stay compressed until the message is parsed. */
    static final class Receiver {
        /** 256 MiB of JSON. */
        private static final int MAX_PAGE_COUNT = 1024;

        private List<String> bodies = new ArrayList<>();

        void addPage(String body) {
            if (bodies.size() == MAX_PAGE_COUNT) {
                throw new ProtocolException("a message exceeds " + MAX_PAGE_COUNT + " pages");
            }
            bodies.add(body);
        }

        /** Returns the JSON of the message whose last envelope has {@code lastBody}, and starts the next message. */
        InputStream takeJson(String lastBody) {
            if (bodies.isEmpty()) {
                return new ByteArrayInputStream(lastBody.getBytes(UTF_8));
            }
            List<String> pages = bodies;
            bodies = new ArrayList<>();
            return new SequenceInputStream(Collections.enumeration(new AbstractList<InputStream>() {
                @Override
                public int size() {
                    return pages.size();
                }

                @Override
                public InputStream get(int index) {
                    return new ByteArrayInputStream(decodePage(pages.get(index)));
                }
            }));
        }
    }

    private static byte[] decodePage(String body) {
        try (InputStream input = new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(body)))) {
            byte[] bytes = input.readNBytes(PAGE_LENGTH);
            if (input.read() >= 0) {
                throw new OperationException("a page exceeds " + PAGE_LENGTH + " bytes");
            }
            return bytes;
        } catch (IOException | IllegalArgumentException e) {
            throw new OperationException("invalid page: " + e.getMessage(), e);
        }
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int start = offset; start < offset + length; ) {
            if (page.size() == PAGE_LENGTH) {
                sendPage();
            }
            int count = Math.min(offset + length - start, PAGE_LENGTH - page.size());
            page.write(bytes, start, count);
            start += count;
        }
    }

    private void sendPage() {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        try (OutputStream output = new DeflaterOutputStream(compressed, deflater)) {
            page.writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot compress a page of " + page.size() + " bytes", e);
        } finally {
            deflater.end();
        }
        page.reset();
        hasSentPage = true;
        sender.accept(Envelope.PAGE, Base64.getEncoder().encodeToString(compressed.toByteArray()));
    }
}
