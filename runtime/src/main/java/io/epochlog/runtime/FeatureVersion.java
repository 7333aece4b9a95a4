package io.epochlog.runtime;

/**
 * The cluster-wide version that turns on new file formats, metadata records and behavior that needs every node. It is
 * part of the metadata image and never decreases. Until it is raised, nodes store only what the previous release reads,
 * so an upgrade can be rolled back.
 *
 * <p>Feature versions, versions of the protocol between nodes and {@code Since} share one numbering: a node that
 * negotiates protocol version N supports feature version N.
 */
public final class FeatureVersion {
    /** The formats of release 0.1.0. */
    public static final int V1 = 1;

    /** The formats of release 0.2.0. */
    public static final int V2 = 2;

    /** The formats of release 0.3.0. */
    public static final int V3 = 3;

    /** Transactions, key compaction, quotas, cluster-wide defaults, protected groups and several listeners. */
    public static final int V4 = 4;

    /** The formats of release 0.5.0. */
    public static final int V5 = 5;

    public static final int LATEST = V5;

    private FeatureVersion() {}
}
