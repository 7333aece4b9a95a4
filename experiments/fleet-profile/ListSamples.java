import java.nio.file.Path;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordingFile;

/** Prints each CPU sample of the given JFR files: Unix time in ms, process ID, thread, and the frames from the root. */
final class ListSamples {
    public static void main(String[] paths) {
        java.util.Arrays.stream(paths).parallel().map(Path::of).forEach(ListSamples::printSamples);
    }

    private static void printSamples(Path path) {
        StringBuilder output = new StringBuilder();
        try (RecordingFile file = new RecordingFile(path)) {
            while (file.hasMoreEvents()) {
                RecordedEvent event = file.readEvent();
                if (event.getEventType().getName().equals("jdk.ExecutionSample") && event.getStackTrace() != null) {
                    output.append(String.join(
                            "\t",
                            String.valueOf(event.getStartTime().toEpochMilli()),
                            path.getFileName().toString(),
                            event.getThread("sampledThread").getOSName(),
                            event.getStackTrace().getFrames().reversed().stream()
                                            .map(ListSamples::formatFrame)
                                            .collect(Collectors.joining(";"))
                                    + "\n"));
                }
            }
        } catch (java.io.IOException | RuntimeException | InternalError e) {
            System.err.println("Skipping the rest of path=" + path + ", as after a kill: " + e);
        }
        System.out.print(output);
    }

    /** The product's frames begin with an asterisk. */
    private static String formatFrame(RecordedFrame frame) {
        String type = frame.getMethod().getType().getName().replace('/', '.');
        return (type.startsWith("io.epochlog") && !type.contains("$$Lambda") ? "*" : "")
                + type.substring(type.lastIndexOf('.') + 1) + "." + frame.getMethod().getName();
    }
}
