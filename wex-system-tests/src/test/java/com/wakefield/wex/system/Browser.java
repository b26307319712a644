package com.wakefield.wex.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium with one page. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final ChromeDriver driver;

    /** Selenium's own choice for {@code driverPort} could be a port of another test. */
    Browser(Path profileDirectory, int driverPort) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.findOrSkip("chromium").toFile())
                .addArguments("--headless", "--disable-gpu", "--window-size=1440,1000", "--no-first-run")
                .addArguments("--disable-quic", "--disable-background-networking", "--disable-component-update")
                .addArguments("--disable-sync", "--user-data-dir=" + profileDirectory);
        if (new UnixSystem().getUid() == 0) {
            options.addArguments("--no-sandbox");
        }
        ChromeDriverService service = new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.findOrSkip("chromedriver").toFile())
                .usingPort(driverPort)
                .build();
        driver = new ChromeDriver(service, options);
    }

    void openPage(String url) {
        driver.get(url);
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    /** Waits until the visible text of the first element that matches {@code selector} contains {@code regex}. */
    void waitForText(String selector, String regex) {
        waitForValue(selector, WebElement::getText, regex);
    }

    void waitForAttribute(String selector, String name, String regex) {
        waitForValue(selector, element -> element.getDomAttribute(name), regex);
    }

    /** Returns script errors, failed requests and violations of the content security policy. */
    List<LogEntry> readLog() {
        return driver.manage().logs().get(LogType.BROWSER).getAll();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void waitForValue(String selector, Function<WebElement, String> reader, String regex) {
        await(selector)
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .dontCatchUncaughtExceptions()
                .untilAsserted(
                        () -> assertThat(reader.apply(findElement(selector))).containsPattern(regex));
    }
}
