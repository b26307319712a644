package com.wakefield.wex.load.synthetic;

import com.fasterxml.jackson.annotation.JsonValue;
import com.wakefield.wex.config.text.EnumNames;

/** The kinds of synthetic load. They share one order mix and one distribution of sessions and symbols. */
public enum Profile {
    /** The peak rate throughout. */
    STEADY,
    /** A tenth of the peak rate, a ramp, the peak, and a tenth again. */
    SURGE,
    /** Like {@link #STEADY}, but cancels and replaces name only acknowledged orders. */
    OVERLOAD;

    @JsonValue
    String getName() {
        return EnumNames.format(this);
    }
}
