import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One client's parameters. Keys with a dot are Kafka settings; all other Kafka settings keep their defaults. */
record Specification(Map<String, String> values) {
    static Specification parseText(String text) {
        Map<String, String> values = new HashMap<>();
        for (String pair : text.split(";")) {
            values.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
        }
        return new Specification(values);
    }

    String getName() {
        return values.get("name");
    }

    List<String> getList(String key) {
        return List.of(values.get(key).split(","));
    }

    int getInteger(String key, int defaultValue) {
        return values.containsKey(key) ? Integer.parseInt(values.get(key)) : defaultValue;
    }

    Map<String, Object> createSettings() {
        Map<String, Object> settings = new HashMap<>(values);
        settings.keySet().removeIf(key -> !key.contains("."));
        if (values.containsKey("ca_file")) {
            settings.putAll(Map.of("security.protocol", "SASL_SSL", "sasl.mechanism", "SCRAM-SHA-512", "sasl.jaas.config",
                    "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%1$s\" password=\"%1$s-password\";".formatted(values.getOrDefault("user", "billing")), "ssl.truststore.type", "PEM", "ssl.truststore.location", values.get("ca_file")));
        }
        return settings;
    }
}
