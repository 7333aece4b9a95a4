package io.epochlog.simulator.mutation;

import io.epochlog.testkit.mutation.MutantLoader;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Runs the methods of scenario tests on mutated code. */
final class ScenarioMethods {
    private ScenarioMethods() {}

    /** Enables the mutation and creates the test, whose set-up must pass. The result throws what the method throws, as its cause. */
    static ThrowingCallable prepareMethod(
            MutantLoader mutants, String mutationName, String className, String methodName)
            throws ReflectiveOperationException {
        mutants.enableMutation(mutationName);
        Constructor<?> constructor = mutants.loadClass(className).getDeclaredConstructor();
        constructor.setAccessible(true);
        Object test = constructor.newInstance();
        Method method = test.getClass().getDeclaredMethod(methodName);
        method.setAccessible(true);
        return () -> method.invoke(test);
    }
}
