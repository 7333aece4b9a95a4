import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A stock producer with free buffers. Arguments: bootstrap server, topic, linger.ms, records per second, seconds. */
class HealthyProducer {
    public static void main(String[] arguments) {
        int rate = Integer.parseInt(arguments[3]);
        long[] latenciesNanos = new long[rate * Integer.parseInt(arguments[4])];
        AtomicInteger failureCount = new AtomicInteger();
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "linger.ms", arguments[2]);
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.partitionsFor(arguments[1]);
            long startNanos = System.nanoTime();
            for (int index = 0; index < latenciesNanos.length; index++) {
                int recordIndex = index;
                long dueNanos = startNanos + index * 1_000_000_000L / rate;
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                producer.send(new ProducerRecord<>(arguments[1], ("key-" + index).getBytes(), new byte[200]), (_, failure) -> {
                    latenciesNanos[recordIndex] = System.nanoTime() - dueNanos;
                    failureCount.addAndGet(failure == null ? 0 : 1);
                });
            }
            producer.flush();
            long[] secondHalf = Arrays.copyOfRange(latenciesNanos, latenciesNanos.length / 2, latenciesNanos.length);
            Arrays.sort(secondHalf);
            System.out.printf("linger.ms=%s rate=%d failures=%d", arguments[2], rate, failureCount.get());
            for (double quantile : new double[] {0.5, 0.99, 0.999}) {
                System.out.printf(" q%s=%.1f", quantile, secondHalf[(int) (quantile * secondHalf.length)] / 1e6);
            }
            producer.metrics().forEach((name, metric) -> {
                if (name.name().matches("produce-throttle-time-max|bufferpool-wait-time-ns-total")) {
                    System.out.print(" " + name.name() + "=" + metric.metricValue());
                }
            });
            System.out.println();
        }
    }
}
