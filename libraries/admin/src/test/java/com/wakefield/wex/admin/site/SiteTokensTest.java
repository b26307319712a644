package com.wakefield.wex.admin.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.SiteFile;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.SiteTokenEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SiteTokensTest {
    private static final SiteFile SITE = new SiteFile(7, 5, SiteFile.Role.ACTIVE, List.of());

    private final List<Long> successors = new ArrayList<>();
    private final SiteTokens tokens = new SiteTokens("secret", () -> Optional.of(SITE), successors::add);

    @Test
    void shouldFenceOnlyForALaterGeneration() {
        assertThat(showToken(tokens.createToken(SITE, 4))).isFalse();
        assertThat(showToken(tokens.createToken(SITE, 5))).isFalse();
        assertThat(showToken(tokens.createToken(SITE, 6))).isTrue();

        assertThat(successors).containsExactly(6L);
    }

    @Test
    void shouldIgnoreTheTokenOfARestoredCopyOrOfAnotherSecret() {
        SiteFile copy = new SiteFile(8, 6, SiteFile.Role.ACTIVE, List.of());

        assertThat(showToken(tokens.createToken(copy, 6))).isFalse();
        assertThat(showToken(new SiteTokens("other", Optional::empty, successors::add).createToken(SITE, 6)))
                .isFalse();
        assertThat(successors).isEmpty();
    }

    @Test
    void shouldIgnoreATokenWithAnyBitChangedOrOfAnyOtherLength() {
        byte[] token = tokens.createToken(SITE, 6);

        for (int bitIndex = 0; bitIndex < token.length * Byte.SIZE; bitIndex++) {
            byte[] changed = token.clone();
            changed[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThat(showToken(changed)).isFalse();
        }
        for (int length = 0; length < 2 * token.length; length++) {
            assertThat(showToken(Arrays.copyOf(token, length))).isEqualTo(length == token.length);
        }
    }

    private boolean showToken(byte[] token) {
        return tokens.fenceIfReplaced(new Frame().wrap(Frame.allocate(new SiteTokenEncoder(), token), 0));
    }
}
