package io.epochlog.controller.client;

import io.epochlog.runtime.disk.Disk;

/** Reads a stopped broker's feature version from its copy of the metadata. */
public final class StoredFeatureVersion {
    private StoredFeatureVersion() {}

    /** Returns version 1, which keeps no such copy, if there is none. Blocks. */
    public static int readVersion(Disk disk) {
        return new MetadataFile(disk).readContent().image().getFeatureVersion();
    }
}
