import java.util.*;
import org.apache.kafka.clients.admin.*;

/** Six admin clients with default settings each create a topic with a new name and then delete it, one call at a time. Arguments: BOOTSTRAP_SERVERS */
public final class TopicCreator {
    public static void main(String[] arguments) {
        for (int clientIndex = 0; clientIndex < 6; clientIndex++) {
            String prefix = "topic-" + clientIndex + "-";
            new Thread(() -> {
                Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
                for (int index = 0; ; index++) {
                    String operation = "create";
                    try {
                        admin.createTopics(List.of(new NewTopic(prefix + index, 1, (short) 3))).all().get();
                        operation = "delete";
                        admin.deleteTopics(List.of(prefix + index)).all().get();
                        System.out.println(System.currentTimeMillis() + " DONE " + prefix + index);
                        Thread.sleep(30);
                    } catch (Exception failure) {
                        System.out.println(System.currentTimeMillis() + " ERROR " + operation + " " + failure.getCause());
                    }
                }
            }).start();
        }
    }
}
