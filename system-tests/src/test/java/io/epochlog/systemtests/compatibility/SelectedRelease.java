package io.epochlog.systemtests.compatibility;

import io.epochlog.launcher.ClusterDirectory;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.EpochlogProgram;
import io.epochlog.launcher.NodeProgram;
import io.epochlog.launcher.NodeSpec;
import java.nio.file.Path;
import java.util.List;

/** Starts nodes from the previous release or from this build, as the link /opt/epochlog selects on a real machine. */
final class SelectedRelease implements NodeProgram {
    /** Names the unpacked distribution of the previous release, which .ci/run builds. */
    static final String HOME_VARIABLE = "EPOCHLOG_TEST_PREVIOUS_RELEASE";

    enum Release {
        PREVIOUS,
        CURRENT
    }

    private Release release = Release.PREVIOUS;

    /** Applies to the nodes that start after this call. */
    void selectRelease(Release newRelease) {
        release = newRelease;
    }

    @Override
    public List<String> prepareNode(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) {
        if (release == Release.CURRENT) {
            return new EpochlogProgram().prepareNode(directory, spec, node);
        }
        Path home = Path.of(System.getenv(HOME_VARIABLE));
        return List.of(
                "@" + home.resolve("config/" + node.role().getName() + ".jvm-options"),
                "-cp",
                home.resolve("lib/*").toString(),
                "io.epochlog.server.ServerMain",
                directory.getConfigFile(node.id()).toString());
    }

    @Override
    public boolean hasMetricsPort() {
        return true;
    }
}
