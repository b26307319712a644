package com.wakefield.wex.admin.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.config.accounts.Secrets;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.SiteTokenDecoder;
import com.wakefield.wex.protocol.codec.SiteTokenEncoder;
import com.wakefield.wex.transport.Connection;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Lets members carry the news of a promotion to a site that cannot reach its successor. A token is a site's generation
 * and an HMAC of it under the cluster secret, so no member can stop a site that has not been replaced.
 */
public final class SiteTokens {
    /** The tokens of an exchange with one site. */
    public static final SiteTokens NONE = new SiteTokens("", Optional::empty, generation -> {});

    private static final int SIGNATURE_LENGTH = 32;
    private static final int LENGTH = Long.BYTES + SIGNATURE_LENGTH;

    private final String secret;
    private final Supplier<Optional<SiteFile>> siteSupplier;
    private final LongConsumer successorListener;

    /** {@code successorListener} gets the generation of each valid token of a later site. */
    public SiteTokens(String secret, Supplier<Optional<SiteFile>> siteSupplier, LongConsumer successorListener) {
        this.secret = secret;
        this.siteSupplier = siteSupplier;
        this.successorListener = successorListener;
    }

    /** Appends this site's {@code SiteToken}, if the exchange has two sites. */
    public void appendToken(Connection connection) {
        siteSupplier
                .get()
                .ifPresent(site -> connection.append(
                        new SiteTokenEncoder(), new UnsafeBuffer(createToken(site, site.generation())), 0, LENGTH));
    }

    /**
     * Starts to fence this site, and returns true, if {@code message} is the {@code SiteToken} of a later one. An
     * invalid token is no error: it may be that of the cluster from which this one was restored.
     */
    public boolean fenceIfReplaced(Frame message) {
        SiteTokenDecoder decoder = message.decode(new SiteTokenDecoder());
        SiteFile site = siteSupplier.get().orElse(null);
        if (site == null || message.getPayloadLength(decoder) != LENGTH) {
            return false;
        }
        byte[] token = new byte[LENGTH];
        message.getBuffer().getBytes(message.getPayloadOffset(decoder), token);
        long generation = ByteBuffer.wrap(token).getLong();
        boolean isReplaced =
                generation > site.generation() && MessageDigest.isEqual(token, createToken(site, generation));
        if (isReplaced) {
            successorListener.accept(generation);
        }
        return isReplaced;
    }

    byte[] createToken(SiteFile site, long generation) {
        byte[] signedText = ("wex-site-" + site.exchangeId() + "-" + generation).getBytes(UTF_8);
        return ByteBuffer.allocate(LENGTH)
                .putLong(generation)
                .put(Secrets.deriveKey(secret, signedText))
                .array();
    }
}
