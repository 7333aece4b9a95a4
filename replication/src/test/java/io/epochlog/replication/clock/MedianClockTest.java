package io.epochlog.replication.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.Simulation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The clock of broker 0, which shares its host with broker 1. */
final class MedianClockTest {
    private static final long DAY_MS = 86_400_000;

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.getNode(0).start().loop();
    private final long trueOffsetMs = loop.getWallClockMs() - loop.getMonotonicMs();

    @Test
    void peerOnTheSameHostDoesNotConfirmAnExpiry() {
        MedianClock clock = createClock(DAY_MS, "a", "a", "b");
        clock.recordSample(2, trueOffsetMs, trueOffsetMs);
        recordLocalPeerSamples(clock);
        assertThat(clock.findExpiryTimeMs()).isEmpty();
    }

    @Test
    void stampsFollowTheLastReadingOfTheOtherHost() {
        MedianClock clock = createClock(-DAY_MS, "a", "a", "b");
        clock.recordSample(2, trueOffsetMs, trueOffsetMs);
        recordLocalPeerSamples(clock);
        assertThat(clock.getAppendTimeMs()).isGreaterThanOrEqualTo(loop.getMonotonicMs() + trueOffsetMs);
    }

    @Test
    void clusterOnOneHostExpiresRecords() {
        MedianClock clock = createClock(0, "a", "a", "a");
        recordLocalPeerSamples(clock);
        assertThat(clock.findExpiryTimeMs()).isPresent();
    }

    @Test
    void stampsAreProvisionalUntilAnotherHostIsHeard() {
        MedianClock clock = createClock(-DAY_MS, "a", "a", "b");
        recordLocalPeerSamples(clock);
        assertThat(clock.isConfirmed()).isFalse();

        clock.recordSample(2, trueOffsetMs, trueOffsetMs);
        assertThat(clock.isConfirmed()).isTrue();
        assertThat(clock.getAppendTimeMs()).isGreaterThanOrEqualTo(loop.getMonotonicMs() + trueOffsetMs);
    }

    private MedianClock createClock(long errorMs, String... hostNames) {
        simulation.getNode(0).shiftWallClock(errorMs);
        Endpoint endpoint = new Endpoint("broker", 9092);
        MetadataImage image = MetadataImage.EMPTY.applyRecords(
                1,
                IntStream.range(0, hostNames.length)
                        .mapToObj(brokerId -> new MetadataRecord.PutBroker(new BrokerState(
                                new BrokerIncarnation(brokerId, 1),
                                new BrokerProfile(endpoint, endpoint, "", hostNames[brokerId]),
                                true,
                                false)))
                        .toList());
        return new MedianClock(loop, 0, () -> image);
    }

    /** Hears only broker 1 for 3 s. */
    private void recordLocalPeerSamples(MedianClock clock) {
        for (int tickCount = 0; tickCount < 30; tickCount++) {
            simulation.runForMs(100);
            long offsetMs = loop.getWallClockMs() - loop.getMonotonicMs();
            clock.recordSample(1, offsetMs, offsetMs);
            clock.updateMedian();
        }
    }
}
