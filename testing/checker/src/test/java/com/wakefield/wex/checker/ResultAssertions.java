package com.wakefield.wex.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.digest.Violations;

/** Assertions on a {@link CheckResult}. */
final class ResultAssertions {
    private ResultAssertions() {}

    /** Asserts that exactly the {@code expected} promises are violated. */
    static void assertViolates(CheckResult result, Promise... expected) {
        assertThat(result.violations())
                .as(result::toString)
                .extracting(Violations::promise)
                .containsExactlyInAnyOrder(expected);
    }

    static void assertClean(CheckResult result) {
        assertThat(result.isClean()).as(result::toString).isTrue();
    }
}
