package com.wakefield.wex.config.accounts;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.csv.RowInterner;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.CancelOnDisconnect;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.codec.SelfTradePrevention;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.IoUtil;
import org.agrona.collections.ObjectHashSet;

/** members.csv: one {@link MemberRules} a row. The file, and every column but {@code member}, is optional. */
public final class MembersFile {
    public static final String NAME = "members.csv";
    public static final int MAX_ORDERS_PER_SECOND = 10_000_000;

    private static final String MEMBER = "member";
    private static final String QUANTITY = "max_order_quantity";
    private static final String NOTIONAL = "max_order_notional";
    private static final String RATE = "max_orders_per_second";
    private static final String SELF_TRADE = "self_trade_prevention";
    private static final String GRACE_PERIOD = "cancel_on_disconnect_ms";
    private static final List<String> COLUMNS = List.of(MEMBER, QUANTITY, NOTIONAL, RATE, SELF_TRADE, GRACE_PERIOD);
    private static final int NOTIONAL_SCALE = 4;
    private static final SelfTradePrevention[] SELF_TRADE_MODES = {
        SelfTradePrevention.NONE,
        SelfTradePrevention.CANCEL_NEWEST,
        SelfTradePrevention.CANCEL_OLDEST,
        SelfTradePrevention.CANCEL_BOTH
    };

    private static final RowInterner<MemberRules> INTERNER = new RowInterner<>();

    private MembersFile() {}

    /**
     * Reads the rules of the members of {@code accounts}. A misspelled member or column is an error, not "no limit".
     */
    public static List<MemberRules> read(Path file, List<Account> accounts) {
        return Files.notExists(file)
                ? new ArrayList<>()
                : INTERNER.readRows(file, List.copyOf(accounts), text -> parseText(file, text, accounts));
    }

    private static List<MemberRules> parseText(Path file, String text, List<Account> accounts) {
        List<MemberRules> members = new ArrayList<>();
        Set<String> knownMembers =
                accounts.stream().map(Account::member).collect(Collectors.toCollection(ObjectHashSet::new));
        try (CsvReader csv = CsvReader.openText(file, text, List.of(MEMBER))) {
            csv.rejectOtherColumns(COLUMNS);
            while (csv.nextRow()) {
                MemberRules rules = readRules(csv);
                if (!knownMembers.contains(rules.member())) {
                    throw csv.createError("member " + rules.member() + " has no account in " + CredentialsFile.NAME);
                }
                csv.requireUnique("member " + rules.member());
                members.add(INTERNER.internRow(rules));
            }
        }
        if (members.isEmpty()) {
            throw new InputException(file, "has a header but no rows; to remove all members' limits, delete the file");
        }
        return INTERNER.retainRows(members);
    }

    /** Writes {@code file}, or deletes it if there are no {@code members}. */
    public static void write(Path file, Collection<MemberRules> members) {
        if (members.isEmpty()) {
            IoUtil.deleteIfExists(file.toFile());
        } else {
            TextFiles.write(file, CsvText.format(COLUMNS, members, MembersFile::listCells));
        }
    }

    public static String formatNotional(long notional) {
        return BigDecimal.valueOf(notional, NOTIONAL_SCALE).stripTrailingZeros().toPlainString();
    }

    /** Converts dollars to units of $0.0001, or throws an {@link IllegalArgumentException}. */
    public static long parseNotional(String text) {
        if (!text.matches("\\d{1,14}(\\.\\d{1,2})?")) {
            throw new IllegalArgumentException("'" + text
                    + "' must be dollars in at most 14 plain digits and two decimal places, such as 2500000");
        }
        return new BigDecimal(text).movePointRight(NOTIONAL_SCALE).longValueExact();
    }

    /** Converts a name such as {@code cancel-newest}, or throws an {@link IllegalArgumentException}. */
    public static SelfTradePrevention parseSelfTradePrevention(String text) {
        return EnumNames.parse(text, SELF_TRADE_MODES);
    }

    private static List<?> listCells(MemberRules rules) {
        return List.of(
                rules.member(),
                rules.maxOrderQuantity(),
                formatNotional(rules.maxOrderNotional()),
                rules.maxOrdersPerSecond(),
                EnumNames.format(rules.selfTradePrevention()),
                rules.cancelOnDisconnectMs());
    }

    private static MemberRules readRules(CsvReader csv) {
        int notionalColumn = csv.findColumn(NOTIONAL);
        int selfTradeColumn = csv.findColumn(SELF_TRADE);
        return new MemberRules(
                csv.getRequiredText(csv.findColumn(MEMBER)),
                readOptionalInt(csv, QUANTITY, MarketRules.MAX_QUANTITY),
                csv.isEmpty(notionalColumn) ? 0 : csv.parseValue(notionalColumn, MembersFile::parseNotional),
                readOptionalInt(csv, RATE, MAX_ORDERS_PER_SECOND),
                csv.isEmpty(selfTradeColumn)
                        ? SelfTradePrevention.NONE
                        : csv.parseValue(selfTradeColumn, MembersFile::parseSelfTradePrevention),
                readOptionalInt(csv, GRACE_PERIOD, CancelOnDisconnect.MAX_GRACE_PERIOD_MS));
    }

    private static int readOptionalInt(CsvReader csv, String columnName, int max) {
        int column = csv.findColumn(columnName);
        return csv.isEmpty(column) ? 0 : csv.getInt(column, 0, max);
    }
}
