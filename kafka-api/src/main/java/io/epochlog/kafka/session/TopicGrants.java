package io.epochlog.kafka.session;

import io.epochlog.kafka.codec.TopicKey;
import java.util.function.Consumer;

/** The topics that one client may produce to and fetch from, under one version of the users and ACLs. Confined to the state thread. */
public interface TopicGrants {
    /** Returns false once the grants have to be determined anew. */
    boolean isCurrent();

    /** Returns false also for an unknown topic. {@code apiKey} is that of Produce or Fetch. */
    boolean isGranted(short apiKey, TopicKey topicKey);

    /** Returns the guard that closes the connection if a grant to fetch was revoked while the request waited. */
    Consumer<Exchange> getResponseGuard();
}
