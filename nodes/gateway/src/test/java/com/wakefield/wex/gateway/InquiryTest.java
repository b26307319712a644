package com.wakefield.wex.gateway;

import static com.wakefield.wex.gateway.TestExchange.ACME;
import static com.wakefield.wex.gateway.TestExchange.TEN_DOLLARS;
import static com.wakefield.wex.gateway.TestExchange.TRADING_DAY;
import static com.wakefield.wex.gateway.TestExchange.ZETA;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.wakefield.wex.admin.inquiry.OrderEvent;
import com.wakefield.wex.admin.inquiry.OrderEvents;
import com.wakefield.wex.admin.inquiry.OrderQuery;
import com.wakefield.wex.client.SessionOptions;
import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.codec.OpenOrdersPageDecoder;
import com.wakefield.wex.protocol.codec.ScanOpenOrdersEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.order.OpenOrderRecords;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawConnection;
import com.wakefield.wex.testsupport.RecordedMetrics;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What partitions and gateways tell an operator about orders. */
class InquiryTest {
    private static final long UNLISTED_SYMBOL = Symbols.encode("NONE");

    @AutoClose
    private final TestExchange exchange = new TestExchange();

    private final EventLoop operatorLoop =
            exchange.getSimulation().startProcess("operator").getLoop();
    private final List<OrderEvent> received = new ArrayList<>();
    private final TradingSession session = new TradingSession(
            exchange.getSimulation().startProcess("member").getLoop(),
            new SessionOptions(exchange.getGatewayEndpoints().subList(0, 1), exchange.getCredentials(1), TRADING_DAY),
            report -> received.add(OrderEvent.copyFrom(report)));

    @BeforeEach
    void waitForLogin() {
        exchange.waitUntil(session::isCaughtUp);
    }

    @Test
    void shouldFindWhatTheMemberReceivedByOrderIdAndByTime() {
        Random random = new Random(1);
        sendRandomRequests(random, 30_000);

        for (int count = 0; count < 50; count++) {
            OrderEvent first = received.get(random.nextInt(received.size()));
            long orderId = first.firstOrderId();
            assertThat(searchPartition(createQuery(orderId, Long.MAX_VALUE)))
                    .isEqualTo(received.stream()
                            .filter(event -> event.firstOrderId() == orderId)
                            .toList());

            long toNs = first.timeNs() + random.nextLong(MILLISECONDS.toNanos(count * count + 1));
            assertThat(searchPartition(new OrderQuery(TRADING_DAY, 1, 0, "", first.timeNs(), toNs, false, 0)))
                    .isEqualTo(received.stream()
                            .filter(event -> event.timeNs() >= first.timeNs() && event.timeNs() <= toNs)
                            .toList());
        }
        assertThat(searchPartition(createQuery(0, Long.MAX_VALUE))).isEqualTo(received);
    }

    @Test
    void shouldEndALongSearchEarlyOnlyAfterTheOrdersLastEvent() {
        for (long orderId = 1; orderId <= 3; orderId++) {
            session.enter(orderId, ACME, Side.BUY, 100, TEN_DOLLARS, TimeInForce.DAY);
        }
        session.cancel(2, ACME);
        // Two reports each, which exceed one page of the search.
        for (long orderId = 4; orderId <= 300_000; orderId++) {
            session.enter(orderId, ACME, Side.BUY, 100, TEN_DOLLARS, TimeInForce.IOC);
            if (orderId % 50 == 0) {
                exchange.waitUntil(() -> session.getUnansweredCount() == 0);
                received.clear();
            }
        }
        session.cancel(3, ACME);
        session.cancel(2, ACME);
        // Once the index is built, the search for order 1 covers the whole day in one page.
        exchange.runForMs(5_000);
        OrderEvents wholeDay =
                exchange.callNode(exchange.getPrimary(0), OrderQuery.SEARCH, createQuery(1, Long.MAX_VALUE));
        assertThat(wholeDay.complete()).isTrue();
        assertThat(wholeDay.searchedUntilNs()).isZero();
        exchange.getProcess(exchange.getPrimary(0)).getHost().getDisk("data").delete("order-id-index.tmp");

        for (long orderId = 1; orderId <= 2; orderId++) {
            OrderEvents page =
                    exchange.callNode(exchange.getPrimary(0), OrderQuery.SEARCH, createQuery(orderId, Long.MAX_VALUE));
            assertThat(page.complete()).isTrue();
            assertThat(page.events()).hasSize((int) orderId);
            assertThat(page.searchedUntilNs()).isBetween(1L, received.get(0).timeNs());
        }
        assertThat(searchPartition(createQuery(3, Long.MAX_VALUE)))
                .extracting(OrderEvent::report)
                .containsExactly("accepted", "canceled");
        assertThat(searchPartition(createQuery(2, Long.MAX_VALUE - 1)))
                .extracting(OrderEvent::report)
                .containsExactly("accepted", "canceled", "not_open");
    }

    @Test
    void shouldKeepASessionsLatestRefusalsAndSaySinceWhen() {
        TestMember other = exchange.logIn(2, 0);
        other.enter(7, UNLISTED_SYMBOL, Side.SELL, 300);
        for (long orderId = 1; orderId <= 20_000; orderId++) {
            session.enter(orderId, UNLISTED_SYMBOL, Side.BUY, 100, TEN_DOLLARS, TimeInForce.DAY);
            if (orderId % 100 == 0) {
                exchange.runForMs(1);
            }
        }
        exchange.waitForAnswers(other);

        OrderEvents kept = searchGateway(2, 7);
        assertThat(kept.events())
                .extracting(
                        OrderEvent::request,
                        OrderEvent::report,
                        OrderEvent::reason,
                        OrderEvent::side,
                        OrderEvent::quantity,
                        OrderEvent::symbol)
                .containsExactly(tuple("enter", "rejected", "unknown_symbol", "sell", 300, UNLISTED_SYMBOL));
        assertThat(kept.events().get(0).timeNs()).isGreaterThan(kept.knownSinceNs());
        assertThat(searchGateway(1, 20_000).events()).hasSize(1);
        assertThat(searchGateway(1, 7).events()).isEmpty();
        assertThat(searchGateway(1, 7).knownSinceNs())
                .isGreaterThan(kept.events().get(0).timeNs());
    }

    @Test
    void shouldListAReserveOrderOnceWithAllOfItsShares() {
        session.enter(
                1, ACME, Side.BUY, 900, TEN_DOLLARS, TimeInForce.DAY, 0, Attributes.NONE.withDisplayQuantity(100));
        session.replace(2, 1, ACME, 800, TEN_DOLLARS);
        exchange.logIn(2).enter(1, ACME, Side.BUY, 100);
        exchange.runForMs(100);

        RawConnection operator = connectToLinkPort();
        operator.send(Frames.encode(new ScanOpenOrdersEncoder(), scan -> scan.symbol(ACME), new byte[] {1 << 1}));
        exchange.waitUntil(
                () -> !operator.getFrames(OpenOrdersPageDecoder.TEMPLATE_ID).isEmpty());

        List<String> orders = new ArrayList<>();
        OpenOrderRecords.decodePage(
                operator.getFrames(OpenOrdersPageDecoder.TEMPLATE_ID).get(0),
                order -> orders.add(order.firstOrderId() + " " + order.orderId() + " " + order.leavesQuantity()));
        assertThat(orders).containsExactly("1 2 800");
    }

    @Test
    void shouldAnswerOrDisconnectAfterAMalformedScan() {
        session.enter(1, ACME, Side.BUY, 100, TEN_DOLLARS, TimeInForce.DAY);
        Random random = new Random(1);
        for (int count = 0; count < 300; count++) {
            byte[] bitmap = new byte[random.nextInt(100)];
            random.nextBytes(bitmap);
            RawConnection operator = connectToLinkPort();

            operator.send(Frames.encode(
                    new ScanOpenOrdersEncoder(),
                    scan -> scan.startIndex(random.nextInt() >> random.nextInt(32))
                            .symbol(random.nextBoolean() ? 0 : random.nextLong()),
                    bitmap));

            exchange.waitUntil(() -> !operator.isOpen()
                    || !operator.getFrames(OpenOrdersPageDecoder.TEMPLATE_ID).isEmpty());
        }
        session.cancel(1, ACME);
        exchange.waitUntil(() -> session.getUnansweredCount() == 0);
        assertThat(received).extracting(OrderEvent::report).containsExactly("accepted", "canceled");
    }

    @Test
    void shouldNameTheBusiestMembersAndSymbolsAlsoWhenSampling() {
        exchange.runForMs(1_000);
        RecordedMetrics.collectFrom(exchange.getNode(exchange.getGateway(0)));
        for (int millisecond = 0; millisecond < 1_000; millisecond++) {
            for (int count = 0; count < 20; count++) {
                session.enter(
                        session.getNextOrderId(),
                        count < 15 ? ZETA : UNLISTED_SYMBOL,
                        Side.BUY,
                        0,
                        TEN_DOLLARS,
                        TimeInForce.DAY);
            }
            exchange.runForMs(1);
        }

        Map<String, Double> metrics = RecordedMetrics.collectFrom(exchange.getNode(exchange.getGateway(0)));

        assertThat(metrics.get("hot_member_messages_per_second session 1")).isBetween(19_000.0, 21_000.0);
        assertThat(metrics.get("hot_symbol_messages_per_second symbol ZETA")).isBetween(14_000.0, 16_000.0);
        assertThat(metrics.keySet())
                .filteredOn(series -> series.startsWith("hot_"))
                .hasSize(2);
    }

    /** All in one partition, and slowly enough that the gateway refuses none. */
    private void sendRandomRequests(Random random, int requestCount) {
        List<Long> firstOrderIds = new ArrayList<>();
        for (int count = 1; count <= requestCount; count++) {
            int price = TEN_DOLLARS + 100 * random.nextInt(-3, 4);
            int choice = firstOrderIds.isEmpty() ? 0 : random.nextInt(4);
            if (choice < 2) {
                firstOrderIds.add(session.getNextOrderId());
                session.enter(
                        session.getNextOrderId(),
                        ACME,
                        choice == 0 ? Side.BUY : Side.SELL,
                        100,
                        price,
                        TimeInForce.DAY);
            } else if (choice == 2) {
                session.replace(
                        session.getNextOrderId(),
                        firstOrderIds.get(random.nextInt(firstOrderIds.size())),
                        ACME,
                        200,
                        price);
            } else {
                session.cancel(firstOrderIds.get(random.nextInt(firstOrderIds.size())), ACME);
            }
            if (count % 20 == 0) {
                exchange.waitUntil(() -> session.getUnansweredCount() == 0);
            }
        }
        exchange.runForMs(10);
    }

    private RawConnection connectToLinkPort() {
        RawConnection operator = RawConnection.connect(
                operatorLoop,
                exchange.getPrimary(0).getEndpoint(Service.LINK),
                new Credentials("wex-admin", exchange.getConfig().clusterSecret()));
        exchange.waitUntil(operator::isOpen);
        return operator;
    }

    private static OrderQuery createQuery(long orderId, long toNs) {
        return new OrderQuery(TRADING_DAY, 1, orderId, "", 0, toNs, false, 0);
    }

    private List<OrderEvent> searchPartition(OrderQuery query) {
        List<OrderEvent> events = new ArrayList<>();
        OrderEvents page = OrderEvents.createPage(List.of(), 0, false);
        while (!page.complete()) {
            page = exchange.callNode(exchange.getPrimary(0), OrderQuery.SEARCH, query.withCursor(page.nextCursor()));
            events.addAll(page.events());
        }
        return events;
    }

    private OrderEvents searchGateway(int sessionId, long orderId) {
        return exchange.callNode(
                exchange.getGateway(0),
                OrderQuery.SEARCH,
                new OrderQuery(TRADING_DAY, sessionId, orderId, "", 0, Long.MAX_VALUE, false, 0));
    }
}
