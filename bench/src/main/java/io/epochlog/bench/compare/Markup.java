package io.epochlog.bench.compare;

import com.google.errorprone.annotations.FormatMethod;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Locale;

/** Builds HTML and SVG. String arguments are always escaped; only format strings and other builders are markup. */
final class Markup {
    private final StringBuilder text = new StringBuilder();

    @FormatMethod
    void append(String format, Object... arguments) {
        Object[] escaped = Arrays.stream(arguments)
                .map(argument -> argument instanceof String string ? escapeText(string) : argument)
                .toArray();
        text.append(String.format(Locale.ROOT, format, escaped)).append('\n');
    }

    /** Formats with thousands separators and at least three significant digits. */
    static String formatNumber(double value) {
        return Math.abs(value) >= 100
                ? String.format(Locale.ROOT, "%,.0f", value)
                : BigDecimal.valueOf(value)
                        .round(new MathContext(3))
                        .stripTrailingZeros()
                        .toPlainString();
    }

    @Override
    public String toString() {
        return text.toString();
    }

    private static String escapeText(String string) {
        return string.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }
}
