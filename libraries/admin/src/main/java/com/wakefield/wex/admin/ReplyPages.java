package com.wakefield.wex.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.protocol.ProtocolException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.function.BiConsumer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Sends a long reply in pages while it is being formatted, so that a node's heap never holds its text. The pages are
 * compressed, because they wait in the connection's send buffer.
 */
final class ReplyPages extends OutputStream {
    private static final int PAGE_LENGTH = 256 * 1024;

    private final ByteArrayOutputStream page = new ByteArrayOutputStream();
    private final BiConsumer<String, String> sender;
    private boolean hasSentPage;

    private ReplyPages(BiConsumer<String, String> sender) {
        this.sender = sender;
    }

    /** Passes the type and the body of each {@link Envelope} of {@code reply} to {@code sender}. */
    static void sendReply(Record reply, BiConsumer<String, String> sender) {
        ReplyPages pages = new ReplyPages(sender);
        JsonRecords.write(reply, pages);
        if (pages.hasSentPage) {
            pages.sendPage();
        }
        sender.accept(Envelope.REPLY, pages.page.toString(UTF_8));
    }

    /** Returns the part of a reply's JSON that a page with {@code body} has. */
    static byte[] decodePage(String body) {
        try (InputStream input = new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(body)))) {
            byte[] bytes = input.readNBytes(PAGE_LENGTH);
            if (input.read() >= 0) {
                throw new ProtocolException("a page of a reply exceeds " + PAGE_LENGTH + " bytes");
            }
            return bytes;
        } catch (IOException | IllegalArgumentException e) {
            throw new ProtocolException("invalid page of a reply: " + e.getMessage());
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
