package com.wakefield.wex.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/** Marks the test of an open bug. The build fails if that test passes, or fails for another reason. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** The bug's number in the README's known issues. */
    int bug();

    /** A substring of the message of the {@link AssertionError} that the test throws. */
    String message();
}
