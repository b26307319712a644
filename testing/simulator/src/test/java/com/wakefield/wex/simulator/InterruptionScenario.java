package com.wakefield.wex.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.simulator.cluster.RunLog;
import com.wakefield.wex.simulator.cluster.SupervisedProcess;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;

/** Cuts the power of one party to a transfer shortly after a log line shows its start, while members trade. */
abstract class InterruptionScenario extends ScriptedScenario {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(2);
    private static final Duration TRIGGER_TIMEOUT = Duration.ofSeconds(5);

    /** The node that loses power. */
    enum Party {
        SOURCE,
        TARGET
    }

    InterruptionScenario() {
        super(true);
    }

    /** The delays, in microseconds, fall within and after a transfer's first round trips. */
    static Stream<Arguments> listInterruptions() {
        return Stream.of(Party.values())
                .flatMap(party -> IntStream.of(100, 2_000).mapToObj(delayUs -> Arguments.of(party, delayUs)));
    }

    /** Cuts the power of {@code victim} {@code delayUs} after the first log line that contains {@code logPattern}. */
    final void interruptAfterLogLine(String logPattern, SupervisedProcess victim, int delayUs) {
        Pattern pattern = Pattern.compile(logPattern);
        AtomicBoolean isTriggered = new AtomicBoolean();
        RunLog log = new RunLog(line -> {
            if (pattern.matcher(line).find() && !isTriggered.getAndSet(true)) {
                simulation.schedule(0, this::sendRequestsAndRetries);
                simulation.schedule(MICROSECONDS.toNanos(delayUs), victim.getHost()::losePower);
            }
        });
        long deadlineNs = simulation.getNowNs() + TRIGGER_TIMEOUT.toNanos();
        log.capture(simulation, () -> {
            while (!isTriggered.get() && simulation.getNowNs() < deadlineNs) {
                runLoad(REQUEST_INTERVAL);
            }
        });
        assertThat(isTriggered).as("a log line with %s", logPattern).isTrue();
        runLoad(Duration.ofMillis(200));
        assertThat(victim.isRunning()).isFalse();
    }

    final void runLoad(Duration duration) {
        for (long count = duration.dividedBy(REQUEST_INTERVAL); count > 0; count--) {
            sendRequestsAndRetries();
            exchange.runFor(REQUEST_INTERVAL);
        }
    }

    private void sendRequestsAndRetries() {
        for (Member member : exchange.getTraders()) {
            member.sendRandomRequests(1);
            member.getGenerator().drawCanceledOrders().forEach(member::send);
            member.getGenerator().getRecentRequests(2).forEach(member::send);
        }
    }
}
