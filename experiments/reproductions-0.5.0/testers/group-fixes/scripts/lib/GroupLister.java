import java.util.*;
import org.apache.kafka.clients.admin.*;

/** Arguments: servers, duration in seconds. Prints the counts of each listing. */
public class GroupLister {
    public static void main(String[] arguments) throws Exception {
        long deadlineMs = System.currentTimeMillis() + 1000L * Integer.parseInt(arguments[1]);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            while (System.currentTimeMillis() < deadlineMs) {
                long startMs = System.currentTimeMillis();
                try {
                    List<String> ids = admin.listGroups().all().get().stream().map(GroupListing::groupId).filter(id -> id.startsWith("group-")).toList();
                    System.out.printf("LISTED java %d %d %d%n", new HashSet<>(ids).size(), ids.size(), (System.currentTimeMillis() - startMs) / 1000);
                } catch (Exception exception) {
                    System.out.println("REFUSED java " + exception.getCause().getClass().getSimpleName());
                }
                Thread.sleep(500);
            }
        }
    }
}
