package io.epochlog.testkit.mutation;

import io.epochlog.runtime.Invariants;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Replaces each call of {@code calleeName} in the methods named {@code methodName} of one production class. */
public record Patch(
        String className,
        String methodName,
        String calleeName,
        BiConsumer<CodeBuilder, InvokeInstruction> replacement) {
    /** The class whose static methods the patches call. */
    static final ScopedValue<Class<?>> MUTANT_CODE = ScopedValue.newInstance();

    /** Parses a call site such as {@code "replication.leader.Leader#review -> failOverdue"}. */
    public static Patch replaceCall(String callSite, BiConsumer<CodeBuilder, InvokeInstruction> replacement) {
        String[] parts = callSite.split("#| -> ", -1);
        return new Patch("io.epochlog." + parts[0], parts[1], parts[2], replacement);
    }

    /** Calls another method of the same receiver, with the same signature. */
    public static Patch renameCall(String callSite, String newCalleeName) {
        return replaceCall(
                callSite,
                (code, call) -> code.invoke(
                        call.opcode(), call.owner().asSymbol(), newCalleeName, call.typeSymbol(), call.isInterface()));
    }

    /** Passes the receiver and the arguments to a method of the mutant code instead. */
    public static Patch redirectCall(String callSite, String mutantMethodName) {
        return replaceCall(callSite, (code, _) -> invokeMutantCode(code, mutantMethodName));
    }

    /** Keeps the call, but replaces its boolean result. */
    public static Patch overrideResult(String callSite, boolean result) {
        return replaceCall(callSite, (code, call) -> code.with(call).pop().loadConstant(result ? 1 : 0));
    }

    public static void invokeMutantCode(CodeBuilder code, String mutantMethodName) {
        invokeStatic(code, MUTANT_CODE.get(), mutantMethodName);
    }

    private static void invokeStatic(CodeBuilder code, Class<?> owner, String name) {
        Method method = Arrays.stream(owner.getMethods())
                .filter(candidate -> candidate.getName().equals(name))
                .findFirst()
                .orElseThrow();
        MethodTypeDesc type = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
        code.invokestatic(ClassDesc.of(owner.getName()), name, type);
    }

    /** Makes the replacement conditional on the mutation being enabled. Fails if the call site no longer exists, so that a refactoring cannot silently disable a mutation. */
    byte[] transformClass(byte[] classBytes, String mutationName) {
        ClassFile classFile =
                ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.defaultResolver()
                        .orElse(ClassHierarchyResolver.ofResourceParsing(Patch.class.getClassLoader()))));
        AtomicInteger matchCount = new AtomicInteger();
        byte[] patchedBytes = classFile.transformClass(
                classFile.parse(classBytes),
                ClassTransform.transformingMethodBodies(
                        method -> method.methodName().equalsString(methodName), (code, element) -> {
                            if (element instanceof InvokeInstruction call
                                    && call.name().equalsString(calleeName)) {
                                matchCount.incrementAndGet();
                                code.loadConstant(mutationName);
                                invokeStatic(code, MutationSwitch.class, "isEnabled");
                                code.ifThenElse(
                                        mutant -> replacement.accept(mutant, call), original -> original.with(call));
                            } else {
                                code.with(element);
                            }
                        }));
        Invariants.checkState(
                matchCount.get() > 0, "%s#%s does not call %s; update the mutation", className, methodName, calleeName);
        return patchedBytes;
    }
}
