import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.*;

/** Sets producer_byte_rate for each client ID of user billing. Arguments: BOOTSTRAP_SERVERS SETTINGS_FILE RATE */
public final class ClientQuota {
    public static void main(String[] arguments) throws Exception {
        Properties settings = new Properties();
        settings.load(new java.io.FileReader(arguments[1]));
        settings.put("bootstrap.servers", arguments[0]);
        Map<String, String> entity = new HashMap<>(Map.of("user", "billing"));
        entity.put("client-id", null);
        try (Admin admin = Admin.create(settings)) {
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(new ClientQuotaEntity(entity), List.of(new ClientQuotaAlteration.Op("producer_byte_rate", Double.valueOf(arguments[2])))))).all().get();
        }
    }
}
