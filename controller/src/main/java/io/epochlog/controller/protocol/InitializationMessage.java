package io.epochlog.controller.protocol;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.WireTag;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages of the INITIALIZATION service. Each connection carries one {@link Initialize} and its answer. */
public sealed interface InitializationMessage {
    Codec<InitializationMessage> CODEC = Codec.deriveFrom(InitializationMessage.class);

    /** Takes effect at once or never: a controller does not retain it. */
    @WireTag(540)
    record Initialize() implements InitializationMessage {}

    /** This request has made the controller propose a cluster ID, which is not committed yet. */
    @WireTag(541)
    record Proposed() implements InitializationMessage {}

    @WireTag(542)
    record Initialized(UUID clusterId) implements InitializationMessage {}

    /** The request can be repeated. {@code reason} is null if the operator has nothing to correct. */
    @WireTag(543)
    record NotReady(@Nullable String reason) implements InitializationMessage {}

    @WireTag(544)
    record Refused(String reason) implements InitializationMessage {}
}
