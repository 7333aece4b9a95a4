package io.epochlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.common.Table;
import io.epochlog.cli.consume.RecordPrinter;
import io.epochlog.cli.produce.LineReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class TextFormatTest {
    @Test
    void dropsUtf8ByteOrderMarkAndBlankLineAndRefusesUtf16() throws IOException {
        byte[] utf8 = "\uFEFF \t\r\nkey:value\r\n".getBytes(StandardCharsets.UTF_8);
        assertThat(new LineReader(new ByteArrayInputStream(utf8), 100).readLine())
                .asString()
                .isEqualTo("key:value");

        byte[] utf16 = "\uFEFFkey:value\r\n".getBytes(StandardCharsets.UTF_16LE);
        assertThatThrownBy(new LineReader(new ByteArrayInputStream(utf16), 100)::readLine)
                .hasMessageContaining("UTF-16");
    }

    @Test
    void tableAlignsColumnsAndEscapesControlCharacters() {
        assertThat(new Table("GROUP", "ISR")
                        .addRow("a\n\033[2J", List.of(1, 2))
                        .addRow(null, List.of())
                        .toString())
                .isEqualTo("""
                GROUP         ISR
                a\\x0a\\x1b[2J  1,2
                -             -""");
    }

    @Test
    void lineReaderSkipsEmptyLinesAndKeepsBytes() throws IOException {
        LineReader reader =
                new LineReader(new ByteArrayInputStream(new byte[] {'\r', '\n', ' ', -1, '\r', '\n', '\n', 'b'}), 10);
        assertThat(reader.readLine()).containsExactly(' ', -1);
        assertThat(reader.readLine()).containsExactly('b');
        assertThat(reader.getLineNumber()).isEqualTo(4);
        assertThat(reader.readLine()).isNull();
    }

    @Test
    void jsonRecordKeepsBinaryValue() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        RecordPrinter printer = new RecordPrinter(output, true, null);
        printer.printRecord(new ConsumerRecord<>("events", 1, 7, new byte[] {'k'}, new byte[] {-1, 0}));
        printer.flushOutput();
        assertThat(output.toString(StandardCharsets.UTF_8))
                .contains("\"key\":\"k\",\"value\":{\"base64\":\"/wA=\"}")
                .endsWith("}\n");
    }

    @Test
    void lineReaderEndsLinesAtCarriageReturn() throws IOException {
        LineReader reader =
                new LineReader(new ByteArrayInputStream("a\rb\r\r\nc\r".getBytes(StandardCharsets.UTF_8)), 1);

        assertThat(List.of(reader.readLine(), reader.readLine(), reader.readLine()))
                .map(line -> new String(line, StandardCharsets.UTF_8))
                .containsExactly("a", "b", "c");
        assertThat(reader.readLine()).isNull();
        assertThat(reader.getLineNumber()).isEqualTo(4);
    }
}
