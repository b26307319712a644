package com.wakefield.wex.fix.message;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.FixText;
import com.wakefield.wex.fix.TestExchange;
import com.wakefield.wex.fix.TestInitiator;
import com.wakefield.wex.fix.dictionary.FieldRule;
import com.wakefield.wex.fix.dictionary.FieldUse;
import com.wakefield.wex.fix.dictionary.FixDictionary;
import com.wakefield.wex.fix.message.StandardFields.Sample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends every field of FIX 4.4 in each supported message type, and compares the outcome with docs/fix.md. */
class FieldCoverageTest {
    private static final Set<Integer> IMPLEMENTED_TAGS = readGuideTags("Implemented");
    private static final Set<Integer> TAGS_WITHOUT_EFFECT = readGuideTags("Without effect");

    /** The fields that determine what trades, how much, at what price, when, where or how visibly. */
    private static final List<Integer> EXECUTION_TAGS = List.of(
            15, 18, 22, 38, 40, 44, 48, 54, 55, 59, 63, 64, 65, 75, 91, 99, 100, 110, 111, 114, 126, 128, 152, 167, 168,
            192, 200, 201, 202, 207, 210, 211, 213, 218, 231, 232, 236, 336, 386, 388, 389, 423, 432, 454, 460, 461,
            464, 516, 541, 586, 640, 711, 762, 835, 847, 849, 854, 5005);

    /** The standard values of an order's implemented fields that are accepted. Each other one must be refused. */
    private static final List<String> ACCEPTED_ORDER_VALUES = List.of(
            "18=6", "22=8", "40=1", "40=2", "54=1", "54=2", "54=5", "54=6", "59=0", "59=3", "59=4", "59=7", "63=0",
            "81=0", "114=N", "121=N", "167=CS", "423=2", "460=5", "528=A", "528=G", "528=I", "528=P", "528=R", "528=W",
            "775=0", "854=0");

    /** Every message has these, or its other fields depend on them. SessionProtocolTest covers them. */
    private static final Set<Integer> SESSION_TAGS = Set.of(8, 9, 10, 34, 35, 43, 49, 52, 56, 97, 122);

    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");
    private int requestCount;

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldDocumentTheFieldsOfTheDictionaryAndNoInstructionAsWithoutEffect() {
        assertThat(IMPLEMENTED_TAGS).isEqualTo(listDictionaryTags("ADG0124qH", FieldUse.IMPLEMENTED));
        assertThat(TAGS_WITHOUT_EFFECT)
                .isEqualTo(listDictionaryTags("ADG", FieldUse.IGNORED))
                .doesNotContainAnyElementsOf(EXECUTION_TAGS);
    }

    @Test
    void shouldKnowTheTagsAndMessageTypesOfTheStandard() {
        assertThat(IntStream.range(-1, 5_000).filter(FixDictionary.INSTANCE::isDefinedTag))
                .containsExactlyInAnyOrderElementsOf(StandardFields.listTags());
        assertThat(StandardFields.listMsgTypes()).allMatch(FixDictionary::isStandardMsgType);
    }

    @Test
    void shouldImplementIgnoreOrRefuseEachFieldOfANewOrder() {
        Set<String> acceptedValues = new TreeSet<>();
        for (Sample sample : listSamples("D", FIX44Tags.ClOrdID, FIX44Tags.Symbol, FIX44Tags.SymbolSfx)) {
            String terms = sample.text().equals("40=1") ? "38=100" : "38=100|40=2|44=10";
            if (sample.text().equals("59=2")) {
                // The partition refuses it, because the market is past its opening.
                sendSample("D", "11=" + createClOrdId() + "|55=ACME|54=1|" + terms, sample);
                member.expectMessage("150=8|103=11|5002=26|58=trading phase");
            } else if (isOrderAccepted("D", "55=ACME|54=1|" + terms, sample, "150=0")) {
                if (IMPLEMENTED_TAGS.contains(sample.tag())) {
                    acceptedValues.add(sample.text());
                }
                member.send("35=q|530=7|11=" + createClOrdId());
                member.expectMessage("150=4|14=0");
                member.expectMessage("35=r");
            }
        }

        assertThat(Stream.of("38=5", "44=5", "1=5", "526=5").allMatch(acceptedValues::remove))
                .isTrue();
        assertThat(acceptedValues).containsExactlyInAnyOrderElementsOf(ACCEPTED_ORDER_VALUES);
    }

    @Test
    void shouldImplementIgnoreOrRefuseEachFieldOfAReplace() {
        member.enterOrder("11=target");
        for (Sample sample : listSamples("G", FIX44Tags.ClOrdID, FIX44Tags.OrigClOrdID, FIX44Tags.SymbolSfx)) {
            if (isOrderAccepted("G", "41=target|55=ACME|54=1|38=100|40=2|44=10", sample, "150=5")
                    && IMPLEMENTED_TAGS.contains(sample.tag())) {
                assertThat(sample.text())
                        .matches(text -> ACCEPTED_ORDER_VALUES.contains(text) || text.matches("(38|44|526)=5"))
                        .doesNotMatch("(1|18|528)=.*|40=1|54=[^1]|59=[^0]");
            }
        }
    }

    @Test
    void shouldCancelWhateverOtherFieldsACancelHas() {
        for (Sample sample : listSamples("F", FIX44Tags.ClOrdID, FIX44Tags.OrigClOrdID)) {
            String target = createClOrdId();
            member.enterOrder("11=" + target);
            sendSample("F", "11=" + createClOrdId() + "|41=" + target, sample);
            member.expectMessage("150=4|41=" + target);
        }
    }

    @Test
    void shouldCancelAllOrdersWhateverOtherFieldsAMassCancelHas() {
        for (Sample sample : listSamples("q", FIX44Tags.ClOrdID, FIX44Tags.MassCancelRequestType)) {
            sendSample("q", "11=" + createClOrdId() + "|530=7", sample);
            member.expectMessage(
                    sample.text().matches("54=[^1256]")
                            ? "35=r|531=0|58=unsupported field or value: tag 54 (Side)"
                            : "35=r|531=7");
        }
    }

    @Test
    void shouldReportTheStatusWhateverOtherFieldsTheRequestHas() {
        member.enterOrder("11=target");
        for (Sample sample : listSamples("H", FIX44Tags.ClOrdID)) {
            sendSample("H", "11=target|55=ACME|54=1", sample);
            member.expectMessage("150=I|39=0");
        }
    }

    @Test
    void shouldImplementIgnoreOrRefuseEachFieldOfALogon() {
        for (Sample sample : listSamples("A", FIX44Tags.Password, FIX44Tags.ResetSeqNumFlag)) {
            member.reconnect();
            member.nextSeqNum = 1;
            String password = exchange.getAccount("fix-1").credentials().password();
            sendSample("A", "98=0|108=30|141=Y|554=" + password, sample);
            Map<Integer, String> reply = member.expectMessage("");
            if (reply.get(FIX44Tags.MsgType).equals("A")) {
                assertDocumented(sample);
                assertThat(sample.text()).doesNotMatch("464=Y|98=[^0]");
            } else {
                assertThat(reply.get(FIX44Tags.Text)).startsWith("tag " + sample.leadingTag() + " ");
            }
        }
    }

    /** Only the fields in {@code body} matter in these messages. */
    @ParameterizedTest
    @CsvSource({"0, 112=a", "1, 112=a", "2, 7=99999|16=0", "3, 45=1", "4, 123=Y|36=NEXT", "j, 372=8|380=0"})
    void shouldAcceptEachOtherFieldOfASessionMessage(String msgType, String body) {
        for (Sample sample : listSamples(msgType)) {
            if (!FixText.parseFields(body).containsKey(sample.tag())) {
                sendSample(msgType, body.replace("NEXT", Long.toString(member.nextSeqNum + 1)), sample);
                if (msgType.equals("1")) {
                    member.expectMessage("35=0|112=a");
                }
                member.send("35=1|112=" + sample.tag());
                member.expectMessage("35=0|112=" + sample.tag());
            }
        }
    }

    @Test
    void shouldLogOutWhateverFieldsALogoutHas() {
        for (Sample sample : listSamples("5")) {
            sendSample("5", "", sample);
            member.expectLogout("at the member's request");
            member.logOnWithReset();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"D", "G"})
    void shouldRejectEachTagThatIsNotDefinedForAnOrder(String msgType) {
        Set<Integer> orderTags =
                StandardFields.listSamples(msgType).stream().map(Sample::tag).collect(Collectors.toSet());
        for (int tag : StandardFields.listTags()) {
            if (!orderTags.contains(tag) && !SESSION_TAGS.contains(tag)) {
                member.sendVerbatim(msgType, "11=A|55=ACME|54=1|38=100|40=2|44=10|" + tag + "=1");
                member.expectMessage("35=3|371=" + tag);
            }
        }
    }

    /** Fails unless the order is refused with the sample's tag, or is accepted and the guide lists that tag. */
    private boolean isOrderAccepted(String msgType, String body, Sample sample, String acceptance) {
        sendSample(msgType, "11=" + createClOrdId() + "|" + body, sample);
        Map<Integer, String> reply = member.expectMessage("");
        if (reply.containsKey(FIX44Tags.Text)) {
            assertThat(TAGS_WITHOUT_EFFECT).as("%s got %s", sample, reply).doesNotContain(sample.tag());
            assertThat(reply.get(FIX44Tags.MsgType)).as(reply::toString).isIn("8", "9");
            assertThat(reply.get(FIX44Tags.Text)).contains(": tag " + sample.leadingTag() + " (");
            return false;
        }
        assertDocumented(sample);
        boolean hasEffect = IMPLEMENTED_TAGS.contains(sample.tag());
        assertThat(reply)
                .containsAllEntriesOf(
                        FixText.parseFields(acceptance + (hasEffect ? "" : "|55=ACME|54=1|38=100|44=10.00|59=0")));
        return true;
    }

    /** The sample replaces the field of {@code body} that has its tag. */
    private void sendSample(String msgType, String body, Sample sample) {
        String others = Arrays.stream(body.split("\\|"))
                .filter(field -> !field.isEmpty() && !field.startsWith(sample.tag() + "="))
                .map(field -> field + "|")
                .collect(Collectors.joining());
        String fields =
                FixText.isHeaderTag(sample.leadingTag()) ? sample.text() + "|" + others : others + sample.text() + "|";
        member.sendVerbatim(msgType, fields.substring(0, fields.length() - 1));
    }

    private String createClOrdId() {
        return "request-" + requestCount++;
    }

    private static void assertDocumented(Sample sample) {
        assertThat(sample)
                .as("accepted, so docs/fix.md must list it")
                .matches(field -> IMPLEMENTED_TAGS.contains(field.tag()) || TAGS_WITHOUT_EFFECT.contains(field.tag()));
    }

    /** Leaves out {@code identifyingTags}, which other tests vary. */
    private static List<Sample> listSamples(String msgType, Integer... identifyingTags) {
        List<Sample> samples = StandardFields.listSamples(msgType).stream()
                .filter(sample -> !SESSION_TAGS.contains(sample.tag())
                        && !List.of(identifyingTags).contains(sample.tag()))
                .toList();
        assertThat(samples).hasSizeGreaterThan(20);
        return samples;
    }

    private static Set<Integer> listDictionaryTags(String msgTypes, FieldUse use) {
        return msgTypes.chars()
                .mapToObj(msgType -> requireNonNull(FixDictionary.INSTANCE.findMessage((char) msgType)))
                .flatMap(message -> message.getRules().stream())
                .filter(rule -> rule.use() == use)
                .map(FieldRule::definition)
                .map(field -> field.tag())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the numbers in parentheses in the section of the guide that has {@code heading}. */
    private static Set<Integer> readGuideTags(String heading) {
        try {
            String guide = Files.readString(Path.of("../../docs/fix.md"));
            int start = guide.indexOf("\n### " + heading + "\n");
            return Pattern.compile("\\(([0-9, ]+)\\)")
                    .matcher(guide.substring(start, guide.indexOf("\n#", start + 1)))
                    .results()
                    .flatMap(match -> Pattern.compile(", ").splitAsStream(match.group(1)))
                    .map(Integer::valueOf)
                    .collect(Collectors.toCollection(TreeSet::new));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
