package io.epochlog.server.os;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** This process's threads as the kernel knows them. */
final class NativeThreads {
    private NativeThreads() {}

    /** The kernel keeps the first 15 characters of a thread's name. */
    static List<Integer> listThreadIds(String namePrefix) {
        return Arrays.stream(Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0]))
                .filter(directory -> hasNamePrefix(directory, namePrefix))
                .map(directory -> Integer.valueOf(directory.getName()))
                .toList();
    }

    private static boolean hasNamePrefix(File directory, String namePrefix) {
        try {
            return Files.readString(directory.toPath().resolve("comm")).startsWith(namePrefix);
        } catch (IOException _) {
            return false; // The thread has ended.
        }
    }
}
