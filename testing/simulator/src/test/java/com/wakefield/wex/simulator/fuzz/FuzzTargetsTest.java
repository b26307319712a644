package com.wakefield.wex.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThatNoException;

import com.wakefield.wex.protocol.codec.StreamOpenedEncoder;
import com.wakefield.wex.testsupport.Frames;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each fuzz target on its seeds and on a fixed set of mutations of them, without coverage guidance. The timeout
 * only detects an endless loop.
 */
@Timeout(value = 1_200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FuzzTargetsTest {
    private static final int MUTATIONS_PER_SEED = 300;
    private static final byte[] BOUNDARY_VALUES = {0, 1, Byte.MAX_VALUE, Byte.MIN_VALUE, -1};

    private final SplittableRandom random = new SplittableRandom(1);

    static Set<String> getTargetNames() {
        return FuzzTarget.getFactories().keySet();
    }

    @ParameterizedTest
    @MethodSource("getTargetNames")
    void shouldSurviveMutatedInput(String targetName) {
        assertThatNoException().isThrownBy(() -> {
            try (FuzzTarget target = FuzzTarget.getFactories().get(targetName).get()) {
                for (byte[] seed : target.createSeeds()) {
                    target.runInput(seed);
                    Stream.generate(() -> mutateInput(seed))
                            .limit(MUTATIONS_PER_SEED)
                            .forEach(target::runInput);
                }
            }
        });
    }

    @Test
    void shouldKeepAClientRunningWhenAStreamOpensAtSequenceZero() {
        byte[] input = Frames.encode(new StreamOpenedEncoder(), stream -> stream.nextReportSequence(0));

        assertThatNoException()
                .isThrownBy(() -> ClientFuzzTarget.createForTradingSession().runInput(input));
    }

    private byte[] mutateInput(byte[] seed) {
        byte[] input = Arrays.copyOf(seed, random.nextBoolean() ? seed.length : random.nextInt(1, seed.length));
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            input[random.nextInt(input.length)] = random.nextBoolean()
                    ? BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]
                    : (byte) random.nextInt();
        }
        return input;
    }
}
