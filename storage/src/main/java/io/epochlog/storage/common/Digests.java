package io.epochlog.storage.common;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates message digests that every JDK has. */
public final class Digests {
    private Digests() {}

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
