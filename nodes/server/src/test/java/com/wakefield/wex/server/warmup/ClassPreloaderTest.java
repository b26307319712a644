package com.wakefield.wex.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class ClassPreloaderTest {
    private static boolean isInitialized;

    static final class UnreferencedClass {
        static {
            isInitialized = true;
        }
    }

    @Test
    void shouldInitializeAnUnreferencedClassOfThePackage() {
        ClassPreloader.initializePackages(ClassPreloaderTest.class);

        assertThat(isInitialized).isTrue();
    }

    @Test
    void shouldListTheSubpackagesOfAJarFile() {
        assertThat(ClassPreloader.listClassNames(Histogram.class))
                .contains("org.HdrHistogram.ConcurrentHistogram", "org.HdrHistogram.packedarray.PackedLongArray");
    }
}
