package io.epochlog.cli.produce;

import io.epochlog.cli.common.CommandException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream at LF, CRLF or CR without decoding it, so that any ASCII-based encoding passes through. */
public final class LineReader {
    private final InputStream input;
    private final int maxLineBytes;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private long lineNumber;
    private int lastTerminator;

    public LineReader(InputStream input, int maxLineBytes) {
        this.input = new BufferedInputStream(input);
        this.maxLineBytes = maxLineBytes;
    }

    /** Returns the number of the last line read, starting at 1. */
    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns the next non-blank line without its terminator, or null at the end of the stream. */
    public byte @Nullable [] readLine() throws IOException {
        for (int next = input.read(); next >= 0; next = input.read()) {
            if (next == '\n' && lastTerminator == '\r') {
                lastTerminator = next;
                continue;
            }
            lineNumber++;
            buffer.reset();
            int value = next;
            for (; value >= 0 && value != '\n' && value != '\r'; value = input.read()) {
                if (buffer.size() == maxLineBytes) {
                    throw new CommandException(
                            "line %d is longer than max.request.size=%d bytes".formatted(lineNumber, maxLineBytes));
                }
                buffer.write(value);
            }
            byte[] line = buffer.toByteArray();
            lastTerminator = value;
            int startIndex = lineNumber == 1 ? skipByteOrderMark(line) : 0;
            if (IntStream.range(startIndex, line.length).anyMatch(index -> line[index] != ' ' && line[index] != '\t')) {
                return Arrays.copyOfRange(line, startIndex, line.length);
            }
        }
        return null;
    }

    /** Returns the length of the mark. As part of the first key, it would send that record to another partition. */
    private static int skipByteOrderMark(byte[] firstLine) {
        String prefix = HexFormat.of().formatHex(firstLine, 0, Math.min(firstLine.length, 3));
        if (prefix.startsWith("fffe") || prefix.startsWith("feff")) {
            throw new CommandException(
                    "the input is in UTF-16, which cannot be split into lines as bytes; convert it to UTF-8");
        }
        return prefix.equals("efbbbf") ? 3 : 0;
    }
}
