package io.epochlog.server.disk;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The constants of the Linux interface that depend on the processor architecture: an open flag and system call numbers. */
record KernelAbi(int directFlag, int ioSetup, int ioDestroy, int ioGetEvents, int ioSubmit) {
    private static final Map<String, KernelAbi> BY_ARCHITECTURE = Map.of(
            "amd64", new KernelAbi(0x4000, 206, 207, 208, 209),
            "aarch64", new KernelAbi(0x10000, 0, 1, 4, 2));

    static @Nullable KernelAbi findCurrent() {
        return BY_ARCHITECTURE.get(System.getProperty("os.arch"));
    }
}
