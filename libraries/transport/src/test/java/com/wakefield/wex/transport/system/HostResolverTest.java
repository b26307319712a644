package com.wakefield.wex.transport.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final int LOOKUP_COUNT = 1_000;

    @Test
    void shouldNotStartAThreadForEachLookup() {
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        HostResolver resolver = new HostResolver(host -> {
            threads.add(Thread.currentThread());
            return InetAddress.getLoopbackAddress();
        });

        for (int index = 0; index < LOOKUP_COUNT; index++) {
            resolver.resolveHost("host-" + index).join();
        }

        assertThat(threads.size()).isLessThan(LOOKUP_COUNT);
    }
}
