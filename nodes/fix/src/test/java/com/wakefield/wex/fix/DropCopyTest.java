package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.client.TradingSession;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;
import com.wakefield.wex.transport.Credentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A FIX drop copy gets every event of its member, whichever sessions are logged on. */
class DropCopyTest {
    private final TestExchange exchange = new TestExchange();
    private final TestInitiator member = exchange.logOn("fix-1");

    @AfterEach
    void closeExchange() {
        exchange.close();
    }

    @Test
    void shouldCopyEarlierEventsToADropCopyThatIsAddedDuringTheDay() {
        member.enterOrder("11=first|54=5");
        member.sendOrder("35=G|11=second|41=first|54=5|38=500");
        member.expectMessage("150=5");
        TestInitiator buyer = exchange.logOn("fix-2");
        for (int index = 0; index < 400; index++) {
            buyer.enterOrder("38=1|11=" + index);
            buyer.expectMessage("150=F");
        }
        exchange.getConfig().getFixGateways(0).forEach(exchange::killAndWipe);
        List<Account> accounts = new ArrayList<>(exchange.getConfig().accounts());
        accounts.add(new Account(100, "member-1", AccessProtocol.FIX_DROP_COPY, new Credentials("late", "password")));
        exchange.changeConfig(accounts, List.of());

        TestInitiator dropCopy = exchange.logOn("late");

        dropCopy.expectMessage("150=0|17=3-0-1|11=first|54=5|797=Y");
        dropCopy.expectMessage("150=5|17=3-0-2|11=second|41=first");
        for (int count = 1; count <= 400; count++) {
            dropCopy.expectMessage("150=F|11=second|14=" + count);
        }
        dropCopy.send("35=2|7=2|16=2");
        dropCopy.expectMessage("34=2|43=Y|17=3-0-1|11=first");
        dropCopy.expectSilence();
    }

    @Test
    void shouldCopyTheFillsOfASessionThatHasNotLoggedOnSinceTheShardLostItsJournal() {
        member.enterOrder("11=A");
        exchange.restartFixShardWithEmptyDisks();
        TestInitiator dropCopy = exchange.logOn("fix-drop-copy-1");

        exchange.logOn("fix-2").enterOrder("11=B|54=2|38=60");

        dropCopy.expectMessage("150=0|17=3-0-1");
        dropCopy.expectMessage("150=F|17=3-0-2|14=60");
        member.logOnWithReset();
        member.expectMessage("150=0|17=3-0-1");
        member.expectMessage("150=F|17=3-0-2|14=60");
        dropCopy.expectSilence();
        member.expectSilence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheOrderOfASymbolAcrossFixAndNativeSessions(boolean isLive) {
        TestInitiator dropCopy = exchange.connect("fix-drop-copy-1");
        if (isLive) {
            dropCopy.sendLogon("");
        }
        TradingSession session =
                exchange.logInNatively(exchange.getAccount("native-1").credentials(), report -> {});
        exchange.runForMs(100);

        for (int index = 1; index <= 300; index++) {
            member.sendOrder("11=" + index);
            exchange.getSimulation().runFor(Duration.ofNanos(index * 10_000L));
            session.enter(index, Symbols.encode("ACME"), Side.BUY, 1, Prices.parse("10"), TimeInForce.DAY);
            exchange.runForMs(5);
        }
        if (!isLive) {
            dropCopy.sendLogon("");
        }

        dropCopy.expectMessage("35=A");
        for (int sequence = 1; sequence <= 600; sequence++) {
            dropCopy.expectMessage("5001=" + sequence);
        }
    }

    @Test
    void shouldNotLetARemovedSessionLogInAsTheNewOwnerOfItsUsername() {
        TestInitiator formerDropCopy = exchange.logOn("fix-drop-copy-1");
        Account removed = exchange.getAccount("fix-1");
        List<Account> accounts = new ArrayList<>(exchange.getConfig().accounts());
        accounts.remove(removed);
        exchange.changeConfig(accounts, List.of());
        accounts.add(new Account(100, "member-2", AccessProtocol.FIX, removed.credentials()));
        exchange.changeConfig(accounts, List.of());

        TestInitiator newOwner = exchange.logOn("fix-1");
        exchange.runForMs(2_000);
        newOwner.send("35=q|11=A|530=7");

        newOwner.expectMessage("35=r");
        formerDropCopy.expectSilence();
        assertThat(exchange.getFixState("fix-1").getLoginNumber()).isOne();
    }
}
