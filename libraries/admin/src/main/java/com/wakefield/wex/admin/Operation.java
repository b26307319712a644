package com.wakefield.wex.admin;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;

/**
 * A kind of request that a node answers on its admin port.
 *
 * <p>Requests and replies travel as JSON. Their types are public records of numbers, booleans, strings, enums, lists,
 * maps with string keys, and further such records. No component may be null.
 */
public record Operation<Q extends Record, R extends Record>(String name, Class<Q> requestType, Class<R> replyType) {
    public Operation {
        requireSupportedNames(requestType);
        requireSupportedNames(replyType);
    }

    /** Jackson jr takes such an accessor for a bean getter, and would silently drop the component's value. */
    private static void requireSupportedNames(Type type) {
        if (type instanceof ParameterizedType collection) {
            Arrays.stream(collection.getActualTypeArguments()).forEach(Operation::requireSupportedNames);
        } else if (type instanceof Class<?> recordType && recordType.isRecord()) {
            for (RecordComponent component : recordType.getRecordComponents()) {
                if (component.getName().matches("(is|get).+")) {
                    throw new IllegalArgumentException("the name of " + component + " must not start with is or get");
                }
                requireSupportedNames(component.getGenericType());
            }
        }
    }
}
