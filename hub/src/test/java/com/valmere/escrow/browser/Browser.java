package com.valmere.escrow.browser;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Headless Chromium from the PATH. Nothing is downloaded: without it, the calling test is skipped. */
public final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    public final ChromeDriver driver;

    public Browser() {
        this(Map.of());
    }

    /** @param environment additional environment variables of the browser's process */
    public Browser(Map<String, String> environment) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--hide-scrollbars",
                        "--window-size=1440,2190",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run")
                .addArguments(
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, Level.WARNING.getName()));
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .withEnvironment(environment)
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    /** Skips the calling test if {@code name} is not on the PATH. */
    public static File findProgram(String name) {
        List<File> programs = Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .toList();
        assumeTrue(!programs.isEmpty(), name + " is not on the PATH");
        return programs.getFirst();
    }

    public void waitForText(String selector, String expectedText) {
        createWait()
                .withMessage(() -> selector + " lacks \"" + expectedText + "\": "
                        + find("body").getText())
                .until(_ -> find(selector).getText().contains(expectedText));
    }

    /** Retries if a refresh replaces the element before the click. */
    public void click(By locator) {
        createWait().until(_ -> {
            driver.findElement(locator).click();
            return true;
        });
    }

    public void submitForm(String formId, String... values) {
        List<WebElement> inputs = driver.findElements(By.cssSelector("#" + formId + " input"));
        for (int i = 0; i < values.length; i++) {
            inputs.get(i).clear();
            inputs.get(i).sendKeys(values[i]);
        }
        click(By.cssSelector("#" + formId + " button"));
    }

    public void saveScreenshot(String fileName) throws IOException {
        Files.write(Path.of("target", fileName), driver.getScreenshotAs(OutputType.BYTES));
    }

    public WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    public int countElements(String selector) {
        return ((Number) driver.executeScript("return document.querySelectorAll(arguments[0]).length", selector))
                .intValue();
    }

    /** Returns the script errors and policy violations since the last call. An HTTP error status is neither. */
    public List<String> listErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.contains("the server responded with a status of"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private WebDriverWait createWait() {
        WebDriverWait wait = new WebDriverWait(driver, TIMEOUT, Duration.ofMillis(100));
        // While the page reloads, Chromium can report a stale element with any exception type.
        wait.ignoring(WebDriverException.class);
        return wait;
    }
}
