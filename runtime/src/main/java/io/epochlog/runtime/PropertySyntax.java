package io.epochlog.runtime;

import java.util.regex.Pattern;

/** Recognizes the syntax of other file formats, which a properties file would make part of a path or a name. */
public final class PropertySyntax {
    private static final Pattern QUOTE = Pattern.compile("^[\"']");
    private static final Pattern COMMENT = Pattern.compile("(^|\\s)#|\\s(;(?![\\s;]*(User:|$))|!|//)");

    private PropertySyntax() {}

    /** Throws an error that quotes {@code value} if that is in quotes or has a comment. */
    public static void checkValue(String key, String value) {
        if (QUOTE.matcher(value).find()) {
            throw new OperatorException(key + "=" + value + " is invalid: a value must not be quoted");
        }
        if (COMMENT.matcher(value).find()) {
            throw new OperatorException(key + "=" + value + " is invalid: a comment needs a line of its own");
        }
    }
}
