package com.wakefield.wex.system.monitoring;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.system.SystemTestBase;
import com.wakefield.wex.system.WexProcess;
import java.io.IOException;
import java.net.Socket;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import quickfix.Message;
import quickfix.field.EncryptMethod;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.Password;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.fix44.Logon;

/** A system test with a browser. */
abstract class ConsoleTestBase extends SystemTestBase {
    static final String ALL_READY = "(\\d+) of \\1 nodes ready";

    Browser browser;

    @BeforeEach
    void startBrowser() {
        browser = new Browser(workingDirectory.resolve("profile"), reservePorts());
    }

    @AfterEach
    void closeBrowser() {
        CloseHelper.close(browser);
    }

    String getConsoleUrl(String nodeName) {
        ClusterConfig config = loadClusterConfig();
        NodeConfig node = config.nodes().stream()
                .filter(candidate -> candidate.name().equals(nodeName))
                .findAny()
                .orElseThrow();
        return config.tls().getHttpUri(node, "/").toString();
    }

    /** Repeats the order while a pause of this machine makes the exchange answer busy. Returns the command's output. */
    String enterOrder(int session, String order) {
        return WexProcess.waitForValue(
                        "the order " + order,
                        () -> startWex("order enter --dir D --session " + session + " " + order),
                        command -> {
                            if (command.waitForExit() != 0) {
                                command.expectFailure("busy");
                                return false;
                            }
                            return true;
                        })
                .readOutput();
    }

    void killNode(String nodeName) {
        killNodes(findNodes(hasField("name", nodeName)));
    }

    /** Returns the new day as YYYY-MM-DD. */
    String startNextDay() {
        String today = Integer.toString(loadClusterConfig().tradingDay());
        LocalDate nextDay =
                LocalDate.parse(today, DateTimeFormatter.BASIC_ISO_DATE).plusDays(1);
        runWex("admin next-day --dir D " + nextDay);
        return nextDay.toString();
    }

    static void sendFixLogon(Socket socket, Account account) throws IOException {
        Logon logon = new Logon(new EncryptMethod(0), new HeartBtInt(300));
        logon.set(new Password(account.credentials().password()));
        sendFixMessage(socket, account, 1, logon);
    }

    static void sendFixMessage(Socket socket, Account account, int sequenceNumber, Message message) throws IOException {
        message.getHeader().setField(new SenderCompID(account.credentials().username()));
        message.getHeader().setField(new TargetCompID("WEX"));
        message.getHeader().setField(new MsgSeqNum(sequenceNumber));
        message.getHeader().setField(new SendingTime(LocalDateTime.now(ZoneOffset.UTC)));
        socket.getOutputStream().write(message.toString().getBytes(US_ASCII));
    }
}
