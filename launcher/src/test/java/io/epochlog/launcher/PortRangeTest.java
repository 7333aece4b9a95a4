package io.epochlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortRangeTest {
    @Test
    void concurrentRangesAreDisjointAndLeaveTcpPortsFree() throws IOException {
        List<PortRange> ranges =
                Stream.generate(() -> PortRange.reservePorts(30)).limit(60).toList();
        try {
            assertThat(ranges.stream()
                            .flatMap(range -> IntStream.range(0, 30).mapToObj(index -> range.getBasePort() + index)))
                    .doesNotHaveDuplicates();
            new ServerSocket(ranges.getFirst().getBasePort(), 1, InetAddress.getLoopbackAddress()).close();
        } finally {
            ranges.forEach(PortRange::close);
        }
    }
}
