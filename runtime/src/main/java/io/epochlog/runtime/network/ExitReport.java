package io.epochlog.runtime.network;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.UUID;

/**
 * The proof that a process has exited, which its watchdog sends to the controllers. A process ID is the hash of a secret token
 * that only the process and its watchdog know. So a report needs no authenticated connection, and stays true if it is replayed.
 */
public record ExitReport(int nodeId, UUID token) {
    /** How long a watchdog tries to connect. A service manager restarts the broker only after the watchdog has ended. */
    public static final int SEND_TIMEOUT_MS = 1_200;

    public UUID computeProcessId() {
        try {
            ByteBuffer hash = ByteBuffer.wrap(
                    MessageDigest.getInstance("SHA-256").digest(token.toString().getBytes(StandardCharsets.US_ASCII)));
            return new UUID(hash.getLong(), hash.getLong());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
