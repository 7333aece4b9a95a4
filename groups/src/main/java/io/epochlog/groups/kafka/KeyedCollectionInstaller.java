package io.epochlog.groups.kafka;

import io.epochlog.runtime.Invariants;
import java.lang.classfile.ClassFile;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopicCollection;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Replaces the superclasses of the keyed arrays in Kafka's messages with empty subclasses of {@link KeyedCollection}.
 *
 * <p>Kafka's own use linear probing on the unmixed hash code, and a resize reinserts an entry's whole cluster for every
 * entry. Equal keys and numbered names both form clusters, and 9,000 entries can take 47 s. The methods are final, and
 * Kafka's parsers and its group coordinator create the collections themselves, so no API can avoid that cost.
 */
public final class KeyedCollectionInstaller {
    private static final List<MethodTypeDesc> CONSTRUCTOR_TYPES = List.of(
            ConstantDescs.MTD_void,
            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_int),
            MethodTypeDesc.of(ConstantDescs.CD_void, ClassDesc.of(Iterator.class.getName())));

    private KeyedCollectionInstaller() {}

    /** Call once per process. Throws {@link LinkageError} if a Kafka message has already loaded the original classes. */
    public static void installCollections() {
        String packageName = ByteUtils.class.getPackageName();
        ClassDesc baseClass = ClassDesc.of(packageName, "ImplicitLinkedHashCollection");
        defineSubclass(baseClass, ClassDesc.of(KeyedCollection.class.getName()));
        defineSubclass(ClassDesc.of(packageName, "ImplicitLinkedHashMultiCollection"), baseClass);
        Invariants.checkState(
                KeyedCollection.class.isAssignableFrom(MetadataResponseTopicCollection.class),
                "the collections of kafka-clients do not extend class=%s",
                baseClass.displayName());
    }

    private static void defineSubclass(ClassDesc subclass, ClassDesc superclass) {
        byte[] classFile = ClassFile.of().build(subclass, builder -> {
            builder.withSuperclass(superclass);
            for (MethodTypeDesc type : CONSTRUCTOR_TYPES) {
                builder.withMethodBody(ConstantDescs.INIT_NAME, type, ClassFile.ACC_PUBLIC, code -> {
                    code.aload(0);
                    type.parameterList().forEach(parameter -> code.loadLocal(TypeKind.from(parameter), 1));
                    code.invokespecial(superclass, ConstantDescs.INIT_NAME, type)
                            .return_();
                });
            }
        });
        try {
            MethodHandles.privateLookupIn(ByteUtils.class, MethodHandles.lookup())
                    .defineClass(classFile);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot define class=" + subclass.displayName(), e);
        }
    }
}
