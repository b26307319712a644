package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.message.FixReason;
import com.wakefield.wex.fix.message.WexTags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A member that sends random requests, and checks what it gets against its native drop copy. */
final class RandomTrader {
    private final TestExchange exchange;
    private final RandomGenerator random;
    private final RecoveringInitiator session;
    private final RecoveringInitiator dropCopy;
    private final List<String> requests = new ArrayList<>();
    private final List<String> orders = new ArrayList<>();
    private final Map<String, String> trueEventsByExecId = new LinkedHashMap<>();

    RandomTrader(TestExchange exchange, int memberNumber) {
        this.exchange = exchange;
        this.random = exchange.getSimulation().getRandom().split();
        this.session = new RecoveringInitiator(exchange, "fix-" + memberNumber);
        this.dropCopy = new RecoveringInitiator(exchange, "fix-drop-copy-" + memberNumber);
        exchange.logInNatively(exchange.getAccount("drop-copy-" + memberNumber).credentials(), report -> {
            if (report.symbolSequence() != 0) {
                trueEventsByExecId.put(
                        report.session() + "-" + report.partition() + "-" + report.reportSequence(),
                        report.symbolSequence() + " " + report.leavesQuantity());
            }
        });
    }

    RecoveringInitiator getSession() {
        return session;
    }

    void sendRandomRequest() {
        String clOrdId = "|11=request-" + requests.size();
        String terms = "|38=" + random.nextInt(1, 200) + "|44=10.0" + random.nextInt(4);
        String request = switch (orders.isEmpty() ? -1 : random.nextInt(20)) {
            case 0 -> "35=q|530=7" + clOrdId;
            case 10 -> "35=q|530=7|54=" + random.nextInt(1, 3) + clOrdId;
            case 1, 2 -> pickRecent(requests);
            case 3, 4, 5, 6 -> pickRecent(orders).replace("|11=", "|41=") + "|35=F" + clOrdId;
            case 7, 8, 9 -> pickRecent(orders).replace("|11=", "|41=") + "|35=G" + clOrdId + terms;
            default -> {
                orders.add("35=D|40=2|55=" + (random.nextBoolean() ? "ACME" : "ZETA") + "|54=" + random.nextInt(1, 3)
                        + clOrdId + terms);
                yield orders.get(orders.size() - 1);
            }
        };
        requests.add(request);
        session.sendRequest(request);
    }

    boolean hasAllAnswers() {
        return listAnswers().size() >= requests.size();
    }

    boolean hasAllEvents() {
        return Stream.of(session, dropCopy)
                .allMatch(receiver -> listEvents(receiver).size() >= trueEventsByExecId.size());
    }

    void verifyHistory() {
        for (RecoveringInitiator receiver : List.of(session, dropCopy)) {
            List<Map<Integer, String>> events = listEvents(receiver);
            assertThat(sortByPartition(events.stream().map(event -> event.get(FIX44Tags.ExecID))))
                    .isNotEmpty()
                    .isEqualTo(sortByPartition(trueEventsByExecId.keySet().stream()));
            assertThat(events)
                    .allMatch(event -> (event.get(WexTags.SYMBOL_SEQUENCE) + " " + event.get(FIX44Tags.LeavesQty))
                            .equals(trueEventsByExecId.get(event.get(FIX44Tags.ExecID))));
        }
        assertThat(listAnswers().stream().map(RandomTrader::getClOrdId).sorted().toList())
                .as("one answer for each request")
                .isEqualTo(requests.stream()
                        .map(FixText::parseFields)
                        .map(RandomTrader::getClOrdId)
                        .sorted()
                        .toList());
        assertThat(listAnswers())
                .filteredOn(answer -> !hasReason(answer, FixReason.DUPLICATE_CL_ORD_ID))
                .map(RandomTrader::getClOrdId)
                .doesNotHaveDuplicates();
        verifyCancels();
    }

    /** No cancel may be refused, lost or overtake its order, so each order that was named by one ends up closed. */
    private void verifyCancels() {
        Map<String, String> firstClOrdIdsByOpenOrderId = new HashMap<>();
        for (Map<Integer, String> event : listEvents(session)) {
            firstClOrdIdsByOpenOrderId.putIfAbsent(event.get(FIX44Tags.OrderID), getClOrdId(event));
            if (event.get(FIX44Tags.LeavesQty).equals("0")) {
                firstClOrdIdsByOpenOrderId.remove(event.get(FIX44Tags.OrderID));
            }
        }
        assertThat(requests)
                .filteredOn(request -> request.contains("35=F"))
                .noneMatch(cancel -> firstClOrdIdsByOpenOrderId.containsValue(
                        FixText.parseFields(cancel).get(FIX44Tags.OrigClOrdID)));
        List<String> distinctRequests = requests.stream().distinct().toList();
        for (String order : orders) {
            Map<Integer, String> fields = FixText.parseFields(order);
            if (firstClOrdIdsByOpenOrderId.containsValue(getClOrdId(fields))) {
                assertThat(distinctRequests.subList(distinctRequests.indexOf(order), distinctRequests.size()))
                        .noneMatch(later -> later.startsWith("35=q|530=7|54=" + fields.get(FIX44Tags.Side)));
            }
        }
    }

    /** Leaves out the unsolicited reports: fills, and the orders of a mass cancel. */
    private List<Map<Integer, String>> listAnswers() {
        return session.getDeliveredMessages().stream()
                .filter(message -> message.containsKey(FIX44Tags.OrigClOrdID)
                        || !Set.of("F", "4").contains(message.getOrDefault(FIX44Tags.ExecType, "")))
                .toList();
    }

    private String pickRecent(List<String> texts) {
        return exchange.pickRandom(texts.subList(Math.max(0, texts.size() - 10), texts.size()));
    }

    private static List<Map<Integer, String>> listEvents(RecoveringInitiator receiver) {
        return receiver.getDeliveredMessages().stream()
                .filter(message -> message.containsKey(WexTags.SYMBOL_SEQUENCE))
                .toList();
    }

    private static List<String> sortByPartition(Stream<String> execIds) {
        return execIds.sorted(Comparator.comparing(execId -> execId.substring(0, execId.lastIndexOf('-'))))
                .toList();
    }

    private static String getClOrdId(Map<Integer, String> message) {
        return message.get(FIX44Tags.ClOrdID);
    }

    private static boolean hasReason(Map<Integer, String> message, FixReason reason) {
        return Short.toString(reason.getCode()).equals(message.get(WexTags.REASON_CODE));
    }
}
