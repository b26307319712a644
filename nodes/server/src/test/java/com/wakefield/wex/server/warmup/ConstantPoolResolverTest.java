package com.wakefield.wex.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.transport.tcp.FrameReader;
import java.io.EOFException;
import org.junit.jupiter.api.Test;

class ConstantPoolResolverTest {
    @Test
    void shouldResolveAClassThatOnlyARareBranchUses() throws ReflectiveOperationException {
        assertThat(ConstantPoolResolver.tryCreate().orElseThrow().resolveClasses(FrameReader.class))
                .contains(EOFException.class);
    }
}
