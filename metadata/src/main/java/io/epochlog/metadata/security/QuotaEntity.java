package io.epochlog.metadata.security;

import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients to which a quota applies: a user, a client ID or both. */
public record QuotaEntity(Selector user, Selector clientId) implements Comparable<QuotaEntity> {
    public static final int MAX_NAME_LENGTH = 512;

    private static final Comparator<Selector> SELECTOR_ORDER =
            Comparator.comparing(Selector::kind).thenComparing(Selector::name);
    private static final Comparator<QuotaEntity> ORDER = Comparator.comparing(QuotaEntity::user, SELECTOR_ORDER)
            .thenComparing(QuotaEntity::clientId, SELECTOR_ORDER);

    /** In Kafka's order of precedence. */
    public enum Kind {
        /** The quota is for one name. */
        NAMED,
        /** Each name has such a quota to itself. */
        DEFAULT,
        /** All names share the quota. */
        ABSENT
    }

    /** {@code name} is empty unless {@code kind} is {@link Kind#NAMED}. */
    public record Selector(Kind kind, String name) {
        public static final Selector DEFAULT = new Selector(Kind.DEFAULT, "");
        public static final Selector ABSENT = new Selector(Kind.ABSENT, "");

        public static Selector selectName(@Nullable String name) {
            return name == null ? DEFAULT : new Selector(Kind.NAMED, name);
        }
    }

    /** Returns the entities that match a client, in order of precedence. */
    public static Stream<QuotaEntity> streamMatches(String userName, String clientId) {
        return Stream.of(Selector.selectName(userName), Selector.DEFAULT, Selector.ABSENT)
                .flatMap(user -> Stream.of(Selector.selectName(clientId), Selector.DEFAULT, Selector.ABSENT)
                        .map(client -> new QuotaEntity(user, client)));
    }

    /** Returns the clients with which a matching client shares this entity's quota. */
    public QuotaEntity resolveDefaults(String userName, String clientName) {
        return new QuotaEntity(
                user.kind() == Kind.DEFAULT ? Selector.selectName(userName) : user,
                clientId.kind() == Kind.DEFAULT ? Selector.selectName(clientName) : clientId);
    }

    @Override
    public int compareTo(QuotaEntity other) {
        return ORDER.compare(this, other);
    }
}
