package com.wakefield.wex.system.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.security.auth.module.UnixSystem;
import com.wakefield.wex.system.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.awaitility.core.ThrowingRunnable;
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
    private static final Path SCREENSHOT_DIRECTORY = Path.of("target/screenshots");
    private static final int DESKTOP_WIDTH = 1440;
    private static final int PHONE_WIDTH = 390;
    private static final double MIN_LABEL_HEIGHT = 10;

    private final ChromeDriver driver;

    /** Selenium's own choice for {@code driverPort} could be a port of another test. */
    Browser(Path profileDirectory, int driverPort) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(Programs.findOrSkip("chromium").toFile())
                .addArguments("--headless", "--disable-gpu", "--window-size=1440,1000", "--no-first-run")
                .addArguments("--disable-quic", "--disable-background-networking", "--disable-component-update")
                .addArguments("--disable-sync", "--user-data-dir=" + profileDirectory);
        options.setAcceptInsecureCerts(true);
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

    Object runScript(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /** Checks the layout at a phone's and a desktop's width, and saves the whole page at both in target/screenshots. */
    void saveScreenshots(String name) {
        saveScreenshot(name + "-phone.png", PHONE_WIDTH);
        saveScreenshot(name + "-desktop.png", DESKTOP_WIDTH);
    }

    /** Returns script errors, failed requests and violations of the content security policy. */
    List<LogEntry> readLog() {
        return driver.manage().logs().get(LogType.BROWSER).getAll();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void saveScreenshot(String fileName, int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false));
        waitUntilAsserted(fileName, () -> {
            assertThat((Long) runScript("return document.documentElement.scrollWidth"))
                    .isLessThanOrEqualTo(width);
            Number labelHeight = (Number) runScript("""
                    return Math.min(...[...document.querySelectorAll("svg text")]
                        .map((label) => label.getBoundingClientRect().height));""");
            assertThat(labelHeight.doubleValue()).isBetween(MIN_LABEL_HEIGHT, 2 * MIN_LABEL_HEIGHT);
        });
        Map<String, Object> clip = Map.of(
                "x", 0, "y", 0, "scale", 1, "width", width, "height", runScript("return document.body.offsetHeight"));
        Object png = driver.executeCdpCommand(
                        "Page.captureScreenshot", Map.of("captureBeyondViewport", true, "clip", clip))
                .get("data");
        try {
            Files.write(
                    Files.createDirectories(SCREENSHOT_DIRECTORY).resolve(fileName),
                    Base64.getDecoder().decode((String) png));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void waitForValue(String selector, Function<WebElement, String> reader, String regex) {
        waitUntilAsserted(
                selector, () -> assertThat(reader.apply(findElement(selector))).containsPattern(regex));
    }

    private static void waitUntilAsserted(String description, ThrowingRunnable assertion) {
        await(description)
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .dontCatchUncaughtExceptions()
                .untilAsserted(assertion);
    }
}
