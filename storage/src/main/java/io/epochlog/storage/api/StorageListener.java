package io.epochlog.storage.api;

/** Events of a {@link LogStore}, on the state thread and never inside a call to the store. */
public interface StorageListener {

    /**
     * Stored data failed its checksum at run time. The damage is durably noted and {@link LogStore#getDiskReport} names
     * it; nothing is discarded until the next {@link LogStore#beginIncarnation} (R2).
     */
    void handleDamage();
}
