package io.epochlog.runtime.disk;

/** The {@link ProofFile}s of a node's stores. */
public interface ProofDirectory {
    /** Opens a store's file, which no other process can open until this one ends. Blocks; call it once for each store. */
    ProofFile openFile(String storeName);

    /** Returns what identifies the host across its reboots, or an empty string if nothing does. */
    default String getHostId() {
        return "";
    }
}
