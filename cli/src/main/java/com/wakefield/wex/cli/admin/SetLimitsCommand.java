package com.wakefield.wex.cli.admin;

import static java.util.Objects.requireNonNullElse;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.accounts.MembersFile;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code wex admin set-limits}. */
@Command(
        name = "set-limits",
        sortOptions = false,
        description = "Changes the given protections of a member, and keeps the others. 0 turns one off.")
final class SetLimitsCommand extends AdminSubcommand {
    @Parameters(paramLabel = "MEMBER")
    private String member;

    @ArgGroup(exclusive = false, multiplicity = "1")
    private Limits limits = new Limits();

    private static final class Limits {
        @Option(names = "--max-order-quantity", paramLabel = "SHARES")
        private @Nullable Integer quantity;

        @Option(names = "--max-order-notional", paramLabel = "DOLLARS")
        private @Nullable String notionalText;

        @Option(names = "--max-orders-per-second", paramLabel = "N", description = "At each gateway.")
        private @Nullable Integer ordersPerSecond;

        @Option(
                names = "--self-trade-prevention",
                paramLabel = "MODE",
                description = "none, cancel-newest, cancel-oldest or cancel-both.")
        private @Nullable String selfTradeText;

        @Option(names = "--cancel-on-disconnect-ms", paramLabel = "MS", description = "Applies from the next login.")
        private @Nullable Integer gracePeriodMs;

        MemberRules applyTo(MemberRules rules) {
            return new MemberRules(
                    rules.member(),
                    requireNonNullElse(quantity, rules.maxOrderQuantity()),
                    notionalText == null ? rules.maxOrderNotional() : MembersFile.parseNotional(notionalText),
                    requireNonNullElse(ordersPerSecond, rules.maxOrdersPerSecond()),
                    selfTradeText == null
                            ? rules.selfTradePrevention()
                            : MembersFile.parseSelfTradePrevention(selfTradeText),
                    requireNonNullElse(gracePeriodMs, rules.cancelOnDisconnectMs()));
        }
    }

    @Override
    protected void runCommand(AdminClient client) {
        changeConfig(client, draft -> {
            ClusterConfig config = draft.loadConfig();
            Map<String, MemberRules> rowsByMember = new LinkedHashMap<>();
            config.members().forEach(rules -> rowsByMember.put(rules.member(), rules));
            rowsByMember.put(
                    Accounts.requireMember(config.accounts(), member),
                    limits.applyTo(rowsByMember.getOrDefault(member, MemberRules.createDefault(member))));
            MembersFile.write(draft.path().resolve(MembersFile.NAME), rowsByMember.values());
        });
    }
}
