package io.epochlog.cli.common;

import io.epochlog.runtime.network.Endpoint;
import io.epochlog.server.config.Catalog;
import io.epochlog.server.config.ValueType;
import java.util.Map;

/** Parses options of the form {@code ID@HOST:PORT,...}. */
public final class NodeLists {
    private NodeLists() {}

    public static Map<Integer, Endpoint> parseEndpoints(String optionName, String text) {
        ValueType<Map<Integer, Endpoint>> type = Catalog.CONTROLLERS.type();
        try {
            return type.parser().apply(text);
        } catch (IllegalArgumentException _) {
            throw new CommandException(optionName + "=" + text + " is not " + type.expectedForm());
        }
    }
}
