package io.epochlog.metadata.security;

import java.util.Comparator;

/**
 * An access control entry. {@code resourceType} and {@code operation} are the codes of Kafka's protocol.
 *
 * @param principal {@code User:name}, or {@link #ANY_PRINCIPAL}
 * @param host an IP address, or {@link #WILDCARD}
 * @param prefixed whether {@code resourceName} is a prefix; otherwise it is a whole name or {@link #WILDCARD}
 */
public record Acl(
        String principal,
        String host,
        int resourceType,
        String resourceName,
        boolean prefixed,
        int operation,
        boolean allowed)
        implements Comparable<Acl> {
    public static final String WILDCARD = "*";
    public static final String USER_PREFIX = "User:";
    public static final String ANY_PRINCIPAL = USER_PREFIX + WILDCARD;

    private static final Comparator<Acl> ORDER = Comparator.comparing(Acl::principal)
            .thenComparing(Acl::host)
            .thenComparingInt(Acl::resourceType)
            .thenComparing(Acl::resourceName)
            .thenComparing(Acl::prefixed)
            .thenComparingInt(Acl::operation)
            .thenComparing(Acl::allowed);

    @Override
    public int compareTo(Acl other) {
        return ORDER.compare(this, other);
    }
}
