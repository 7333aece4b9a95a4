package io.epochlog.runtime.disk;

import java.io.IOException;
import java.util.List;

/** Tells a file that cannot be read from a failure that says nothing about the file, such as a lack of descriptors. */
public final class MediaErrors {
    /** A read that fails this many times in a row counts as damage. */
    public static final int READ_ATTEMPT_COUNT = 3;

    /** EIO, EUCLEAN and EBADMSG, with which Linux reports an unreadable sector or inode. Java exposes only the text. */
    private static final List<String> MESSAGES =
            List.of("Input/output error", "Structure needs cleaning", "Bad message");

    private MediaErrors() {}

    /** Also accepts EROFS, since Linux remounts a file system read-only after such an error. */
    public static boolean isDeviceFailure(IOException failure) {
        return isMediaError(failure) || String.valueOf(failure.getMessage()).endsWith("Read-only file system");
    }

    public static boolean isMediaError(IOException failure) {
        return MESSAGES.stream().anyMatch(String.valueOf(failure.getMessage())::endsWith);
    }
}
