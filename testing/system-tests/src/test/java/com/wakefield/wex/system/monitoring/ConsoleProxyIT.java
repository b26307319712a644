package com.wakefield.wex.system.monitoring;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.testsupport.TestCertificate;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;
import quickfix.field.ClOrdID;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TransactTime;
import quickfix.fix44.NewOrderSingle;

/** The market in the console of a cluster on three hosts with TLS, behind nginx with a path prefix. */
class ConsoleProxyIT extends ConsoleTestBase {
    private static final String NGINX_CONFIG = """
            daemon off;
            master_process off;
            pid nginx.pid;
            events {}
            http {
              access_log off;
              client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
              uwsgi_temp_path temp; scgi_temp_path temp;
              server {
                listen 127.0.0.1:%d;
                location /exchange/console/ { proxy_pass %s; }
              }
            }
            """;

    @Test
    void shouldShowTrueFiguresAndNothingOldAsCurrent() throws IOException {
        startTlsCluster();
        int proxyPort = reservePorts();
        Files.writeString(
                workingDirectory.resolve("nginx.conf"),
                NGINX_CONFIG.formatted(proxyPort, getConsoleUrl("publisher-0-0")));
        try (BackgroundProgram proxy = new BackgroundProgram(
                workingDirectory,
                proxyPort,
                "nginx",
                "-p",
                workingDirectory + "/",
                "-c",
                "nginx.conf",
                "-e",
                "stderr")) {
            tradeThreeTimes();
            browser.openPage("http://127.0.0.1:" + proxyPort + "/exchange/console");

            expectTheBookAndItsEarlierTrades();
            expectTheBookOfASymbolThatIsListedLater();
            expectHalts();
            assertThat(browser.readLog()).isEmpty();
            expectYesterdayToVanishAfterAnOfflineNight(proxy);
            expectNoOldBookWithoutARelay();
            expectFixFiguresAndOutages();
        }
    }

    private void startTlsCluster() throws IOException {
        TextFiles.write(
                workingDirectory.resolve("symbols.csv"), "symbol,reference_price\nBRK.B,400\nACME,10\nZETA,5\n");
        planCluster("--partitions 1 --gateways 1 --fix-shards 1 --publishers 1 --relays 1 --symbols symbols.csv");
        TestCertificate certificate =
                TestCertificate.generate(workingDirectory, "-ext", "SAN=ip:127.0.0.1,ip:127.0.0.2,ip:127.0.0.3");
        Files.writeString(workingDirectory.resolve("D/cluster.toml"), certificate.formatTable("http"), APPEND);
        runWex("cluster start --dir D");
    }

    private void tradeThreeTimes() {
        enterOrder(1, "buy 4 ACME 10.02");
        enterOrder(1, "buy 6 ACME 10.01");
        enterOrder(1, "buy 900 ACME 10");
        enterOrder(2, "sell 20 ACME 10");
    }

    private void expectTheBookAndItsEarlierTrades() {
        browser.waitForText("#status", "Market open\\s+" + ALL_READY);
        browser.findElement("input").sendKeys("acme", Keys.ENTER);

        browser.waitForText("#book h3", "(?s)ACME.*partition 0");
        browser.waitForText("#trades", "earlier 10.00 20 3$");
        browser.waitForText(
                "#book .ladder", "Bid size .orders.\\s+Bid\\s+Ask\\s+Ask size .orders.\\s+10.00\\s+890 .1.");
        browser.waitForText("#figures", "Trades today\\s+3\\s(?s).*Subscribers\\s+0");
    }

    private void expectTheBookOfASymbolThatIsListedLater() {
        browser.findElement("input").sendKeys("NEWCO", Keys.ENTER);
        browser.waitForText("#book", "NEWCO: unknown symbol");

        runWex("admin list-symbol --dir D NEWCO 20");

        browser.waitForText("#book h3", "(?s)NEWCO.*partition 0");
        browser.findElement("input").sendKeys("ACME", Keys.ENTER);
        browser.waitForText("#trades", "earlier 10.00 20 3$");
    }

    private void expectHalts() {
        runWex("admin halt --dir D ZETA BRK.B");

        browser.waitForText("#halted-symbols", "^BRK.B\\s+ZETA$");
        browser.waitForText("#status .amber", "2 symbols halted");
        browser.saveScreenshots("halts");
        runWex("admin resume --dir D BRK.B");
        browser.waitForText("#halted-symbols", "^ZETA$");
    }

    private void expectYesterdayToVanishAfterAnOfflineNight(BackgroundProgram proxy) throws IOException {
        proxy.killProcess();
        browser.waitForText("#connection", "Lost the connection to publisher-0-0");
        runWex("admin close --dir D");
        String day = startNextDay();
        runWex("admin open --dir D");
        // More trades than yesterday, but fewer shares.
        for (int count = 0; count < 2; count++) {
            enterOrder(1, "buy 1 ACME 10");
            enterOrder(1, "buy 1 ACME 10");
            enterOrder(2, "sell 2 ACME 10");
        }
        proxy.startProcess();

        browser.waitForText("#status", "Trading day " + day);
        browser.waitForText("#trades", "Trades\\s+earlier 10.00 4 4$");
        browser.waitForText("#halted-symbols", "^ZETA$");
        browser.waitForAttribute("#charts .line", "d", "^M[^M]+M");
    }

    private void expectNoOldBookWithoutARelay() {
        killNode("relay-1-0");
        browser.waitForText("#book h3", "stale");
        browser.waitForText("#relay-tree .down", "relay-1-0");
        killNode("publisher-0-0");
        browser.waitForText("#connection", "Lost the connection");
        assertThat(browser.findElement("#connection").getText()).doesNotContain("relay-1-0");

        startWex("node --dir D --name publisher-0-0");
        browser.waitForText("#book", "^Waiting for a relay$");

        runWex("admin add-node --dir D relay-1-1 --kind relay --tier 1 --host 127.0.0.2" + allocatePorts());
        browser.waitForText("#book h3", "trading");
    }

    private void expectFixFiguresAndOutages() throws IOException {
        Account account = loadClusterConfig().getAccounts(AccessProtocol.FIX).get(0);
        Endpoint endpoint = loadClusterConfig().getFixEndpoints(account).get(0);
        try (Socket member = new Socket(endpoint.host(), endpoint.port())) {
            sendFixLogon(member, account);
            browser.waitForText("#figures", "FIX sessions: 1");

            killNode("gateway-0");
            browser.waitForText("#status .red", "Market unreachable: no gateway");
            NewOrderSingle order = new NewOrderSingle(
                    new ClOrdID("A"), new Side(Side.BUY), new TransactTime(), new OrdType(OrdType.MARKET));
            order.set(new Symbol("ACME"));
            order.set(new OrderQty(1));
            sendFixMessage(member, account, 2, order);
            browser.waitForText("#figures", "Busy replies\\s+100%");
        }

        killNodes(findNodes(node -> node.get("name").asText().matches("(fix-gateway|replica)-0-[01]")));
        browser.waitForText("#status", "FIX shard 0 unavailable");
        browser.waitForText("#partition-0.unavailable", "4 symbols: .*ZETA");
        browser.waitForText("#halted-symbols", "^ZETA$");
        browser.saveScreenshots("outage");
    }
}
