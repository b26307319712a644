package com.wakefield.wex.gateway.forwarding;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.gateway.TestExchange;
import com.wakefield.wex.gateway.TimedMember;
import com.wakefield.wex.gateway.TimedMember.Answer;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.testsupport.SimulatedProcess;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway in a long iteration cannot see when an order arrives, so the client library states when it wrote it. */
class WriteTimeTest {
    private static final int STEP_US = 100;

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final SimulatedProcess gateway = exchange.getProcess(exchange.getGateway(0));
    private final SimulatedProcess client = exchange.getSimulation().startProcess("member");
    private final TimedMember member = new TimedMember(exchange, client.getLoop(), exchange.createOptions(1));

    @Test
    void shouldNotCountTheWaitBeforeTheWriteAsAQueue() {
        Answer answer = sendOrderToBusyGateway(3_000, 6_000);

        assertThat(answer.type()).isEqualTo(ReportType.ACCEPTED);
        assertThat(answer.queuedUs()).isBetween(2_800, 3_300);
    }

    @Test
    void shouldCountTheWholeWaitAfterTheWrite() {
        assertThat(sendOrderToBusyGateway(3_000, 8_300).type()).isEqualTo(ReportType.BUSY);
    }

    private Answer sendOrderToBusyGateway(int writeDelayUs, int iterationUs) {
        client.enableWriteDelay();
        gateway.execute(() -> workForUs(gateway, iterationUs));
        client.execute(() -> {
            member.sendOrder();
            workForUs(client, writeDelayUs);
        });
        exchange.runForMs(10);
        return member.takeAnswers().get(0);
    }

    /** Takes short steps, so that the running clock sees no pause. */
    private static void workForUs(SimulatedProcess process, int durationUs) {
        for (int elapsedUs = 0; elapsedUs < durationUs; elapsedUs += STEP_US) {
            process.chargeCpuTime(MICROSECONDS.toNanos(STEP_US));
            process.getLoop().refreshTime();
        }
    }
}
