package io.epochlog.cli;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream at LF or CRLF without decoding it, so that any encoding passes through unchanged. */
final class LineReader {
    private final InputStream input;
    private final int maxLineBytes;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private long lineNumber;

    LineReader(InputStream input, int maxLineBytes) {
        this.input = new BufferedInputStream(input);
        this.maxLineBytes = maxLineBytes;
    }

    /** Returns the number of the last line read, starting at 1. */
    long getLineNumber() {
        return lineNumber;
    }

    /** Returns the next non-empty line without its terminator, or null at the end of the stream. */
    byte @Nullable [] readLine() throws IOException {
        for (int next = input.read(); next >= 0; next = input.read()) {
            lineNumber++;
            buffer.reset();
            for (int value = next; value >= 0 && value != '\n'; value = input.read()) {
                if (buffer.size() == maxLineBytes) {
                    throw new CommandException(
                            "line %d is longer than max.request.size=%d bytes".formatted(lineNumber, maxLineBytes));
                }
                buffer.write(value);
            }
            byte[] line = buffer.toByteArray();
            int length = line.length > 0 && line[line.length - 1] == '\r' ? line.length - 1 : line.length;
            if (length > 0) {
                return Arrays.copyOf(line, length);
            }
        }
        return null;
    }
}
