package com.wakefield.wex.server.warmup;

import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Resolves the class references in a constant pool, as executing all of a class's code would. The compiler replaces a
 * branch with an unresolved reference by a trap, even if that class is loaded. Java has no public API for this.
 */
final class ConstantPoolResolver {
    private final Method getConstantPool = Class.class.getDeclaredMethod("getConstantPool");
    private final Method getSize;
    private final Method getTagAt;
    private final Method getClassAt;

    private ConstantPoolResolver() throws ReflectiveOperationException {
        Class<?> poolClass = getConstantPool.getReturnType();
        getSize = poolClass.getMethod("getSize");
        getTagAt = poolClass.getMethod("getTagAt", int.class);
        getClassAt = poolClass.getMethod("getClassAt", int.class);
        Method.setAccessible(new Method[] {getConstantPool, getSize, getTagAt, getClassAt}, true);
    }

    /** Returns nothing unless the JVM opens {@code java.lang} and {@code jdk.internal.reflect}, as bin/wex does. */
    static Optional<ConstantPoolResolver> tryCreate() {
        try {
            return Optional.of(new ConstantPoolResolver());
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            return Optional.empty();
        }
    }

    /** Returns the classes that {@code owner} refers to, without those of optional libraries that are missing. */
    List<Class<?>> resolveClasses(Class<?> owner) throws ReflectiveOperationException {
        Object pool = getConstantPool.invoke(owner);
        List<Class<?>> classes = new ArrayList<>();
        int entryCount = (int) getSize.invoke(pool);
        for (int index = 1; index < entryCount; index++) {
            try {
                if (getTagAt.invoke(pool, index).toString().equals("CLASS")) {
                    classes.add((Class<?>) getClassAt.invoke(pool, index));
                }
            } catch (InvocationTargetException e) {
                // Java 17 has no name for the tag of a dynamic constant.
                if (!(e.getCause() instanceof LinkageError || e.getCause() instanceof IllegalArgumentException)) {
                    throw e;
                }
            }
        }
        return classes;
    }
}
