package io.epochlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestOrder;
import io.epochlog.runtime.order.RequestSender;
import io.epochlog.runtime.order.StampTable;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RequestOrderTest {
    private static final int MAX_KEY_COUNT = 4;
    private static final OrderKey KEY = createKey(0);

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.getNode(1).start().loop();
    private final StampTable stamps = new StampTable(MAX_KEY_COUNT);
    private final RequestOrder order = new RequestOrder(loop, stamps, RequestOrder.NO_PREDECESSOR);
    private long lastConnectionId;

    @Test
    void changeOnOlderConnectionRefusesRequestOnNewerOne() {
        RequestSender older = openConnection();
        RequestSender newer = openConnection();

        order.recordChange(older, KEY);

        assertThat(order.mayBeLate(newer, KEY)).isTrue();
        assertThat(order.mayBeLate(newer, createKey(1))).isFalse();
        assertThat(order.mayBeLate(older, KEY)).isFalse();
        assertThat(order.mayBeLate(openConnection(), KEY)).isFalse();
    }

    @Test
    void ownChangeDoesNotHideEarlierChangeOfAnotherConnection() {
        RequestSender sender = openConnection();
        order.recordChange(openConnection(), KEY);

        order.recordChange(sender, KEY);
        order.recordChange(sender, KEY);

        assertThat(order.mayBeLate(sender, KEY)).isTrue();
    }

    @Test
    void markerRefusesEveryOlderConnection() {
        RequestSender sender = openConnection();
        order.recordChange(sender, KEY);

        order.recordMarker(KEY);

        assertThat(order.mayBeLate(sender, KEY)).isTrue();
        assertThat(order.mayBeLate(openConnection(), KEY)).isFalse();
    }

    @Test
    void laterLeadershipRefusesConnectionThatMadeTheLastKnownChange() {
        RequestSender sender = openConnection();
        order.recordChange(sender, KEY);

        RequestOrder successor = new RequestOrder(loop, stamps, loop.getMonotonicNanos());

        assertThat(successor.mayBeLate(sender, KEY)).isTrue();
        assertThat(successor.mayPrecedeChange(sender, KEY)).isFalse();
        assertThat(successor.mayBeLate(openConnection(), KEY)).isFalse();
    }

    @Test
    void evictionForgetsNoChangeAndSparesKeysInUse() {
        RequestSender sender = openConnection();
        RequestSender other = openConnection();
        OrderKey usedKey = createKey(-1);
        order.recordChange(other, KEY);

        LongStream.rangeClosed(1, 2 * MAX_KEY_COUNT).forEach(index -> {
            assertThat(order.mayBeLate(sender, usedKey)).isFalse();
            order.recordChange(other, createKey(index));
        });

        assertThat(order.mayBeLate(sender, KEY)).isTrue();
        assertThat(order.mayBeLate(openConnection(), KEY)).isFalse();
    }

    @Test
    void keysDifferByPartBoundariesAndForEqualStringHashes() {
        assertThat(KEY.addPart("ab").addPart("c")).isNotEqualTo(KEY.addPart("a").addPart("bc"));
        assertThat(KEY.addPart("Aa")).isNotEqualTo(KEY.addPart("BB"));
    }

    private RequestSender openConnection() {
        simulation.runForMs(1);
        RequestSender sender = new RequestSender(++lastConnectionId, loop.getMonotonicNanos());
        simulation.runForMs(1);
        return sender;
    }

    private static OrderKey createKey(long index) {
        return new OrderKey(0).addPart(index);
    }
}
