package io.epochlog.cli.common;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Parses bytes per second, such as {@code 500000}, {@code 512KiB} or {@code 50MiB/s}. */
public final class ByteRateConverter implements CommandLine.ITypeConverter<Long> {
    private static final Pattern RATE = Pattern.compile("([1-9]\\d{0,11})\\s*(|kib|mib)(?:/s)?");

    @Override
    public Long convert(String text) {
        Matcher matcher = RATE.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new CommandLine.TypeConversionException(
                    "'" + text + "' is not a positive rate in bytes per second, such as 500000, 512KiB or 50MiB");
        }
        return Long.parseLong(matcher.group(1))
                << (10 * List.of("", "kib", "mib").indexOf(matcher.group(2)));
    }

    public static String formatBytes(long byteCount) {
        return byteCount < 1 << 20
                ? String.format(Locale.ROOT, "%.1f KiB", byteCount / 1024.0)
                : String.format(Locale.ROOT, "%.1f MiB", byteCount / 1024.0 / 1024.0);
    }
}
