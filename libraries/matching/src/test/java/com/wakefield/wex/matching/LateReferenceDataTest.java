package com.wakefield.wex.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Recoveries;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.protocol.control.ControlInputs;
import com.wakefield.wex.protocol.control.PartitionRules;
import com.wakefield.wex.protocol.control.SessionRules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sessions and symbols whose rules reach the journal after a login or a recovery. */
class LateReferenceDataTest extends EngineFixture {
    private static final int NEW_SESSION = 3;
    private static final long MEMBER_ID = 9;
    private static final long RECOVERY_RANGE_START = Recoveries.moveCounter(0, 1);

    @Test
    void shouldRejectOrdersUntilTheSessionHasRules() {
        inputs.logIn(NEW_SESSION, 1);
        assertThat(enterForNewSession(1)).containsExactly("REJECTED #1 SESSION_RULES_MISSING");

        sendSessionRules();
        assertThat(enterForNewSession(2)).containsExactly("ACCEPTED #2 100@10.00 leaves=100");
    }

    @Test
    void shouldLetASessionWithoutRulesCancelButNotReplace() {
        restOrderUnderVersion2();

        assertThat(sendRequest(
                        NEW_SESSION,
                        Action.REPLACE,
                        ACME,
                        request ->
                                request.firstOrderId(1).orderId(2).quantity(200).price(1)))
                .containsExactly("REJECTED #2 SESSION_RULES_MISSING");
        assertThat(sendRequest(NEW_SESSION, Action.CANCEL, ACME, request -> request.firstOrderId(1)))
                .containsExactly("CANCELED #1 100@10.00 leaves=0");
    }

    @Test
    void shouldCancelTheOrdersOfASessionWhoseRulesNameABlockedMember() {
        restOrderUnderVersion2();
        sendInput(ControlInputs.encodeKillSwitch(MEMBER_ID, true));

        assertThat(sendSessionRules()).startsWith("CANCELED #1 100@10.00 leaves=0 KILL_SWITCH");
    }

    @Test
    void shouldCancelAtTheUpgradeTheBlockedOrdersThatVersion2LeftOpen() {
        restOrderUnderVersion2();
        setRulesVersion(2);
        sendInput(ControlInputs.encodeKillSwitch(MEMBER_ID, true));
        assertThat(sendSessionRules()).isEmpty();

        assertThat(setRulesVersion(MarketRules.VERSION)).startsWith("CANCELED #1 100@10.00 leaves=0 KILL_SWITCH");
    }

    @Test
    void shouldStartASymbolThatIsListedAfterARecoveryInItsRange() {
        long symbol = Symbols.encode("IPO");
        sendInput(ControlInputs.encodeRecovery(1));
        inputs.listSymbol(symbol);
        enterOrder(symbol, Side.BUY, 1, 100, "10", TimeInForce.DAY);

        assertThat(engine.findBook(symbol).getSymbolSequence()).isEqualTo(RECOVERY_RANGE_START + 1);
    }

    @Test
    void shouldSendOneNoticeToASessionWhoseRulesFollowARecovery() {
        sendInput(ControlInputs.encodeRecovery(1));

        assertThat(sendSessionRules()).containsExactly("NOTICE #0 PARTITION_RECOVERED");
        inputs.logIn(NEW_SESSION, 1);
        assertOnlyReportIsNotice();
    }

    @Test
    void shouldSendOneNoticeToASessionWhoseFirstLoginFollowsARecovery() {
        sendInput(ControlInputs.encodeRecovery(1));
        inputs.logIn(NEW_SESSION, 1);

        assertThat(sendSessionRules()).isEmpty();
        assertOnlyReportIsNotice();
    }

    @Test
    void shouldSendTheNoticeToASessionWithoutRules() {
        inputs.logIn(NEW_SESSION, 1);
        sendInput(ControlInputs.encodeRecovery(1));

        assertOnlyReportIsNotice();
    }

    private void assertOnlyReportIsNotice() {
        assertThat(engine.getLastReportSequence(NEW_SESSION)).isEqualTo(RECOVERY_RANGE_START + 1);
        assertThat(engine.skipUnusedSequences(NEW_SESSION, 1)).isEqualTo(RECOVERY_RANGE_START + 1);
    }

    private void restOrderUnderVersion2() {
        setRulesVersion(2);
        inputs.logIn(NEW_SESSION, 1);
        enterForNewSession(1);
        setRulesVersion(MarketRules.VERSION);
    }

    private List<String> setRulesVersion(int version) {
        return sendInput(ControlInputs.encodePartitionRules(new PartitionRules(version, 100, 100, 100)));
    }

    private List<String> sendSessionRules() {
        return sendInput(ControlInputs.encodeSessionRules(
                NEW_SESSION, new SessionRules(MEMBER_ID, 0, 0, SelfTradePrevention.NONE)));
    }

    private List<String> enterForNewSession(long orderId) {
        return sendRequest(
                NEW_SESSION,
                Action.ENTER,
                ACME,
                request -> request.orderId(orderId).side(Side.BUY).quantity(100).price(Prices.parse("10")));
    }
}
