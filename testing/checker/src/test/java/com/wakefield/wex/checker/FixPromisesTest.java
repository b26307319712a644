package com.wakefield.wex.checker;

import static com.wakefield.wex.checker.ResultAssertions.assertClean;
import static com.wakefield.wex.checker.ResultAssertions.assertViolates;
import static com.wakefield.wex.checker.ScriptedRun.SELLER;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.checker.ScriptedRun.Report;
import com.wakefield.wex.checker.ScriptedRun.Request;
import com.wakefield.wex.checker.digest.Promise;
import com.wakefield.wex.checker.history.FixDelivery;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A FIX session sells to a native one, through a gateway that gives its requests other IDs. */
class FixPromisesTest {
    private static final int FIX_SESSION = SELLER + 1;
    private static final int NATIVE_ID_OFFSET = 1_000;

    private final ScriptedRun run = new ScriptedRun();
    private long lastSeqNum;

    @BeforeEach
    void logOn() {
        run.journalLogin(FIX_SESSION);
        receiveMessage(FixDelivery.LOGON, ++lastSeqNum);
    }

    @Test
    void shouldAcceptEventsAroundReportsThatTheGatewayKeepsToItself() {
        Request order = run.sendOrder(FIX_SESSION, 1, 100);
        forwardRequest(order).forEach(this::deliverEvent);
        forwardRequest(order);
        deliverEvent(buyShares(1));
        forwardRequest(run.sendCancel(FIX_SESSION, 1)).forEach(this::deliverEvent);
        Request lateCancel = run.sendCancel(FIX_SESSION, 1);
        forwardRequest(lateCancel);
        run.refuseRequest(lateCancel, ReportType.NOT_OPEN);

        CheckResult result = run.checkWithJournals();

        assertClean(result);
        assertThat(result.omissions()).isEmpty();
        assertClean(run.checkWithoutJournals());
    }

    @Test
    void shouldAcceptADropCopyThatKnowsNoRequestOrOrderIds() {
        int dropCopy = FIX_SESSION + 1;
        Report accepted = run.journalRequest(run.sendOrder(SELLER, 1, 100)).get(0);
        run.deliverReport(accepted);
        accepted.getEncoder().requestId(0).orderId(0).firstOrderId(0);
        run.getWriter().recordFixMessage(dropCopy, FixDelivery.LOGON, 1, 2, 0);
        run.getWriter().recordReport(dropCopy, accepted.getDecoder(), 0);

        assertClean(run.checkWithJournals());
    }

    @Test
    void shouldAcceptAReplaceWhoseQuantityIsAmendedToWhatHasFilled() {
        int price = enterOrder(1).getDecoder().price();
        deliverEvent(buyShares(1));
        Request replace = run.sendRequest(
                FIX_SESSION,
                request -> request.action(Action.REPLACE)
                        .orderId(2)
                        .firstOrderId(1)
                        .quantity(5)
                        .price(price));
        Report answer = forwardRequest(replace).get(0);
        answer.getEncoder().quantity(10).previousOrderId(1);
        deliverEvent(answer);

        assertClean(run.checkWithJournals());
        assertClean(run.checkWithoutJournals());
    }

    @Test
    void shouldCatchALostFill() {
        enterOrder(1);
        buyShares(1);
        enterOrder(2);

        CheckResult result = run.checkWithJournals();

        assertViolates(result, Promise.DURABILITY);
        assertThat(result.toString()).contains("received nothing", "reportType=FILLED");
    }

    @Test
    void shouldCatchAFillThatIsDeliveredTwice() {
        enterOrder(1);
        Report fill = buyShares(1);
        deliverEvent(fill);
        receiveMessage(FixDelivery.ORIGINAL, ++lastSeqNum);
        run.deliverReport(fill);

        assertViolates(run.checkWithJournals(), Promise.REPORT_SEQUENCE);
    }

    @Test
    void shouldCatchAClOrdIdThatTakesEffectUnderTwoNativeIds() {
        Request order = enterOrder(1);
        forwardRequest(order, 2 * NATIVE_ID_OFFSET).forEach(this::deliverEvent);

        assertViolates(run.checkWithJournals(), Promise.SINGLE_EFFECT);
    }

    @Test
    void shouldCatchABusyOrderThatTookEffectWithoutAReport() {
        enterOrder(1);
        Request order = run.sendOrder(FIX_SESSION, 2, 100);
        forwardRequest(order);
        run.refuseRequest(order, ReportType.BUSY);
        enterOrder(3);

        assertViolates(run.checkWithJournals(), Promise.DURABILITY);
    }

    @Test
    void shouldAcceptRequestIdsThatAreDigests() {
        forwardWithDigest(run.sendOrder(FIX_SESSION, 1, 100), -1);
        forwardWithDigest(run.sendOrder(FIX_SESSION, 2, 100), -2);

        assertClean(run.checkWithJournals());
    }

    @Test
    void shouldCatchReorderedRequestsWhoseIdsAreDigests() {
        forwardWithDigest(run.sendOrder(FIX_SESSION, 1, 100), -3);
        Request cancel = run.sendCancel(FIX_SESSION, 1);
        forwardWithDigest(run.sendOrder(FIX_SESSION, 2, 100), -2);
        forwardWithDigest(cancel, -1);

        CheckResult result = run.checkWithJournals();

        assertViolates(result, Promise.REQUEST_INTEGRITY);
        assertThat(result.toString()).contains("not in the order sent");
    }

    @Test
    void shouldCatchAChangedTimeInForce() {
        Request order = run.sendOrder(FIX_SESSION, 1, 100);
        order.getEncoder().timeInForce(TimeInForce.IOC);
        forwardRequest(order).forEach(this::deliverEvent);

        assertViolates(run.checkWithJournals(), Promise.REQUEST_INTEGRITY);
    }

    @Test
    void shouldCatchACancelThatIsMappedToAnotherOrder() {
        enterOrder(1);
        enterOrder(2);
        Request cancel = run.sendCancel(FIX_SESSION, 1);
        cancel.getEncoder().firstOrderId(2);
        Report answer = forwardRequest(cancel).get(0);
        answer.getEncoder().orderId(1).firstOrderId(1);
        deliverEvent(answer);

        assertViolates(run.checkWithJournals(), Promise.REQUEST_INTEGRITY);
    }

    @Test
    void shouldCatchAGatewayThatHasForgottenAnOpenOrder() {
        enterOrder(1);
        run.refuseRequest(run.sendCancel(FIX_SESSION, 1), ReportType.NOT_OPEN);

        assertViolates(run.checkWithJournals(), Promise.CANCEL_ADMISSION);
    }

    @Test
    void shouldAcceptAGapAtLogonThatIsResentAndGapFilled() {
        receiveMessage(FixDelivery.LOGON, 5);
        receiveMessage(FixDelivery.RESENT, 2);
        run.getWriter().recordFixMessage(FIX_SESSION, FixDelivery.RESENT, 3, 6, 0);
        receiveMessage(FixDelivery.ORIGINAL, 6);

        assertClean(run.checkWithJournals());
    }

    @ParameterizedTest
    @CsvSource({"LOGON, 1", "LOGON, 3", "ORIGINAL, 1", "ORIGINAL, 3"})
    void shouldCatchAReusedOrMissingSeqNum(FixDelivery delivery, long msgSeqNum) {
        receiveMessage(delivery, msgSeqNum);

        assertViolates(run.checkWithoutJournals(), Promise.FIX_SEQUENCE);
    }

    private Request enterOrder(long orderId) {
        Request order = run.sendOrder(FIX_SESSION, orderId, 100);
        forwardRequest(order).forEach(this::deliverEvent);
        return order;
    }

    /** Trades with the FIX session's order, and returns that order's fill without delivering it. */
    private Report buyShares(long orderId) {
        List<Report> reports = run.journalRequest(run.sendOrder(ScriptedRun.BUYER, orderId, 10));
        run.deliverReport(reports.get(0));
        run.deliverReport(reports.get(2));
        return reports.get(1);
    }

    private List<Report> forwardRequest(Request request) {
        return forwardRequest(request, NATIVE_ID_OFFSET);
    }

    private List<Report> forwardRequest(Request request, long idOffset) {
        RequestDecoder sent = request.getDecoder();
        Request forwarded = new Request(
                FIX_SESSION, new UnsafeBuffer(request.bytes().byteArray().clone()));
        RequestEncoder encoder = forwarded.getEncoder().requestId(sent.requestId() + idOffset);
        if (sent.action() != Action.ENTER) {
            encoder.firstOrderId(sent.firstOrderId() + idOffset);
        }
        if (sent.action() != Action.CANCEL) {
            encoder.orderId(sent.orderId() + idOffset);
        }
        return run.journalRequest(forwarded);
    }

    private void forwardWithDigest(Request request, long digest) {
        long requestId = request.getDecoder().requestId();
        request.getEncoder().requestId(digest);
        Report answer = run.journalRequest(request).get(0);
        answer.getEncoder().requestId(requestId);
        deliverEvent(answer);
    }

    private void deliverEvent(Report event) {
        ReportDecoder journaled = event.getDecoder();
        event.getEncoder()
                .requestId(journaled.requestId() % NATIVE_ID_OFFSET)
                .orderId(journaled.orderId() % NATIVE_ID_OFFSET)
                .firstOrderId(journaled.firstOrderId() % NATIVE_ID_OFFSET);
        receiveMessage(FixDelivery.ORIGINAL, ++lastSeqNum);
        run.deliverReport(event);
    }

    private void receiveMessage(FixDelivery delivery, long msgSeqNum) {
        run.getWriter().recordFixMessage(FIX_SESSION, delivery, msgSeqNum, msgSeqNum + 1, 0);
    }
}
