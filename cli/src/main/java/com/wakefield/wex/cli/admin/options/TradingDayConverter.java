package com.wakefield.wex.cli.admin.options;

import static java.time.format.DateTimeFormatter.BASIC_ISO_DATE;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a date on the command line to YYYYMMDD. */
public final class TradingDayConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
        try {
            return Integer.valueOf(
                    LocalDate.parse(text.replace("-", ""), BASIC_ISO_DATE).format(BASIC_ISO_DATE));
        } catch (DateTimeParseException e) {
            throw new TypeConversionException("'" + text + "' must be a date as YYYY-MM-DD or YYYYMMDD");
        }
    }
}
