package io.epochlog.cli.cluster;

import java.io.Console;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** The alternate screen of an ANSI terminal. The terminal is restored on close and when a signal ends the JVM. */
final class TerminalScreen implements AutoCloseable {
    /** Alternate screen, hidden cursor, and no wrapping of lines with wide characters. */
    private static final String ENTER_SEQUENCE = "\033[?1049h\033[?25l\033[?7l";

    private static final String LEAVE_SEQUENCE = "\033[?7h\033[?25h\033[?1049l";
    private static final Size DEFAULT_SIZE = new Size(24, 80);

    record Size(int lineCount, int columnCount) {}

    private final PrintWriter output;
    private boolean closed;

    TerminalScreen(PrintWriter output) {
        this.output = output;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "restore-terminal"));
        writeText(ENTER_SEQUENCE);
    }

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again if the output is redirected.
    static boolean isAvailable() {
        Console console = System.console();
        return console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
    }

    /** Asks again on every call, because the JDK does not report a resized terminal. */
    Size querySize() throws IOException {
        Process stty = new ProcessBuilder("stty", "size")
                .redirectInput(new File("/dev/tty"))
                .start();
        String size = new String(stty.getInputStream().readAllBytes(), StandardCharsets.US_ASCII).strip();
        if (!size.matches("[1-9]\\d* [1-9]\\d*")) {
            return DEFAULT_SIZE;
        }
        String[] counts = size.split(" ", 2);
        return new Size(Integer.parseInt(counts[0]), Integer.parseInt(counts[1]));
    }

    /** Overwrites the previous frame line by line, which does not flicker. A line that is cut ends with {@code >}. */
    void drawLines(List<String> lines, Size size) {
        writeText(lines.stream()
                .limit(size.lineCount())
                .map(line -> line.length() < size.columnCount()
                        ? line
                        : line.substring(0, Math.max(0, size.columnCount() - 2)) + ">")
                .collect(Collectors.joining("\n\033[K", "\033[H\033[K", "\033[J")));
    }

    @Override
    public synchronized void close() {
        writeText(LEAVE_SEQUENCE);
        closed = true;
    }

    private synchronized void writeText(String text) {
        if (!closed) {
            output.print(text);
            output.flush();
        }
    }
}
