package io.epochlog.testkit.mutation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Loads a separate copy of all epochlog classes, with every mutation patched in and one enabled at a time. One copy for
 * all mutations is compiled by the JIT only once. Libraries come from the parent.
 */
public final class MutantLoader extends ClassLoader {
    private final Map<String, byte[]> patchedClasses = new HashMap<>();

    /** The patches can call the public static methods of {@code mutantCode}. */
    public MutantLoader(Class<?> mutantCode, Map<String, List<Patch>> patchesByMutationName) {
        super("mutants", mutantCode.getClassLoader());
        ScopedValue.where(Patch.MUTANT_CODE, mutantCode).run(() -> patchesByMutationName.forEach(this::applyPatches));
    }

    public void enableMutation(String mutationName) throws ReflectiveOperationException {
        callSwitch("enableMutation", mutationName);
    }

    /** Lets threads run different mutations at once. */
    public void enableThreadMutation(String mutationName) throws ReflectiveOperationException {
        callSwitch("enableThreadMutation", mutationName);
    }

    private void callSwitch(String methodName, String mutationName) throws ReflectiveOperationException {
        loadClass(MutationSwitch.class.getName())
                .getMethod(methodName, String.class)
                .invoke(null, mutationName);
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

    private void applyPatches(String mutationName, List<Patch> patches) {
        patches.forEach(patch -> patchedClasses.put(
                patch.className(), patch.transformClass(readClass(patch.className()), mutationName)));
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
