import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.*;

/** Sets the default user quota. Arguments: BOOTSTRAP_SERVERS KEY=RATE... */
final class SetQuota {
    public static void main(String[] arguments) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            var operations = Arrays.stream(arguments).skip(1).map(text -> new ClientQuotaAlteration.Op(text.split("=")[0], Double.valueOf(text.split("=")[1]))).toList();
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(new ClientQuotaEntity(Collections.singletonMap("user", null)), operations))).all().get();
        }
    }
}
