package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Reports;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.Capacity;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.ReportDecoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order's attributes are in each of its reports, whichever way that takes. */
class OrderAttributesTest {
    private static final Attributes SHORT_SALE = Attributes.NONE
            .withShortSale(ShortSale.SHORT)
            .withCapacity(Capacity.AGENCY)
            .withAccount("A-17")
            .withTag("desk-4");
    private static final String SHORT_SALE_TEXT = " short_sale=short capacity=agency account=A-17 tag=desk-4";

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    @Test
    void shouldRepeatTheAttributesInEveryReportAndNameTheContraMember() {
        Client dropCopy = new Client(TestExchange.DROP_COPY_SESSION);
        Client seller = new Client(1);
        Client buyer = new Client(2);

        seller.enter(1, Side.SELL, SHORT_SALE);
        seller.session.replace(2, 1, ACME, 300, TEN_DOLLARS);
        seller.waitForAnswers();
        buyer.enter(1, Side.BUY, Attributes.NONE);
        buyer.waitForAnswers();
        seller.session.cancel(1, ACME);
        seller.enter(3, Side.BUY, SHORT_SALE);
        seller.waitForAnswers();

        assertThat(seller.describeReports())
                .containsExactly(
                        "ACCEPTED #1" + SHORT_SALE_TEXT,
                        "REPLACED #2" + SHORT_SALE_TEXT,
                        "FILLED #2" + SHORT_SALE_TEXT + " contra_member=member-2",
                        "CANCELED #2" + SHORT_SALE_TEXT,
                        "REJECTED #3" + SHORT_SALE_TEXT);
        assertThat(seller.reports.get(4).reason()).isEqualTo(Reason.INVALID_SIDE);
        assertThat(dropCopy.describeReports()).isEqualTo(seller.describeReports());
        assertThat(buyer.describeReports()).containsExactly("ACCEPTED #1", "FILLED #1 contra_member=member-1");
        assertThat(Reports.getFrameLength(buyer.reports.get(0))).isEqualTo(108);
    }

    @Test
    void shouldKeepEachOrdersAttributesThroughQueuesAFailoverAndAReplayFromDisk() {
        Client member = new Client(1);
        for (int orderId = 1; orderId <= 6_000; orderId++) {
            member.enter(orderId, Side.SELL, createAttributes(orderId));
            if (orderId == 3_100) {
                exchange.pauseNodes(List.of(exchange.getPrimary(0)));
            } else if (orderId % 600 == 0) {
                member.waitForAnswers();
            }
        }
        member.session.massCancel(ACME);
        member.waitForAnswers();

        assertThat(member.reports)
                .filteredOn(report -> report.reportType() != ReportType.MASS_CANCELED)
                .allSatisfy(
                        report -> assertThat(Attributes.copyFrom(report)).isEqualTo(createAttributes(report.orderId())))
                .extracting(ReportDecoder::reportType)
                .contains(ReportType.ACCEPTED, ReportType.BUSY, ReportType.CANCELED);
        member.reports.removeIf(report -> report.reportSequence() == 0);
        Client dropCopy = new Client(TestExchange.DROP_COPY_SESSION);
        exchange.waitUntil(() -> dropCopy.reports.size() == member.reports.size());
        assertThat(dropCopy.describeReports()).isEqualTo(member.describeReports());
    }

    @Test
    void shouldNameTheContraMemberOfARestingOrderAfterAllReplicasRestart() {
        Client seller = new Client(1);
        seller.enter(1, Side.SELL, SHORT_SALE);
        seller.waitForAnswers();

        for (NodeConfig replica : exchange.getReplicas(0)) {
            exchange.getProcess(replica).crash();
            exchange.start(replica);
        }
        exchange.runForMs(2_000);
        Client buyer = new Client(2);
        buyer.enter(1, Side.BUY, Attributes.NONE);
        buyer.waitForAnswers();

        assertThat(seller.describeReports()).endsWith("FILLED #1" + SHORT_SALE_TEXT + " contra_member=member-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"03", "0300", "03010a", "020158", "0d0141", "800141", "030141030141"})
    void shouldRejectAnOrderWithInvalidAttributesAndStayConnected(String hex) {
        PlainMember member = new PlainMember(exchange, 1);

        member.getConnection().send(encodeRequest(Action.ENTER, HexFormat.of().parseHex(hex)));

        ReportDecoder answer = member.waitForAnswer(7);
        assertThat(answer.reportType()).isEqualTo(ReportType.REJECTED);
        assertThat(answer.reason()).isEqualTo(Reason.INVALID_ATTRIBUTE);
        assertThat(Attributes.copyFrom(answer)).isEqualTo(Attributes.NONE);
        assertThat(member.getConnection().isOpen()).isTrue();
    }

    @Test
    void shouldIgnoreThePayloadOfACancel() {
        PlainMember member = new PlainMember(exchange, 1);
        member.enterOrder(ACME);

        member.getConnection().send(encodeRequest(Action.CANCEL, new byte[1_000]));

        assertThat(member.waitForAnswer(7).reportType()).isEqualTo(ReportType.CANCELED);
    }

    private static Attributes createAttributes(long orderId) {
        return orderId % 3 == 0
                ? Attributes.NONE
                : SHORT_SALE.withAccount("A" + orderId % 5).withTag("t" + orderId);
    }

    private static byte[] encodeRequest(Action action, byte[] payload) {
        OrderRequestEncoder message = new OrderRequestEncoder();
        UnsafeBuffer frame = Frame.allocate(message, payload);
        message.request().requestId(7).action(action).symbol(ACME);
        if (action == Action.ENTER) {
            message.request().orderId(1).side(Side.SELL).quantity(100).price(TEN_DOLLARS);
        } else {
            message.request().firstOrderId(1);
        }
        return frame.byteArray();
    }

    /** A session that keeps its whole reports. */
    private final class Client {
        final List<ReportDecoder> reports = new ArrayList<>();
        final TradingSession session;

        Client(int sessionNumber) {
            SessionOptions options = new SessionOptions(
                    exchange.getGatewayEndpoints(), exchange.getCredentials(sessionNumber), TestExchange.TRADING_DAY);
            session = new TradingSession(
                    exchange.getSimulation().startProcess("member").getLoop(),
                    options,
                    report -> reports.add(Reports.decodeFrame(Reports.copyFrame(report))));
            exchange.waitUntil(session::isCaughtUp);
        }

        void enter(long orderId, Side side, Attributes attributes) {
            session.enter(orderId, ACME, side, 100, TEN_DOLLARS, TimeInForce.DAY, OrderFlags.NONE, attributes);
        }

        void waitForAnswers() {
            exchange.waitUntil(() -> session.getUnansweredCount() == 0);
            exchange.runForMs(20);
        }

        List<String> describeReports() {
            return reports.stream()
                    .map(report -> report.reportType() + " #" + report.orderId() + Attributes.copyFrom(report))
                    .toList();
        }
    }
}
