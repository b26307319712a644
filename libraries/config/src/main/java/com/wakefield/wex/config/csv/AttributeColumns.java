package com.wakefield.wex.config.csv;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.protocol.attribute.Attribute;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.Capacity;
import com.wakefield.wex.protocol.attribute.ShortSale;
import java.util.Arrays;
import java.util.List;

/** An order's attributes in CSV files and command options. */
public final class AttributeColumns {
    /** In the order of the columns. */
    public static final List<Attribute> ATTRIBUTES =
            Arrays.stream(Attribute.values()).filter(Attribute::isSetByMember).toList();

    /** Those that describe a party of a trade. The others only instruct the matcher. */
    public static final List<Attribute> PARTY_ATTRIBUTES =
            List.of(Attribute.SHORT_SALE, Attribute.CAPACITY, Attribute.ACCOUNT, Attribute.TAG);

    private AttributeColumns() {}

    public static List<String> getNames(List<Attribute> columns, String prefix) {
        return columns.stream().map(attribute -> prefix + attribute.getKey()).toList();
    }

    public static void addCells(CsvWriter csv, List<Attribute> columns, Attributes attributes) {
        for (Attribute attribute : columns) {
            csv.addOptionalText(attributes.formatValue(attribute));
        }
    }

    /** Returns the attributes of the current row of {@code csv}, whose columns for them are optional. */
    public static Attributes readCells(CsvReader csv, int[] columns) {
        Attributes attributes = Attributes.NONE;
        for (int index = 0; index < columns.length; index++) {
            if (!csv.isEmpty(columns[index])) {
                Attributes previous = attributes;
                Attribute attribute = ATTRIBUTES.get(index);
                attributes = csv.parseValue(
                        columns[index], cell -> parseValue(previous, attribute, CsvWriter.removeApostrophe(cell)));
            }
        }
        return attributes;
    }

    /** Returns the argument of {@link #readCells}. */
    public static int[] findColumns(CsvReader csv) {
        return getNames(ATTRIBUTES, "").stream().mapToInt(csv::findColumn).toArray();
    }

    /**
     * Returns {@code attributes} with {@code text}, spelled as by {@link Attributes#formatValue}, as {@code attribute}.
     *
     * @throws IllegalArgumentException if {@code text} is invalid
     */
    public static Attributes parseValue(Attributes attributes, Attribute attribute, String text) {
        return switch (attribute) {
            case SHORT_SALE -> attributes.withShortSale(EnumNames.parse(text, ShortSale.values()));
            case CAPACITY -> attributes.withCapacity(EnumNames.parse(text, Capacity.values()));
            default -> attributes.with(attribute, text);
        };
    }
}
