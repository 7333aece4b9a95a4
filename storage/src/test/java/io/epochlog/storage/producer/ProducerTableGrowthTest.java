package io.epochlog.storage.producer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ProducerTableGrowthTest {
    @Test
    void matchesAMapThroughGrowthAndReplacement() {
        Random random = new Random(1);
        ProducerTable table = ProducerTable.createEmpty(false);
        Map<Long, Long> expected = new HashMap<>();
        for (long state = 0; state < 100_000; state++) {
            long producerId = random.nextLong(1 + state / 4);
            assertThat(table.getState(producerId))
                    .isEqualTo(expected.getOrDefault(producerId, ProducerTable.NO_BATCHES));
            table.putState(producerId, state);
            expected.put(producerId, state);
            if (random.nextInt(500) == 0) {
                ProducerTable successor = ProducerTable.createEmpty(true);
                successor.replaceContent(table);
                table = successor;
            }
        }
        assertThat(table.getSize()).isEqualTo(expected.size());
        for (Map.Entry<Long, Long> entry : expected.entrySet()) {
            assertThat(table.getState(entry.getKey())).isEqualTo(entry.getValue());
        }
    }
}
