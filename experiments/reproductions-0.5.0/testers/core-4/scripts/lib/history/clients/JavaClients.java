import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs each specification on a thread. Arguments: OUTPUT_DIRECTORY PROCESS_NAME SPECIFICATION... */
public final class JavaClients {
    public static void main(String[] arguments) throws Exception {
        History history = new History(Path.of(arguments[0]), arguments[1]);
        List<Thread> threads = new ArrayList<>();
        for (String text : List.of(arguments).subList(2, arguments.length)) {
            threads.add(Thread.ofPlatform().start(() -> runClient(history, Specification.parseText(text))));
        }
        while (threads.stream().anyMatch(Thread::isAlive)) {
            Thread.sleep(200);
            history.flushEvents();
        }
        history.flushEvents();
    }

    private static void runClient(History history, Specification specification) {
        try {
            switch (specification.values().get("role")) {
                case "producer" -> new Writer(history, specification).writeRecords();
                case "transactions" -> new Writer(history, specification).writeTransactions();
                case "member" -> new Reader(history, specification).readInGroup();
                case "tail" -> new Reader(history, specification).readWithoutGroup();
                case "scans" -> new Reader(history, specification).scanRepeatedly();
                case "scan" -> new Reader(history, specification).scanTopics(specification.getName());
                case "observer" -> new Observer(history, specification).observeOffsets();
                case "mover" -> new Mover(history, specification).moveReplicas();
                default -> throw new IllegalArgumentException("unknown role in " + specification);
            }
            history.recordEvent("DONE", specification.getName(), "-", -1, -1, "-", -1, "-");
        } catch (Exception failure) {
            failure.printStackTrace();
            history.recordEvent("FATAL", specification.getName(), "-", -1, -1, "-", -1, failure.toString().replaceAll("\\s", " "));
        }
    }
}
