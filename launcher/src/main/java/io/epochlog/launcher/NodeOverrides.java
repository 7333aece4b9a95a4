package io.epochlog.launcher;

import java.util.List;
import java.util.Map;

/**
 * Launch parameters of one node.
 *
 * @param host the address that the node binds and advertises; the launcher must be able to reach it
 * @param commandPrefix a command such as {@code ip netns exec NAME}; it must exec its arguments, not fork
 * @param settings configuration keys of this node only, such as {@code rack}
 */
public record NodeOverrides(String host, List<String> commandPrefix, Map<String, String> settings) {
    public static final NodeOverrides NONE = new NodeOverrides("127.0.0.1", List.of(), Map.of());
}
