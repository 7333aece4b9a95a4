package io.epochlog.launcher;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Reads the end of a node's log. */
public final class LogFiles {
    private static final int MAX_TAIL_BYTES = 256 * 1024;

    private LogFiles() {}

    /** Returns the last {@code lineCount} lines after byte {@code startPosition}, without stack frames. */
    public static String readTail(Path logFile, long startPosition, int lineCount) {
        try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
            long length = file.length();
            long position = Math.clamp(length - MAX_TAIL_BYTES, Math.min(startPosition, length), length);
            byte[] bytes = new byte[(int) (length - position)];
            file.seek(position);
            file.readFully(bytes);
            List<String> lines = new String(bytes, StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\tat ") && !line.startsWith("\t... "))
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - lineCount), lines.size()));
        } catch (IOException e) {
            return "(cannot read the log: " + e + ")";
        }
    }
}
