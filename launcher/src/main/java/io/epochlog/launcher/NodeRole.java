package io.epochlog.launcher;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The role of a node's process. */
public enum NodeRole {
    BROKER,
    CONTROLLER;

    /** Returns the spelling used in configuration files and in cluster.json. */
    @JsonValue
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
