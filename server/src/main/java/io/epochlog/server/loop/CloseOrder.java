package io.epochlog.server.loop;

import com.sun.management.UnixOperatingSystemMXBean;
import io.epochlog.server.os.Linux;
import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Makes other nodes learn of this process's end before its clients do. Linux releases the descriptors of a killed process from
 * the highest to the lowest, at about 20 microseconds per socket. Peer sockets are opened first, so thousands of clients would
 * ask other brokers for metadata before those expect an election, get the old leaders, and back off for up to a second.
 */
public final class CloseOrder {
    private static final int RESERVED_DESCRIPTOR_COUNT = 256;

    /** Above the default client.max.connections. The kernel's table has 8 bytes for each lower number. */
    private static final long MAX_DESCRIPTOR_COUNT = 65_536;

    private static final int MIN_DESCRIPTOR = (int) Math.min(
                    MAX_DESCRIPTOR_COUNT,
                    ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                            .getMaxFileDescriptorCount())
            - RESERVED_DESCRIPTOR_COUNT;

    private CloseOrder() {}

    /** Holds a duplicate with a high number while {@code channel} is open. Call after its registration. */
    public static void closeFirstAtExit(Channel channel) {
        if (channel.isOpen() && channel instanceof UnixChannel unixChannel) {
            int duplicate = Linux.duplicateDescriptor(unixChannel.fd().intValue(), MIN_DESCRIPTOR);
            if (duplicate >= 0) {
                var _ = channel.closeFuture().addListener(_ -> Linux.closeDescriptor(duplicate));
            }
        }
    }

    /** Likewise for the pipe to the standard input of {@code child}. Returns what closes the duplicate. */
    public static Runnable closeInputFirstAtExit(Process child) {
        Optional<Path> pipe = readDescriptorTarget(Path.of("/proc/" + child.pid() + "/fd/0"));
        try (Stream<Path> links = Files.list(Path.of("/proc/self/fd"))) {
            Optional<Integer> duplicate = links.filter(
                            link -> pipe.isPresent() && pipe.equals(readDescriptorTarget(link)))
                    .findFirst()
                    .map(link -> Linux.duplicateDescriptor(
                            Integer.parseInt(link.getFileName().toString()), MIN_DESCRIPTOR))
                    .filter(descriptor -> descriptor >= 0);
            return () -> duplicate.ifPresent(Linux::closeDescriptor);
        } catch (IOException _) {
            // Without a free descriptor, the exit is only reported later.
            return () -> {};
        }
    }

    /** Returns nothing if the descriptor has been closed. */
    private static Optional<Path> readDescriptorTarget(Path link) {
        try {
            return Optional.of(Files.readSymbolicLink(link));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
