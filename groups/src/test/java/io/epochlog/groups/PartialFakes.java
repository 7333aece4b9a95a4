package io.epochlog.groups;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Lets a fake implement only the methods of a wide interface that the coordinator may call. */
final class PartialFakes {
    private PartialFakes() {}

    /** Returns a {@code type} that calls the public methods of {@code target}, and throws for any that it lacks. */
    static <T> T adaptTo(Class<T> type, Object target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return target.getClass()
                                .getMethod(method.getName(), method.getParameterTypes())
                                .invoke(target, arguments);
                    } catch (InvocationTargetException exception) {
                        throw exception.getCause();
                    }
                }));
    }
}
