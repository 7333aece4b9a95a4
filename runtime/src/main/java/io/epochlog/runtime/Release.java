package io.epochlog.runtime;

import java.util.Objects;

/** The release that this process runs. */
public final class Release {
    public static final String VERSION =
            Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "(unpackaged build)");

    private Release() {}
}
