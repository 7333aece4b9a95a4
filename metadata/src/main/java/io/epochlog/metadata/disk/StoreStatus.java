package io.epochlog.metadata.disk;

/**
 * What a heartbeat reports about the store of one shard.
 *
 * @param walPosition a position that the store will be at or past after any crash
 * @param diskFull whether the shard refuses records for lack of space
 */
public record StoreStatus(WalPosition walPosition, boolean diskFull) {}
