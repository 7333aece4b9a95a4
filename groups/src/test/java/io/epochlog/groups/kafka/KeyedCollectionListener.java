package io.epochlog.groups.kafka;

import org.junit.platform.launcher.LauncherSessionListener;

/** Runs this module's tests on the collections that a node uses. Test discovery could already load Kafka's own. */
public final class KeyedCollectionListener implements LauncherSessionListener {
    static {
        KeyedCollectionInstaller.installCollections();
    }
}
