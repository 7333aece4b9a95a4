package io.epochlog.simulator.mutation;

import io.epochlog.simulator.SeedRun;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads a separate copy of all epochlog classes, with every mutation patched in and one enabled at a time. One copy for
 * all mutations is compiled by the JIT only once. Libraries come from the parent.
 */
final class MutantLoader extends ClassLoader {
    private final Map<String, byte[]> patchedClasses = new HashMap<>();

    MutantLoader() {
        super("mutants", MutantLoader.class.getClassLoader());
        for (Mutation mutation : Mutation.values()) {
            mutation.patches.forEach(patch -> patchedClasses.put(
                    patch.className(), patch.transformClass(readClass(patch.className()), mutation.name())));
        }
    }

    void enableMutation(Mutation mutation) throws ReflectiveOperationException {
        loadClass(MutantCode.class.getName())
                .getMethod("enableMutation", String.class)
                .invoke(null, mutation.name());
    }

    /** Runs {@code seed} on the mutant, and returns its failure, or null. */
    @Nullable
    String findFailure(long seed) {
        try {
            Object result = loadClass(SeedRun.class.getName())
                    .getMethod("runSeed", long.class)
                    .invoke(null, seed);
            return (String) result.getClass().getMethod("failure").invoke(result);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the mutant cannot run seed=" + seed, e);
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("io.epochlog.")) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            byte[] classBytes = readClass(name);
            return defineClass(name, classBytes, 0, classBytes.length);
        }
    }

    private byte[] readClass(String name) {
        if (patchedClasses.containsKey(name)) {
            return patchedClasses.get(name);
        }
        try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
            return Objects.requireNonNull(input, name).readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
