import org.apache.kafka.common.message.*;

/** Arguments: servers, directory, broker index. Sends one ListGroups request to that broker. */
public class GroupListing {
    public static void main(String[] arguments) throws Exception {
        long startMs = System.currentTimeMillis();
        try (var client = new WireClient(Integer.parseInt(arguments[0].split(",")[Integer.parseInt(arguments[2])].split(":")[1]))) {
            // A Java client gets the groups of the whole cluster from each broker.
            client.sendRequest(new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java").setClientSoftwareVersion("4.4.0"), 3);
            ListGroupsResponseData response = client.sendRequest(new ListGroupsRequestData(), 5);
            System.out.printf("error=%d group_count=%d", response.errorCode(), response.groups().size());
        } catch (java.io.IOException exception) {
            System.out.print(exception);
        }
        System.out.printf(" duration_ms=%d%n", System.currentTimeMillis() - startMs);
    }
}
