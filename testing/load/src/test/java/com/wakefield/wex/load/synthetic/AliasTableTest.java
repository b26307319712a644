package com.wakefield.wex.load.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AliasTableTest {
    @Test
    void shouldSampleInProportionToWeightsAndNeverAZeroWeight() {
        AliasTable table = new AliasTable(new double[] {70, 0, 1, 9, 20});
        double[] shares = new double[5];

        new SplittableRandom(1).longs(1_000_000).forEach(bits -> shares[table.sampleIndex(bits)] += 1e-6);

        assertThat(shares).containsExactly(new double[] {0.7, 0, 0.01, 0.09, 0.2}, within(0.002));
        assertThat(shares[1]).isZero();
    }
}
