package io.epochlog.systemtests.compatibility;

import io.epochlog.launcher.ClusterDirectory;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.EpochlogProgram;
import io.epochlog.launcher.NodeProgram;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.runtime.FeatureVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Starts nodes from the previous release or from this build, as the link /opt/epochlog selects on a real machine. */
final class SelectedRelease implements NodeProgram {
    /** These name the unpacked distributions with feature versions 1 to 4, which .ci/run builds. */
    static final String VERSION_1_VARIABLE = "EPOCHLOG_TEST_PREVIOUS_RELEASE";

    static final String VERSION_2_VARIABLE = "EPOCHLOG_TEST_VERSION_2_RELEASE";
    static final String VERSION_3_VARIABLE = "EPOCHLOG_TEST_VERSION_3_RELEASE";
    static final String VERSION_4_VARIABLE = "EPOCHLOG_TEST_VERSION_4_RELEASE";

    enum Release {
        PREVIOUS,
        CURRENT
    }

    private final Path home;
    private Release release = Release.PREVIOUS;

    SelectedRelease(int previousFeatureVersion) {
        home = Path.of(
                System.getenv(List.of(VERSION_1_VARIABLE, VERSION_2_VARIABLE, VERSION_3_VARIABLE, VERSION_4_VARIABLE)
                        .get(previousFeatureVersion - FeatureVersion.V1)));
    }

    Path getPreviousHome() {
        return home;
    }

    Path getHome() {
        return home;
    }

    /** Applies to the nodes that start after this call. */
    void selectRelease(Release newRelease) {
        release = newRelease;
    }

    @Override
    public List<String> prepareNode(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) {
        if (release == Release.CURRENT) {
            return new EpochlogProgram().prepareNode(directory, spec, node);
        }

        return List.of(
                "@" + home.resolve("config/" + node.role().getName() + ".jvm-options"),
                "-cp",
                home.resolve("lib/*").toString(),
                "io.epochlog.server.ServerMain",
                directory.getConfigFile(node.id()).toString());
    }

    @Override
    public void initializeCluster(ClusterDirectory directory, ClusterSpec spec, Duration timeout)
            throws IOException, InterruptedException {
        EpochlogProgram.forRelease(home).initializeCluster(directory, spec, timeout);
    }

    @Override
    public boolean hasMetricsPort() {
        return true;
    }
}
