package io.epochlog.groups.common;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Combines the responses to the parts of a request. */
public final class Responses {
    private Responses() {}

    /** Starts {@code handler} for each part, and passes the responses to {@code callback} in the order of the parts. */
    public static <P, R> void gatherResponses(
            List<P> parts, BiConsumer<P, Consumer<R>> handler, Consumer<List<R>> callback) {
        if (parts.isEmpty()) {
            callback.accept(new ArrayList<>());
        }
        Map<Integer, R> responses = new TreeMap<>();
        for (int index = 0; index < parts.size(); index++) {
            int partIndex = index;
            handler.accept(parts.get(index), response -> {
                responses.put(partIndex, response);
                if (responses.size() == parts.size()) {
                    callback.accept(new ArrayList<>(responses.values()));
                }
            });
        }
    }
}
