package io.epochlog.groups.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolAssignment.TopicPartition;
import org.apache.kafka.common.message.ConsumerProtocolAssignment.TopicPartitionCollection;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Kafka's own collections take hours for the large inputs. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeyedCollectionTest {
    private static final int MAX_TOPIC_COUNT = 100_000;

    static Stream<IntFunction<String>> listNamingSchemes() {
        return Stream.of(
                index -> "topic-" + index,
                index -> "site-%02d-%02d".formatted(index / 100, index % 100),
                index -> "port-%02d-crane-%02d".formatted(index / 100, index % 100),
                index -> "billing-%03d-%d".formatted(index / 10, index % 10),
                index -> "container-%05d".formatted(index),
                index -> "c-%04x".formatted(index),
                index -> Integer.toString(index, Character.MAX_RADIX),
                index -> Integer.toBinaryString(index | 1 << 17)
                        .replace("0", "Aa")
                        .replace("1", "BB"),
                _ -> "equal");
    }

    /** Without a call on a key, the cost at each count cannot depend on the names. */
    @ParameterizedTest
    @MethodSource("listNamingSchemes")
    void growsToEveryCountWithoutHashingOrComparingKeys(IntFunction<String> scheme) {
        TopicPartitionCollection topics = new TopicPartitionCollection();
        for (int index = 0; index < MAX_TOPIC_COUNT; index++) {
            topics.add(new UnhashableTopic().setTopic(scheme.apply(index)));
            assertThat(topics.size()).isEqualTo(index + 1);
        }
    }

    @ParameterizedTest
    @MethodSource("listNamingSchemes")
    void writesParsesAndFiltersMessages(IntFunction<String> scheme) {
        for (int count : new int[] {0, 1, 992, 1_027, 1_445, 2_402, 3_843, 5_764, 7_041, MAX_TOPIC_COUNT}) {
            List<String> names = IntStream.range(0, count).mapToObj(scheme).toList();
            ConsumerProtocolAssignment written = new ConsumerProtocolAssignment();
            names.forEach(name -> written.assignedPartitions().add(new TopicPartition().setTopic(name)));

            TopicPartitionCollection parsed = new ConsumerProtocolAssignment(
                            MessageUtil.toByteBufferAccessor(written, (short) 0), (short) 0)
                    .assignedPartitions();

            assertThat(parsed.stream().map(TopicPartition::topic).toList()).isEqualTo(names);
            parsed.removeIf(_ -> true);
            assertThat(parsed).isEmpty();
        }
    }

    @Test
    void findsElementsAfterAdditionsAndRemovals() {
        TopicPartition first = new TopicPartition().setTopic("Aa").setPartitions(List.of(1));
        TopicPartition colliding = new TopicPartition().setTopic("BB");
        TopicPartition repeated = new TopicPartition().setTopic("Aa").setPartitions(List.of(2));
        TopicPartitionCollection topics = new TopicPartitionCollection(List.of(first));
        assertThat(topics.find("BB")).isNull();

        topics.add(repeated);
        assertThat(topics.find("Aa")).isSameAs(first);
        assertThat(topics.findAll("Aa")).containsExactly(first, repeated);

        topics.remove(first);
        topics.add(colliding);
        assertThat(topics.find("Aa")).isSameAs(repeated);
        assertThat(topics.find("BB")).isSameAs(colliding);
        assertThat((Object) topics.duplicate()).isEqualTo(topics).hasSameHashCodeAs(topics);
    }

    /** A second class loader provides the unchanged classes. */
    @Test
    void behavesLikeKafkasCollection() throws Exception {
        URL jar = TopicPartition.class.getProtectionDomain().getCodeSource().getLocation();
        try (URLClassLoader original = new URLClassLoader(new URL[] {jar}, ClassLoader.getPlatformClassLoader())) {
            assertThat(traceOperations(getClass().getClassLoader())).isEqualTo(traceOperations(original));
        }
    }

    /** Returns the results of random operations. Which of several equal keys Kafka finds or removes is unspecified. */
    @SuppressWarnings("unchecked")
    private static List<String> traceOperations(ClassLoader loader) throws ReflectiveOperationException {
        Class<?> elementClass = loader.loadClass(TopicPartition.class.getName());
        Class<?> collectionClass = loader.loadClass(TopicPartitionCollection.class.getName());
        Collection<Object> topics =
                (Collection<Object>) collectionClass.getConstructor().newInstance();
        SplittableRandom random = new SplittableRandom(1);
        List<String> results = new ArrayList<>();
        for (int count = 0; count < 5_000; count++) {
            String name = Integer.toBinaryString(random.nextInt(16))
                    .replace("0", "Aa")
                    .replace("1", "BB");
            Object element = elementClass
                    .getMethod("setTopic", String.class)
                    .invoke(elementClass.getConstructor().newInstance(), name);
            Object result = switch (random.nextInt(10)) {
                case 0 -> Collections.frequency(topics, element) <= 1 && topics.remove(element);
                case 1 -> topics.removeIf(element::equals);
                case 2 -> topics.contains(element);
                case 3 -> collectionClass.getMethod("find", String.class).invoke(topics, name);
                case 4 -> collectionClass.getMethod("findAll", String.class).invoke(topics, name);
                case 5 -> collectionClass.getMethod("duplicate").invoke(topics).hashCode();
                default -> topics.add(element);
            };
            results.add(result + " " + topics);
        }
        return results;
    }

    private static final class UnhashableTopic extends TopicPartition {
        @Override
        public boolean elementKeysAreEqual(Object other) {
            throw new AssertionError("topic=" + topic() + " was compared");
        }

        @Override
        public boolean equals(Object other) {
            return elementKeysAreEqual(other);
        }

        @Override
        public int hashCode() {
            throw new AssertionError("topic=" + topic() + " was hashed");
        }
    }
}
